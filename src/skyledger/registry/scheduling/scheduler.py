"""Turns workers' polls into leases, for one campaign and one leader's term."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain, islice

from pyroaring import BitMap

from skyledger.protocol.control import ExcludeJobs, RetryJobs, UpdatePipeline
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.operator import RefusedWorkers
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.resources import get_stage_resources
from skyledger.protocol.work import (
    MAX_FAILURE_MESSAGE_LENGTH,
    MIN_WORKER_TIMEOUT_S,
    Completion,
    DurationSample,
    Failure,
    HeldLease,
    Lease,
    MemoryRequest,
)
from skyledger.registry.block_states import STATES_WITH_RESULTS, BlockState
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockMatched, BlockSealed, Entry, PendingReassignment
from skyledger.registry.scheduling.durations import DurationModel, Estimate
from skyledger.registry.scheduling.grants import GrantBuilder
from skyledger.registry.scheduling.health import StageHealth
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState
from skyledger.registry.scheduling.losses import LossCounter
from skyledger.registry.scheduling.queue import DemandFilter, RunQueue, accept_any_demand
from skyledger.registry.scheduling.returns import ReturnTracker
from skyledger.registry.scheduling.sizing import MAX_WHOLE_BLOCK_S, WorkerBudget, is_occupied
from skyledger.registry.scheduling.stragglers import (
    find_blocked_leases,
    find_overdue_leases,
    select_stragglers,
)

MAX_LISTED_PROBLEMS = 8
MAX_LISTED_WORKERS = 8
DEFAULT_P90_TO_MEAN_RATIO = 2.0
MAX_STRAGGLERS = 1024  # Any others are found again at their workers' next review.
GRACE_SHARE = 0.25  # Of a job's duration.
ASSUMED_JOB_DURATION_S = 480.0  # For the grace period, until a job of the stage has finished.
MAX_GRACE_PERIOD_S = 900.0


class Scheduler:
    def __init__(self, campaign: SiteCampaign, leases: LeaseTable, lease_ids: Iterator[int]) -> None:
        self.campaign = campaign
        self.queue = RunQueue(campaign, leases)
        self.durations = DurationModel(campaign.graph)
        self.losses = LossCounter(campaign)
        self.returns = ReturnTracker(campaign)
        self._leases = leases
        self._lease_ids = lease_ids
        self.health = self._create_health()
        self._stragglers: list[ActiveLease] = []
        self._ownership_sequence = campaign.ledger.ownership_sequence
        self._action_count = len(campaign.ledger.actions)

    def observe_entry(self, entry: Entry) -> None:
        """Follow an entry that the state machine has just applied."""
        campaign = self.campaign
        match entry:
            case Completion() if entry.campaign == campaign.name and entry.block in self.queue.unleased:
                if progress := campaign.progress.get(entry.block):
                    self.queue.remove_jobs(entry.block, progress.done)
            case Failure() if entry.campaign == campaign.name and campaign.is_current_failure(entry):
                self.health[campaign.graph.is_patch_block(entry.block)].record_failure(entry.worker)
            case BlockSealed(seal) | Receipt(seal) if seal.manifest.campaign == campaign.name:
                self._refresh_blocks(campaign.graph.readers[seal.manifest.block])
            case BlockMatched(name, block) if name == campaign.name:
                self.queue.add_matched_block(block)
            case PendingReassignment(name, moves) if name == campaign.name:
                self._refresh_blocks(move.block for move in moves if move.block in self.queue.unleased)
            case LedgerDelta():
                self._follow_records(entry.base_sequence)
                self._follow_actions()
                self.losses.remove_unassigned_blocks()
                self.queue.demands.remove_unassigned_blocks()

    def is_started(self, block: int, now: float) -> bool:
        """Return whether moving `block` would revoke a job that is done or may be running."""
        if (state := self.campaign.get_block_state(block)) is BlockState.PENDING:
            return self._leases.is_leased(block) or self.losses.may_be_running(block, now)
        return state in STATES_WITH_RESULTS

    def record_samples(self, worker: WorkerState, samples: Sequence[DurationSample], now: float) -> None:
        has_success = [False, False]
        for sample in samples:
            self.durations.add_sample(sample)
            has_success[self.campaign.graph.is_patch_block(sample.block)] = True
        for stage, health in enumerate(self.health):
            health.record_poll(worker.name, now, has_success=has_success[stage])

    def record_memory_requests(self, requests: Sequence[MemoryRequest]) -> None:
        for request in requests:
            self.queue.demands.raise_memory(
                request.block, BitMap.deserialize(request.jobs), request.memory_mib
            )
            if request.block in self.queue.unleased:
                self.queue.refresh_block(request.block)

    def remove_worker(self, worker: WorkerState, now: float) -> None:
        self.update_leases(worker, [], now)
        for health in self.health:
            health.remove_worker(worker.name)

    def update_leases(self, worker: WorkerState, held_leases: Sequence[HeldLease], now: float) -> None:
        """Make the table agree with what `worker` says it holds, and requeue the jobs that it gave up."""
        previous = [(lease, lease.jobs) for lease in worker.leases.values()]
        for held in held_leases:
            unfinished = BitMap.deserialize(held.unfinished_jobs)
            jobs = unfinished | BitMap.deserialize(held.unreported_jobs)
            if lease := worker.leases.get(held.lease_id):
                self._leases.update_lease(lease, jobs, unfinished)
            else:  # Granted by an earlier leader, or before the worker timed out.
                lease = ActiveLease(
                    held.lease_id, worker.name, held.block, held.epoch, jobs, unfinished, now - held.age_s
                )
                lease.queue_s, lease.resources = MAX_WHOLE_BLOCK_S, held.resources
                lease.is_patch = self.campaign.graph.is_patch_block(held.block)
                self._leases.add_lease(lease)
                if self.campaign.is_assigned(lease.block, lease.epoch):
                    self.queue.remove_jobs(lease.block, jobs)
                    self.losses.record_return(lease)
                    self.queue.demands.raise_memory(lease.block, jobs, lease.resources.memory_mib)
            running = unfinished - BitMap.deserialize(held.queued_jobs) if held.queued_jobs else unfinished
            self._leases.set_running_jobs(lease, running, held.jobs_per_slot)
            lease.is_confirmed, lease.last_start_s = True, held.last_start_s
        held_ids = {held.lease_id for held in held_leases}
        for lease, jobs in previous:
            if lease.lease_id in held_ids:
                jobs = jobs - lease.jobs
            else:
                self._leases.remove_lease(lease)
            if jobs and self.campaign.select_needed_jobs(lease.block, lease.epoch, jobs):
                self.queue.refresh_block(lease.block)
                if worker.problem:
                    self.returns.record_return(lease, jobs, worker.problem, now)

    def cancel_leases(self, worker: WorkerState) -> list[int]:
        """Return the worker's leases whose unfinished jobs are all revoked or done elsewhere."""
        for lease in worker.leases.values():
            lease.is_cancelled = bool(lease.unfinished) and not self.campaign.select_needed_jobs(
                lease.block, lease.epoch, lease.unfinished
            )
        return [lease.lease_id for lease in worker.leases.values() if lease.is_cancelled]

    def list_recalled_leases(self, worker: WorkerState, now: float) -> tuple[int, ...]:
        return tuple(lease.lease_id for lease in find_blocked_leases(worker, self.estimate_duration, now))

    def detect_stragglers(self, workers: Iterable[WorkerState], now: float) -> bool:
        """Add the overdue leases of `workers` to those to copy. Return whether there are any."""
        is_busy = self.queue.has_jobs
        overdue = find_overdue_leases(self._leases, workers, self.estimate_duration, now, is_busy=is_busy)
        stragglers = select_stragglers(
            self._leases, dict.fromkeys((*self._stragglers, *overdue)), is_busy=is_busy
        )
        stragglers.sort(key=lambda lease: self.queue.ranks.get(lease.block, 0))
        self._stragglers = stragglers[:MAX_STRAGGLERS]
        return bool(stragglers)

    def compute_grace_period(self, worker: WorkerState) -> float:
        """Return how long a late worker keeps its leases. Waiting must cost less than repeating its jobs."""
        durations_s = [0.0]
        for lease in worker.leases.values():
            if lease.is_confirmed and self.campaign.select_needed_jobs(lease.block, lease.epoch, lease.jobs):
                estimate = self.estimate_duration(lease.block)
                durations_s.append(estimate.p90_s if estimate else ASSUMED_JOB_DURATION_S)
                durations_s.append((worker.late_since or 0.0) - lease.granted_at - MIN_WORKER_TIMEOUT_S)
        return min(GRACE_SHARE * max(durations_s), MAX_GRACE_PERIOD_S)

    def can_lease(self, accept: DemandFilter = accept_any_demand) -> bool:
        if self.queue.is_rebuilding:
            return False
        return self.queue.can_lease(accept) or any(accept(lease.resources) for lease in self._stragglers)

    def find_oversized_jobs(self) -> Iterator[Problem]:
        site, sizes = self.campaign.site, [resources for _, resources in self._leases.worker_sizes]
        for demand, block in self.queue.list_waiting_demands().items():
            if sizes and not self._leases.count_concurrent_jobs(demand):
                stage = "patch" if self.campaign.graph.is_patch_block(block) else "image"
                largest = max(sizes, key=lambda size: (size.memory_mib, size.cores))
                yield Problem(
                    ProblemKind.UNRUNNABLE_JOBS,
                    f"no worker at {site} fits {stage} jobs that need {demand}; the largest has {largest}",
                    "start a larger worker, or lower the stage's needs with `skyledger pipeline update`",
                )

    def estimate_slot_seconds(self, stage_name: str) -> float | None:
        """Return the mean slot time of a job, including the slots that its cores or memory leave unused."""
        job_seconds = self.durations.patch_seconds if stage_name == "patch" else self.durations.image_seconds
        job_count = self._leases.count_concurrent_jobs(
            get_stage_resources(self.campaign.ledger.pipeline.stages[stage_name])
        )
        return (
            job_seconds * (self._leases.slot_count / job_count) if job_seconds and job_count else job_seconds
        )

    def grant_leases(self, worker: WorkerState, now: float) -> list[Lease]:
        """A worker that cannot run the current pipeline gets only exclusions."""
        if worker.slot_count == 0 or not self.can_lease():
            return []
        if is_occupied(worker, self.durations) and not self.queue.has_exclusions:
            return []
        grant = GrantBuilder(
            campaign=self.campaign,
            queue=self.queue,
            table=self._leases,
            lease_ids=self._lease_ids,
            health=self.health,
            losses=self.losses,
            worker=worker.name,
            resources=worker.resources,
            budget=self.compute_budget(worker, now),
            now=now,
        )
        if self.can_run_jobs(worker):
            grant.add_copies(self._stragglers)
            grant.add_queued_jobs()
        grant.add_exclusions()
        return grant.leases

    def can_run_jobs(self, worker: WorkerState) -> bool:
        return worker.problem is None and worker.pipeline_version == self.campaign.ledger.pipeline.version

    def list_refused_workers(self) -> tuple[RefusedWorkers, ...]:
        """Each report calls this, so it copies no collection of workers."""
        names: defaultdict[str, list[Collection[str]]] = defaultdict(list)
        expected = self.campaign.ledger.pipeline.version
        for (problem, version), workers in self._leases.live_workers.items():
            if problem or version not in (None, expected):  # Without a version, it is still loading.
                problem = problem or f"has pipeline version {version}; expected {expected}"
                names[problem[:MAX_FAILURE_MESSAGE_LENGTH]].append(workers)
        for stage, health in zip(("image", "patch"), self.health, strict=True):
            if quarantined := health.get_quarantined_workers():
                names[f"quarantined until one of its {stage} jobs succeeds"].append(quarantined)
        groups = (
            RefusedWorkers(text, sum(map(len, parts)), tuple(islice(chain(*parts), MAX_LISTED_WORKERS)))
            for text, parts in names.items()
        )
        return tuple(sorted(groups, key=lambda group: -group.worker_count)[:MAX_LISTED_PROBLEMS])

    def compute_budget(self, worker: WorkerState, now: float) -> WorkerBudget:
        slot_seconds = self.queue.image_job_count * (self.durations.image_seconds or 0.0)
        slot_seconds += self.queue.patch_job_count * (self.durations.patch_seconds or 0.0)
        return WorkerBudget(
            worker,
            self.durations,
            self.queue.get_job_bytes,
            slot_seconds / max(1, self._leases.slot_count),
            now,
        )

    def estimate_duration(self, block: int) -> Estimate | None:
        """A new leader has no samples, and gets none if only stragglers remain, so it uses the site's log."""
        estimate = self.durations.estimate_duration(block)
        mean_s = self.campaign.state.job_seconds[self.campaign.graph.is_patch_block(block)]
        if estimate is None and mean_s:
            return Estimate(mean_s, DEFAULT_P90_TO_MEAN_RATIO * mean_s)
        return estimate

    def _create_health(self) -> list[StageHealth]:
        """Return that of the image stage, then that of the patch stage."""
        return [StageHealth(self.campaign.policy.max_attempts, self._leases.usable_workers) for _ in range(2)]

    def _follow_records(self, base_sequence: int) -> None:
        ledger, readers = self.campaign.ledger, self.campaign.graph.readers
        if self._ownership_sequence != ledger.ownership_sequence:
            self._ownership_sequence = ledger.ownership_sequence
            self.queue.start_rebuild()
            return
        # The site's own blocks were readable before they were accepted.
        records = [
            item
            for item in ledger.list_changed_records(base_sequence)
            if item.block in self.campaign.state.receipts
        ]
        self._refresh_blocks(sorted({reader for record in records for reader in readers[record.block]}))

    def _follow_actions(self) -> None:
        campaign = self.campaign
        for record in campaign.ledger.actions[self._action_count :]:
            match record.action:
                case ExcludeJobs(job_sets) | RetryJobs(job_sets):
                    blocks = (item.block for item in job_sets)
                    self._refresh_blocks(itertools.filterfalse(self.queue.is_unopened, blocks))
                case UpdatePipeline():
                    self.health = self._create_health()
                    self.queue.start_rebuild()  # Failed jobs get new attempts, and demands may differ.
        self._action_count = len(campaign.ledger.actions)

    def _refresh_blocks(self, blocks: Iterable[int]) -> None:
        for block in blocks:
            self.queue.refresh_block(block)
