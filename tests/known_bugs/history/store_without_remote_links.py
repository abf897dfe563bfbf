#!/usr/bin/env python3
"""CO10, CO17, BR4, BR10: a campaign finishes while one store of three cannot reach the other sites.

One store of Lyra loses its links to the other sites, and keeps those inside Lyra. Every other link works.
With `--peers` it loses its links to Lyra's other stores instead. `--control` kills that store instead.
"""

import sys

from support import Cluster, format_status, get_site, log_message, run_script

STORE, TIMEOUT_S = "lyra-store-0", 120


def is_cut(sender, receiver):
    if STORE not in (sender, receiver) or sender == receiver:
        return False
    if "--peers" in sys.argv:
        return sender.startswith("lyra-store") and receiver.startswith("lyra-store")
    return get_site(sender) != get_site(receiver)


def run_case(is_control):
    with Cluster(proxied_sites=["lyra"] if "--peers" in sys.argv else ()) as cluster:
        cluster.submit_campaign(
            "main", exposure_count=30, policy="fence_after_s = 10", parameters="image_seconds = 0.3"
        )
        if is_control:
            cluster.kill_nodes([STORE])
        else:
            cluster.proxy.cuts[STORE] = is_cut
        exit_code, _ = cluster.run_command(
            "release",
            "publish",
            "--wait",
            "--timeout",
            TIMEOUT_S,
            "--site",
            "westhaven",
            timeout_s=TIMEOUT_S + 30,
        )
        log_message(format_status(status := cluster.get_status("westhaven")))
        return (
            exit_code == 0,
            f"a release within {TIMEOUT_S} s",
            f"exit code {exit_code} with {status['accepted_job_count']} of {status['total_job_count']} jobs "
            f"accepted",
        )


run_script(run_case)
