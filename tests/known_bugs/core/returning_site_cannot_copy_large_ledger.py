#!/usr/bin/env python
"""CO19, CO11, BR9: a site that returns from an outage must catch up with the ledger and rejoin.

The ledger holds more than 32 MiB. An accepted block takes about 200 bytes, so that is about 165,000 blocks,
or five campaigns of a survey year. To be fast, this check gets that size from the parameters of nine
cancelled campaigns, which every site has copied. Northmoor is then cut off for 5,000 small ledger writes,
after which the ledger's log is compacted. It returns, and the running campaign must complete. With --control,
the parameters are short.
"""

import subprocess
import time

from support import IS_CONTROL, SITES, Cluster, format_status, log_message, require_condition, run_check

CANCELLED_CAMPAIGN_COUNT = 9
PARAMETER_BYTES = 4 if IS_CONTROL else 4_000_000
TIMEOUT_S = 80
CAMPAIGN_TABLES = """
[exposures.synthetic]
count = 6
seed = 1
ra = [356, 4]
dec = [-29, -23]
[sky]
patch_order = 7
shard_jobs = 500
[policy]
fence_after_s = 10
"""
# In place of a long campaign's checkpoints.
LEDGER_WRITES_SOURCE = """
import asyncio, pathlib
from skyledger.cli.common import run_as_operator
from skyledger.protocol.control import Resume

async def write_actions(client):
    async def write_series(series):
        for index in range(41):
            await client.commit_action("dr1", Resume(), f"{series}.{index}")
    await asyncio.gather(*map(write_series, range(128)))

run_as_operator(pathlib.Path("cluster.toml"), "lyra", write_actions)
"""


def check_rejoin():
    with Cluster({}) as cluster:
        for index in range(CANCELLED_CAMPAIGN_COUNT):
            name = f"earlier{index}"
            cluster.submit_campaign(name, CAMPAIGN_TABLES, padding="0.5 " * (PARAMETER_BYTES // 4))
            require_condition(
                f"{name} is cancelled", lambda: cluster.run_command("cancel", "--campaign", name)[0] == 0, 60
            )
            log_message(f"{name} is submitted and cancelled")
        cluster.submit_campaign("dr1", CAMPAIGN_TABLES, image_seconds=0.1)
        if not cluster.wait_for_status(lambda status: status["campaign"] == "dr1", 60, "northmoor"):
            raise RuntimeError("northmoor has not copied dr1")
        cluster.proxy.isolate_sites("northmoor")
        subprocess.run(
            ["python", "-c", LEDGER_WRITES_SOURCE], cwd=cluster.directory, env=cluster.environment, check=True
        )
        require_condition(
            "the connected registry nodes compact the ledger's log",
            lambda: len(list(cluster.directory.glob("data/*/ledger/*.snapshot"))) >= 6,
            60,
        )
        time.sleep(2)
        cluster.proxy.isolate_sites()
        log_message("northmoor is connected again")
        if not cluster.wait_for_status(lambda status: not status["sites"]["northmoor"]["stale"], 60):
            raise RuntimeError("lyra does not hear northmoor")
        cluster.slot_counts = dict.fromkeys(SITES, 40)
        cluster.start_nodes(cluster.list_nodes())
        status = cluster.wait_for_status(lambda status: status["state"] == "complete", TIMEOUT_S)
        local_status = cluster.get_status("northmoor")
        log_message(format_status(local_status))
        log_message("last log record:", cluster.read_log(cluster.find_leader("northmoor"))[-1]["message"])
        return (
            bool(status and local_status and not local_status["stale"]),
            f"dr1 complete within {TIMEOUT_S} s, and a ledger quorum at northmoor",
            format_status(status or cluster.get_status()),
        )


run_check(check_rejoin)
