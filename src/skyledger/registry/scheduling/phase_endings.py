"""Decides when a phase runs its earliest stages first, instead of shard by shard.

Shard by shard, the last shard's chain of stages would run on an idle site. Postponing the later stages fills
that time, but delays acceptance, so it begins only one chain's duration before the first stage ends
(journal/stage-scheduling.md).
"""

from collections.abc import Mapping

from skyledger.registry.scheduling.durations import DurationModel
from skyledger.specs.stages import Stage, compute_heights

MIN_CHAIN_HEIGHT = 2
BLOCK_TO_P90_RATIO = 2.0  # A block's slowest job, relative to its stage's 90th percentile.
HYSTERESIS_RATIO = 2.0


class PhaseEndings:
    def __init__(self, durations: DurationModel) -> None:
        self._durations = durations
        self._heights = compute_heights(durations.graph.stages)
        self._first_stages = [
            item
            for item in durations.graph.stages
            if self._heights[item.name] >= MIN_CHAIN_HEIGHT and self._is_first(item)
        ]
        self.phases: frozenset[int] = frozenset()

    def update_phases(self, job_counts: Mapping[str, int], slot_count: int, *, is_space_low: bool) -> bool:
        """Return whether `phases` changed. `job_counts` has the runnable jobs without a lease, by stage."""
        previous = self.phases
        # Only a finished shard frees space.
        stages = () if is_space_low else self._first_stages
        self.phases = frozenset(
            item.phase for item in stages if self._is_ending(item, job_counts[item.name], slot_count)
        )
        return self.phases != previous

    def _is_first(self, stage: Stage) -> bool:
        others = (item for item in self._durations.graph.stages if item.phase == stage.phase)
        return stage == max(others, key=lambda item: self._heights[item.name])

    def _is_ending(self, first: Stage, job_count: int, slot_count: int) -> bool:
        was_ending = first.phase in self.phases
        if not (job_count and slot_count and (estimate := self._durations.get_stage_estimate(first.name))):
            return was_ending
        p90_by_height: dict[int, float] = {}
        for stage in self._durations.graph.stages:
            if (
                stage.phase == first.phase
                and (height := self._heights[stage.name]) < self._heights[first.name]
            ):
                p90_s = (self._durations.get_stage_estimate(stage.name) or estimate).p90_s
                p90_by_height[height] = max(p90_s, p90_by_height.get(height, 0.0))
        chain_s = BLOCK_TO_P90_RATIO * sum(p90_by_height.values())
        return job_count * estimate.mean_s / slot_count <= chain_s * (HYSTERESIS_RATIO if was_ending else 1.0)
