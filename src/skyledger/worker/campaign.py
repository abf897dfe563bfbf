"""A worker's part in one campaign. Each lease is prepared, then run in slots, then delivered."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable
from contextlib import aclosing
from functools import partial

import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace

from skyledger.pipeline import BatchResult, ExcludeJob
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.loader import Pipeline
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.resources import WorkerCapacity, convert_to_mib
from skyledger.protocol.store import FileRanges
from skyledger.protocol.work import MemoryRequest, PollReply, PollRequest, hash_pipeline
from skyledger.software.records import Record
from skyledger.specs.stages import Dimension
from skyledger.system.clock import get_time
from skyledger.system.disk import Buffer
from skyledger.worker.calls import JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.failures import is_infrastructure_error
from skyledger.worker.faults import describe_temporary_directory
from skyledger.worker.fetching import UnreadableInputError
from skyledger.worker.file_checks import FileChecker
from skyledger.worker.leases import DurationHistogram, LeaseState, LeaseTable, encode_jobs
from skyledger.worker.locations import locate_outputs
from skyledger.worker.metering import FetchMeter
from skyledger.worker.outbox import Outbox
from skyledger.worker.polling import MIN_POLL_INTERVAL_S
from skyledger.worker.preparation import LeasePreparer
from skyledger.worker.results import ResultConverter, Results
from skyledger.worker.shared_inputs import SharedInputs
from skyledger.worker.slots import MAX_CALL_JOBS, SlotPool
from skyledger.worker.staging import FetchError, InputStager
from skyledger.worker.versions import VersionTracker, select_stages

logger = logging.getLogger(__name__)

# Expansion, hashing and delivery run outside the slot, but limit the rate of very short jobs.
JOB_OVERHEAD_S = 20e-6
MEMORY_GROWTH = 2
# The smallest factor for a step to all of this worker's memory, since possibly no worker has more.
MIN_MEMORY_GROWTH = 1.25
MAX_UNREADABLE_BLOCKS = 4096


class CampaignRunner:
    """Runs under `tasks`. It is the `SlotListener` of its slots."""

    def __init__(
        self,
        context: WorkerContext,
        plan_file: FileRef,
        plan: Plan,
        expander: PlanExpander,
        versions: VersionTracker,
        tasks: asyncio.TaskGroup,
    ) -> None:
        self._context = context
        self._plan_file = plan_file
        self._graph = plan.graph
        self._tasks = tasks
        self._versions = versions
        self._is_draining = False
        self._table = LeaseTable()
        self._durations = DurationHistogram()
        self._unreadable_blocks: list[int] = []
        # By input block: when a read first failed.
        self._read_failure_times: LRUCache[int, float] = LRUCache(MAX_UNREADABLE_BLOCKS)
        self._memory_requests: list[MemoryRequest] = []
        # A machine runs one probe per stage at a time.
        self._excluded_probe_ids: deque[int] = deque(maxlen=len(plan.pipeline.stages))
        self._meter = FetchMeter()
        shared_inputs = SharedInputs(self._read_shared, self._meter)
        self._preparer = LeasePreparer(
            expander, context.site, partial(locate_outputs, context.stores), shared_inputs
        )
        self._file_checker = FileChecker(context, self._preparer, tasks)
        self._stager = InputStager(
            context.stores.read_concatenated, context.site, context.slot_count, context.resources, self._meter
        )
        self._preparations: dict[LeaseState, asyncio.Task[None]] = {}
        self._outbox = Outbox(context, plan_file, plan.graph, self._table, self._meter)
        self._slots = SlotPool(context, self._outbox, self, versions.fork_server)

    @property
    def has_leases(self) -> bool:
        return bool(self._table.leases)

    async def run(self) -> None:
        self._tasks.create_task(self._outbox.run())
        self._tasks.create_task(self._versions.run(self.reject_pipeline))
        async with aclosing(self._stager):
            await self._slots.run()

    def release_slots(self) -> None:
        self._slots.release_slots()

    def start_drain(self) -> None:
        self._is_draining = True
        self._slots.runner.start_drain()
        self._outbox.start_drain()
        self._return_unstarted_jobs()

    def build_poll(self, request: PollRequest) -> PollRequest:
        """Add the campaign's state to `request`."""
        unreadable_blocks, self._unreadable_blocks = self._unreadable_blocks, []
        memory_requests, self._memory_requests = tuple(self._memory_requests), []
        delivery_problem = self._outbox.find_problem()
        return replace(
            request,
            campaign=self._plan_file.campaign,
            leases=self._table.describe_leases(
                get_time(),
                with_unreported=delivery_problem is None,
                is_worker_full=self._slots.is_full,
            ),
            samples=tuple(self._durations.take_samples()),
            unreadable_blocks=tuple(unreadable_blocks),
            memory_requests=memory_requests,
            excluded_probe_ids=tuple(self._excluded_probe_ids),
            pipeline_version=self._versions.spec.version if self._versions.pipeline else None,
            problem=request.problem or delivery_problem or self._versions.problem,
            backlog=self._outbox.find_backlog(),
            file_check=self._file_checker.state,
            slot_quota=self._slots.slot_quota,
            stages=select_stages(self._versions.spec, self._context.stage_names),
        )

    def apply_reply(self, reply: PollReply) -> None:
        for lease_id in reply.cancelled_lease_ids:
            if lease := self._table.leases.get(lease_id):
                self._cancel_lease(lease)
        if reply.cancelled_lease_ids:
            self._slots.drop_cancelled_jobs()
        if recalled := set(filter(None, map(self._table.leases.get, reply.recalled_lease_ids))):
            self._return_unstarted_jobs(recalled.__contains__)
        if reply.slot_quota != self._slots.slot_quota:
            self._set_quota(reply.slot_quota)
        versions, hash_spec = self._versions, partial(hash_pipeline, self._plan_file)
        if reply.pipeline is not None and hash_spec(reply.pipeline) != hash_spec(versions.spec):
            versions.reload_pipeline(reply.pipeline)
            self._return_unstarted_jobs()
        if reply.file_check:
            self._file_checker.start_check(reply.file_check, versions.spec)
        for grant in reply.leases:
            can_start = versions.pipeline is not None or grant.exclusion_reason is not None
            if can_start and not self._is_draining and grant.lease_id not in self._table.leases:
                stage = self._graph.get_stage(grant.block)
                self._start_preparation(self._table.add_lease(grant, stage, versions.spec, get_time()))

    def accept_results(self, lease: LeaseState, results: Results, job_seconds: float) -> None:
        if not self._stager.check_inputs(lease, results.indexes):
            self._outbox.add_cancelled_seconds(job_seconds * len(results.indexes))
            self._return_indexes(lease, results.indexes)
            self._return_unstarted_jobs()  # Unstarted jobs may have been given the same input files.
            return
        if lease.stage.dimension is Dimension.SURVEY and results.exclusions:
            results.add_error(0, f"a survey job cannot be excluded: {results.exclusions.pop(0)}")
        if message := next(filter(is_infrastructure_error, results.failures.values()), None):
            self._context.faults.suspend_worker(message.partition("\n")[0])
        if lease.grant.is_probe and results.exclusions:
            self._excluded_probe_ids.append(lease.grant.lease_id)
        if message or lease.grant.is_probe:
            self._table.return_jobs(lease, results.indexes)
            self._outbox.add_cancelled_seconds(job_seconds * len(results.indexes))
        else:
            self._table.finish_jobs(lease, results.indexes)
            self._outbox.add_results(lease, results, job_seconds)
        if success_count := len(results.indexes) - len(results.failures) - len(results.exclusions):
            self._durations.add_jobs(lease.grant, job_seconds + JOB_OVERHEAD_S, success_count)
        self._announce_progress(lease)

    def enqueue_jobs(self, group: JobGroup, *, is_first: bool) -> None:
        if (
            group.pipeline is self._versions.pipeline
            and not self._is_draining
            and not group.lease.is_cancelled
        ):
            self._slots.enqueue_jobs(group, is_first=is_first)
        else:
            self.return_jobs(group)

    def return_jobs(self, group: JobGroup) -> None:
        self._return_indexes(group.lease, group.indexes)

    def request_memory(self, group: JobGroup) -> None:
        grant, worker_mib = group.lease.grant, self._context.resources.memory_mib
        previous_mib = grant.resources.memory_mib
        memory_mib = min(MEMORY_GROWTH * previous_mib, convert_to_mib(group.stage.config.max_memory_gb))
        if worker_mib >= MIN_MEMORY_GROWTH * previous_mib:
            memory_mib = min(memory_mib, worker_mib)
        logger.warning(
            "a job of block %d was killed with %d MiB, and gets %d MiB next",
            grant.block,
            previous_mib,
            memory_mib,
        )
        jobs = encode_jobs(group.lease.jobs[group.indexes])
        self._memory_requests.append(MemoryRequest(grant.block, jobs, memory_mib))
        self.return_jobs(group)
        self._context.poller.request_poll()

    def record_free_slots(self, capacity: WorkerCapacity) -> None:
        slot_count = 0
        for lease in self._preparations:
            if lease.ready_count < len(lease.jobs) and lease.stage.sources:
                free_count = int(capacity.count_fitting_jobs(lease.grant.resources))
                slot_count = max(
                    slot_count, min(free_count, slot_count + len(lease.jobs) - lease.ready_count)
                )
        self._meter.set_waiting_slots(slot_count)

    def reject_pipeline(self, pipeline: Pipeline) -> None:
        if pipeline is self._versions.pipeline:
            self._versions.reload_pipeline(pipeline.spec)
            self._return_unstarted_jobs()

    def record_contradiction(self, pipeline: Pipeline, stage_name: str, record: Record) -> None:
        self._versions.record_contradiction(pipeline, stage_name, record)

    async def _read_shared(self, requests: list[FileRanges]) -> list[Buffer]:
        context = self._context
        return await context.stores.read_shared(requests, context.home_store or context.front_end.target)

    def _set_quota(self, slot_quota: int | None) -> None:
        """Queued jobs that would now wait much longer than their lease assumed go back to the leader."""
        previous = self._context.slot_count if self._slots.slot_quota is None else self._slots.slot_quota
        self._slots.slot_quota = slot_quota
        if slot_quota is not None and 2 * slot_quota <= previous:
            unfinished_count = sum(lease.unfinished_count for lease in self._table.leases.values())
            if unfinished_count > slot_quota:
                self._return_unstarted_jobs()
        self._slots.review_queue()

    def _return_unstarted_jobs(self, is_selected: Callable[[LeaseState], bool] = lambda _: True) -> None:
        for lease in filter(is_selected, self._preparations):
            self._return_waiting_jobs(lease)
        for group in self._slots.take_queued_jobs():
            if is_selected(group.lease):
                self.return_jobs(group)
            else:
                self._slots.enqueue_jobs(group, is_first=False)

    def _return_waiting_jobs(self, lease: LeaseState) -> None:
        self._return_indexes(lease, lease.take_waiting_jobs(len(lease.jobs)))

    def _return_indexes(self, lease: LeaseState, indexes: IntArray) -> None:
        if len(indexes) and not lease.is_cancelled:
            self._table.return_jobs(lease, indexes)
            self._announce_progress(lease)

    def _start_preparation(self, lease: LeaseState) -> None:
        pipeline = self._versions.pipeline
        self._preparations[lease] = self._tasks.create_task(self._prepare_lease(lease, pipeline))
        self._preparations[lease].add_done_callback(lambda _: self._end_preparation(lease))
        self._slots.review_queue()

    def _end_preparation(self, lease: LeaseState) -> None:
        del self._preparations[lease]
        self._slots.review_queue()

    async def _prepare_lease(self, lease: LeaseState, pipeline: Pipeline | None) -> None:
        def enqueue_ready_jobs(ready_count: int) -> None:
            assert pipeline is not None
            indexes = lease.take_waiting_jobs(ready_count)
            if exclusions:
                is_excluded = np.isin(indexes, list(exclusions))
                excluded, indexes = indexes[is_excluded], indexes[~is_excluded]
                self._exclude_jobs(lease, batch, excluded, exclusions.__getitem__)
            if len(indexes):
                stage = pipeline.stages[batch.stage_name]
                self.enqueue_jobs(
                    JobGroup(stage, batch, indexes, lease, pipeline, len(indexes)), is_first=False
                )

        try:
            batch, sources, exclusions = await self._preparer.prepare_batch(lease)
            if (reason := lease.grant.exclusion_reason) is not None:
                self._exclude_jobs(lease, batch, lease.take_waiting_jobs(len(batch)), lambda _: reason)
                return
            await self._versions.wait_for_stage(lease.stage.name)
            if not sources:
                enqueue_ready_jobs(len(batch))
            else:
                await self._stager.stage_lease(
                    lease, sources, enqueue_ready_jobs, partial(self._handle_fetch_error, lease)
                )
        except (UnreadableInputError, OSError) as error:
            self._handle_fetch_error(lease, error)

    def _handle_fetch_error(self, lease: LeaseState, error: FetchError) -> None:
        if isinstance(error, OSError):
            self._context.faults.suspend_worker(
                f"cannot spool inputs under {describe_temporary_directory(error)}"
            )
        else:
            logger.warning("giving back jobs of block %d: %s", lease.grant.block, error)
            self._unreadable_blocks.append(error.block)
            # The leader leases a reported block's readers again only after its stores have confirmed it.
            if lease.received_at > self._read_failure_times.setdefault(error.block, get_time()):
                self._context.faults.suspend_worker(f"{error}; check this machine's routes to the stores")
        self._return_waiting_jobs(lease)

    def _exclude_jobs(
        self, lease: LeaseState, batch: Batch, indexes: IntArray, get_reason: Callable[[int], str]
    ) -> None:
        converter = ResultConverter(batch, lease.stage_spec)
        for start in range(0, len(indexes), MAX_CALL_JOBS):
            part = indexes[start : start + MAX_CALL_JOBS]
            result = BatchResult({}, [ExcludeJob(get_reason(index)) for index in part.tolist()])
            self.accept_results(lease, converter.convert_batch_result(part, result), 0.0)

    def _cancel_lease(self, lease: LeaseState) -> None:
        self._table.cancel_lease(lease)
        self._announce_progress(lease)

    def _announce_progress(self, lease: LeaseState) -> None:
        lease.has_changed.set()
        if not lease.unfinished_count and (task := self._preparations.get(lease)) and not task.cancelling():
            task.cancel()
        if not self._table.has_unfinished_jobs(lease.grant.block):
            self._outbox.flush_block(lease.grant.block)  # Sealing may be waiting for only these jobs.
        is_urgent = not lease.unfinished_count and self._slots.queue_length <= 1
        self._context.poller.request_poll(0.0 if is_urgent else MIN_POLL_INTERVAL_S)
