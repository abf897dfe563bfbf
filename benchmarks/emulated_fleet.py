"""Real front ends with emulated one-slot workers, so that one machine can load a leader like a whole site.

A worker has the real `Poller`, but no connection, and its jobs have empty outputs. `benchmarks/overload.py`
starts these processes.
"""

import asyncio
import random
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace
from pyroaring import BitMap

from benchmarks.overload_stages import read_mean_duration
from benchmarks.scheduler import NO_JOBS, DirectNetwork
from skyledger.config.cluster import Role, load_cluster
from skyledger.formats.rows_header import Rows, encode_rows, get_record_dtype
from skyledger.frontend.server import FrontEnd
from skyledger.net.leader import LeaderClient
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import Identity
from skyledger.net.transport import open_network
from skyledger.protocol import work
from skyledger.protocol.files import hash_manifests
from skyledger.system.clock import get_time
from skyledger.system.process import exit_with_parent, tune_process
from skyledger.worker.outbox import MAX_DELIVERY_DELAY_S
from skyledger.worker.polling import Poller


class EmulatedWorker:
    def __init__(self, name: str, front_end: DirectNetwork, duration_path: str, tasks: asyncio.TaskGroup):
        self._front_end, self._duration_path, self._tasks = front_end, duration_path, tasks
        self._poller = Poller(front_end)
        self._state = work.PollRequest(name, 0, 1, None, (), (), (), machine=name[:-2])
        self._held: dict[int, work.HeldLease] = {}
        self._finish_times: dict[int, float] = {}  # By lease, until its report is answered.
        self._samples: list[work.DurationSample] = []
        tasks.create_task(self._poller.run(self._build_poll, self._apply_reply))

    def _build_poll(self) -> work.PollRequest:
        samples, self._samples = self._samples, []
        has_backlog = any(get_time() - time >= MAX_DELIVERY_DELAY_S for time in self._finish_times.values())
        backlog = work.Backlog.REPORTS if has_backlog else None
        return replace(
            self._state, leases=tuple(self._held.values()), samples=tuple(samples), backlog=backlog
        )

    def _apply_reply(self, reply: work.PollReply) -> None:
        if reply.pipeline:
            self._pipeline, name, version = reply.pipeline, reply.plan.campaign, reply.pipeline.version
            self._state = replace(
                self._state,
                campaign=name,
                pipeline_version=version,
                announced=work.hash_pipeline(reply.plan, reply.pipeline),
            )
        for lease in reply.leases:
            self._held[lease.lease_id] = work.HeldLease(
                lease.lease_id, lease.block, lease.epoch, lease.jobs, NO_JOBS, 0
            )
            self._tasks.create_task(self._run_lease(lease))

    async def _run_lease(self, lease: work.Lease) -> None:
        await asyncio.sleep(duration_s := random.uniform(0.2, 1.8) * read_mean_duration(self._duration_path))
        held = self._held[lease.lease_id]
        self._held[lease.lease_id] = replace(held, unfinished_jobs=NO_JOBS, unreported_jobs=lease.jobs)
        self._samples.append(work.DurationSample(lease.block, duration_s, 1, lease.lease_id))
        self._finish_times[lease.lease_id] = get_time()
        self._poller.request_poll(0.0)
        report = work.ReportRequest(
            [self._build_completion(lease, duration_s)], [], 0.0, pipeline_digest=self._state.announced
        )
        await RetryBudget().retry_call(
            lambda: self._front_end.call_once(work.REPORT_WORK, report), lambda _: 1.0
        )
        del self._held[lease.lease_id]
        if get_time() - self._finish_times.pop(lease.lease_id) >= MAX_DELIVERY_DELAY_S:
            self._poller.request_poll()

    def _build_completion(self, lease: work.Lease, duration_s: float) -> work.Completion:
        stage = self._pipeline.stage_table[bool(lease.inputs)]
        dtype = get_record_dtype(self._pipeline, stage)
        records = np.zeros(len(BitMap.deserialize(lease.jobs)), dtype)
        records["attempt"] = lease.attempt
        rows = encode_rows(
            Rows(self._state.worker, self._pipeline.version, [], {}, records.view(np.uint8).data)
        )
        digest = hash_manifests(lease.inputs)
        return work.Completion(
            self._state.campaign, lease.block, lease.epoch, lease.jobs, digest, duration_s, [], rows
        )


def run_front_ends(
    cluster_file: Path, site: str, names: list[str], worker_count: int, duration_path: str
) -> None:
    """Each front end of `names` gets `worker_count` workers."""
    exit_with_parent()
    tune_process()
    cluster = load_cluster(cluster_file)

    async def run_front_end(name: str) -> None:
        async with (
            open_network(cluster, cluster_file.parent, Identity(site, Role.STORE), name) as network,
            asyncio.TaskGroup() as tasks,
        ):
            leader, direct = LeaderClient(network, cluster.list_nodes(site, Role.REGISTRY)), DirectNetwork()
            front_end = FrontEnd(name, direct, leader, random.Random())
            for index in range(worker_count):
                EmulatedWorker(f"{name}-worker-{index:05}", direct, duration_path, tasks)
            await front_end.run()

    async def run_all() -> None:
        await asyncio.gather(*map(run_front_end, names))

    uvloop.run(run_all())
