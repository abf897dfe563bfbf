"""Where the jobs of one block have failed, and which of those failures were the jobs' own faults (R20)."""

from collections.abc import Collection
from dataclasses import dataclass, field

from pyroaring import BitMap


@dataclass(slots=True)
class FailureHistory:
    """A *confirmation* is an extra attempt of an exhausted job. The dictionaries are keyed by machine."""

    failed_at: float = 0.0
    failed: dict[str, BitMap] = field(default_factory=dict)
    returned: BitMap = field(default_factory=BitMap)  # The jobs that a local fault has interrupted.
    pending: dict[str, BitMap] = field(default_factory=dict)  # Failed confirmations that are unattributed.
    confirmed: dict[str, BitMap] = field(default_factory=dict)  # Failed confirmations attributed to the job.
    confirmed_twice: BitMap = field(default_factory=BitMap)
    confirmed_on_two_machines: BitMap = field(default_factory=BitMap)
    refunded: BitMap = field(default_factory=BitMap)  # Jobs that failed on a machine that failed a probe.
    # The jobs whose latest confirmation failed with a message that names a fault of the infrastructure.
    unconfirmable: BitMap = field(default_factory=BitMap)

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
            allowed = allowed | (avoided & _merge_other_machines(self.failed, machine))
        return (jobs - avoided) | allowed

    def record_failure(self, machine: str, jobs: BitMap, now: float) -> None:
        # A job that has returned to `machine` starts a new round, in which it tries the others again.
        if repeated := jobs & self.failed.setdefault(machine, BitMap()):
            for failed in self.failed.values():
                failed.difference_update(repeated)
        self.failed[machine] |= jobs
        self.failed_at = now

    def record_failed_confirmation(self, machine: str, jobs: BitMap, *, is_infrastructure: bool) -> None:
        self.refunded -= jobs
        if is_infrastructure:
            self.unconfirmable |= jobs
        else:
            self.pending.setdefault(machine, BitMap()).update(jobs)

    def attribute_to_jobs(self, machine: str, jobs: BitMap) -> None:
        if confirmed := self._take_pending_jobs(machine, jobs):
            confirmed_elsewhere = confirmed & _merge_other_machines(self.confirmed, machine)
            confirmed_here = self.confirmed.setdefault(machine, BitMap())
            self.confirmed_on_two_machines |= confirmed_elsewhere
            self.confirmed_twice |= confirmed_elsewhere | (confirmed & confirmed_here)
            confirmed_here.update(confirmed)

    def attribute_to_machine(self, machine: str, jobs: BitMap) -> None:
        self.unconfirmable -= jobs
        self._take_pending_jobs(machine, jobs)

    def reset_jobs(self, jobs: BitMap) -> None:
        """Forget the confirmations of `jobs`, because an operator may have corrected their cause."""
        for machine in list(self.pending):
            self._take_pending_jobs(machine, jobs)
        job_sets = self.confirmed_twice, self.confirmed_on_two_machines, self.refunded, self.unconfirmable
        for job_set in (*self.confirmed.values(), *job_sets):
            job_set.difference_update(jobs)

    def _take_pending_jobs(self, machine: str, jobs: BitMap) -> BitMap:
        pending = self.pending.pop(machine, BitMap())
        if remaining := pending - jobs:
            self.pending[machine] = remaining
        return pending & jobs


def _merge_other_machines(jobs_by_machine: dict[str, BitMap], machine: str) -> BitMap:
    return BitMap.union(BitMap(), *(jobs for name, jobs in jobs_by_machine.items() if name != machine))
