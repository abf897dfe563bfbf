"""Bounds the retries of a job that crashes its worker, and therefore never reports a failure."""

from pyroaring import BitMap

from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.work import Failure
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import MAX_EXAMPLES
from skyledger.registry.scheduling.leases import ActiveLease, WorkerState

# Most losses are preemptions or machine failures, which say nothing about the job.
LOSSES_PER_ATTEMPT = 3
LOSS_MESSAGE = (
    f"{LOSSES_PER_ATTEMPT} workers were lost while holding this job; "
    "if a function crashes them, set its stage's timeout_s to fail only the job that does"
)


class LossCounter:
    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        # By block and epoch. Item `n` has the jobs with `n + 1` losses that have not yet used an attempt.
        self._levels: dict[tuple[int, int], list[BitMap]] = {}

    def record_loss(self, worker: WorkerState) -> list[Failure]:
        """Return the failures to commit, for jobs that have now lost LOSSES_PER_ATTEMPT workers."""
        self._levels = {key: item for key, item in self._levels.items() if self._campaign.is_assigned(*key)}
        failures = []
        for lease in worker.leases.values():
            if self._campaign.is_assigned(lease.block, lease.epoch):
                failures += self._build_failures(lease, self._count_loss(lease))
        return failures

    def _count_loss(self, lease: ActiveLease) -> BitMap:
        """Move the unfinished jobs up one level, and return those that leave the last."""
        key, jobs = (lease.block, lease.epoch), lease.unfinished
        levels = self._levels.setdefault(key, [BitMap() for _ in range(LOSSES_PER_ATTEMPT - 1)])
        promoted = jobs - BitMap.union(*levels)
        for index, level in enumerate(levels):
            levels[index], promoted = (level - jobs) | promoted, level & jobs
        return promoted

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
