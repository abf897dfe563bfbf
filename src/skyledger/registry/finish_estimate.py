"""Estimates when a campaign ends, from its remaining jobs and the bytes that have yet to cross each link.

The result is a time if every quantity is measured. Otherwise it is a lower bound, with what is unknown.
"""

import statistics
from collections.abc import Mapping
from typing import NamedTuple

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.operator import Status
from skyledger.protocol.sites import AgedReport, Capacity, SiteReport
from skyledger.registry.link_rates import LinkRates
from skyledger.registry.pending_transfers import PendingTransfers, TransferCounter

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


class FinishEstimate(NamedTuple):
    seconds: float
    limit: str
    is_bound: bool


class FinishEstimator:
    """For one campaign. Assumes that the sites share the remaining jobs in proportion to their throughput."""

    def __init__(self, ledger: Campaign) -> None:
        self.ledger = ledger
        self._transfers = TransferCounter(ledger)
        self._utilization = 1.0  # The share of the slots' time that results in done jobs.
        self._observed_s = 0.0
        self._previous: tuple[float, Mapping[str, int]] | None = None  # The time and the remaining jobs.
        self._progress = (0.0, -1)  # When the remaining job count last changed, and that count.
        self._links = LinkRates()

    def add_estimate(self, status: Status, reports: Mapping[str, AgedReport], now: float) -> None:
        """Set `finish_limit` and one of the two times, if the campaign is running and `status` is current."""
        status.remaining_s = status.min_remaining_s = status.finish_limit = None
        if estimate := self._update_estimate(
            status, {site: aged.report for site, aged in reports.items()}, now
        ):
            status.finish_limit = estimate.limit
            if estimate.is_bound:
                status.min_remaining_s = round(estimate.seconds, 1)
            else:
                status.remaining_s = round(estimate.seconds, 1)

    def _update_estimate(
        self, status: Status, reports: Mapping[str, SiteReport], now: float
    ) -> FinishEstimate | None:
        previous, self._previous = self._previous, None
        self._links.record_status(status, now)
        job_counts = {stage: count for stage, count in status.remaining_job_counts.items() if count}
        if (remaining_count := sum(job_counts.values())) != self._progress[1]:
            self._progress = now, remaining_count
        if status.state != "running" or status.stale:
            return None
        capacities = {site: report.capacity for site, report in reports.items()}
        transfers = self._transfers.count_transfers(reports)
        # A stale site may only be slow to report, so a bound counts its slots.
        sites = [name for name, site in status.sites.items() if not (site.fenced or site.drain)]
        working = [capacities[name] for name in sites if capacities[name].can_work]
        slot_count = sum(item.slot_count for item in working)
        durations_s = {stage: _average_duration(working, stage) for stage in status.remaining_job_counts}

        def compute_full_speed_time(counts: Mapping[str, int]) -> float:
            return sum(count * durations_s[stage] for stage, count in counts.items()) / max(slot_count, 1)

        full_speed_s = compute_full_speed_time(job_counts)
        critical_path_s = _compute_critical_path(status, job_counts, durations_s)
        jobs_s = max(full_speed_s, critical_path_s)
        least = self._links.compute_min_time(transfers, jobs_s)
        bound_s = self._links.compute_lower_bound(transfers, jobs_s)
        if obstacle := self._find_obstacle(status, capacities, durations_s, transfers, now):
            return FinishEstimate(bound_s, obstacle, is_bound=True)
        if is_link_limit := _exceeds_tolerance(least.seconds, jobs_s):
            seconds, limit = least
        elif not job_counts:  # They wait for the ledger, whose latency is not measured.
            return FinishEstimate(bound_s, "the last checkpoints", is_bound=True)
        else:  # The time for which something else is the limit does not lower the utilization.
            self._previous = now, job_counts
            if previous:
                progress_s = max(0.0, compute_full_speed_time(previous[1]) - full_speed_s)
                self._update_utilization(progress_s, now - previous[0], max(durations_s.values()))
            slots_s = (full_speed_s + _compute_tail(job_counts, durations_s)) / min(self._utilization, 1.0)
            seconds = max(slots_s, least.seconds)
            limit = f"{slot_count:,} slots" if slots_s >= critical_path_s else "the last chain of jobs"
        most = self._links.compute_max_time(transfers, jobs_s)
        if _exceeds_tolerance(most.seconds, seconds):
            limit = least.links if is_link_limit else f"the unmeasured rate of {most.links}"
            return FinishEstimate(bound_s, limit, is_bound=True)
        return FinishEstimate(seconds, limit, is_bound=False)

    def _find_obstacle(
        self,
        status: Status,
        capacities: Mapping[str, Capacity],
        durations_s: Mapping[str, float],
        transfers: PendingTransfers,
        now: float,
    ) -> str | None:
        """Return what delays the campaign by an unknown time, apart from links."""
        if status.has_critical_problem():
            return "a critical problem"
        if site := _find_awaited_site(status, capacities):
            return f"site {site}, which {'is silent' if status.sites[site].stale else 'cannot work'}"
        pending_stages = [stage for stage, count in status.remaining_job_counts.items() if count]
        for stage in status.stages:
            if stage in transfers.unmeasured_stages or (stage in pending_stages and not durations_s[stage]):
                return f"the unmeasured stage {stage}"
        timeout_s = max(MIN_AVERAGING_S, PROGRESS_TIMEOUT_JOB_COUNT * max(durations_s.values()))
        if pending_stages and now - self._progress[0] > timeout_s and not self._links.is_saturated:
            return "jobs that are overdue or waiting"
        return None

    def _update_utilization(self, progress_s: float, elapsed_s: float, job_s: float) -> None:
        self._observed_s += elapsed_s
        steady_s = min(AVERAGING_FRACTION * self._observed_s, MAX_AVERAGING_S)
        averaging_s = max(MIN_AVERAGING_S, AVERAGING_JOB_COUNT * job_s, steady_s)
        utilization = (self._utilization * averaging_s + progress_s) / (averaging_s + elapsed_s)
        self._utilization = min(max(utilization, MIN_UTILIZATION), MAX_UTILIZATION)


def _exceeds_tolerance(seconds: float, reference_s: float) -> bool:
    return seconds - reference_s > max(NEGLIGIBLE_TRANSFER_S, MAX_UNMODELED_FRACTION * reference_s)


def _find_awaited_site(status: Status, capacities: Mapping[str, Capacity]) -> str | None:
    """Return a site that is out of service, and has jobs that the others cannot take or must redo."""
    remaining_count = sum(status.remaining_job_counts.values())
    for name, site in status.sites.items():
        if site.fenced:
            lost_count = site.done_job_count - site.accepted_job_count
            is_awaited = lost_count > MAX_UNMODELED_FRACTION * remaining_count
        elif site.stale:
            is_awaited = site.accepted_job_count < site.owned_job_count
        else:
            is_idle = not (capacities[name].can_work or site.drain)
            is_awaited = is_idle and site.done_job_count < site.owned_job_count
        if is_awaited:
            return name
    return None


def _compute_critical_path(
    status: Status, job_counts: Mapping[str, int], durations_s: Mapping[str, float]
) -> float:
    """Spare slots do not shorten the last chain of jobs. Its first job is half done on average."""
    end_times_s: dict[str, float] = {}
    for name, stage in status.stages.items():
        if job_counts.get(name):
            start_s = max(filter(None, map(end_times_s.get, stage.sources)), default=-durations_s[name] / 2)
            end_times_s[name] = start_s + durations_s[name]
    return max(end_times_s.values(), default=0.0)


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
