"""Which leases deserve a speculative copy."""

from collections.abc import Callable, Iterable, Iterator

from skyledger.registry.scheduling.durations import Estimate
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable, WorkerState

MAX_GENERATION = 3
MIN_DELAY_S = 0.5
# While copies displace other jobs, they start later and take a bounded share of the slots.
BUSY_DELAY_FACTOR = 2.0
BUSY_SLOT_SHARE = 0.05


def find_overdue_leases(
    workers: Iterable[WorkerState],
    estimate_duration: Callable[[int], Estimate | None],
    now: float,
    *,
    is_busy: bool,
) -> Iterator[ActiveLease]:
    delay_factor = BUSY_DELAY_FACTOR if is_busy else 1.0
    for lease in (lease for worker in workers for lease in worker.leases.values()):
        estimate = estimate_duration(lease.block)
        if estimate is None or lease.is_cancelled or lease.generation >= MAX_GENERATION:
            continue
        expected_s = MIN_DELAY_S + 2 * lease.queue_s + estimate.p90_s
        if now - lease.granted_at > expected_s * delay_factor * 2**lease.generation:
            yield lease


def select_stragglers(
    leases: LeaseTable, overdue: Iterable[ActiveLease], *, is_busy: bool
) -> list[ActiveLease]:
    """Return the `overdue` leases that have a job with no running copy."""
    stragglers = list(filter(leases.find_uncopied_jobs, overdue))
    return _limit_copies(leases, stragglers) if is_busy and stragglers else stragglers


def _limit_copies(leases: LeaseTable, stragglers: list[ActiveLease]) -> list[ActiveLease]:
    """Return the oldest `stragglers`, until their copies and the running ones fill BUSY_SLOT_SHARE."""

    def count_slots(lease: ActiveLease) -> int:
        return min(len(lease.unfinished), leases.workers[lease.worker].slot_count)

    free_slots = BUSY_SLOT_SHARE * leases.slot_count - sum(map(count_slots, leases.copies.values()))
    selected = []
    for lease in sorted(stragglers, key=lambda item: item.granted_at):
        if free_slots < 0:
            break
        selected.append(lease)
        free_slots -= count_slots(lease)
    return selected
