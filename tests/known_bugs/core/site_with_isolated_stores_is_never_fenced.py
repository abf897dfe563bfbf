#!/usr/bin/env python
"""CO11, CO10, CO17: two connected sites must finish the campaign while the third one's stores are cut off.

The connections between Northmoor's stores and other sites are dropped. Those of its registry still work.
With --control, both kinds are dropped.
"""

from support import IS_CONTROL, SITES, Cluster, format_status, log_message, run_check

FENCE_AFTER_S = 10
TIMEOUT_S = 120
CAMPAIGN_TABLES = f"""
[exposures.synthetic]
count = 20
seed = 1
ra = [356, 4]
dec = [-29, -23]
[sky]
patch_order = 7
shard_jobs = 500
[policy]
fence_after_s = {FENCE_AFTER_S}
"""


def check_completion():
    with Cluster(dict.fromkeys(SITES, 40)) as cluster:
        cluster.submit_campaign("dr1", CAMPAIGN_TABLES)
        if not cluster.wait_for_status(lambda status: status["sites"]["northmoor"]["done_job_count"], 60):
            raise RuntimeError("northmoor finished no job")
        if IS_CONTROL:
            cluster.proxy.isolate_sites("northmoor")
        else:
            cluster.proxy.is_blocked = lambda *nodes: any("northmoor-store" in node for node in nodes)
        log_message("northmoor is cut off")
        status = cluster.wait_for_status(lambda status: status["state"] == "complete", TIMEOUT_S)
        log_message(format_status(cluster.get_status("northmoor")))
        expected = f"state complete within {TIMEOUT_S} s, with fence_after_s = {FENCE_AFTER_S}"
        return bool(status), expected, format_status(status or cluster.get_status())


run_check(check_completion)
