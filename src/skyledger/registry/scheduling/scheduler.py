"""Turns workers' polls into leases, for one campaign and one leader's term."""

import itertools
from collections import defaultdict
from collections.abc import Collection, Iterable, Iterator, Sequence
from itertools import chain, islice

from pyroaring import BitMap

from skyledger.protocol.control import ExcludeJobs, Prioritize, RetryJobs, UpdatePipeline
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.operator import RefusedWorkers
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.resources import Resources, get_stage_resources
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
from skyledger.registry.scheduling.attribution import FailureAttributor
from skyledger.registry.scheduling.durations import DurationModel, Estimate
from skyledger.registry.scheduling.grants import GrantBuilder
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState
from skyledger.registry.scheduling.losses import LossCounter
from skyledger.registry.scheduling.pacing import Pace, choose_pace
from skyledger.registry.scheduling.queue import DemandFilter, RunQueue, accept_any_demand
from skyledger.registry.scheduling.sizing import MAX_WHOLE_BLOCK_S, WorkerBudget, is_occupied
from skyledger.registry.scheduling.stragglers import (
    UNMEASURED_ESTIMATE,
    abandon_late_copy,
    compute_lateness,
    find_blocked_leases,
    find_overdue_leases,
    select_stragglers,
)
from skyledger.registry.scheduling.throughput import ThroughputMeter
from skyledger.specs.stages import Dimension

MAX_LISTED_PROBLEMS = 8
MAX_LISTED_WORKERS = 8
DEFAULT_P90_TO_MEAN_RATIO = 2.0
MAX_STRAGGLERS = 1024  # Any others are found again at their workers' next review.
GRACE_SHARE = 0.25  # The grace period, as a fraction of a job's duration.
ASSUMED_JOB_DURATION_S = 480.0  # For the grace period, until a job of the stage has finished.
MAX_GRACE_PERIOD_S = 900.0
MAX_PROBE_LATENESS = 20.0  # A probe that has run for this multiple of its expected duration is cancelled.
DEADLINE_TOLERANCE_SHARE = 0.1  # A batch system may end a worker this share of its time limit early.


class Scheduler:
    def __init__(self, campaign: SiteCampaign, leases: LeaseTable, lease_ids: Iterator[int]) -> None:
        self.campaign = campaign
        self.durations = DurationModel(campaign.graph)
        self.throughput = ThroughputMeter(self.durations)
        self.queue = RunQueue(campaign, leases, self.throughput)
        self.losses = LossCounter(campaign)
        self.leases = leases
        self._lease_ids = lease_ids
        self.attributor = FailureAttributor(campaign, leases, self.queue, self.estimate_duration)
        self.pace = Pace()
        self._stragglers: list[ActiveLease] = []
        self._event_count = len(campaign.ledger.history)
        self._action_count = len(campaign.ledger.actions)

    def observe_entry(self, entry: Entry, now: float) -> None:
        """Follow an entry that the state machine has just applied."""
        campaign = self.campaign
        match entry:
            case Completion() if entry.campaign == campaign.name and entry.block in self.queue.unleased:
                if progress := campaign.progress.get(entry.block):
                    self.queue.remove_jobs(entry.block, progress.done)
            case Failure() if entry.campaign == campaign.name and campaign.is_current_failure(entry):
                self.attributor.record_failure(entry, now)
            case BlockSealed(seal) | Receipt(seal) if seal.manifest.campaign == campaign.name:
                self._refresh_blocks(campaign.graph.readers[seal.manifest.block])
                self.queue.check_barrier_readers([seal.manifest.block])
            case BlockMatched(name, block) if name == campaign.name:
                self.queue.add_ready_block(block)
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
            return self.leases.is_leased(block) or self.losses.may_be_running(block, now)
        return state in STATES_WITH_RESULTS

    def record_samples(self, worker: WorkerState, samples: Sequence[DurationSample]) -> None:
        for sample in samples:
            worker.record_sample(sample)
            self.durations.add_sample(sample)
            self.throughput.add_sample(sample)
            self.attributor.record_success(worker, sample)

    def handle_tick(self, now: float, *, can_checkpoint: bool) -> None:
        self.queue.update_throttle(can_checkpoint=can_checkpoint)
        self.queue.update_ending_phases()
        is_backlogged = self.leases.job_count > 0 and self.queue.has_jobs  # A pause ends all leases.
        self.throughput.advance_time(now, self.leases.slot_count, is_backlogged=is_backlogged)
        if not self.queue.is_rebuilding:  # Its counts are incomplete meanwhile.
            job_counts, worker_count = self.queue.job_counts, len(self.leases.usable_workers)
            mean_job_s = self.durations.sum_seconds(job_counts) / max(1, sum(job_counts.values()))
            self.pace = choose_pace(worker_count, self._estimate_runnable_seconds(), mean_job_s)

    def record_memory_requests(self, requests: Sequence[MemoryRequest]) -> None:
        for request in requests:
            self.queue.demands.raise_demand(
                request.block, BitMap.deserialize(request.jobs), Resources(memory_mib=request.memory_mib)
            )
            if request.block in self.queue.unleased:
                self.queue.refresh_block(request.block)

    def remove_worker(self, worker: WorkerState, now: float) -> None:
        limit_s, stopped_at = worker.resources.time_limit_s, min(worker.late_since or now, worker.deadline)
        if stopped_at >= worker.deadline - DEADLINE_TOLERANCE_SHARE * limit_s:
            for lease in worker.leases.values():
                elapsed_s = stopped_at - lease.granted_at - lease.last_start_s
                self.queue.demands.record_interruption(lease, elapsed_s, limit_s)
        self.update_leases(worker, [], now)
        self.attributor.machines.record_departure(worker, now)

    def update_leases(self, worker: WorkerState, held_leases: Sequence[HeldLease], now: float) -> None:
        """Make the table agree with what `worker` says it holds, and requeue the jobs that it gave up."""
        previous = [(lease, lease.jobs) for lease in worker.leases.values()]
        for held in held_leases:
            unfinished = BitMap.deserialize(held.unfinished_jobs)
            jobs = unfinished | BitMap.deserialize(held.unreported_jobs)
            if lease := worker.leases.get(held.lease_id):
                self.leases.update_lease(lease, jobs, unfinished)
            else:  # Granted by an earlier leader, or before the worker timed out.
                lease = ActiveLease(
                    held.lease_id, worker.name, held.block, held.epoch, jobs, unfinished, now - held.age_s
                )
                lease.queue_s, lease.resources = MAX_WHOLE_BLOCK_S, held.resources
                lease.stage_name = self.campaign.get_stage_name(held.block)
                ledger = self.campaign.ledger
                lease.may_precede_update = ledger.pipeline.version != ledger.spec.pipeline.version
                self.leases.add_lease(lease)
                if self.campaign.is_assigned(lease.block, lease.epoch):
                    self.queue.remove_jobs(lease.block, jobs)
                    self.losses.record_return(lease)
                    self.queue.demands.raise_demand(lease.block, jobs, lease.resources)
            running = unfinished - BitMap.deserialize(held.queued_jobs) if held.queued_jobs else unfinished
            self.leases.set_running_jobs(lease, running, held.jobs_per_slot)
            lease.is_confirmed, lease.last_start_s = True, held.last_start_s
        held_ids = {held.lease_id for held in held_leases}
        for lease, jobs in previous:
            if lease.lease_id in held_ids:
                jobs = jobs - lease.jobs
            else:
                self.leases.remove_lease(lease)
                self.attributor.record_lease_end(worker, lease, now)
            if jobs and self.campaign.select_needed_jobs(lease.block, lease.epoch, jobs):
                self.queue.refresh_block(lease.block)
                if worker.problem:
                    self.attributor.record_local_fault(worker, lease, jobs, now)

    def cancel_leases(self, worker: WorkerState, now: float) -> list[int]:
        """Return the worker's useless probes, and its leases that are obsolete or have no needed job left."""
        for lease in worker.leases.values():
            lease.is_cancelled = bool(lease.unfinished) and not (
                self._needs_probe(worker, lease, now)
                if lease.is_probe
                else self.campaign.select_needed_jobs(lease.block, lease.epoch, lease.unfinished)
                and not self._is_obsolete(lease, now)
                and not self._abandon_copy(lease, now)
            )
        return [lease.lease_id for lease in worker.leases.values() if lease.is_cancelled]

    def list_recalled_leases(self, worker: WorkerState, now: float) -> tuple[int, ...]:
        return tuple(lease.lease_id for lease in find_blocked_leases(worker, self.estimate_duration, now))

    def detect_stragglers(self, workers: Iterable[WorkerState], now: float) -> bool:
        """Add the overdue leases of `workers` to those to copy. Return whether there are any."""
        is_busy, polled_at = self.queue.has_jobs, now - self.pace.poll_delay_s
        overdue = find_overdue_leases(
            self.leases, workers, self.estimate_duration, polled_at, is_busy=is_busy
        )
        candidates = dict.fromkeys((*self._stragglers, *filter(self._allows_copy, overdue)))
        is_limited = is_busy or any(self.estimate_duration(lease.block) is None for lease in candidates)
        stragglers = select_stragglers(self.leases, candidates, is_busy=is_limited)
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

    def compute_failover_grace_period(self) -> float:
        """Return the grace period of workers whose leases a new leader does not know."""
        duration_s = (
            max(filter(None, self.campaign.state.job_seconds), default=0.0) * DEFAULT_P90_TO_MEAN_RATIO
        )
        return min(GRACE_SHARE * (duration_s or ASSUMED_JOB_DURATION_S), MAX_GRACE_PERIOD_S)

    def can_lease(self, accept: DemandFilter = accept_any_demand) -> bool:
        if self.queue.is_rebuilding:
            return False
        return self.queue.can_lease(accept) or any(accept(lease.resources) for lease in self._stragglers)

    def has_work(self, worker: WorkerState) -> bool:
        """Return False only if `grant_leases` would grant nothing."""
        return self.can_lease() or bool(self.attributor.list_active_stages(worker.machine))

    def list_oversized_blocks(self) -> list[tuple[Resources, Sequence[int]]]:
        """Return the runnable blocks of which no job fits any worker, by the least that their jobs need."""
        waiting = self.queue.list_waiting_blocks() if self.leases.worker_sizes else ()
        return [
            (demand, blocks)
            for demand, blocks in waiting
            if not self.attributor.machines.has_fitting_worker(demand)
        ]

    def find_oversized_jobs(self) -> Iterator[Problem]:
        site, sizes = self.campaign.site, [resources for _, resources in self.leases.worker_sizes]
        for demand, blocks in dict(self.list_oversized_blocks()).items():
            stage = self.campaign.get_stage_name(blocks[0])
            largest = max(sizes, key=lambda size: (size.memory_mib, size.cores, size.time_limit_s))
            yield Problem(
                ProblemKind.UNRUNNABLE_JOBS,
                f"no worker at {site} fits {stage} jobs that need {demand}; the largest has {largest}",
                "start a worker with a longer time limit, or run `skyledger jobs retry` or `jobs exclude`"
                if demand.time_limit_s
                else f"start a worker whose --stages has {stage}"
                if not self.attributor.machines.has_fitting_worker(Resources(stages=demand.stages))
                else "start a larger worker, or lower the stage's needs with `skyledger pipeline update`",
            )

    def estimate_slot_seconds(self) -> dict[str, float]:
        """Return each timed stage's slot time per job, with the slots that its resources leave unused."""
        slot_seconds = {}
        for name, stage in self.campaign.ledger.pipeline.stages.items():
            if job_seconds := self.durations.get_mean_seconds(name):
                job_count = self.leases.count_concurrent_jobs(get_stage_resources(stage))
                slot_seconds[name] = job_seconds * (
                    self.leases.total_slot_count / job_count if job_count else 1.0
                )
        return slot_seconds

    def grant_leases(self, worker: WorkerState, now: float) -> list[Lease]:
        """A worker that cannot run the current pipeline gets only exclusions."""
        if self.leases.has_restricted_workers and not self.queue.demands.names_stages:
            self.queue.demands.names_stages = True
            self.queue.start_rebuild()
        is_full = is_occupied(worker, self.durations, self.queue.max_job_bytes, self.pace.horizon_s)
        if worker.slot_count == 0 or (is_full and not self.queue.has_exclusions):
            return []
        stages = [] if self.queue.is_rebuilding else self.attributor.list_active_stages(worker.machine)
        if not (stages or self.can_lease()):
            return []
        grant = GrantBuilder(
            campaign=self.campaign,
            queue=self.queue,
            table=self.leases,
            lease_ids=self._lease_ids,
            attributor=self.attributor,
            estimate_duration=self.estimate_duration,
            worker=worker,
            budget=self.compute_budget(worker, now),
            now=now,
        )
        if self.attributor.machines.can_run_jobs(worker):
            for stage in stages:
                grant.add_probe(stage, is_idle=False)
                grant.add_confirmations(stage)
            grant.add_copies(self._stragglers)
            grant.add_queued_jobs()
            for stage in stages:
                if not grant.leases:
                    grant.add_probe(stage, is_idle=True)
        grant.add_exclusions()
        return grant.leases

    def list_refused_workers(self) -> tuple[RefusedWorkers, ...]:
        """Each report calls this, so it copies no collection of workers."""
        names: defaultdict[str, list[Collection[str]]] = defaultdict(list)
        expected = self.campaign.ledger.pipeline.version
        for (problem, version), workers in self.leases.live_workers.items():
            if problem or version not in (None, expected):  # Without a version, it is still loading.
                problem = problem or f"has pipeline version {version}; expected {expected}"
                names[problem[:MAX_FAILURE_MESSAGE_LENGTH]].append(workers)
        for machine, problem in dict(self.attributor.machines.describe_suspects()).items():
            names[problem].append(self.leases.machines[machine])
        groups = (
            RefusedWorkers(text, sum(map(len, parts)), tuple(islice(chain(*parts), MAX_LISTED_WORKERS)))
            for text, parts in names.items()
        )
        return tuple(sorted(groups, key=lambda group: -group.worker_count)[:MAX_LISTED_PROBLEMS])

    def compute_budget(self, worker: WorkerState, now: float) -> WorkerBudget:
        return WorkerBudget(
            worker,
            self.durations,
            self.queue.get_job_bytes,
            self._estimate_runnable_seconds(),
            self.pace.horizon_s,
            now,
        )

    def _estimate_runnable_seconds(self) -> float:
        slot_seconds = self.durations.sum_seconds(self.queue.job_counts)
        return slot_seconds / max(1, self.leases.slot_count) / self.throughput.speed_factor

    def estimate_duration(self, block: int) -> Estimate | None:
        """A new leader has no samples, and gets none if only stragglers remain, so it uses the site's log."""
        estimate = self.durations.estimate_duration(block)
        mean_s = self.campaign.state.job_seconds[self.campaign.graph.get_stage(block).index]
        if estimate is None and mean_s:
            return Estimate(mean_s, DEFAULT_P90_TO_MEAN_RATIO * mean_s)
        return estimate

    def _allows_copy(self, lease: ActiveLease) -> bool:
        """A survey job has no other job to compare its duration with, and may fill a machine."""
        return self.campaign.graph.get_dimension(lease.block) is not Dimension.SURVEY

    def _abandon_copy(self, lease: ActiveLease, now: float) -> bool:
        if not (
            lease.generation and self.queue.can_lease(self.leases.workers[lease.worker].resources.can_hold)
        ):
            return False
        return abandon_late_copy(self.leases, lease, self.estimate_duration(lease.block), now)

    def _is_obsolete(self, lease: ActiveLease, now: float) -> bool:
        """Return whether the lease may hang for a cause that an operator has removed since its grant."""
        ledger = self.campaign.ledger
        if lease.may_precede_update and lease.is_confirmed and lease.running:
            timeout_s = ledger.pipeline.stages[self.campaign.get_stage_name(lease.block)].timeout_s
            if timeout_s and now - lease.granted_at - lease.last_start_s > timeout_s:
                return True
        exclusions = () if lease.is_exclusion else ledger.exclusions.get(lease.block, ())
        return (
            any(jobs.intersect(lease.running) for jobs, _ in exclusions)
            and compute_lateness(lease, self.estimate_duration(lease.block) or UNMEASURED_ESTIMATE, now) > 1
        )

    def _needs_probe(self, worker: WorkerState, lease: ActiveLease, now: float) -> bool:
        return (
            self.attributor.get_health(worker, lease.block).probe_lease_id == lease.lease_id
            and self.attributor.probes.can_rerun(lease.block)
            and compute_lateness(lease, self.estimate_duration(lease.block), now) < MAX_PROBE_LATENESS
        )

    def _follow_records(self, base_sequence: int) -> None:
        ledger, readers = self.campaign.ledger, self.campaign.graph.readers
        events, self._event_count = ledger.history[self._event_count :], len(ledger.history)
        owners = {item.previous_owner for item in events}.union(
            record.owner for item in events for record in item.blocks
        )
        if self.campaign.site in owners:  # A move between other sites changes no job or export of this one.
            self.queue.start_rebuild()
            return
        blocks: set[int] = set()
        records = ledger.list_changed_records(base_sequence)
        for record in records:
            if record.block in self.campaign.state.receipts:
                blocks.update(readers[record.block])
            elif record.owner == self.campaign.site:
                # The site's own blocks were sealed and readable, unless it was restored from a backup.
                blocks.update(
                    itertools.filterfalse(self.campaign.progress.__contains__, readers[record.block])
                )
                blocks.update({record.block} & self.queue.unleased.keys())
        self._refresh_blocks(sorted(blocks))
        self.queue.check_barrier_readers(record.block for record in records if record.seal)

    def _follow_actions(self) -> None:
        campaign = self.campaign
        for record in campaign.ledger.actions[self._action_count :]:
            match record.action:
                case ExcludeJobs(job_sets) | RetryJobs(job_sets):
                    for item in job_sets:
                        self.attributor.reset_jobs(item.block, jobs := BitMap.deserialize(item.jobs))
                        self.queue.demands.reset_demand(item.block, jobs)
                    blocks = (item.block for item in job_sets)
                    self._refresh_blocks(itertools.filterfalse(self.queue.is_unopened, blocks))
                case Prioritize():
                    self.queue.start_rebuild()
                case UpdatePipeline():
                    self.attributor.record_pipeline_update()
                    for lease in self.leases:
                        lease.may_precede_update = True
                    self.queue.start_rebuild()  # Failed jobs get new attempts, and demands may differ.
        if self._action_count < len(campaign.ledger.actions):
            self.queue.check_barriers()  # An approval is an action.
        self._action_count = len(campaign.ledger.actions)

    def _refresh_blocks(self, blocks: Iterable[int]) -> None:
        for block in blocks:
            self.queue.refresh_block(block)
