#!/usr/bin/env python3
"""CO1, BR12 (known bug L2): the crash of one registry node revokes no done job, however slow the election is.

Lyra's leader is killed while the disks of its two followers stall for STALL_S, which outlasts the fixed
allowance for an election. Both followers answer the other sites throughout. `--control` leaves out the stall.
"""

import time

from support import (
    Cluster,
    open_gate,
    require_condition,
    run_script,
    submit_gated_campaign,
    wait_for_done_jobs,
    wait_for_running_jobs,
)

DONE_JOB_COUNT, STALL_S = 400, 38


def run_case(is_control):
    with Cluster(slot_counts=(1000,), proxied_sites=(), has_disk_hooks=True) as cluster:
        submit_gated_campaign(cluster, policy='fence_after_s = 7\nreassign = "all"')
        wait_for_running_jobs(cluster)
        open_gate(cluster, range(DONE_JOB_COUNT // 4))
        wait_for_done_jobs(cluster, DONE_JOB_COUNT)
        leader = cluster.find_leader("lyra")
        followers = [name for name in cluster.list_nodes(["lyra"], ["registry"]) if name != leader]
        for name in () if is_control else followers:
            cluster.set_disk_fault(name, "hang_sync")
        cluster.kill_nodes([leader])
        time.sleep(STALL_S)
        for name in followers:
            cluster.set_disk_fault(name, None)
        require_condition(
            lambda: not (cluster.get_status() or {"stale": True})["stale"], 60, "a quorum at Lyra"
        )
        refused_count = cluster.get_status()["sites"]["lyra"]["refused_job_count"]
        return not refused_count, f"none of {DONE_JOB_COUNT} done jobs revoked", f"{refused_count} revoked"


run_script(run_case)
