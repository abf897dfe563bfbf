"""Saturates a running site's registry with the year's reports, as one of `--count` emulated workers.

The site needs a submitted campaign and no real workers. Prints the jobs done in each tenth of a second.
"""

import argparse
import asyncio
import json
import time
from collections import Counter
from functools import partial
from pathlib import Path

import numpy as np
import uvloop

from benchmarks.reports import Batch, draw_completion
from skyledger.config.cluster import Role, load_cluster
from skyledger.config.scenario import load_scenario
from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import FRONT_END_LANE, Identity, RpcError
from skyledger.net.transport import open_network
from skyledger.protocol.work import MIN_HOLD_S, REPORT_TIMEOUT_S, REPORT_WORK, ReportRequest, hash_pipeline
from skyledger.system.backoff import Backoff
from skyledger.testbed.cluster import open_site_operator
from skyledger.worker.row_replication import RowReplicator

MIN_RETRY_DELAY_S = 0.05


async def send_reports(options: argparse.Namespace) -> Counter[int]:
    cluster, directory, site = load_cluster(options.cluster), options.cluster.parent, options.site
    scenario, random, done_counts = load_scenario(options.scenario), np.random.default_rng(), Counter[int]()
    async with open_site_operator(cluster, directory, site) as operator:
        records = await operator.get_records()
    graph, stores = records.spec.graph, cluster.list_nodes(site, Role.STORE)
    pipeline_digest = hash_pipeline(records.spec.plan, records.spec.pipeline)
    batches = (
        Batch(block, range(graph.job_counts[block])[start : start + options.batch_size], start)
        for block in range(graph.shard_count + options.index, graph.block_count, options.count)
        for start in range(0, graph.job_counts[block], options.batch_size)
    )

    async def report_batches() -> None:
        while time.time() < options.start_at + options.seconds:
            batch, receipts, backoff = next(batches), {}, Backoff(MIN_RETRY_DELAY_S, MIN_HOLD_S)
            completion = draw_completion(scenario, records.blocks[batch.block].epoch, batch, random)
            request = ReportRequest([completion], [], 0.0, pipeline_digest=pipeline_digest)
            while True:
                try:
                    reply = await replicator.send_report(request, receipts, call)
                    break
                except RpcError as error:
                    if error.code not in RETRYABLE_CODES:
                        raise
                    await asyncio.sleep(backoff.record_failure())
            if reply.verdicts[0].is_revoked:
                raise RuntimeError(f"site {site} does not own block {batch.block}")
            done_counts[int(10 * (time.time() - options.start_at))] += len(batch.jobs)

    async with open_network(cluster, directory, Identity(site, Role.WORKER), f"{site}-worker") as network:
        replicator = RowReplicator(network, cluster.list_nodes(site, Role.REGISTRY))
        store = stores[options.index % len(stores)]
        call = partial(network.call, store, REPORT_WORK, timeout_s=REPORT_TIMEOUT_S, lane=FRONT_END_LANE)
        await asyncio.sleep(options.start_at - time.time())
        await asyncio.gather(*(report_batches() for _ in range(options.window)))
    return done_counts


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("cluster", type=Path, help="cluster file")
    add("site")
    add("scenario", type=Path, help="the submitted campaign, which gives every job to the site")
    add("--index", type=int, default=0, help="this process's index, below --count")
    add("--count", type=int, default=1, help="processes that divide the campaign's blocks")
    add("--start-at", type=float, default=time.time(), help="Unix time")
    add("--seconds", type=float, default=12.0)
    add("--batch-size", type=int, default=5000, help="jobs per report")
    add("--window", type=int, default=8, help="concurrent reports")
    print(json.dumps(uvloop.run(send_reports(parser.parse_args()))))


if __name__ == "__main__":
    main()
