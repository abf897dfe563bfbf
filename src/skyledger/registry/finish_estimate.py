"""Estimates when a campaign ends, from each stage's remaining jobs and their durations.

That model holds only while slots limit the campaign, so there is no estimate while a link or a site does.
"""

import statistics
from collections.abc import Mapping

from skyledger.protocol.operator import PhaseEstimate, Status
from skyledger.protocol.sites import Capacity
from skyledger.registry.link_backlogs import LinkBacklogs

# Utilization is averaged over a time that many jobs fit in, because jobs that start together end together.
MIN_AVERAGING_S = 3.0
AVERAGING_JOB_COUNT = 10
MAX_AVERAGING_S = 3600.0  # Unless the jobs are longer.
# The averaging window is this fraction of the time observed, so that a long campaign's estimate is steady.
AVERAGING_FRACTION = 0.1
MIN_UTILIZATION = 1e-6
MAX_UTILIZATION = 1.1  # Above 1 to average bursts without bias. Reused results exceed any limit.
MAX_UNMODELED_FRACTION = 0.2  # Of the estimate or of the jobs, for transfers and for work that is redone.
NEGLIGIBLE_TRANSFER_S = 2.0
PROGRESS_TIMEOUT_JOB_COUNT = 3  # Work has stopped if no job ends in this many durations of the longest stage.


class FinishEstimator:
    """Assumes that the sites share the remaining jobs in proportion to their throughput."""

    def __init__(self) -> None:
        self._utilization = 1.0  # The share of the slots' time that results in done jobs.
        self._observed_s = 0.0
        self._campaign: str | None = None
        self._previous: tuple[float, Mapping[str, int]] | None = None  # The time and the remaining jobs.
        self._progress = (0.0, 0)  # When the remaining job count last changed, and that count.
        self._backlogs = LinkBacklogs()

    def update_estimate(self, status: Status, capacities: Mapping[str, Capacity], now: float) -> float | None:
        """Return the remaining seconds; None if slots are not the limit, or a stage's duration is unknown.

        If only stages of later phases are untimed, it sets `status.phase_estimate` instead.
        """
        if status.campaign != self._campaign:
            self._campaign, self._previous = status.campaign, None
            self._utilization, self._observed_s = 1.0, 0.0
        previous, self._previous = self._previous, None
        self._backlogs.record_status(status, now)
        if (remaining_count := sum(status.remaining_job_counts.values())) != self._progress[1]:
            self._progress = now, remaining_count
        working = [
            capacities[name]
            for name, site in status.sites.items()
            if capacities[name].can_work and not (site.stale or site.fenced or site.drain)
        ]
        if status.state != "running" or status.stale or status.has_critical_problem() or not working:
            return None
        slot_count = sum(item.slot_count for item in working)
        durations_s = {stage: _average_duration(working, stage) for stage in status.remaining_job_counts}
        phases = {name: stage.phase for name, stage in status.stages.items()}
        pending_stages = [stage for stage, count in status.remaining_job_counts.items() if count]
        untimed_phase = min(
            (phases[stage] for stage in pending_stages if not durations_s[stage]), default=None
        )
        job_counts = {
            stage: count
            for stage, count in status.remaining_job_counts.items()
            if untimed_phase is None or phases[stage] < untimed_phase
        }
        if not any(job_counts.values()) or _awaits_site(status, capacities):
            return None
        progress_timeout_s = max(MIN_AVERAGING_S, PROGRESS_TIMEOUT_JOB_COUNT * max(durations_s.values()))
        if now - self._progress[0] > progress_timeout_s:
            return None

        def compute_full_speed_time(counts: Mapping[str, int]) -> float:
            return sum(count * durations_s[stage] for stage, count in counts.items()) / slot_count

        remaining_s = compute_full_speed_time(job_counts)
        critical_path_s = _compute_critical_path(status, job_counts, durations_s)
        if self._awaits_links(status, max(remaining_s, critical_path_s)):
            return None  # The time without an estimate does not lower the utilization.
        self._previous = now, job_counts
        if previous and previous[1].keys() == job_counts.keys():
            progress_s = max(0.0, compute_full_speed_time(previous[1]) - remaining_s)
            self._update_utilization(progress_s, now - previous[0], max(durations_s.values()))
        remaining_s += _compute_tail(job_counts, durations_s)
        remaining_s = round(max(remaining_s / min(self._utilization, 1.0), critical_path_s), 1)
        if untimed_phase is None:
            return remaining_s
        status.phase_estimate = PhaseEstimate(untimed_phase - 1, remaining_s)
        return None

    def _awaits_links(self, status: Status, remaining_s: float) -> bool:
        # On a link that is too slow, the backlog grows with the done jobs.
        transfer_s = self._backlogs.compute_transfer_time()
        final_transfer_s = transfer_s * status.total_job_count / max(status.done_job_count, 1)
        if final_transfer_s > max(NEGLIGIBLE_TRANSFER_S, MAX_UNMODELED_FRACTION * remaining_s):
            return True
        # A backlog omits the blocks that wait to be offered.
        waiting_count = sum(site.acceptable_job_count for site in status.sites.values() if not site.stale)
        is_acceptance_late = waiting_count > MAX_UNMODELED_FRACTION * status.done_job_count
        return is_acceptance_late and self._backlogs.has_persistent_backlog()

    def _update_utilization(self, progress_s: float, elapsed_s: float, job_s: float) -> None:
        self._observed_s += elapsed_s
        steady_s = min(AVERAGING_FRACTION * self._observed_s, MAX_AVERAGING_S)
        averaging_s = max(MIN_AVERAGING_S, AVERAGING_JOB_COUNT * job_s, steady_s)
        utilization = (self._utilization * averaging_s + progress_s) / (averaging_s + elapsed_s)
        self._utilization = min(max(utilization, MIN_UTILIZATION), MAX_UTILIZATION)


def _awaits_site(status: Status, capacities: Mapping[str, Capacity]) -> bool:
    """Return whether a site that is out of service has jobs that the others cannot take, or must redo."""
    lost_count = 0
    for name, site in status.sites.items():
        if site.fenced:
            lost_count += site.done_job_count - site.accepted_job_count
        elif site.stale:
            if site.accepted_job_count < site.owned_job_count:
                return True
        elif not (capacities[name].can_work or site.drain) and site.done_job_count < site.owned_job_count:
            return True
    return lost_count > MAX_UNMODELED_FRACTION * sum(status.remaining_job_counts.values())


def _compute_critical_path(
    status: Status, job_counts: Mapping[str, int], durations_s: Mapping[str, float]
) -> float:
    """Spare slots do not shorten the last chain of jobs. Its first job is half done on average."""
    end_times_s: dict[str, float] = {}
    for name, stage in status.stages.items():
        if job_counts.get(name):
            start_s = max(filter(None, map(end_times_s.get, stage.sources)), default=-durations_s[name] / 2)
            end_times_s[name] = start_s + durations_s[name]
    return max(end_times_s.values())


def _compute_tail(job_counts: Mapping[str, int], durations_s: Mapping[str, float]) -> float:
    """Return for how long the mean slot is idle while the last of the longest jobs runs."""
    stages = [
        (durations_s[stage], count * durations_s[stage]) for stage, count in job_counts.items() if count
    ]
    job_seconds, slot_seconds = zip(*stages, strict=True)
    return float(max(job_seconds)) - statistics.fmean(job_seconds, slot_seconds)


def _average_duration(capacities: list[Capacity], stage: str) -> float:
    """Return the slot-seconds per job over the sites that have finished one; 0 if none has."""
    observations = [
        (item.slot_count, seconds) for item in capacities if (seconds := item.job_seconds.get(stage))
    ]
    jobs_per_s = sum(slot_count / seconds for slot_count, seconds in observations)
    return sum(slot_count for slot_count, _ in observations) / jobs_per_s if observations else 0.0
