"""Decides whether a site's stores have the space for further results."""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Iterable, Mapping, Sequence

from pyroaring import BitMap

from skyledger.protocol.files import FileKind
from skyledger.protocol.sites import JobBytes
from skyledger.protocol.work import Completion
from skyledger.registry.campaign import SiteCampaign

# The free space to keep for each unaccepted byte. Acceptance needs it for inputs, patch outputs and receipts.
CONNECTED_RESERVE_RATIO = 1.0
CUT_OFF_RESERVE_RATIO = 0.2  # Such a site keeps working (P3).
LOW_SPACE_RATIO = 2 * CONNECTED_RESERVE_RATIO
CUT_OFF_AFTER_S = 30.0  # Without a ledger quorum. A failover or a saturated link must not spend the reserve.
# A merged pack takes its originals' space again until their acceptance, and the shard's further jobs need
# space too. Packs are merged while the free space is this many times the unaccepted bytes, and the block's.
MERGE_SPACE_RATIO = 10
UNMEASURED_TICK_COUNT = 8  # The stores' free space may not reflect the completions of so many ticks.


def compute_usable_bytes(free_bytes: Sequence[float], copy_count: int) -> float:
    """Return the bytes that fit in `copy_count` copies, on different stores with these `free_bytes`."""
    largest_first = sorted(free_bytes, reverse=True)
    return min(sum(largest_first[index:]) / (copy_count - index) for index in range(copy_count))


class SpaceBudget:
    """Predicts the size of results from the completions that this leader has seen."""

    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        self._byte_counts = defaultdict[str, Counter[FileKind]](Counter)  # Both are by stage.
        self._job_counts: Counter[str] = Counter()
        self._recent_bytes = deque([0], maxlen=UNMEASURED_TICK_COUNT)  # By tick.
        self._unsealed_counts: Counter[str] = Counter()  # Of done jobs. One failed job prevents a seal.
        self._free_bytes = math.inf
        self._reserve_ratio = CONNECTED_RESERVE_RATIO
        self._disconnected_at = math.inf
        for block, seal in campaign.seals.items():
            # A seal omits INTERMEDIATE packs, so it only serves until the first completion.
            stage = campaign.get_stage_name(block)
            self._byte_counts[stage].update(
                {FileKind.INPUT: seal.input_bytes, FileKind.PUBLISHED: seal.published_bytes}
            )
            self._job_counts[stage] += campaign.graph.job_counts[block]
        self._unobserved_stages = set(campaign.graph.stage_blocks)

    def lacks_job_size(self, stage: str) -> bool:
        return self._free_bytes < math.inf and not self._job_counts[stage]

    @property
    def is_low(self) -> bool:
        """Whether the site is near its reserve, so that other sites' copies should go elsewhere."""
        return self._free_bytes < LOW_SPACE_RATIO * self.estimate_unaccepted_bytes()

    def estimate_job_bytes(self) -> dict[str, JobBytes]:
        """Return the sizes for each stage that has a result."""
        return {
            stage: JobBytes(sizes[FileKind.PUBLISHED] / job_count, sizes[FileKind.INPUT] / job_count)
            for stage, sizes in self._byte_counts.items()
            if (job_count := self._job_counts[stage])
        }

    def record_completion(self, completion: Completion) -> None:
        if completion.reused and completion.reused.manifest.campaign != completion.campaign:
            return
        if (stage := self._campaign.get_stage_name(completion.block)) in self._unobserved_stages:
            self._unobserved_stages.remove(stage)
            self._byte_counts[stage], self._job_counts[stage] = Counter(), 0
        for pack in completion.packs:
            self._byte_counts[stage][pack.kind] += pack.size
            self._recent_bytes[-1] += pack.size
        self._job_counts[stage] += len(BitMap.deserialize(completion.jobs))

    def handle_tick(self, now: float, free_bytes: float, *, can_checkpoint: bool) -> None:
        self._free_bytes = free_bytes
        self._disconnected_at = math.inf if can_checkpoint else min(self._disconnected_at, now)
        is_cut_off = now - self._disconnected_at > CUT_OFF_AFTER_S
        self._reserve_ratio = CUT_OFF_RESERVE_RATIO if is_cut_off else CONNECTED_RESERVE_RATIO
        self._recent_bytes.append(0)
        self._unsealed_counts.clear()
        for block, item in self._campaign.progress.items():
            if item.seal is None and item.slot_seconds:
                self._unsealed_counts[self._campaign.get_stage_name(block)] += len(item.done)

    def has_space(self, job_counts: Mapping[str, int]) -> bool:
        """Return whether the reserve remains after the results of that many further jobs, by stage."""
        pending_bytes = self.estimate_bytes(job_counts) + sum(self._recent_bytes)
        reserved_bytes = self._reserve_ratio * (self.estimate_unaccepted_bytes() + pending_bytes)
        return self._free_bytes - pending_bytes >= reserved_bytes

    def estimate_reserved_bytes(self) -> float:
        """Return the free space that other campaigns must leave for this one's acceptance."""
        return self._reserve_ratio * self.estimate_unaccepted_bytes()

    def estimate_unaccepted_bytes(self) -> float:
        return self.estimate_bytes(self._campaign.sealed_job_counts + self._unsealed_counts)

    def estimate_bytes(self, job_counts: Mapping[str, int]) -> float:
        """Return the size of that many jobs' results, by stage. A stage that is not yet observed has none."""
        return sum(
            count * (self._byte_counts[stage].total() / max(1, self._job_counts[stage]))
            for stage, count in job_counts.items()
        )


def compute_max_merged_bytes(budgets: Iterable[SpaceBudget], free_bytes: float) -> float:
    """Return the bytes of small packs that one block may merge, at a site with these campaigns' `budgets`."""
    limit = free_bytes / MERGE_SPACE_RATIO
    return limit if sum(budget.estimate_unaccepted_bytes() for budget in budgets) <= limit else 0.0
