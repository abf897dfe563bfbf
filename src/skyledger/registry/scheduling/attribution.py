"""The model of machine health: where failed jobs run again, and whose fault their failures were (R20).

1. A failure is *unattributed* until its machine succeeds at a later lease, which makes it the job's fault,
   or fails a *probe*, which makes it the machine's. A probe runs a done job again (`MachineHealth`).
2. A machine with a failed probe, or many failures in a row, is *suspect* until its next success. While
   another machine is healthy it gets only probes. Retries prefer machines where the job has not failed.
3. An exhausted job gets *confirmations*: extra attempts, one at a time, on a machine whose latest outcome is
   not a failure. Two that are the job's fault, on two machines if the site has two, let the policy exclude
   it (`FailureHistory`). A success separates them, so no outage of a whole machine can cause both. So does
   `policy.exclude_after_s`, for an outage of something that only some jobs use.
4. A confirmation that names a storage error, or whose job keeps losing workers, is an *interruption*. So is
   an attempt that a worker with a local fault gives back again. It is evidence of nothing. The job runs again
   after a delay that doubles, and blocks the campaign once that delay shows a persistent fault.

The evidence is only in the leader's memory. A new leader excludes nothing until it has gathered its own.
"""

import itertools
import math
from collections import defaultdict
from collections.abc import Iterator

from pyroaring import BitMap

from skyledger.protocol.jobs import FailureGroup, encode_job_sets
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.resources import Resources
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH, DurationSample, Failure
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import LOSS_MESSAGE, ExhaustedState, names_infrastructure_fault
from skyledger.registry.scheduling.failure_history import FailureHistory
from skyledger.registry.scheduling.health import BlockEpoch, MachineHealth
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState
from skyledger.registry.scheduling.machines import FittingMachines, MachineTable
from skyledger.registry.scheduling.probes import ProbeSelector
from skyledger.registry.scheduling.queue import RunQueue
from skyledger.registry.scheduling.stragglers import DurationEstimator

MIN_PREFERENCE_S = 5.0
BUSY_DEFERRAL_RATIO = (
    30  # To `policy.exclude_after_s`. While other jobs wait, a deferral leaves no slot idle.
)
MAX_BLOCKS_PER_GRANT = 16
MAX_MACHINES_PER_REVIEW = 8
RETURN_CAUSE = "workers keep giving the job back for a local fault"
RETURN_SPLIT_RATIO = 16
RETURN_EXPIRY_S = 120.0  # Deferred jobs are queued again once no job has been deferred for this long.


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
        # By stage and block, at the latest tick: the jobs whose next confirmation can start. A stage is a key
        # while it has any unproven job.
        self._confirmable_jobs: dict[str, dict[int, BitMap]] = {}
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
                    history.refunded -= failed
                    if names_infrastructure_fault(failure.message):
                        history.record_interruption(worker.machine, failed, now)
                    else:
                        history.record_failed_confirmation(worker.machine, failed)
                        health.probe_lease_id = None  # That probe cannot detect a fault that began since.
        if jobs <= history.delayed:  # A probe after each interruption would postpone the "blocked" state.
            return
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

    def record_excluded_probes(self, worker: WorkerState, lease_ids: tuple[int, ...]) -> None:
        for lease_id in lease_ids:
            if lease := worker.leases.get(lease_id):
                self.get_health(worker, lease.block).restart_backoff()
                self.probes.record_exclusion(lease.block, lease.jobs)

    def record_unreadable_inputs(self, worker: WorkerState, blocks: tuple[int, ...]) -> None:
        """Discard the probes that read `blocks`, since the stores may have lost them.

        A worker reports a `problem` if it cannot read a block that the stores have confirmed.
        """
        for lease in worker.leases.values() if blocks and not worker.problem else ():
            if lease.is_probe and not set(blocks).isdisjoint(self._campaign.graph.all_inputs[lease.block]):
                health = self.get_health(worker, lease.block)
                if health.probe_lease_id == lease.lease_id:
                    health.probe_lease_id = None

    def record_confirmation(self, lease: ActiveLease) -> None:
        lease.confirmation_jobs = lease.jobs
        self._histories[lease.block, lease.epoch].active |= lease.jobs
        self._confirmable_jobs[self._campaign.get_stage_name(lease.block)][lease.block] -= lease.jobs

    def record_lease_end(self, worker: WorkerState, lease: ActiveLease, now: float) -> None:
        if lease.confirmation_jobs and (history := self._histories.get((lease.block, lease.epoch))):
            history.active -= lease.confirmation_jobs
            # A job's first few losses are probably preemptions, and must not block the campaign.
            if (lost := lease.confirmation_jobs & history.lost) and not self.machines.can_run_jobs(worker):
                history.record_interruption(worker.machine, lost, now)
        if (health := self.get_health(worker, lease.block)).probe_lease_id == lease.lease_id:
            jobs = health.record_failed_probe(now, is_new_job=not lease.is_probe)
            self._attribute_to_machine(worker, lease.block, jobs)

    def record_local_fault(self, worker: WorkerState, lease: ActiveLease, jobs: BitMap, now: float) -> None:
        """`worker` gave `jobs` back because of its `problem`."""
        history = self._histories[lease.block, lease.epoch]
        # Jobs that are returned repeatedly may cause the fault, and must not delay other jobs.
        if repeated := jobs & history.returned:
            self._queue.defer_jobs(lease.block, repeated)
            self._deferred_at = now
            history.record_interruption(worker.machine, repeated, now)
        history.return_cause = f"{worker.name}: {worker.problem}"[:MAX_FAILURE_MESSAGE_LENGTH]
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
        self._confirmable_jobs = {}
        deferral_s = self._campaign.policy.exclude_after_s
        if self._histories and self._queue.can_lease():
            deferral_s *= BUSY_DEFERRAL_RATIO
        for key, history in list(self._histories.items()):
            if self._campaign.is_assigned(*key):
                history.update_deferrals(now, deferral_s if self._is_excluding else 0.0)
                self._review_block(key[0], history, now)
            else:
                del self._histories[key]
        is_expired = now - self._deferred_at >= RETURN_EXPIRY_S
        is_idle = not (is_expired or self._queue.can_lease())
        for block in list(self._queue.deferred_jobs):
            if is_expired or (is_idle and not self._histories[self._get_key(block)].delayed):
                self._queue.restore_deferred_jobs(block)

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

    def split_returned_jobs(self, block: int, jobs: BitMap) -> BitMap:
        """Return those of `jobs` that may share a lease. One job's fault gives back all jobs of its call."""
        history = self._histories.get(self._get_key(block))
        if history and (returned := jobs & history.returned):
            return returned[: math.ceil(len(returned) / RETURN_SPLIT_RATIO)]
        return jobs

    def has_returned_jobs(self, block: int) -> bool:
        return bool((history := self._histories.get(self._get_key(block))) and history.returned)

    def list_active_stages(self, machine: str) -> list[str]:
        """Return the stages for which `machine` may need a probe or a confirmation."""
        if not (self._confirmable_jobs or self.machines.has_suspects):
            return []
        can_avoid = len(self._leases.machines) > 1
        return [
            stage
            for stage in self._campaign.ledger.pipeline.stages
            if stage in self._confirmable_jobs
            or (can_avoid and self.machines.get_health(machine, stage).is_suspect)
        ]

    def iterate_confirmations(
        self, worker: WorkerState, stage: str, now: float
    ) -> Iterator[tuple[int, BitMap, Resources]]:
        """Yield the exhausted jobs that `worker` may run, each set with its block and demand."""
        machine = worker.machine
        health = self.machines.get_health(machine, stage)
        available = {} if health.has_failed else self._confirmable_jobs.get(stage, {})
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
        for (block, _), history in self._histories.items():
            if jobs := self._select_returned_jobs(block, history):
                yield Problem(
                    ProblemKind.UNRUNNABLE_JOBS,
                    f"workers at {self._campaign.site} keep giving back {len(jobs)} job(s) of block {block}; "
                    f"{history.return_cause}",
                    "see `skyledger jobs failed`, then repair the workers' machines or run `jobs exclude`",
                    is_blocking=history.has_persistent_fault,
                )

    def list_returned_groups(self) -> list[FailureGroup]:
        """List blocking returned jobs as exhausted, so that `--all-failed` and `--cause` select them."""
        waiting, message = {}, ""
        for (block, _), history in self._histories.items():
            if history.has_persistent_fault and (jobs := self._select_returned_jobs(block, history)):
                waiting[block], message = jobs, history.return_cause
        reasons = (ExhaustedState.INFRASTRUCTURE.value,)
        group = FailureGroup(RETURN_CAUSE, message, [], encode_job_sets(waiting), [], [], [], "", reasons)
        return [group] if waiting else []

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
        if history.has_persistent_fault:
            yield ExhaustedState.INFRASTRUCTURE, unproven & history.interrupted
            unproven = unproven - history.interrupted
        if not self.probes.has_probe(stage):
            yield ExhaustedState.NO_SUCCESS, unproven
            return
        for demand, jobs in self._demands.split_jobs(block, unproven):
            machines = self._find_machines(block, demand)
            confirmed = history.confirmed if self._is_excluding and not machines.only_machine else {}
            waiting = BitMap.intersection(jobs, *(confirmed.get(name, BitMap()) for name in machines.working))
            yield ExhaustedState.CONFIRMING, jobs - waiting - history.deferred
            yield ExhaustedState.DEFERRED, (jobs - waiting) & history.deferred
            if machines.has_broken_machine:
                yield ExhaustedState.BROKEN_MACHINES, waiting
            else:
                yield ExhaustedState.NEEDS_MACHINE, waiting

    def _review_block(self, block: int, history: FailureHistory, now: float) -> None:
        unproven = self._find_unproven_jobs(block)
        history.update_delays(unproven | self._select_returned_jobs(block, history), now)
        if not unproven:
            return
        demand = self._demands.get_initial_demand(block)
        for machine in list(itertools.islice(history.pending, MAX_MACHINES_PER_REVIEW)):
            jobs = history.pending[machine] = history.pending.pop(machine)  # Last, so that they take turns.
            if not self.machines.is_usable(machine, demand):
                history.record_interruption(machine, jobs, now)
        stage_jobs = self._confirmable_jobs.setdefault(self._campaign.get_stage_name(block), {})
        if available := unproven - history.active - history.delayed - history.deferred:
            stage_jobs[block] = available

    def _select_returned_jobs(self, block: int, history: FailureHistory) -> BitMap:
        jobs = history.returned & history.interrupted
        return self._campaign.select_runnable_jobs(block, jobs) if jobs else jobs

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
