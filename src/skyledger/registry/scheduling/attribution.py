"""Decides where failed jobs run again, and which exhausted jobs fail by their own fault (R20).

An exhausted job gets *confirmations*: extra attempts, one at a time, on a machine whose latest job succeeded.
A failed confirmation counts once that machine has succeeded again, and two that count prove the job's fault.
An outage that starts and ends once therefore proves nothing, however many attempts it used.

The evidence is only in the leader's memory. A new leader excludes nothing until it has gathered its own.
"""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.resources import Resources
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH, DurationSample, Failure
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import LOSS_MESSAGE, ExhaustedState, names_infrastructure_fault
from skyledger.registry.scheduling.failure_history import PERSISTENT_FAULT_DELAY_S, FailureHistory
from skyledger.registry.scheduling.health import BlockEpoch, MachineHealth
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState
from skyledger.registry.scheduling.machines import FittingMachines, MachineTable
from skyledger.registry.scheduling.probes import ProbeSelector
from skyledger.registry.scheduling.queue import RunQueue
from skyledger.registry.scheduling.stragglers import DurationEstimator

MIN_PREFERENCE_S = 5.0
MAX_BLOCKS_PER_GRANT = 16
RETURN_EXPIRY_S = 120.0  # Deferred jobs are queued again once no job has been deferred for this long.
IDLE_PROBES_PER_JOB = 4


@dataclass(slots=True)
class _UnprovenJobs:
    """One stage's exhausted jobs that needed further confirmations at the latest tick."""

    available: dict[int, BitMap] = field(default_factory=dict)  # By block: those that can be leased.
    counts: Counter[Resources] = field(default_factory=Counter)  # By demand.


class FailureAttributor:
    def __init__(
        self, campaign: SiteCampaign, leases: LeaseTable, queue: RunQueue, estimate: DurationEstimator
    ) -> None:
        self._campaign = campaign
        self._leases = leases
        self._queue = queue
        self._demands = queue.demands
        self._estimate_duration = estimate
        self._is_excluding = campaign.policy.on_exhausted == "exclude"
        self.machines = MachineTable(campaign, leases)
        self.probes = ProbeSelector(campaign)
        self._histories: defaultdict[BlockEpoch, FailureHistory] = defaultdict(FailureHistory)
        for block, progress in campaign.progress.items():
            if progress.exhausted:
                self._histories[self._get_key(block)] = FailureHistory()
        self._unproven_jobs: dict[str, _UnprovenJobs] = {}  # By stage.
        self.idle_probes: list[MachineHealth] = []  # The machines that run a probe only to become verified.
        self._repeated_return: tuple[BlockEpoch, BitMap, str] | None = None  # The latest, with its cause.
        self._deferred_at = 0.0

    def record_failure(self, failure: Failure, now: float) -> None:
        key, jobs = (failure.block, failure.epoch), BitMap.deserialize(failure.jobs)
        history = self._histories[key]
        if failure.message == LOSS_MESSAGE:
            history.lost |= jobs
        if (worker := self._leases.workers.get(failure.worker)) is None:
            return
        history.record_failure(worker.machine, jobs, now)
        health = self.get_health(worker, failure.block)
        lease_id = last_lease_id = self._leases.last_lease_id
        for lease in worker.leases.values():
            if (lease.block, lease.epoch, lease.attempt) == (*key, failure.attempt) and lease.jobs & jobs:
                lease_id = lease.lease_id
                if lease.confirmation_jobs and (failed := lease.confirmation_jobs & jobs):
                    lease.confirmation_jobs = lease.confirmation_jobs - jobs  # A report may be repeated.
                    health.probe_lease_id = None  # An earlier probe cannot detect a fault that began since.
                    history.refunded -= failed
                    if names_infrastructure_fault(failure.message):
                        history.record_interruption(worker.machine, failed, now)
                    else:
                        history.record_failed_confirmation(worker.machine, failed)
        health.cause = failure.message.partition("\n")[0]
        health.record_failure(key, jobs, lease_id, last_lease_id)
        self._attribute_to_machine(
            worker, failure.block, health.record_fault() if health.has_failed_probe else {}
        )

    def record_success(self, worker: WorkerState, sample: DurationSample) -> None:
        stage = self._campaign.get_stage_name(sample.block)
        for key, jobs in self.machines.record_success(worker.machine, stage, sample.lease_id).items():
            if history := self._histories.get(key):
                history.attribute_to_jobs(worker.machine, jobs)

    def record_confirmation(self, lease: ActiveLease) -> None:
        lease.confirmation_jobs = lease.jobs
        self._histories[lease.block, lease.epoch].active |= lease.jobs
        self._unproven_jobs[self._campaign.get_stage_name(lease.block)].available[lease.block] -= lease.jobs

    def record_lease_end(self, worker: WorkerState, lease: ActiveLease, now: float) -> None:
        if lease.confirmation_jobs and (history := self._histories.get((lease.block, lease.epoch))):
            history.active -= lease.confirmation_jobs
            if not self.machines.can_run_jobs(worker):
                history.record_interruption(worker.machine, lease.confirmation_jobs, now)
        if (health := self.get_health(worker, lease.block)).probe_lease_id == lease.lease_id:
            jobs = health.record_failed_probe(now, is_new_job=not lease.is_probe)
            self._attribute_to_machine(worker, lease.block, jobs)

    def record_local_fault(self, worker: WorkerState, lease: ActiveLease, jobs: BitMap, now: float) -> None:
        """`worker` gave `jobs` back because of its `problem`."""
        history = self._histories[key := (lease.block, lease.epoch)]
        # Jobs that are returned repeatedly may cause the fault, and must not delay other jobs.
        if repeated := jobs & history.returned:
            self._queue.defer_jobs(lease.block, repeated)
            self._deferred_at = now
            self._repeated_return = key, repeated, f"{worker.name}: {worker.problem}"
        history.returned |= jobs
        history.record_failure(worker.machine, jobs, now)
        health = self.get_health(worker, lease.block)
        health.cause = worker.problem or ""
        self._attribute_to_machine(worker, lease.block, health.record_fault())

    def reset_jobs(self, block: int, jobs: BitMap) -> None:
        if history := self._histories.get(self._get_key(block)):
            history.reset_jobs(jobs)

    def record_pipeline_update(self) -> None:
        self._histories.clear()
        self.machines.reset_health()

    def handle_tick(self, now: float) -> None:
        self.machines.handle_tick(now)
        self.probes.clear_cache()
        self.idle_probes = [item for item in self.idle_probes if item.probe_lease_id and not item.is_suspect]
        if now - self._deferred_at >= RETURN_EXPIRY_S:
            self._repeated_return = None
        if self._repeated_return is None or not self._queue.can_lease():
            self._queue.restore_deferred_jobs()
        self._unproven_jobs = {}
        for key, history in list(self._histories.items()):
            if self._campaign.is_assigned(*key):
                self._review_block(key[0], history, now)
            else:
                del self._histories[key]

    def get_health(self, worker: WorkerState, block: int) -> MachineHealth:
        return self.machines.get_health(worker.machine, self._campaign.get_stage_name(block))

    def select_preferred_jobs(
        self, machine: str, block: int, jobs: BitMap, demand: Resources, now: float
    ) -> BitMap:
        """Return those of `jobs` that should not wait for a machine other than `machine`."""
        if self.machines.is_avoided(machine, self._campaign.get_stage_name(block), demand):
            return BitMap()
        if (history := self._histories.get(self._get_key(block))) is None:
            return jobs
        healthy_machines = self._find_machines(block, demand).healthy
        return history.select_preferred_jobs(
            jobs, machine, healthy_machines, is_overdue=self._is_overdue(block, now)
        )

    def list_active_stages(self, machine: str) -> list[str]:
        """Return the stages for which `machine` may need a probe or a confirmation."""
        can_avoid = len(self._leases.machines) > 1
        return [
            stage
            for stage in self._campaign.ledger.pipeline.stages
            if stage in self._unproven_jobs
            or (can_avoid and self.machines.get_health(machine, stage).is_suspect)
        ]

    def can_start_idle_probe(self, worker: WorkerState, stage: str) -> bool:
        """One bad job must not make every idle machine of a large site fetch a job's inputs."""
        counts = self._unproven_jobs.get(stage, _UnprovenJobs()).counts
        job_count = sum(counts[demand] for demand in filter(worker.resources.can_hold, counts))
        return len(self.idle_probes) < IDLE_PROBES_PER_JOB * job_count

    def has_pending_confirmation(self, machine: str, stage: str) -> bool:
        histories = map(
            self._histories.get, self.machines.get_health(machine, stage).list_unattributed_blocks()
        )
        return any(history and machine in history.pending for history in histories)

    def iterate_confirmations(
        self, worker: WorkerState, stage: str, now: float
    ) -> Iterator[tuple[int, BitMap, Resources]]:
        """Yield the exhausted jobs that `worker` may run, each set with its block and demand."""
        machine = worker.machine
        health = self.machines.get_health(machine, stage)
        available = self._unproven_jobs[stage].available if stage in self._unproven_jobs else {}
        for block in list(itertools.islice(available, MAX_BLOCKS_PER_GRANT)):
            if not (unproven := available.pop(block) & self._find_exhausted_jobs(block)):
                continue
            # Both dictionaries move the block to their end, so that the blocks take turns.
            available[block], key = unproven, self._get_key(block)
            history = self._histories[key] = self._histories.pop(key)
            unproven = unproven - health.get_unattributed_jobs(key)
            for demand, jobs in self._demands.split_jobs(block, unproven):
                if self._is_excluding and not self._find_machines(block, demand).only_machine:
                    jobs = jobs - history.confirmed.get(machine, BitMap())
                if not self._is_overdue(block, now):
                    jobs = self.select_preferred_jobs(machine, block, jobs, demand, now)
                if lost := jobs & history.lost:  # One of these may end the worker, so each runs apart.
                    is_confirming = any(lease.confirmation_jobs for lease in worker.leases.values())
                    jobs = jobs - lost if is_confirming else lost[:1]
                if jobs:
                    yield block, jobs, demand

    def find_returned_jobs(self) -> Iterator[Problem]:
        """Report jobs that local faults keep interrupting. They use no attempt, so nothing else does."""
        if self._repeated_return is None:
            return
        key, jobs, cause = self._repeated_return
        if self._campaign.select_needed_jobs(*key, jobs):
            yield Problem(
                ProblemKind.UNRUNNABLE_JOBS,
                f"workers at {self._campaign.site} keep giving back jobs of block {key[0]}; "
                f"{cause[:MAX_FAILURE_MESSAGE_LENGTH]}",
                "correct that on the workers' machines, or run `skyledger jobs exclude`",
            )

    def classify_all_jobs(self) -> dict[ExhaustedState, dict[int, BitMap]]:
        """Return the results of `classify_jobs` by state, and then by block."""
        self.probes.clear_cache()  # A stale state could make the campaign "blocked".
        self.machines.find_machines.cache_clear()
        states: dict[ExhaustedState, dict[int, BitMap]] = {}
        for block, _ in self._histories:
            for state, jobs in self.classify_jobs(block):
                if jobs:
                    states.setdefault(state, {}).setdefault(block, BitMap()).update(jobs)
        return states

    def classify_jobs(self, block: int) -> Iterator[tuple[ExhaustedState, BitMap]]:
        """Yield the exhausted jobs that get confirmations, by state. A set may be empty."""
        if not (exhausted := self._find_exhausted_jobs(block)):
            return
        history, stage = self._histories[self._get_key(block)], self._campaign.get_stage_name(block)
        unproven = self._find_unproven_jobs(block)
        yield ExhaustedState.PROVEN, exhausted - unproven
        if history.retry_delay_s >= PERSISTENT_FAULT_DELAY_S:
            yield ExhaustedState.INFRASTRUCTURE, unproven & history.interrupted
            unproven = unproven - history.interrupted
        if not self.probes.has_probe(stage):
            yield ExhaustedState.NO_SUCCESS, unproven
            return
        for demand, jobs in self._demands.split_jobs(block, unproven):
            machines = self._find_machines(block, demand)
            confirmed = history.confirmed if self._is_excluding and not machines.only_machine else {}
            waiting = BitMap.intersection(jobs, *(confirmed.get(name, BitMap()) for name in machines.working))
            yield ExhaustedState.CONFIRMING, jobs - waiting
            if machines.has_broken_machine:
                yield ExhaustedState.BROKEN_MACHINES, waiting
            else:
                yield ExhaustedState.NEEDS_MACHINE, waiting

    def _review_block(self, block: int, history: FailureHistory, now: float) -> None:
        unproven = self._find_unproven_jobs(block)
        history.interrupted &= unproven
        history.delayed &= history.interrupted if now < history.retry_at else BitMap()
        if not unproven:
            return
        demand = self._demands.get_initial_demand(block)
        for machine in [name for name in history.pending if not self.machines.is_usable(name, demand)]:
            history.record_interruption(machine, history.pending[machine], now)
        stage_jobs = self._unproven_jobs.setdefault(self._campaign.get_stage_name(block), _UnprovenJobs())
        for demand, jobs in self._demands.split_jobs(block, unproven):
            stage_jobs.counts[demand] += len(jobs)
        if available := unproven - history.active - history.delayed:
            stage_jobs.available[block] = available

    def _find_exhausted_jobs(self, block: int) -> BitMap:
        """Unless the policy excludes jobs, only those that lost an attempt to a machine's fault count."""
        progress, history = self._campaign.progress.get(block), self._histories.get(self._get_key(block))
        if not (progress and progress.exhausted and history):
            return BitMap()
        jobs = progress.exhausted if self._is_excluding else progress.exhausted & history.refunded
        return self._campaign.remove_excluded_jobs(block, jobs)

    def _find_unproven_jobs(self, block: int) -> BitMap:
        """Return the exhausted jobs that need further confirmations."""
        if not (exhausted := self._find_exhausted_jobs(block)) or not self._is_excluding:
            return exhausted
        history = self._histories[self._get_key(block)]
        unproven = exhausted - history.confirmed_on_two_machines
        for demand, jobs in self._demands.split_jobs(block, unproven & history.confirmed_twice):
            if machine := self._find_machines(block, demand).only_machine:
                unproven -= jobs & history.confirmed.get(machine, BitMap())
        return unproven

    def _find_machines(self, block: int, demand: Resources) -> FittingMachines:
        if estimate := self._estimate_duration(block):
            demand = self.machines.add_duration(demand, estimate.p90_s)
        return self.machines.find_machines(self._campaign.get_stage_name(block), demand)

    def _is_overdue(self, block: int, now: float) -> bool:
        """Return whether a busy machine should have freed a slot since the block's latest failure."""
        estimate = self._estimate_duration(block)
        timeout_s = MIN_PREFERENCE_S + (2 * estimate.p90_s if estimate else math.inf)
        return now - self._histories[self._get_key(block)].failed_at > timeout_s

    def _attribute_to_machine(self, worker: WorkerState, block: int, jobs: dict[BlockEpoch, BitMap]) -> None:
        self.machines.update_indexes(worker.machine, self._campaign.get_stage_name(block))
        for key in jobs.keys() & self._histories.keys():
            self._histories[key].attribute_to_machine(worker.machine, jobs[key])
            if self.get_health(worker, block).has_failed_probe:
                self._histories[key].refunded |= jobs[key]

    def _get_key(self, block: int) -> BlockEpoch:
        return block, self._campaign.ledger.records[block].epoch
