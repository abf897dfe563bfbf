#!/usr/bin/env python
"""CO11, CO24, BR12: a site must keep sealing blocks while one of its three registry machines is off.

A block's large reports are spooled on two different pairs of nodes, because the leader restarted in between.
The node in both pairs then stops answering, as after a power loss. Each file still has an intact copy.
With --control, the leader does not restart, and a holder of all files stops.
"""

import signal
import time
from collections import Counter, defaultdict

from support import IS_CONTROL, Cluster, format_status, log_message, require_condition, run_check

FILES_PER_PAIR = 220
TIMEOUT_S = 75
CAMPAIGN_TABLES = """
[exposures.synthetic]
count = 190
seed = 1
ra = [44, 46]
dec = [40, 42]
[sky]
patch_order = 6
shard_order = 0
[shares]
lyra = 100
westhaven = 0
northmoor = 0
"""


def count_files_by_holders(cluster):
    holders = defaultdict(set)
    for node in cluster.list_nodes(["lyra"], ["registry"]):
        for path in (cluster.directory / "data" / node / "spool").glob("[0-9]*"):
            holders[path.name].add(node)
    return Counter(map(frozenset, holders.values()))


def restart_leader_until(cluster, expected_leaders):
    for _ in range(12):
        if (leader := cluster.find_leader("lyra")) in expected_leaders:
            return leader
        cluster.kill_nodes([leader])
        require_condition("lyra elects a leader", lambda: cluster.find_leader("lyra") != leader, 30, 0.2)
        line_count = len(cluster.read_log(leader))
        cluster.start_nodes([leader])
        require_condition(
            f"{leader} restarts",
            lambda: any(
                "registry: started" in item["message"] for item in cluster.read_log(leader)[line_count:]
            ),
            30,
            0.2,
        )
        time.sleep(1)
    raise RuntimeError(f"none of {expected_leaders} became the leader")


def check_sealing():
    with Cluster({"lyra": 60}, worker_count=8) as cluster:
        victim, *others = cluster.list_nodes(["lyra"], ["registry"])

        def wait_for_files(leader):
            pair = frozenset([victim, *others]) - {leader}
            require_condition(
                f"{FILES_PER_PAIR} spool files on {sorted(pair)}",
                lambda: count_files_by_holders(cluster)[pair] >= FILES_PER_PAIR,
                90,
                0.5,
            )

        leader = restart_leader_until(cluster, others)
        cluster.submit_campaign("dr1", CAMPAIGN_TABLES, image_seconds=1.0, output_count=40)
        wait_for_files(leader)
        if not IS_CONTROL:
            wait_for_files(restart_leader_until(cluster, set(others) - {leader}))
        cluster.signal_nodes([victim], signal.SIGSTOP)
        file_counts = {
            " and ".join(sorted(nodes)): count for nodes, count in count_files_by_holders(cluster).items()
        }
        log_message(f"stopped {victim}; spool files by holders: {file_counts}")
        if not cluster.wait_for_status(lambda status: not status["remaining_job_counts"]["image"], 150):
            raise RuntimeError("the image jobs did not finish")
        status = cluster.wait_for_status(lambda status: status["state"] == "complete", TIMEOUT_S)
        actual = format_status(status or cluster.get_status())
        if not status:
            cluster.signal_nodes([victim], signal.SIGCONT)
            log_message(f"resumed {victim}")
            cluster.wait_for_status(lambda status: status["state"] == "complete", 30)
        return (
            bool(status),
            f"state complete within {TIMEOUT_S} s of the last image job, with {victim} off",
            actual,
        )


run_check(check_sealing)
