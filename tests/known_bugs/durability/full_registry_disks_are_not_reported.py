#!/usr/bin/env python3
"""OP7, OP9: `status` reports a site without a quorum after 10 s, with the cause and a remedy.

Two of lyra's three registry disks fill during a campaign. The paused nodes still answer status calls and
report no fault. The script requires that `status` at lyra mentions a disk or free space. `--control` fills
lyra's stores instead.
"""

import json
import re
import sys
import time

from support import Cluster, log_message, require_condition, run_script

OUTAGE_S = 40


def run_case(is_control):
    with Cluster(proxied_sites=()) as cluster:
        cluster.submit_campaign("main", exposure_count=60, parameters="image_seconds = 2")
        require_condition(
            lambda: (cluster.get_status() or {}).get("local_done_job_count"), 60, "a done job at lyra"
        )
        names = cluster.list_nodes(["lyra"], ["store" if is_control else "registry"])
        if "--all" not in sys.argv:
            names = names[:2]
        deadline = time.monotonic() + OUTAGE_S
        while time.monotonic() < deadline:
            for name in names:
                cluster.disks[name].fill_space()
            time.sleep(1)
        exit_code, output = cluster.run_command("status", "--site", "lyra")
        text = json.dumps(output.get("problems", output.get("error")))
        log_message("at westhaven:", (cluster.get_status("westhaven") or {}).get("problems"))
        return (
            bool(re.search(r"disk|space", text)),
            f"a problem that names the full disks of {', '.join(names)}",
            f"exit code {exit_code} and {text}",
        )


if __name__ == "__main__":
    run_script(run_case)
