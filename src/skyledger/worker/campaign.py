"""A worker's part in one campaign. Each lease is prepared, then run in slots, then delivered."""

import asyncio
import logging

import numpy as np

from skyledger.pipeline import PatchBatch
from skyledger.pipeline.loader import load_stage
from skyledger.plan.plan import Plan
from skyledger.protocol.work import PollReply, PollRequest
from skyledger.system.clock import get_time
from skyledger.worker.calls import JobGroup
from skyledger.worker.context import WorkerContext
from skyledger.worker.fetching import UnreadableInputError
from skyledger.worker.leases import DurationHistogram, LeaseState, LeaseTable
from skyledger.worker.outbox import Outbox
from skyledger.worker.preparation import LeasePreparer
from skyledger.worker.results import Results
from skyledger.worker.slots import SlotPool

logger = logging.getLogger(__name__)

SPOOL_FAILURE_DELAY_S = 5.0
# Expansion, hashing and delivery run outside the slot, but limit the rate of very short jobs.
JOB_OVERHEAD_S = 20e-6


class CampaignRunner:
    """Runs under `tasks`. Raises `InputError` if the plan's pipeline is not allowed or cannot be imported."""

    def __init__(self, context: WorkerContext, name: str, plan: Plan, tasks: asyncio.TaskGroup) -> None:
        self._context = context
        self._name = name
        self._tasks = tasks
        self._image_stage = load_stage("image", plan.pipeline.image, context.allowed_pipelines)
        self._patch_stage = load_stage("patch", plan.pipeline.patch, context.allowed_pipelines)
        self._table = LeaseTable()
        self._durations = DurationHistogram()
        self._unreadable_blocks: list[int] = []
        self._preparer = LeasePreparer(plan, context.site, context.stores)
        self._preparations: dict[LeaseState, asyncio.Task[None]] = {}
        self._outbox = Outbox(context, name, plan.pipeline, self._table)
        self._slots = SlotPool(context.slot_count, context.executor, self._outbox, self._accept_results)

    async def run(self) -> None:
        self._tasks.create_task(self._outbox.run())
        await self._slots.run()

    def build_poll(self, sequence: int) -> PollRequest:
        now = get_time()
        return PollRequest(
            worker=self._context.worker_id,
            sequence=sequence,
            slot_count=self._context.slot_count,
            campaign=self._name,
            leases=[lease.describe_jobs(now) for lease in self._table.leases.values()],
            samples=self._durations.take_samples(),
            unreadable_blocks=list(self._unreadable_blocks),
        )

    def apply_reply(self, request: PollRequest, reply: PollReply) -> None:
        del self._unreadable_blocks[: len(request.unreadable_blocks)]
        for lease_id in reply.cancelled_lease_ids:
            if lease := self._table.leases.get(lease_id):
                self._cancel_lease(lease)
                if lease in self._preparations:
                    self._preparations[lease].cancel()
        if reply.cancelled_lease_ids:
            self._slots.drop_cancelled_jobs()
        for grant in reply.leases:
            if grant.lease_id not in self._table.leases:
                self._start_preparation(self._table.add_lease(grant, get_time()))

    def _start_preparation(self, lease: LeaseState) -> None:
        self._preparations[lease] = self._tasks.create_task(self._prepare_lease(lease))
        self._preparations[lease].add_done_callback(lambda _: self._preparations.pop(lease))
        self._context.poll_timer.request_poll()  # One reply may not have filled the worker.

    async def _prepare_lease(self, lease: LeaseState) -> None:
        try:
            batch = await self._preparer.prepare_batch(lease)
        except UnreadableInputError as error:
            logger.warning("dropping a lease of block %d: %s", lease.grant.block, error)
            self._unreadable_blocks.append(error.block)
            self._cancel_lease(lease)
        except OSError as error:
            logger.error("cannot spool the inputs of block %d under TMPDIR: %s", lease.grant.block, error)
            await asyncio.sleep(SPOOL_FAILURE_DELAY_S)  # The leader may grant the same jobs again at once.
            self._cancel_lease(lease)
        else:
            stage = self._patch_stage if isinstance(batch, PatchBatch) else self._image_stage
            group = JobGroup(lease, stage, batch, np.arange(len(batch)))
            self._slots.enqueue_jobs(group)

    def _accept_results(self, lease: LeaseState, results: Results, job_seconds: float) -> None:
        self._table.finish_jobs(lease, results.indexes)
        self._outbox.add_results(lease, results, job_seconds)
        if success_count := len(results.indexes) - len(results.failures) - len(results.exclusions):
            self._durations.add_jobs(lease.grant.block, job_seconds + JOB_OVERHEAD_S, success_count)
        self._announce_progress(lease)

    def _cancel_lease(self, lease: LeaseState) -> None:
        self._table.cancel_lease(lease)
        self._announce_progress(lease)

    def _announce_progress(self, lease: LeaseState) -> None:
        if not self._table.has_unfinished_jobs(lease.grant.block):
            self._outbox.flush_block(lease.grant.block)  # Sealing may be waiting for only these jobs.
        is_urgent = not lease.unfinished_count and self._slots.queue_length <= 1
        self._context.poll_timer.request_poll(is_urgent=is_urgent)
