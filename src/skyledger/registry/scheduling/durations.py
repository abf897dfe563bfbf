"""Estimates of job durations, from what workers have recently observed."""

import functools
import itertools
import math
from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from skyledger.plan.graph import BlockGraph
from skyledger.plan.regions import compute_depth
from skyledger.protocol.work import DurationSample

MAX_SAMPLES = 1024
MIN_DURATION_S = 1e-6


class Estimate(NamedTuple):
    """Slot-seconds per job."""

    mean_s: float
    p90_s: float
    job_count: float = math.inf  # The stage's finished jobs.


class _StageDurations:
    def __init__(self) -> None:
        self.estimate: Estimate | None = None
        self.mean_depth = 1.0
        self._samples: deque[tuple[float, float, int]] = deque(maxlen=MAX_SAMPLES)
        self._jobs_until_update = 0.0
        self._job_count = 0

    def add_sample(self, slot_seconds: float, depth: float, job_count: int) -> None:
        self._samples.append((slot_seconds, depth, job_count))
        self._jobs_until_update -= job_count
        self._job_count += job_count
        if self._jobs_until_update <= 0:
            values = np.fromiter(itertools.chain.from_iterable(self._samples), float)
            seconds, depths, counts = values.reshape(-1, 3).T
            p90_s = np.quantile(seconds, 0.9, weights=counts, method="inverted_cdf")
            self.estimate = Estimate(
                float(np.average(seconds, weights=counts)), float(p90_s), self._job_count
            )
            self.mean_depth = float(np.average(depths, weights=counts))
            self._jobs_until_update = counts.sum() / 4


class DurationModel:
    def __init__(self, graph: BlockGraph) -> None:
        self.graph = graph
        self._get_depth = functools.cache(lambda block: compute_depth(graph, graph.get_offset(block)))
        self._stages = {stage.name: _StageDurations() for stage in graph.stages}
        self._block_totals: dict[int, tuple[float, int]] = {}  # Only of blocks with local inputs.

    def get_stage_estimate(self, stage_name: str) -> Estimate | None:
        return self._stages[stage_name].estimate

    def get_mean_seconds(self, stage_name: str) -> float:
        """Return 0 until a job of the stage has finished."""
        estimate = self._stages[stage_name].estimate
        return estimate.mean_s if estimate else 0.0

    def sum_seconds(self, job_counts: Mapping[str, float]) -> float:
        """Return the slot time of these jobs, by stage."""
        return sum(count * self.get_mean_seconds(stage_name) for stage_name, count in job_counts.items())

    def add_sample(self, sample: DurationSample) -> None:
        block, seconds, job_count = sample.block, max(sample.slot_seconds, MIN_DURATION_S), sample.job_count
        stage = self.graph.get_stage(block)
        if not self.graph.inputs[block]:
            self._stages[stage.name].add_sample(seconds, 1.0, job_count)
            return
        self._stages[stage.name].add_sample(seconds, self._get_depth(block), job_count)
        total_seconds, total_count = self._block_totals.get(block, (0.0, 0))
        self._block_totals[block] = (total_seconds + seconds * job_count, total_count + job_count)

    def estimate_duration(self, block: int) -> Estimate | None:
        """Return None until a job of the block's stage has finished."""
        durations = self._stages[self.graph.get_stage_name(block)]
        if (stage := durations.estimate) is None or not self.graph.inputs[block]:
            return stage
        if block in self._block_totals:
            total_seconds, job_count = self._block_totals[block]
            scale = total_seconds / job_count / stage.mean_s
        else:
            scale = max(1.0, self._get_depth(block) / durations.mean_depth)
        # A shard's first jobs to finish are its fastest, so they never lower the percentile.
        return Estimate(stage.mean_s * scale, stage.p90_s * max(1.0, scale), stage.job_count)
