"""Traces through any graph of stages, and lists one page of each stage's jobs."""

import sys
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from skyledger.client import lookup
from skyledger.plan.arrays import IntArray
from skyledger.plan.job_keys import JobKeys, concatenate_keys
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.protocol.trace import RowSelection
from skyledger.release.trace.lineage import LineageFinder, StageLineage
from skyledger.release.trace.model import Trace, TracedJob, TracedStage
from skyledger.release.trace.relations import JobRelations, sort_keys
from skyledger.release.trace.source import Page, Query, TraceSource, group_by_block, select_page
from skyledger.specs.stages import Dimension, Stage
from skyledger.system.errors import InputError

MAX_PAGE_JOBS = 100_000  # For each stage. A survey job may derive from a billion.


@dataclass(frozen=True)
class GraphTracer:
    """The `trace` methods raise `InputError` for a key that the campaign does not have."""

    source: TraceSource

    async def trace_row(self, table: str, row_id: int, page: Page) -> Trace:
        """`row_id` is the row's `object_id`, or its `row_id` in an independent table."""
        stage, (patch, row) = self.source.find_table_stage(table), divmod(row_id, OBJECTS_PER_PATCH)
        try:
            trace = await self.trace_job(stage.name, page, patch=patch)
            results = [job.result or {} for item in trace.stages for job in item.jobs if job.patch == patch]
            # The rows of a dependent table have the ids of the catalog's.
            row_count = max((item.get("catalog_row_count", 0) for item in results), default=0)
            if table != "catalog" and results:
                own_count = results[0].get("table_row_counts", {}).get(table, 0)
                row_count = max(row_count, own_count) if own_count else 0
            if results and results[0] and row >= row_count:
                raise InputError(f"patch {patch} has no row with index {row}")
        except InputError as error:
            raise InputError(f"table {table} has no row {row_id}: {error}") from error
        trace.object_id, trace.table = row_id, None if table == "catalog" else table
        return trace

    async def trace_job(
        self,
        stage_name: str | None,
        page: Page,
        *,
        patch: int | None = None,
        band: str | None = None,
        exposure_id: str | None = None,
        detector: str | None = None,
    ) -> Trace:
        """Trace the jobs with these keys to their raw images. The default stage has the catalog."""
        plan = self.source.expander.plan
        stage = self.source.find_stage(stage_name) if stage_name else plan.graph.get_stage(0)
        options = {"patch": patch, "band": band, "exposure_id": exposure_id, "detector": detector}
        given, columns = {name for name in options if options[name] is not None}, stage.dimension.key_columns
        if not set(columns[:1]) <= given <= set(columns):
            expected = " and optionally ".join(f"--{name.removesuffix('_id')}" for name in columns)
            raise InputError(
                f"stage {stage.name} has dimension {stage.dimension}; pass {expected or 'no key'}"
            )
        finder, keys = LineageFinder(plan), JobKeys(1)
        if patch is not None:
            lookup.find_patch_job(self.source.expander, patch)
            keys = finder.relations.pair_jobs(JobKeys(1, patch=np.array([patch])), stage.dimension)[1]
        elif exposure_id is not None:
            keys = finder.relations.pair_jobs(self._find_images(exposure_id, detector), stage.dimension)[1]
        if band is not None:
            bands = keys.describe_keys(plan)["band"]
            if not len(keys := keys.select_rows(np.flatnonzero(bands == band))):
                raise InputError(f"patch {patch} has no job of band {band!r}; its bands are {bands.tolist()}")
        return await self._describe_lineages(finder.find_ancestors(stage, keys), finder.relations, page)

    async def trace_exposure(self, exposure_id: int | str, detector: int | str | None, page: Page) -> Trace:
        """Trace raw images to all that derives from them."""
        finder = LineageFinder(self.source.expander.plan)
        lineages = finder.find_descendants(self._find_images(exposure_id, detector))
        return await self._describe_lineages(lineages, finder.relations, page)

    async def trace_file(self, file: str, page: Page) -> Trace:
        expander, (replies, readers) = self.source.expander, await self.source.search_file(file)
        trace, keys, graph = self.source.create_trace(), {}, expander.plan.graph
        for stage in graph.stages:
            jobs = (
                (block, job)
                for block in graph.stage_blocks[stage.name]
                for job in replies[block].file_readers
            )
            page_jobs, next_offset = select_page(jobs, _limit_page(page))
            trace.next_offset = next_offset or trace.next_offset
            if parts := [
                expander.expand_jobs(block).select_rows(np.array(jobs))
                for block, jobs in group_by_block(page_jobs)
            ]:
                keys[stage.name] = sort_keys(concatenate_keys(parts))
                trace.stages.append(self._describe_stage(stage, readers.job_counts[stage.name]))
        trace.readers = readers
        await self._add_jobs(trace, keys, JobRelations(expander.plan))
        return trace

    def _find_images(self, exposure_id: int | str, detector: int | str | None) -> JobKeys:
        indexes, detectors = lookup.find_images(self.source.expander.plan, exposure_id, detector)
        return JobKeys(len(indexes), indexes, detectors)

    async def _describe_lineages(
        self, lineages: Mapping[str, StageLineage], relations: JobRelations, page: Page
    ) -> Trace:
        trace, keys, graph = self.source.create_trace(), {}, self.source.expander.plan.graph
        offset, limit = _limit_page(page)
        stop = min(offset + (limit or 0), sys.maxsize)
        for name, lineage in lineages.items():
            stage, all_keys = graph.stages_by_name[name], lineage.keys
            job_count = graph.stage_job_counts[name] if all_keys is None else len(all_keys)
            # A stage whose jobs fit one page appears on every page, so that each shows the whole path.
            rows = (
                np.arange(job_count)
                if job_count <= stop - offset
                else np.arange(min(offset, job_count), min(stop, job_count))
            )
            if all_keys is None:
                keys[name] = relations.list_jobs(stage.dimension, rows)
            else:
                keys[name] = all_keys.select_rows(rows)
            trace.next_offset = stop if job_count > stop else trace.next_offset
            trace.stages.append(traced := self._describe_stage(stage, job_count))
            traced.survey_stage, traced.is_truncated = lineage.survey_stage, lineage.is_truncated
        await self._add_jobs(trace, keys, relations)
        return trace

    def _describe_stage(self, stage: Stage, job_count: int) -> TracedStage:
        stage_job_count = self.source.expander.plan.graph.stage_job_counts[stage.name]
        return TracedStage(
            name=stage.name,
            dimension=stage.dimension,
            job_count=job_count,
            stage_job_count=stage_job_count,
            jobs=[],
        )

    async def _add_jobs(self, trace: Trace, keys: Mapping[str, JobKeys], relations: JobRelations) -> None:
        """List the jobs of the ascending `keys`, by stage. All of their rows take one round trip."""
        stages, queries = self.source.expander.plan.graph.stages_by_name, list[Query]()
        for traced in (item for item in trace.stages if len(keys[item.name])):
            stage = stages[traced.name]
            queries += self._create_jobs(traced, stage, keys[stage.name])
            for source in (*stage.sources, stage.repeats):
                if len(keys.get(source, ())):
                    pairs = _pair_listed_jobs(
                        relations, stage, keys[stage.name], stages[source], keys[source]
                    )
                    for row, index in pairs:
                        traced.jobs[row].inputs.setdefault(source, []).append(index)
        await self.source.read_results(queries)

    def _create_jobs(self, traced: TracedStage, stage: Stage, keys: JobKeys) -> list[Query]:
        """Set `traced.jobs`, and return the queries for their results."""
        expander, plan = self.source.expander, self.source.expander.plan
        columns = {name: values.tolist() for name, values in keys.describe_keys(plan).items()}
        numbers, stage_blocks = columns.get("detector", []), plan.graph.stage_blocks[stage.name]
        offsets: IntArray = np.zeros(1, np.int64)
        if keys.patch is not None:
            offsets = plan.shards.find_shards(keys.patch, plan.patch_order)
        elif keys.exposure_index is not None and keys.detector is not None:
            offsets = expander.find_image_blocks(keys.exposure_index, keys.detector) - plan.graph.shard_count
            columns["detector"] = lookup.get_detector_labels(plan, keys.exposure_index, keys.detector)
            columns["exposure"] = list(map(expander.get_exposure_row, keys.exposure_index, keys.detector))
        elif keys.exposure_index is not None:
            offsets = plan.exposure_blocks[keys.exposure_index]
        traced.jobs = [
            TracedJob(
                block=stage_blocks[offset],
                state="unaccepted",
                **{name: columns[name][row] for name in columns},
            )
            for row, offset in enumerate(offsets.tolist())
        ]
        queries: list[Query] = []
        for block, rows in group_by_block((job.block, row) for row, job in enumerate(traced.jobs)):
            if numbers:
                selection = RowSelection(
                    block, images=[(columns["exposure_id"][row], numbers[row]) for row in rows]
                )
            else:
                jobs = expander.expand_jobs(block).encode_keys().searchsorted(keys.encode_keys()[rows])
                selection = RowSelection(block, jobs.tolist())
            queries.append((selection, [traced.jobs[row] for row in rows]))
        return queries


def _limit_page(page: Page) -> Page:
    return Page(page.offset, min(page.limit or MAX_PAGE_JOBS, MAX_PAGE_JOBS))


def _pair_listed_jobs(
    relations: JobRelations, stage: Stage, keys: JobKeys, source: Stage, source_keys: JobKeys
) -> list[tuple[int, int]]:
    """Return the ascending pairs of a row of `keys` and a row of `source_keys` that it reads."""
    if Dimension.SURVEY in (stage.dimension, source.dimension):
        return [(row, index) for row in range(len(keys)) for index in range(len(source_keys))]
    # Starting from the images is faster, because a patch's images must be searched for.
    is_reversed = stage.dimension.has_patch and not source.dimension.has_patch
    first, second = (source_keys, keys) if is_reversed else (keys, source_keys)
    rows, related = relations.pair_jobs(first, (stage if is_reversed else source).dimension)
    codes, listed_codes = related.encode_keys(), second.encode_keys()
    is_listed = np.isin(codes, listed_codes)
    columns = rows[is_listed].tolist(), listed_codes.searchsorted(codes[is_listed]).tolist()
    return sorted(set(zip(*(columns[::-1] if is_reversed else columns), strict=True)))
