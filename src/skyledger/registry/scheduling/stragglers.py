"""Which leases deserve a speculative copy."""

from skyledger.registry.scheduling.durations import DurationModel
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable

MAX_GENERATION = 3
MIN_DELAY_S = 0.5
# While copies displace other jobs, they start later and take a bounded share of the slots.
BUSY_DELAY_FACTOR = 2.0
BUSY_SLOT_SHARE = 0.05


def find_stragglers(
    leases: LeaseTable, durations: DurationModel, now: float, *, is_busy: bool
) -> list[ActiveLease]:
    """Return the overdue leases that have no copy yet."""
    if is_busy:
        copies = (lease for lease in leases if lease.generation and not lease.has_copy)
        if sum(len(lease.unfinished) for lease in copies) > BUSY_SLOT_SHARE * leases.slot_count:
            return []
    stragglers = []
    for lease in leases:
        if lease.has_copy or lease.is_cancelled or not lease.unfinished or lease.generation >= MAX_GENERATION:
            continue
        if (estimate := durations.estimate_duration(lease.block)) is not None:
            expected_s = MIN_DELAY_S + 2 * lease.queue_s + estimate.p90_s
            if now - lease.granted_at > expected_s * 2**lease.generation * (
                BUSY_DELAY_FACTOR if is_busy else 1
            ):
                stragglers.append(lease)
    return stragglers
