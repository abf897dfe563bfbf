#!/usr/bin/env python
"""CO10, PI29, OP7: a worker that cannot read its inputs must not stop a campaign that a healthy worker can
finish.

Lyra has four stores and two workers. The younger worker's connections to two stores are refused, so it can
poll and write, but cannot read the packs that only those two hold. It gives each patch job back with no
problem of its own. The leader finds the inputs intact, and leases the job to the youngest idle worker again.
The control has no fault.
"""

from support import IS_CONTROL, Cluster, format_status, require_condition, run_check, wait_until

PIPELINE_SOURCE = """
import asyncio
import os
import random


async def calibrate_image(job):
    await asyncio.sleep(random.uniform(0, 4))
    return {"image": os.urandom(100)}
"""
REFUSING_STORES = () if IS_CONTROL else ("lyra-store-2", "lyra-store-3")


def check_campaign():
    with Cluster(PIPELINE_SOURCE, store_count=4) as cluster:
        cluster.proxy.get_fault = lambda caller, target: "refuse" if target in REFUSING_STORES else None
        for index, cluster_file in enumerate(["cluster.toml", "proxied.toml"]):
            cluster.start_worker(f"lyra-worker-{index}", "--slots=32", f"--cluster={cluster_file}")
            require_condition("the worker joins", lambda: cluster.count_workers() == index + 1, 60)
        tables = "[pipeline.parameters]\npatch_seconds = 10"
        cluster.submit_campaign("survey", 300, image_keys="in_worker = true", tables=tables)
        is_complete = wait_until(lambda: (cluster.get_status() or {}).get("state") == "complete", 150, 3)
        return_count = str(cluster.read_log("lyra-worker-1")).count("giving back jobs")
        actual = f"{format_status(cluster.get_status())}; the worker gave back {return_count} leases"
        return is_complete, "a complete campaign within 150 s", actual


run_check(check_campaign)
