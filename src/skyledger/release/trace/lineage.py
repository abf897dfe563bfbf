"""Finds the jobs of each stage that a job derives from, or that derive from an image, from the plan alone."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from skyledger.plan.job_keys import JobKeys, concatenate_keys
from skyledger.plan.plan import Plan
from skyledger.release.trace.relations import JobRelations, sort_keys
from skyledger.specs.stages import Dimension, Stage

# Edges between patches and images take geometry, so only this many jobs of one stage are followed.
MAX_FOLLOWED_JOBS = {
    Dimension.DETECTOR: 100_000,
    Dimension.EXPOSURE: 500,
    Dimension.PATCH_BAND: 600,
    Dimension.PATCH: 100,
}


@dataclass
class StageLineage:
    """The jobs of one stage that are connected to the start."""

    # Ascending. Beyond a survey job, those that share the start's exposure or sky. None for all jobs.
    keys: JobKeys | None
    survey_stage: str | None = None  # Through this stage's job, all of the stage's jobs are connected.
    is_truncated: bool = False  # `keys` lacks some, because of `MAX_FOLLOWED_JOBS`.


class LineageFinder:
    def __init__(self, plan: Plan) -> None:
        self.relations = JobRelations(plan)
        self._stages = plan.graph.stages

    def find_ancestors(self, stage: Stage, keys: JobKeys) -> dict[str, StageLineage]:
        """Return the lineages by stage, from `stage` to the raw images."""
        readers = {
            item.name: [other for other in self._stages if item.name in (*other.sources, other.repeats)]
            for item in reversed(self._stages)
        }
        return self._walk_graph({stage.name: keys}, readers)

    def find_descendants(self, images: JobKeys) -> dict[str, StageLineage]:
        """Return the lineages by stage, from the stages that read the raw `images`."""
        starts = {stage.name: images for stage in self._stages if stage.dimension is Dimension.DETECTOR}
        sources = {
            item.name: [other for other in self._stages if other.name in item.sources]
            for item in self._stages
        }
        return self._walk_graph(starts, sources)

    def _walk_graph(
        self, starts: Mapping[str, JobKeys], neighbors: Mapping[str, list[Stage]]
    ) -> dict[str, StageLineage]:
        """`neighbors` has the stages from which each one is reached, which precede it there."""
        stages, lineages = {stage.name: stage for stage in self._stages}, dict[str, StageLineage]()
        origin, direct_names = stages[next(iter(starts))], set[str]()  # Those reached without a survey job.
        for name, earlier_stages in neighbors.items():
            stage, earlier_stages = stages[name], [item for item in earlier_stages if item.name in lineages]
            if not earlier_stages and name not in starts:
                continue
            if stage.dimension is Dimension.SURVEY:
                lineages[name] = StageLineage(JobKeys(1))
                continue
            parts = [StageLineage(starts[name])] if name in starts else []
            parts += [
                self._follow_edge(lineages[item.name], item, stage)
                for item in earlier_stages
                if item.name in direct_names
            ]
            if parts:
                direct_names.add(name)
            elif origin.dimension is not Dimension.SURVEY:
                parts = [self._follow_edge(lineages[origin.name], origin, stage)]
            survey_stages = (
                item.name if item.dimension is Dimension.SURVEY else lineages[item.name].survey_stage
                for item in earlier_stages
            )
            lineages[name] = StageLineage(
                sort_keys(concatenate_keys([part.keys for part in parts if part.keys is not None]))
                if parts
                else None,
                next(filter(None, survey_stages), None),
                any(part.is_truncated for part in parts),
            )
        return lineages

    def _follow_edge(self, lineage: StageLineage, stage: Stage, target: Stage) -> StageLineage:
        keys, is_truncated = lineage.keys, lineage.is_truncated
        assert keys is not None
        needs_geometry = stage.dimension.has_patch != target.dimension.has_patch
        if needs_geometry and len(keys) > (max_count := MAX_FOLLOWED_JOBS[stage.dimension]):
            keys, is_truncated = keys.select_rows(np.arange(max_count)), True
        return StageLineage(self.relations.pair_jobs(keys, target.dimension)[1], is_truncated=is_truncated)
