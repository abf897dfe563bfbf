"""Whether a machine can run a stage: rules 1 and 2 of `attribution`. Rising lease ids order its outcomes."""

from dataclasses import dataclass, field
from typing import NamedTuple

from pyroaring import BitMap

FAILURES_TO_SUSPECT = 8
FAILED_PROBES_TO_BREAK = 8  # The count is too high for a pipeline's random failures to reach.
MIN_PROBE_DELAY_S = 0.05
MAX_PROBE_DELAY_S = 30.0

BlockEpoch = tuple[int, int]


class _Failures(NamedTuple):
    jobs: BitMap
    last_lease_id: int  # The highest that had been granted at the latest failure of `jobs`.


@dataclass(slots=True)
class MachineHealth:
    """One machine's state for one stage."""

    cause: str = ""  # The first line of the latest failure.
    # The running probe, until a success or a later failure makes it useless.
    probe_lease_id: int | None = None
    _succeeded_lease_id: int = -1  # The highest lease with a success.
    _failure_count: int = 0  # The failed jobs since the latest success.
    _failed_probe_count: int = 0  # The failed probes since the latest success.
    _has_tried_new_job: bool = False  # The latest probe was a job that had never run.
    _has_restarted_backoff: bool = False  # Since the latest success.
    _probe_delay_s: float = 0.0
    _next_probe_at: float = 0.0
    _unattributed: dict[BlockEpoch, _Failures] = field(default_factory=dict)  # By rising `last_lease_id`.

    @property
    def needs_success(self) -> bool:
        """Whether a failure is unattributed, or keeps confirmations from the machine."""
        return self.has_failed or bool(self._unattributed)

    @property
    def has_failed(self) -> bool:
        """Whether the latest outcome is a failure."""
        return self._failure_count > 0

    @property
    def is_suspect(self) -> bool:
        return self._failure_count >= FAILURES_TO_SUSPECT or self.has_failed_probe

    @property
    def has_failed_probe(self) -> bool:
        return self._failed_probe_count > 0

    @property
    def is_broken(self) -> bool:
        return self._failed_probe_count >= FAILED_PROBES_TO_BREAK

    @property
    def should_try_new_job(self) -> bool:
        """Every second probe of a broken machine is a new job, since done jobs' raw files may be gone."""
        return self.is_broken and not self._has_tried_new_job

    def can_probe(self, now: float, *, is_new_job: bool = False) -> bool:
        is_first = not (is_new_job or self.has_failed_probe)
        return self.probe_lease_id is None and (is_first or now >= self._next_probe_at)

    def get_unattributed_jobs(self, key: BlockEpoch) -> BitMap:
        return self._unattributed[key].jobs if key in self._unattributed else BitMap()

    def record_failure(self, key: BlockEpoch, jobs: BitMap, lease_id: int, last_lease_id: int) -> None:
        """`jobs` failed in the lease `lease_id`. `last_lease_id` is the highest granted to any worker."""
        if lease_id > self._succeeded_lease_id:
            self._failure_count += len(jobs)
        previous = self._unattributed.pop(key, None)
        self._unattributed[key] = _Failures(jobs | previous.jobs if previous else jobs, last_lease_id)

    def record_success(self, lease_id: int) -> dict[BlockEpoch, BitMap]:
        """Return the jobs whose failures are now attributed to the jobs themselves."""
        self._succeeded_lease_id = max(self._succeeded_lease_id, lease_id)
        if self.probe_lease_id is not None and lease_id >= self.probe_lease_id:
            self.probe_lease_id = None
        self._failure_count = self._failed_probe_count = 0
        self._probe_delay_s = self._next_probe_at = 0.0
        self._has_restarted_backoff = False
        attributed = {}
        for key, failures in self._unattributed.items():
            if failures.last_lease_id >= lease_id:
                break
            attributed[key] = failures.jobs
        for key in attributed:
            del self._unattributed[key]
        return attributed

    def record_failed_probe(self, now: float, *, is_new_job: bool = False) -> dict[BlockEpoch, BitMap]:
        """The probe ended without a success. Return the jobs whose failures are the machine's fault."""
        self.probe_lease_id, self._has_tried_new_job = None, is_new_job
        self._probe_delay_s = min(2 * self._probe_delay_s or MIN_PROBE_DELAY_S, MAX_PROBE_DELAY_S)
        self._next_probe_at = now + self._probe_delay_s
        if is_new_job:  # The job itself may be bad.
            return {}
        self._failed_probe_count += 1
        return self.record_fault()

    def restart_backoff(self) -> None:
        """A probe raised `ExcludeJob`, so a fault may have ended.

        That is not a success, because a job may exclude itself without reading its inputs.
        """
        if not self._has_restarted_backoff:
            self._has_restarted_backoff, self._probe_delay_s = True, 0.0

    def record_fault(self) -> dict[BlockEpoch, BitMap]:
        """Record a fault of the machine itself. Return the jobs whose failures it may have caused."""
        self._failure_count += 1
        unattributed, self._unattributed = self._unattributed, {}
        return {key: failures.jobs for key, failures in unattributed.items()}
