#!/usr/bin/env python
"""ST5, OP25: stores delete the files of a cancelled campaign.

One block directory of an earlier release cannot be listed on Westhaven's shared filesystem. After the next
listing pass, its stores delete no file of any other block or campaign, and `status` shows no problem. With
--control, the directory stays readable.
"""

import time

from support import (
    IS_CONTROL,
    Cluster,
    format_status,
    get_kind,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)


def check_files_are_deleted():
    with Cluster({"westhaven": "filesystem"}, store_counts={"westhaven": 2}) as cluster:
        cluster.submit_campaign("dr1")
        cluster.publish_release("dr1")
        cluster.submit_campaign("dr2")
        require_condition(
            "dr2 is complete", lambda: (cluster.get_status() or {}).get("state") == "complete", 120
        )
        directory = next(cluster.get_shared_directory("westhaven").glob("*/*/files/dr1/[0-9]*"))
        directory.chmod(0o755 if IS_CONTROL else 0)
        try:
            time.sleep(70)
            cluster.require_command("cancel", "--campaign", "dr2", "--reason", "wrong calibration")

            def count_outputs():
                paths = cluster.get_shared_directory("westhaven").glob("*/*/files/dr2/*/*+*")
                return sum(get_kind(path.name) != "document" for path in paths)

            wait_until(lambda: not count_outputs(), 75)
            log_message(format_status(cluster.get_status()))
            remaining_count = count_outputs()
        finally:
            directory.chmod(0o755)
    return remaining_count == 0, (
        f"expected 0 packs and manifests of the cancelled campaign after 75 s; got {remaining_count}"
    )


run_scenario(check_files_are_deleted)
