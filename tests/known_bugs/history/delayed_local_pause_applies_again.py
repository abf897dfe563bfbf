#!/usr/bin/env python3
"""CO8, OP24, CO10: after `resume --local` has succeeded, the site is not paused.

The network delays the first request of `pause --local`. The command repeats it on a new connection, and
succeeds. `resume --local` succeeds too. Then the delayed request arrives. `--control` delays nothing.
"""

import threading
import time

from support import Cluster, log_message, run_script


def run_case(is_control):
    with Cluster(proxied_sites=["lyra"]) as cluster:
        cluster.submit_campaign("main", exposure_count=4, parameters="image_seconds = 600")
        leader, release_event = cluster.find_leader("lyra"), threading.Event()
        if not is_control:
            cluster.proxy.delay_next_request("lyra-operator", leader, release_event)
        for command in ("pause", "resume"):
            log_message(command, cluster.require_command(command, "--local", "--site", "lyra"))
        release_event.set()
        time.sleep(4)
        is_paused = cluster.get_status()["sites"]["lyra"]["paused"]
        actions = [
            entry["action"]
            for entry in cluster.require_command("audit")["entries"]
            if "local" in entry["action"]
        ]
        return not is_paused, "paused = False", f"paused = {is_paused}, with the audit entries {actions}"


run_script(run_case)
