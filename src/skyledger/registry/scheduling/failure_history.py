"""Where the jobs of one block have failed, and which of those failures were the jobs' own faults (R20)."""

from collections import deque
from collections.abc import Collection
from dataclasses import dataclass, field

from pyroaring import BitMap

MIN_RETRY_DELAY_S = 1.0
PERSISTENT_FAULT_DELAY_S = 8.0


@dataclass(slots=True)
class FailureHistory:
    """A *confirmation* is an extra attempt of an exhausted job. The dictionaries are keyed by machine."""

    failed_at: float = 0.0
    failed: dict[str, BitMap] = field(default_factory=dict)
    returned: BitMap = field(default_factory=BitMap)  # The jobs that a local fault has interrupted.
    return_cause: str = ""  # The latest such fault, with its worker.
    active: BitMap = field(default_factory=BitMap)  # The jobs with a leased or `pending` confirmation.
    pending: dict[str, BitMap] = field(default_factory=dict)  # Failed confirmations that are unattributed.
    confirmed: dict[str, BitMap] = field(default_factory=dict)  # Failed confirmations attributed to the job.
    confirmed_once: BitMap = field(default_factory=BitMap)
    confirmed_twice: BitMap = field(default_factory=BitMap)
    confirmed_on_two_machines: BitMap = field(default_factory=BitMap)
    # The `confirmed_once` jobs that wait for their next confirmation, by start of the wait, oldest first.
    deferrals: deque[tuple[float, BitMap]] = field(default_factory=deque)
    deferred: BitMap = field(default_factory=BitMap)  # The union of `deferrals`.
    due: BitMap = field(default_factory=BitMap)  # The `confirmed_once` jobs whose wait has ended.
    refunded: BitMap = field(default_factory=BitMap)  # The jobs that lost an attempt to a machine's fault.
    lost: BitMap = field(default_factory=BitMap)  # The jobs for which lost workers have used an attempt.
    # The jobs whose latest attempt proved nothing because of a fault of the infrastructure.
    interrupted: BitMap = field(default_factory=BitMap)
    delayed: BitMap = field(default_factory=BitMap)  # The `interrupted` jobs that wait for `retry_at`.
    retry_at: float = 0.0
    retry_delay_s: float = 0.0

    @property
    def has_persistent_fault(self) -> bool:
        """Whether the `interrupted` jobs need an operator."""
        return self.retry_delay_s >= PERSISTENT_FAULT_DELAY_S

    def select_preferred_jobs(
        self, jobs: BitMap, machine: str, healthy_machines: Collection[str], *, is_overdue: bool
    ) -> BitMap:
        """Return `jobs` without those that failed on `machine` and have yet to try a healthy machine.

        If `is_overdue`, a job that has tried two machines no longer waits for a third.
        """
        if not (avoided := jobs & self.failed.get(machine, BitMap())):
            return jobs
        allowed = BitMap.intersection(
            avoided, *(self.failed.get(name, BitMap()) for name in healthy_machines)
        )
        if is_overdue:
            allowed = allowed.union(*(avoided & self.failed[name] for name in self.failed if name != machine))
        return (jobs - avoided) | allowed

    def record_failure(self, machine: str, jobs: BitMap, now: float) -> None:
        # A job that has returned to `machine` starts a new round, in which it tries the others again.
        if repeated := jobs & self.failed.setdefault(machine, BitMap()):
            for failed in self.failed.values():
                failed.difference_update(repeated)
        self.failed[machine] |= jobs
        self.failed_at = now

    def record_failed_confirmation(self, machine: str, jobs: BitMap) -> None:
        self.pending.setdefault(machine, BitMap()).update(jobs)

    def record_interruption(self, machine: str, jobs: BitMap, now: float) -> None:
        """`retry_delay_s` doubles without limit, since each confirmation of a job may end a worker."""
        self._take_pending_jobs(machine, jobs)
        if not self.delayed:
            self.retry_delay_s = 2 * self.retry_delay_s if self.interrupted else MIN_RETRY_DELAY_S
            self.retry_at = now + self.retry_delay_s
        self.active -= jobs
        self.interrupted |= jobs
        self.delayed |= jobs

    def update_delays(self, unresolved_jobs: BitMap, now: float) -> None:
        self.interrupted &= unresolved_jobs
        self.delayed &= self.interrupted
        if self.delayed and now >= self.retry_at:
            self.delayed = BitMap()
            self.failed_at = now  # The wait for a preferred machine starts when the jobs can run.

    def update_deferrals(self, now: float, delay_s: float) -> None:
        """A job's second confirmation starts `delay_s` after its first, so no shorter outage causes both."""
        if jobs := self.confirmed_once - self.deferred - self.due:
            self.deferrals.append((now, jobs))
            self.deferred |= jobs
        while self.deferrals and now - self.deferrals[0][0] >= delay_s:
            _, jobs = self.deferrals.popleft()
            self.deferred -= jobs
            self.due |= jobs

    def attribute_to_jobs(self, machine: str, jobs: BitMap) -> None:
        if confirmed := self._take_pending_jobs(machine, jobs):
            repeated = confirmed & self.confirmed_once
            self.confirmed_on_two_machines |= repeated - self.confirmed.setdefault(machine, BitMap())
            self.confirmed_twice |= repeated
            self.confirmed_once |= confirmed
            self.confirmed[machine] |= confirmed
            self.interrupted -= confirmed

    def attribute_to_machine(self, machine: str, jobs: BitMap) -> None:
        self.interrupted -= jobs
        self._take_pending_jobs(machine, jobs)

    def reset_jobs(self, jobs: BitMap) -> None:
        """Forget the confirmations of `jobs`, because their cause may have been corrected."""
        for machine in list(self.pending):
            self._take_pending_jobs(machine, jobs)
        job_sets = self.confirmed_once, self.confirmed_twice, self.confirmed_on_two_machines
        for job_set in (*self.confirmed.values(), *job_sets, self.refunded, self.interrupted):
            job_set.difference_update(jobs)
        for job_set in (self.deferred, self.due, *(item for _, item in self.deferrals)):
            job_set.difference_update(jobs)
        self.returned.clear()  # The block's other jobs may have been given back because of `jobs`.

    def _take_pending_jobs(self, machine: str, jobs: BitMap) -> BitMap:
        pending = self.pending.pop(machine, BitMap())
        if remaining := pending - jobs:
            self.pending[machine] = remaining
        self.active -= pending & jobs
        return pending & jobs
