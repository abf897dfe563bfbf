#!/usr/bin/env python
"""UP10: after a site is restored from a backup, the campaign must complete or name a remedy that works.

Some of Northmoor's image blocks are accepted after the backup, before all their readers. It is restored while
its links are down, so it runs them again under the same epoch, and its patch jobs read the new results. The
links then return. With --control, Northmoor is restarted on its current disks.
"""

import shutil

from support import IS_CONTROL, SITES, Cluster, format_status, log_message, run_check

TIMEOUT_S = 75
MIN_ACCEPTED_JOB_COUNT = 700
CAMPAIGN_TABLES = """
[exposures.synthetic]
count = 40
seed = 1
ra = [356, 4]
dec = [-29, -23]
[sky]
patch_order = 7
shard_jobs = 100
[policy]
fence_after_s = 3600
"""


def check_completion():
    with Cluster({}) as cluster:

        def require_status(description, predicate, site):
            if not cluster.wait_for_status(predicate, 90, site):
                raise RuntimeError(f"timeout after 90 s: {description}")

        cluster.submit_campaign("dr1", CAMPAIGN_TABLES, image_seconds=0.25)
        require_status("northmoor knows dr1", lambda status: status["campaign"] == "dr1", "northmoor")
        cluster.wait_for_status(lambda status: False, 4, "northmoor")  # It fetches the plan.
        nodes, data = cluster.list_nodes(["northmoor"]), cluster.directory / "data"
        cluster.kill_nodes(nodes)
        for name in nodes:
            shutil.copytree(data / name, cluster.directory / "backup" / name)
        cluster.start_nodes(nodes)
        require_status("northmoor restarts", lambda status: not status["stale"], "northmoor")
        cluster.slot_counts = dict.fromkeys(SITES, 30)
        cluster.start_nodes(cluster.list_nodes())
        require_status(
            "northmoor's first shards are accepted",
            lambda status: status["sites"]["northmoor"]["accepted_job_count"] > MIN_ACCEPTED_JOB_COUNT,
            "lyra",
        )
        cluster.kill_nodes(cluster.list_nodes(["northmoor"]), is_reboot=True)
        cluster.proxy.isolate_sites("northmoor")
        for name in () if IS_CONTROL else nodes:
            shutil.rmtree(data / name)
            shutil.copytree(cluster.directory / "backup" / name, data / name)
        cluster.start_nodes(cluster.list_nodes(["northmoor"]))
        cluster.wait_for_status(lambda status: False, 30, "northmoor")
        cluster.proxy.isolate_sites()
        log_message("northmoor is connected again")
        status = cluster.wait_for_status(lambda status: status["state"] == "complete", TIMEOUT_S)
        return (
            bool(status),
            f"state complete within {TIMEOUT_S} s",
            format_status(status or cluster.get_status()),
        )


run_check(check_completion)
