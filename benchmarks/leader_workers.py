"""The one-slot workers of `leader_services.py`. They poll and report like real ones, but their jobs sleep."""

import asyncio
from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass, field
from random import Random

from msgspec.structs import replace
from pyroaring import BitMap

from benchmarks.scheduler import DirectNetwork
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import work
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.files import hash_manifests
from skyledger.specs.stages import Dimension
from skyledger.system.clock import get_time
from skyledger.worker.outbox import FLUSH_DELAY_S
from skyledger.worker.polling import MIN_POLL_INTERVAL_S, Poller

JOB_SECONDS = {
    Dimension.DETECTOR: 60e-6,
    Dimension.EXPOSURE: 2e-3,
    Dimension.SURVEY: 20.0,
    Dimension.PATCH_BAND: 1e-3,
    Dimension.PATCH: 4e-3,
}
CALL_S = 0.1
PREPARATION_S = 0.01  # For each lease.
UPLOAD_S = 0.05


@dataclass(slots=True)
class _Lease:
    grant: work.Lease
    unfinished: BitMap
    received_at: float
    unreported: BitMap = field(default_factory=BitMap)
    running: BitMap = field(default_factory=BitMap)
    last_start_s: float = 0.0

    def describe_jobs(self) -> work.HeldLease:
        return work.HeldLease(
            self.grant.lease_id,
            self.grant.block,
            self.grant.epoch,
            serialize_jobs(self.unfinished),
            serialize_jobs(self.unreported),
            get_time() - self.received_at,
            queued_jobs=serialize_jobs(self.unfinished - self.running),
            last_start_s=self.last_start_s,
            jobs_per_slot=max(1, len(self.running)),
        )


class Worker:
    def __init__(
        self,
        name: str,
        front_end: DirectNetwork,
        graph: BlockGraph,
        holders: Mapping[str, int],
        busy_seconds: Counter[str],
        slowdown: float,
    ) -> None:
        """`holders` are the registry nodes with its spooled rows. It adds to `busy_seconds` by stage."""
        self._front_end, self._graph, self._busy_seconds = front_end, graph, busy_seconds
        self._spooled, self._slowdown = work.SpooledRows("0" * 32, dict(holders)), slowdown
        self._poller, self._random = Poller(front_end), Random(name)
        self._state = work.PollRequest(name, 0, 1, None, (), (), (), machine=name)
        self._leases: dict[int, _Lease] = {}
        self._queue = asyncio.Queue[_Lease]()
        self._samples: list[work.DurationSample] = []

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._poller.run(self._build_poll, self._apply_reply))
            while True:
                await self._run_lease(await self._queue.get(), tasks)

    def _build_poll(self) -> work.PollRequest:
        samples, self._samples = self._samples, []
        leases = tuple(lease.describe_jobs() for lease in self._leases.values())
        return replace(self._state, leases=leases, samples=tuple(samples))

    def _apply_reply(self, reply: work.PollReply) -> None:
        if reply.pipeline and reply.plan:
            self._state = replace(
                self._state,
                campaign=reply.plan.campaign,
                pipeline_version=reply.pipeline.version,
                announced=work.hash_pipeline(reply.plan, reply.pipeline),
            )
        for lease_id in reply.cancelled_lease_ids:
            if lease := self._leases.pop(lease_id, None):
                lease.unfinished.clear()
        for lease in filter(None, map(self._leases.get, reply.recalled_lease_ids)):
            lease.unfinished &= lease.running
            self._remove_if_finished(lease)
        for grant in reply.leases:
            self._leases[grant.lease_id] = _Lease(grant, BitMap.deserialize(grant.jobs), get_time())
            self._queue.put_nowait(self._leases[grant.lease_id])

    async def _run_lease(self, lease: _Lease, tasks: asyncio.TaskGroup) -> None:
        block, buffered, flushed_at = lease.grant.block, BitMap(), get_time()
        job_s = JOB_SECONDS[self._graph.get_dimension(block)] * self._slowdown
        call_job_count = max(1, round(CALL_S / job_s))
        await asyncio.sleep(PREPARATION_S)
        while jobs := _select_first_jobs(lease.unfinished, call_job_count):
            lease.running, lease.last_start_s = jobs, get_time() - lease.received_at
            await asyncio.sleep(duration_s := len(jobs) * job_s * self._random.uniform(0.8, 1.2))
            self._busy_seconds[self._graph.get_stage_name(block)] += duration_s
            lease.unfinished -= jobs
            lease.unreported |= jobs
            buffered |= jobs
            self._samples.append(work.DurationSample(block, duration_s / len(jobs), len(jobs)))
            is_full = len(buffered) + call_job_count > work.MAX_COMPLETION_JOBS
            if is_full or not lease.unfinished or get_time() - flushed_at > FLUSH_DELAY_S:
                tasks.create_task(self._report_jobs(lease, buffered, len(buffered) * job_s))
                buffered, flushed_at = BitMap(), get_time()
            is_urgent = not lease.unfinished and self._queue.qsize() <= 1
            self._poller.request_poll(0.0 if is_urgent else MIN_POLL_INTERVAL_S)

    async def _report_jobs(self, lease: _Lease, jobs: BitMap, slot_seconds: float) -> None:
        await asyncio.sleep(UPLOAD_S)
        grant, state = lease.grant, self._state
        completion = work.Completion(
            state.campaign,
            grant.block,
            grant.epoch,
            serialize_jobs(jobs),
            hash_manifests(grant.inputs),
            slot_seconds,
            [],
            b"",
            spooled=self._spooled,
        )
        request = work.ReportRequest([completion], [], 0.0, pipeline_digest=state.announced)
        await self._front_end.call_once(work.REPORT_WORK, request)
        lease.unreported -= jobs
        self._remove_if_finished(lease)

    def _remove_if_finished(self, lease: _Lease) -> None:
        if not (lease.unfinished or lease.unreported):
            self._leases.pop(lease.grant.lease_id, None)


def _select_first_jobs(jobs: BitMap, job_count: int) -> BitMap:
    """A slice is 40 times slower."""
    return jobs & BitMap(range(jobs[job_count])) if job_count < len(jobs) else jobs.copy()
