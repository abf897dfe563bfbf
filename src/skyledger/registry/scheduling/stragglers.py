"""Which leases are late. Their running jobs get a speculative copy, and their queued jobs are recalled."""

from collections.abc import Callable, Iterable, Iterator

from skyledger.registry.scheduling.durations import Estimate
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState

MAX_GENERATION = 3
MIN_DELAY_S = 0.5
# A tenth of any jobs outlive the 90th percentile, even equal ones. Their copies would start as they finish.
MIN_LATENESS = 1.25
# While copies displace other jobs, they start later and take a bounded share of the slots.
BUSY_DELAY_FACTOR = 2.0
BUSY_SLOT_SHARE = 0.05
MAX_CENSORING_FACTOR = 20.0
# Until a stage has a success, a copy needs an idle slot and a lease of this age. The age grows faster with
# each generation than otherwise, because the jobs may only be long.
UNMEASURED_ESTIMATE = Estimate(0.0, 900.0)
UNMEASURED_DELAY_BASE = 8.0

DurationEstimator = Callable[[int], Estimate | None]


def compute_lateness(lease: ActiveLease, estimate: Estimate | None, now: float) -> float:
    """Return the age of the lease's youngest running job, as a multiple of its expected duration."""
    if estimate is None or not (lease.is_confirmed and lease.running):
        return 0.0
    expected_s = estimate.p90_s + (len(lease.running) / lease.slot_count - 1) * estimate.mean_s
    return (now - lease.granted_at - lease.last_start_s) / (MIN_DELAY_S + expected_s)


def find_overdue_leases(
    leases: LeaseTable,
    workers: Iterable[WorkerState],
    estimate_duration: DurationEstimator,
    now: float,
    *,
    is_busy: bool,
) -> Iterator[ActiveLease]:
    delay_factor = BUSY_DELAY_FACTOR if is_busy else 1.0
    for lease in (lease for worker in workers for lease in worker.leases.values()):
        estimate = estimate_duration(lease.block)
        has_all_copies = lease.generation >= MAX_GENERATION and not lease.may_precede_update
        if lease.is_cancelled or lease.is_probe or has_all_copies or (is_busy and now < lease.next_copy_at):
            continue
        if estimate is None:
            threshold = UNMEASURED_DELAY_BASE**lease.generation
            if not is_busy and compute_lateness(lease, UNMEASURED_ESTIMATE, now) > threshold:
                yield lease
            continue
        # The first jobs to finish are the fastest, so the estimate is too low while most are unfinished.
        censoring_factor = 1 + leases.unfinished_counts[lease.stage_name] / estimate.job_count
        threshold = delay_factor * min(censoring_factor, MAX_CENSORING_FACTOR) * 2**lease.generation
        if compute_lateness(lease, estimate, now) > max(threshold, MIN_LATENESS):
            yield lease


def find_blocked_leases(
    worker: WorkerState, estimate_duration: DurationEstimator, now: float
) -> Iterator[ActiveLease]:
    """Yield the leases whose queued jobs have waited for a slot much longer than their grant assumed."""
    leases = worker.leases.values()
    if not (queued := [lease for lease in leases if len(lease.running) < len(lease.unfinished)]):
        return
    estimates = filter(None, map(estimate_duration, {lease.block for lease in leases}))
    if (p90_s := max((estimate.p90_s for estimate in estimates), default=None)) is None:
        return
    demands = {lease.resources for lease in leases}
    for lease in queued:
        # A large job would lose the room that smaller ones have freed for it.
        is_reserving = len(lease.unfinished) == 1 and len(demands) > 1
        if not is_reserving and now - lease.granted_at > 2 * (MIN_DELAY_S + lease.queue_s) + p90_s:
            yield lease


def select_stragglers(
    leases: LeaseTable, overdue: Iterable[ActiveLease], *, is_busy: bool
) -> list[ActiveLease]:
    """Return the `overdue` leases that have a job with no running copy."""
    stragglers = list(filter(leases.find_uncopied_jobs, overdue))
    return _limit_copies(leases, stragglers) if is_busy and stragglers else stragglers


def abandon_late_copy(leases: LeaseTable, copy: ActiveLease, estimate: Estimate | None, now: float) -> bool:
    """Return whether to cancel `copy` while other jobs wait, and if so postpone the next one.

    At a small site one copy exceeds BUSY_SLOT_SHARE, which therefore has to hold on average over time.
    A copy that is as late as its original shows that the job is long.
    """
    if not copy.generation or compute_lateness(copy, estimate, now) <= BUSY_DELAY_FACTOR:
        return False
    originals = [
        lease
        for lease in (leases.list_leases(copy.block, copy.epoch) if _count_free_slots(leases) < 0 else ())
        if lease.lease_id < copy.lease_id
        and lease.running.intersect(copy.unfinished)
        and not (lease.is_cancelled or leases.workers[lease.worker].late_since)
    ]
    if not any(copy.unfinished <= lease.running for lease in originals):
        return False
    delay_s = (now - copy.granted_at) * copy.slot_count / (BUSY_SLOT_SHARE * max(leases.slot_count, 1))
    for lease in originals:
        lease.next_copy_at = copy.granted_at + delay_s
    return True


def _count_free_slots(leases: LeaseTable) -> float:
    return BUSY_SLOT_SHARE * leases.slot_count - sum(item.slot_count for item in leases.copies.values())


def _limit_copies(leases: LeaseTable, stragglers: list[ActiveLease]) -> list[ActiveLease]:
    """Return the oldest `stragglers`, until their copies and the running ones fill BUSY_SLOT_SHARE."""
    free_slots, selected = _count_free_slots(leases), []
    for lease in sorted(stragglers, key=lambda item: item.granted_at):
        if free_slots < 0:
            break
        selected.append(lease)
        free_slots -= lease.slot_count
    return selected
