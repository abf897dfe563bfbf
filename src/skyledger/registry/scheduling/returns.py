"""Detects a job that workers keep giving back because of a local fault, such as a full TMPDIR.

Such a worker is refused only for seconds at a time and the job uses no attempt, so nothing else reports it.
"""

from collections.abc import Iterator
from typing import NamedTuple

from pyroaring import BitMap

from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.leases import ActiveLease

MAX_TRACKED_BLOCKS = 64
EXPIRY_S = 120.0  # By then the job is running elsewhere.


class _Return(NamedTuple):
    jobs: BitMap
    repeated_jobs: BitMap
    worker: str
    problem: str
    returned_at: float


class ReturnTracker:
    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        self._returns: dict[
            tuple[int, int], _Return
        ] = {}  # The latest of each block and epoch, oldest first.

    def record_return(self, lease: ActiveLease, jobs: BitMap, problem: str, now: float) -> None:
        previous = self._returns.pop(key := (lease.block, lease.epoch), None)
        repeated_jobs = jobs & previous.jobs if previous else BitMap()
        self._returns[key] = _Return(
            jobs | previous.jobs if previous else jobs,
            repeated_jobs,
            lease.worker,
            problem[:MAX_FAILURE_MESSAGE_LENGTH],
            now,
        )
        if len(self._returns) > MAX_TRACKED_BLOCKS:
            del self._returns[next(iter(self._returns))]

    def find_problems(self, now: float) -> Iterator[Problem]:
        """Yield at most the latest one."""
        campaign = self._campaign
        for (block, epoch), item in reversed(self._returns.items()):
            if now - item.returned_at < EXPIRY_S and campaign.select_needed_jobs(
                block, epoch, item.repeated_jobs
            ):
                yield Problem(
                    ProblemKind.UNRUNNABLE_JOBS,
                    f"workers at {campaign.site} keep giving back jobs of block {block}; "
                    f"{item.worker}: {item.problem}",
                    "correct that on the workers' machines",
                )
                return
