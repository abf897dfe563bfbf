"""Which leases deserve a speculative copy."""

from skyledger.registry.scheduling.durations import DurationModel
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable

MAX_GENERATION = 3
MIN_DELAY_S = 0.5
# While copies displace other jobs, they start later and take a bounded share of the slots.
BUSY_DELAY_FACTOR = 2.0
BUSY_SLOT_SHARE = 0.05


def find_stragglers(leases: LeaseTable, durations: DurationModel, *, is_busy: bool) -> list[ActiveLease]:
    """Return the overdue leases that have a job with no running copy."""
    if is_busy:
        copy_count = sum(len(lease.unfinished) for lease in leases if lease.generation)
        if copy_count > BUSY_SLOT_SHARE * leases.slot_count:
            return []
    delay_factor = BUSY_DELAY_FACTOR if is_busy else 1.0
    stragglers = []
    for lease in leases:
        estimate = durations.estimate_duration(lease.block)
        if estimate is None or lease.is_cancelled or lease.generation >= MAX_GENERATION:
            continue
        expected_s = MIN_DELAY_S + 2 * lease.queue_s + estimate.p90_s
        # The jobs may have finished since the worker's last poll, which an idle leader holds.
        age_s = leases.workers[lease.worker].polled_at - lease.granted_at
        is_overdue = age_s > expected_s * delay_factor * 2**lease.generation
        if is_overdue and leases.find_uncopied_jobs(lease):
            stragglers.append(lease)
    return stragglers
