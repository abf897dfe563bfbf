"""Delivers finished jobs: packs to the stores first (R2), then the report to the registry leader."""

import asyncio
import logging
import time
from collections import deque
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import partial

from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import FRONT_END_LANE, ErrorCode, RpcError
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.files import FileRef
from skyledger.protocol.software import RecordDetail
from skyledger.protocol.work import (
    MAX_COMPLETION_JOBS,
    REPORT_TIMEOUT_S,
    REPORT_WORK,
    Backlog,
    CompletionStatus,
    ReportReply,
    ReportRequest,
    StoreGeneration,
    hash_pipeline,
)
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec
from skyledger.store.direct import StorageMismatchError
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.worker.completions import CompletionBuffer, FailedJobs, build_failures
from skyledger.worker.context import WorkerContext
from skyledger.worker.failures import format_failure
from skyledger.worker.leases import LeaseState, LeaseTable
from skyledger.worker.metering import FetchMeter
from skyledger.worker.polling import Poller
from skyledger.worker.record_uploads import RecordReducer, RecordUploads
from skyledger.worker.results import Results
from skyledger.worker.row_replication import Receipts

logger = logging.getLogger(__name__)

FLUSH_DELAY_S = 1.0
# A worker with this many slots waits for that fraction of a job's duration, in which another job ends.
GATHERING_SLOT_COUNT = 10
MAX_FLUSH_DELAY_S = 60.0
FLUSH_BYTES = 16 << 20
MAX_DELIVERY_DELAY_S = 2.0  # A worker with older results, and one result for each slot, asks for no lease.
# No job starts above either limit. A longer queue would only delay sealing, and with it the patch jobs.
MAX_UNREPORTED_BYTES = 256 << 20
# A delivery waits for the stores, the registry's disks and the commit in turn, so two leave a core idle.
MAX_UNREPORTED_JOBS = 4 * MAX_COMPLETION_JOBS
MAX_CONCURRENT_DELIVERIES = 16
MAX_REPORT_FAILURES = 64
LEADER_TIMEOUT_S = 3.0
# A delivery that fails this often and for this long, at a site that accepts results, is the worker's fault.
STALL_FAILURE_COUNT = 4
STALL_HEARTBEAT_COUNT = 10
MIN_RETRY_DELAY_S = 0.05

# Block, epoch, whether the leader excluded the jobs, record, and digests of the input manifests and pipeline.
_BufferKey = tuple[int, int, bool, Record | None, bytes, bytes]


@dataclass(slots=True, eq=False)
class _Delivery:
    """An upload or a report in progress."""

    step: Backlog
    description: str
    flushed_at: float
    failure_count: int = 0  # Consecutive failures that neither an overload nor an outage explains.
    first_failure_at: float = 0.0
    problem: str | None = None

    def record_failure(self, error: RpcError, poller: Poller) -> None:
        if self.failure_count == 0:
            self.first_failure_at = get_time()
        is_explained = error.is_overload or not poller.site_accepts_results
        self.failure_count, self.problem = 0 if is_explained else self.failure_count + 1, None
        is_overdue = get_time() - self.first_failure_at >= STALL_HEARTBEAT_COUNT * poller.hold_s
        if (
            is_overdue or isinstance(error, StorageMismatchError)
        ) and self.failure_count >= STALL_FAILURE_COUNT:
            self.problem = format_failure(f"{self.description} fails: {error}")


class Outbox:
    def __init__(
        self,
        context: WorkerContext,
        plan_file: FileRef,
        graph: BlockGraph,
        leases: LeaseTable,
        meter: FetchMeter,
    ) -> None:
        self._meter = meter
        self._context = context
        self._plan_file = plan_file
        self._campaign = plan_file.campaign
        self._graph = graph
        self._record_uploads = RecordUploads(plan_file.campaign)
        self._record_reducer = RecordReducer()
        self._record_details: dict[str, RecordDetail] = {}  # By stage, once the site has too many records.
        self._hashed_pipeline: tuple[PipelineSpec, bytes] | None = None
        self._leases = leases
        self._buffers: dict[_BufferKey, tuple[CompletionBuffer, asyncio.TimerHandle]] = {}
        self._flushed_buffers = asyncio.Queue[tuple[CompletionBuffer, bytes, float]]()
        self._deliveries: list[_Delivery] = []
        self._failures: deque[FailedJobs] = deque()
        self._cancelled_seconds = 0.0
        self._has_unsuccessful_work = asyncio.Event()
        self._unreported_bytes = 0
        self._unreported_job_count = 0
        self._is_schema_final = False
        is_gathering = context.slot_count >= GATHERING_SLOT_COUNT
        self._max_flush_delay_s = MAX_FLUSH_DELAY_S if is_gathering else FLUSH_DELAY_S
        self._store_generation: StoreGeneration | None = None
        self.has_capacity = asyncio.Event()
        self.has_capacity.set()

    def find_backlog(self) -> Backlog | None:
        """One slow upload does not idle a worker with many slots."""
        oldest = min(self._deliveries, key=lambda item: item.flushed_at, default=None)
        if oldest is None or get_time() - oldest.flushed_at < MAX_DELIVERY_DELAY_S:
            return None
        is_full = self._unreported_job_count >= self._context.slot_count or not self.has_capacity.is_set()
        return oldest.step if is_full or self.find_problem() else None

    def find_problem(self) -> str | None:
        """Return why deliveries keep failing, if the site is neither overloaded nor down.

        The fault is then this worker's own, and only then may other workers repeat its finished jobs.
        """
        return next((item.problem for item in self._deliveries if item.problem), None)

    @asynccontextmanager
    async def reserve_capacity(self, byte_count: int) -> AsyncIterator[None]:
        """Wait for capacity, and hold `byte_count` of it while the caller loads results and adds them."""
        while not self.has_capacity.is_set():
            await self.has_capacity.wait()
        self._add_backlog(0, byte_count)
        try:
            yield
        finally:
            self._add_backlog(0, -byte_count)

    def add_results(
        self, lease: LeaseState, results: Results, job_seconds: float, finished_at: float | None = None
    ) -> None:
        """`finished_at` is in Unix seconds, and defaults to now."""
        if results.failures:
            for item in build_failures(self._campaign, self._context.worker_id, lease, results, job_seconds):
                self._failures.append(item)
                self._add_backlog(len(item.indexes), item.byte_count)
            self._has_unsuccessful_work.set()
        if len(results.failures) == len(results.indexes):
            return
        grant = lease.grant
        if record := results.record:
            self._record_reducer.add_record(record)
            record = self._record_reducer.reduce_record(record, self._get_record_detail(grant.block))
        key = (
            grant.block,
            grant.epoch,
            grant.exclusion_reason is not None,
            record,
            lease.inputs_digest,
            self._hash_pipeline(lease),
        )
        buffer = self._open_buffer(key, job_seconds)
        if buffer.row_count + len(results.indexes) > MAX_COMPLETION_JOBS:
            self._flush_buffer(key)
            buffer = self._open_buffer(key, job_seconds)
        self._add_backlog(
            len(results.indexes), buffer.add_results(lease, results, job_seconds, finished_at or time.time())
        )
        if buffer.byte_count >= FLUSH_BYTES or buffer.row_count == MAX_COMPLETION_JOBS:
            self._flush_buffer(key)

    def add_cancelled_seconds(self, slot_seconds: float) -> None:
        self._cancelled_seconds += slot_seconds
        self._has_unsuccessful_work.set()

    def start_drain(self) -> None:
        """The worker may be killed at any time from now on."""
        self._max_flush_delay_s = FLUSH_DELAY_S
        for key in list(self._buffers):
            self._flush_buffer(key)

    def flush_block(self, block: int) -> None:
        for key in [key for key in self._buffers if key[0] == block]:
            self._flush_buffer(key)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(MAX_CONCURRENT_DELIVERIES):
                tasks.create_task(self._deliver_buffers())
            await self._report_failures()

    def _hash_pipeline(self, lease: LeaseState) -> bytes:
        if self._hashed_pipeline is None or self._hashed_pipeline[0] is not lease.pipeline:
            self._hashed_pipeline = lease.pipeline, hash_pipeline(self._plan_file, lease.pipeline)
        return self._hashed_pipeline[1]

    def _get_record_detail(self, block: int) -> RecordDetail:
        return self._record_details.get(self._graph.get_stage_name(block), RecordDetail.FULL)

    def _open_buffer(self, key: _BufferKey, job_seconds: float) -> CompletionBuffer:
        if key not in self._buffers:
            delay_s = min(max(FLUSH_DELAY_S, job_seconds / GATHERING_SLOT_COUNT), self._max_flush_delay_s)
            timer = asyncio.get_running_loop().call_later(delay_s, self._flush_buffer, key)
            block, _, _, record, *_ = key
            buffer = CompletionBuffer(
                self._graph.get_stage_name(block), record, self._get_record_detail(block)
            )
            self._buffers[key] = (buffer, timer)
        return self._buffers[key][0]

    def _flush_buffer(self, key: _BufferKey) -> None:
        buffer, timer = self._buffers.pop(key)
        timer.cancel()
        self._flushed_buffers.put_nowait((buffer, key[-1], get_time()))

    def _add_backlog(self, job_count: int, byte_count: int) -> None:
        self._unreported_job_count += job_count
        self._unreported_bytes += byte_count
        if self._unreported_bytes < MAX_UNREPORTED_BYTES and self._unreported_job_count < MAX_UNREPORTED_JOBS:
            self.has_capacity.set()
        else:
            self.has_capacity.clear()

    async def _deliver_buffers(self) -> None:
        while True:
            buffer, pipeline_digest, flushed_at = await self._flushed_buffers.get()
            await self._deliver_buffer(buffer, pipeline_digest, flushed_at)
            self._add_backlog(-buffer.row_count, -buffer.byte_count)
            del buffer  # Its outputs would stay in memory until the next delivery.

    def _release_jobs(self, buffer: CompletionBuffer) -> None:
        for lease, indexes in buffer.list_jobs():
            self._leases.release_jobs(lease, indexes)

    async def _deliver_buffer(
        self, buffer: CompletionBuffer, pipeline_digest: bytes, flushed_at: float
    ) -> None:
        completion, packs = await asyncio.to_thread(
            buffer.build_completion,
            self._campaign,
            self._context.site,
            self._context.worker_id,
            self._context.ring_position,
            is_schema_final=self._is_schema_final,
        )
        subject = f"block {completion.block}, epoch {completion.epoch}"
        reply, usage = ReportReply([], needs_upload=True), None
        cluster, site = self._context.stores.cluster, self._context.site
        backoff = self._create_backoff()
        while reply.needs_upload:
            generation = self._store_generation
            upload = _Delivery(Backlog.UPLOADS, f"storing packs of {subject}", flushed_at)
            files = packs + self._record_uploads.list_uploads(buffer.record, generation)
            if not await self._retry_call(upload, partial(self._context.stores.put_files, files)):
                break
            self._record_uploads.confirm_upload(buffer.record, generation)
            usage = usage or self._meter.take_usage()
            exclusions = buffer.list_leased_exclusions()
            request = ReportRequest(
                [completion],
                [],
                0.0,
                usage,
                generation,
                pipeline_digest,
                exclusions,
                cluster.get_pack_copies(site),
                buffer.record_detail,
                store_host_count=cluster.store_host_counts[site],
            )
            reply = await self._send_report(subject, request, flushed_at)
            if reply.needs_upload:  # This repeats while stores have a lower `pack_copies` than the leader.
                self._record_uploads.confirm_upload(buffer.record, None)
                await asyncio.sleep(backoff.record_failure())
        if reply.has_too_many_records and buffer.record:
            detail = RecordDetail(max(buffer.record_detail + 1, self._get_record_detail(completion.block)))
            self._record_details[buffer.stage_name] = buffer.record_detail = detail
            buffer.record = self._record_reducer.reduce_record(buffer.record, detail)
            await self._deliver_buffer(buffer, pipeline_digest, flushed_at)
            return
        verdicts = reply.verdicts
        self._is_schema_final |= any(verdict.is_schema_final for verdict in verdicts)
        if verdicts and verdicts[0].status == CompletionStatus.SCHEMA_CONFLICT:
            self._is_schema_final = verdicts[0].is_schema_final  # A restored ledger may have no schema.
            # The expected schema changes at most twice, to the block's and to the ledger's.
            for lease, part in await asyncio.to_thread(buffer.convert_leaves, verdicts[0].expected_schema):
                self.add_results(lease, *part)
            self.flush_block(completion.block)
        else:
            self._release_jobs(buffer)

    def _take_failures(self) -> list[FailedJobs]:
        """Return the oldest failures, as far as they share a pipeline."""
        items: list[FailedJobs] = []
        while self._failures and len(items) < MAX_REPORT_FAILURES:
            if items and self._failures[0].lease.pipeline is not items[0].lease.pipeline:
                break
            items.append(self._failures.popleft())
        return items

    async def _report_failures(self) -> None:
        while True:
            await self._has_unsuccessful_work.wait()
            items = self._take_failures()
            if not self._failures:
                self._has_unsuccessful_work.clear()
            if logs := {item.failure.log: item.log for item in items if item.failure.log}:
                upload = _Delivery(Backlog.UPLOADS, "storing logs", get_time())
                await self._retry_call(upload, partial(self._context.stores.put_files, list(logs.items())))
            digest = self._hash_pipeline(items[0].lease) if items else b""
            failures = [item.failure for item in items]
            request = ReportRequest(
                [],
                failures,
                self._cancelled_seconds,
                pipeline_digest=digest,
                campaign=self._plan_file.campaign,
            )
            self._cancelled_seconds = 0.0
            await self._send_report("failed and cancelled jobs", request, get_time())
            for item in items:
                self._leases.release_jobs(item.lease, item.indexes)
                self._add_backlog(-len(item.indexes), -item.byte_count)
            # The leader retries a failed job once a poll no longer lists it.
            self._context.poller.request_poll()

    async def _send_report(self, subject: str, request: ReportRequest, flushed_at: float) -> ReportReply:
        """The reply has no verdicts if the report is refused permanently."""
        reply = ReportReply([])
        receipts: Receipts = {}
        call_front_end = partial(
            self._context.front_end.call_once, REPORT_WORK, timeout_s=REPORT_TIMEOUT_S, lane=FRONT_END_LANE
        )

        async def call_leader() -> None:
            nonlocal reply
            reply = await self._context.row_replicator.send_report(request, receipts, call_front_end)
            self._store_generation = reply.store_generation

        await self._retry_call(_Delivery(Backlog.REPORTS, f"reporting {subject}", flushed_at), call_leader)
        return reply

    def _create_backoff(self) -> Backoff:
        """`hold_s` grows with the fleet, so a larger fleet retries less often."""
        hold_s = self._context.poller.hold_s
        return Backoff(MIN_RETRY_DELAY_S * hold_s, hold_s)

    async def _retry_call(self, delivery: _Delivery, call: Callable[[], Awaitable[object]]) -> bool:
        """Return True once `call` succeeds, or False if it is refused permanently.

        There is no limit on attempts, since results may have taken hours. MAX_UNREPORTED_BYTES bounds them.
        """
        poller, description = self._context.poller, delivery.description
        backoff = self._create_backoff()

        def choose_delay(error: RpcError) -> float | None:
            if error.code not in (*RETRYABLE_CODES, ErrorCode.INTERNAL):
                return None
            if not (backoff.delay_s or error.is_overload):
                logger.warning("%s failed, and is retried until it succeeds: %s", description, error)
            delivery.record_failure(error, poller)
            return backoff.record_failure()

        self._deliveries.append(delivery)
        try:
            await self._context.retry_budget.retry_call(call, choose_delay)
        except RpcError as error:
            if error.code is ErrorCode.REVOKED:
                logger.info("%s was refused: %s", description, error)
            else:
                self._context.faults.suspend_worker(f"{description} was refused: {error}")
            return False
        finally:
            self._deliveries.remove(delivery)
            if get_time() - delivery.flushed_at >= MAX_DELIVERY_DELAY_S and delivery.step is Backlog.REPORTS:
                poller.request_poll()  # The backlog may have ended.
        return True
