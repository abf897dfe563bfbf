"""Counts the workers lost with each job, since a job that crashes its worker reports no failure."""

from pyroaring import BitMap

from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.work import Failure
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import LOSS_MESSAGE, MAX_EXAMPLES
from skyledger.registry.scheduling.leases import ActiveLease, WorkerState
from skyledger.registry.scheduling.silence import SILENCE_GRACE_PERIOD_S

# The limits bound the retries of a job that ends its worker, as by exhausting the memory. The first loss
# after FREE_LOSS_COUNT uses an attempt, but not each later one, because most are preemptions.
FREE_LOSS_COUNT = 3
LOSSES_PER_ATTEMPT = 3


class LossCounter:
    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        # Item `n` of each list has the jobs with more than `n` losses.
        self._jobs: dict[tuple[int, int], list[BitMap]] = {}
        self._lost_at: dict[tuple[int, int], float] = {}

    def may_be_running(self, block: int, now: float) -> bool:
        """Return whether a worker that timed out with a lease of `block` may still report its jobs.

        The grace period doubles with each move, so it eventually exceeds any silence that the jobs cause.
        """
        epoch = self._campaign.ledger.records[block].epoch
        lost_at = self._lost_at.get((block, epoch))
        return lost_at is not None and (now - lost_at) / SILENCE_GRACE_PERIOD_S < 2 ** (epoch - 1)

    def record_loss(self, worker: WorkerState, now: float) -> list[Failure]:
        """Return the failures to commit, for jobs whose losses now use an attempt."""
        failures = []
        for lease in worker.leases.values():
            if self._campaign.is_assigned(lease.block, lease.epoch):
                self._lost_at[lease.block, lease.epoch] = now
                if not worker.is_draining:
                    failures += self._build_failures(lease, self._count_loss(lease))
        return failures

    def record_return(self, lease: ActiveLease) -> None:
        """The worker was only late, so its jobs did not end it."""
        for jobs in self._jobs.get((lease.block, lease.epoch), ()):
            jobs.difference_update(lease.jobs)

    def remove_unassigned_blocks(self) -> None:
        for key in [key for key in self._lost_at if not self._campaign.is_assigned(*key)]:
            del self._lost_at[key]
            self._jobs.pop(key, None)

    def _count_loss(self, lease: ActiveLease) -> BitMap:
        """Add a loss to each unfinished job, and return those for which it uses an attempt."""
        levels = self._jobs.setdefault((lease.block, lease.epoch), [])
        if not levels or levels[-1]:
            levels.append(BitMap())
        remaining, failed = lease.unfinished, BitMap()
        for excess_count, level in enumerate(levels, -FREE_LOSS_COUNT):
            added, remaining = remaining - level, remaining & level
            level.update(added)
            if excess_count >= 0 and excess_count % LOSSES_PER_ATTEMPT == 0:
                failed |= added
        return failed

    def _build_failures(self, lease: ActiveLease, jobs: BitMap) -> list[Failure]:
        campaign, block = self._campaign, lease.block
        failures: list[Failure] = []
        while True:
            attempt, failed = campaign.select_next_attempt(block, jobs)
            if not failed:
                return failures
            jobs = jobs - failed
            failures.append(
                Failure(
                    campaign=campaign.name,
                    block=block,
                    epoch=lease.epoch,
                    jobs=serialize_jobs(failed),
                    attempt=attempt,
                    slot_seconds=0.0,
                    message=LOSS_MESSAGE,
                    job_labels=[f"block {block} job {job}" for job in failed[:MAX_EXAMPLES]],
                    worker=lease.worker,
                    pipeline_version=campaign.ledger.pipeline.version,
                )
            )
