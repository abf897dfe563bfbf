#!/usr/bin/env python3
"""CO23, CO9, CO11: a registry node with a full disk steps down, and its site continues on the other two.

The disk of one idle site leader is filled, and a campaign is submitted at another site. The submission is
larger than one file system block, so the leader's ledger log cannot take it. `--control` fills a follower's
disk instead.
"""

import time

from support import Cluster, format_status, log_message, run_script, wait_until

COMPLETION_TIMEOUT_S = 100


def run_case(is_control):
    with Cluster(proxied_sites=()) as cluster:
        time.sleep(8)  # The stores' first heartbeats are in the site's log by then.
        leader = cluster.find_leader("lyra")
        node = next(
            name for name in cluster.list_nodes(["lyra"], ["registry"]) if (name != leader) == is_control
        )
        cluster.disks[node].fill_space()
        log_message(f"filled the disk of {node}; lyra's leader is {leader}")
        cluster.submit_campaign(
            "main",
            "westhaven",
            exposure_count=6,
            parameters=f'image_seconds = 0.01, comment = "{"calibration notes " * 300}"',
        )
        is_complete = wait_until(
            lambda: (cluster.get_status("westhaven") or {}).get("state") == "complete",
            COMPLETION_TIMEOUT_S,
            3,
        )
        status = cluster.get_status("westhaven")
        log_message("at westhaven:", format_status(status))
        log_message("at lyra:", format_status(cluster.get_status("lyra")))
        final_leader = cluster.find_leader("lyra")
        if not is_complete:
            cluster.kill_nodes([node])
            is_complete_later = wait_until(
                lambda: (cluster.get_status("westhaven") or {}).get("state") == "complete", 45, 2
            )
            log_message(f"after killing {node}, the campaign is complete: {bool(is_complete_later)}")
        return (
            bool(is_complete),
            f"a complete campaign within {COMPLETION_TIMEOUT_S} s with one full registry disk",
            f"{status['accepted_job_count']} of {status['total_job_count']} jobs accepted, with the full "
            f"disk on "
            f"{node} and {final_leader} as lyra's leader",
        )


if __name__ == "__main__":
    run_script(run_case)
