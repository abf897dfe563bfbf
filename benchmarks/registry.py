"""Sustained row commits: one three-node registry against PostgreSQL with quorum commit and binary COPY.

Both receive the same batches of jobs, each job with five random digests, and acknowledge a batch once two
of three replicas have fsynced it. The site's stores also seal every finished block into a manifest. No
patch job runs and the other sites' stores are stopped, so no block is accepted and the log keeps every row.
"""

import argparse
import asyncio
import multiprocessing
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import uvloop

from benchmarks import postgres
from benchmarks.campaigns import open_ready_testbed, restrict_to_first_site
from benchmarks.harness import Metrics, compare_contenders, create_parser, load_scaled_scenario
from benchmarks.reports import DETECTOR_COUNT, OUTPUT_COUNT, Batch, draw_completion, draw_records
from skyledger.config.cluster import Role, load_cluster
from skyledger.config.scenario import Scenario
from skyledger.frontend.reports import ReportRelay
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Identity
from skyledger.net.transport import open_network
from skyledger.plan.builder import build_plan
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import Plan
from skyledger.protocol.work import ReportRequest, hash_pipeline
from skyledger.system.concurrency import open_background_tasks
from skyledger.testbed.disks import measure_disk_usage

REPORT_TIMEOUT_S = 60
SPAWN_CONTEXT = multiprocessing.get_context("spawn")
RATE_WINDOWS = {"at 1%": (0, 0.02), "at 99%": (0.98, 1), "first 10%": (0, 0.1), "last 10%": (0.9, 1)}


class Workload:
    """The batches that all generator processes draw from, and the time at which each was committed."""

    def __init__(self, graph: BlockGraph, row_count: float, batch_size: int, process_count: int) -> None:
        self.process_count = process_count
        self.job_count = 0
        self._batches: list[Batch] = []
        for block in range(graph.shard_count, graph.block_count):
            jobs = range(min(graph.job_counts[block], int(row_count) // OUTPUT_COUNT - self.job_count))
            for start in jobs[::batch_size]:
                self._batches.append(Batch(block, jobs[start : start + batch_size], self.job_count + start))
            self.job_count += len(jobs)
        self.row_count = self.job_count * OUTPUT_COUNT
        self.start_barrier = SPAWN_CONTEXT.Barrier(process_count, timeout=REPORT_TIMEOUT_S)
        self._next_index = SPAWN_CONTEXT.Value("q")
        self._times = SPAWN_CONTEXT.RawArray("d", len(self._batches) + 1)  # The start, then each commit.

    def iterate_batches(self) -> Iterator[Batch]:
        """Yield unclaimed batches. The caller commits each before it asks for the next."""
        while True:
            with self._next_index.get_lock():
                index = self._next_index.value
                self._next_index.value += 1
                if index == 0:
                    self._times[0] = time.monotonic()
            if index >= len(self._batches):
                return
            yield self._batches[index]
            self._times[index + 1] = time.monotonic()

    def compute_rates(self) -> Metrics:
        order, times = np.argsort(self._times), np.sort(self._times)
        progress = np.array([0, *(len(batch.jobs) for batch in self._batches)])[order].cumsum()

        def compute_rate(start: float, stop: float) -> float:
            started_at, stopped_at = np.interp([start, stop], progress / self.job_count, times)
            return (stop - start) * self.row_count / (stopped_at - started_at)

        windows = {f"  {name}": compute_rate(*window) for name, window in RATE_WINDOWS.items()}
        return {"rows/s": compute_rate(0, 1), **windows, "million rows": self.row_count / 1e6}


Generator = Callable[[Workload], None]
_inherited_workload: Workload  # Shared memory can reach a pool's process only through its initializer.


def _inherit_workload(workload: Workload) -> None:
    global _inherited_workload
    _inherited_workload = workload


def _run_generator(generator: Generator) -> None:
    generator(_inherited_workload)


def run_generators(generator: Generator, workload: Workload) -> None:
    with ProcessPoolExecutor(workload.process_count, SPAWN_CONTEXT, _inherit_workload, (workload,)) as pool:
        list(pool.map(_run_generator, [generator] * workload.process_count))


def send_reports(
    scenario: Scenario,
    cluster_file: Path,
    epoch: int,
    pipeline_digest: bytes,
    window: int,
    workload: Workload,
) -> None:
    cluster, site, random = load_cluster(cluster_file), scenario.sites[0], np.random.default_rng()

    async def report_batches(relay: ReportRelay) -> None:
        for batch in workload.iterate_batches():
            request = ReportRequest(
                [draw_completion(scenario, epoch, batch, random)], [], 0.0, pipeline_digest=pipeline_digest
            )
            await relay.report_work(Identity(site, Role.WORKER), request)

    async def run_window() -> None:
        identity = Identity(site, Role.STORE)
        async with (
            open_network(cluster, cluster_file.parent, identity, f"{site}-front-end") as network,
            open_background_tasks() as start_task,
        ):
            relay = ReportRelay(LeaderClient(network, cluster.list_nodes(site, Role.REGISTRY)))
            start_task(relay.run())
            workload.start_barrier.wait()
            await asyncio.gather(*(report_batches(relay) for _ in range(window)))

    uvloop.run(run_window())


def send_copies(directory: Path, workload: Workload) -> None:
    random = np.random.default_rng()
    with postgres.connect_primary(directory) as connection:
        workload.start_barrier.wait()
        for batch in workload.iterate_batches():
            records = draw_records(batch, random)
            job_ids = batch.first_job_id + np.arange(len(records))
            postgres.copy_rows(connection, job_ids, records["size"], records["sha256"])


def measure_cpu_seconds(pids: list[int]) -> np.ndarray:
    """Return one row for each process: its CPU time, and that of its main thread."""
    rows = []
    for process in map(psutil.Process, pids):
        [main_thread] = (thread for thread in process.threads() if thread.id == process.pid)
        rows.append((sum(process.cpu_times()[:2]), main_thread.user_time + main_thread.system_time))
    return np.array(rows)


async def measure_registry(
    scenario: Scenario, plan: Plan, options: argparse.Namespace, directory: Path
) -> Metrics:
    workload = Workload(plan.graph, options.rows, options.batch_size, options.generators)
    site = scenario.sites[0]
    async with open_ready_testbed(scenario, directory) as testbed:
        operator = testbed.operators[site]
        await testbed.list_nodes(site, Role.WORKER)[0].process.kill()  # The generators replace it.
        await operator.submit_campaign(scenario.campaign, plan)
        for node in testbed.nodes:
            if node.role == Role.STORE and (node.site != site or options.no_sealing):
                await node.process.kill()
        records = await operator.get_records()
        epoch, digest = records.blocks[0].epoch, hash_pipeline(records.spec.plan, records.spec.pipeline)
        generator = partial(send_reports, scenario, testbed.paths.cluster_file, epoch, digest, options.window)
        registries = testbed.list_nodes(site, Role.REGISTRY)
        pids = [node.process.pid for node in registries]
        initial_cpu_s = measure_cpu_seconds(pids)
        await asyncio.to_thread(run_generators, generator, workload)
        cpu_ns_per_row = (measure_cpu_seconds(pids) - initial_cpu_s) * 1e9 / workload.row_count
        *_, (follower_ns, _), (leader_ns, event_loop_ns) = sorted(cpu_ns_per_row.tolist())
        if (done_count := (await operator.get_status()).local_done_job_count) != workload.job_count:
            raise RuntimeError(f"the registry has {done_count} done jobs; expected {workload.job_count}")
        log_bytes = max(measure_disk_usage(node.data_directory)[node.data_directory] for node in registries)
        stores = testbed.list_nodes(site, Role.STORE)
        manifest_bytes = sum(measure_disk_usage(node.data_directory)[node.data_directory] for node in stores)
    return workload.compute_rates() | {
        "leader CPU, ns/row": leader_ns,
        "  in its event loop": event_loop_ns,
        "follower CPU, ns/row": follower_ns,
        "bytes/row/replica": log_bytes / workload.row_count,
        "manifest bytes/row/copy": manifest_bytes
        / testbed.cluster.get_pack_copies(site)
        / workload.row_count,
        "max registry RSS, MB": max(node.process.peak_rss_bytes for node in registries) / 1e6,
        "max store RSS, MB": max(node.process.peak_rss_bytes for node in stores) / 1e6,
    }


def measure_postgres(plan: Plan, options: argparse.Namespace, directory: Path) -> Metrics:
    row_count = min(options.rows, options.postgres_rows)
    workload = Workload(plan.graph, row_count, options.batch_size, options.postgres_clients)
    with postgres.open_postgres(directory) as connection:
        run_generators(partial(send_copies, directory), workload)
        postgres.check_row_count(connection, workload.row_count)
        (table_bytes,) = connection.execute("SELECT pg_total_relation_size('outputs')").fetchone()
    return workload.compute_rates() | {"bytes/row/replica, without WAL": table_bytes / workload.row_count}


def main() -> None:
    parser = create_parser(__doc__, has_scale=False)
    add = parser.add_argument
    add("--rows", type=float, default=200e6, help="rows to commit; each takes about 200 bytes of disk")
    add("--postgres-rows", type=float, default=40e6, help="limit for PostgreSQL, at about 900 bytes each")
    add("--batch-size", type=int, default=DETECTOR_COUNT, help="jobs per report and per COPY")
    add("--generators", type=int, default=4, help="emulated front ends, whose rows go through the log")
    add("--window", type=int, default=128, help="concurrent reports of each generator")
    add("--postgres-clients", type=int, default=16, help="processes that send COPY")
    add("--no-sealing", action="store_true", help="stop the site's stores, to measure the log alone")
    add("--only", nargs="+", choices=("skyledger", "postgres"), help="contenders to run")
    options = parser.parse_args()
    exposure_count = load_scaled_scenario(options.scenario, 1).campaign.exposures.synthetic.count
    scale = options.rows / (exposure_count * DETECTOR_COUNT * OUTPUT_COUNT)
    scenario = restrict_to_first_site(load_scaled_scenario(options.scenario, scale), worker_count=1)
    plan = build_plan(scenario.campaign)
    contenders = {
        "skyledger": lambda directory: uvloop.run(measure_registry(scenario, plan, options, directory)),
        "postgres": partial(measure_postgres, plan, options),
    }
    compare_contenders({name: contenders[name] for name in options.only or contenders}, options)


if __name__ == "__main__":
    main()
