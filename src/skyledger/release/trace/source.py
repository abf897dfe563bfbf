"""The plan and the accepted manifests of one campaign, as a trace reads them."""

import itertools
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.trace import MAX_QUERY_RECORDS, RowSelection, SelectedRows
from skyledger.release.trace.model import (
    AnyJob,
    FileReaders,
    Trace,
    TracedPatch,
    describe_record,
)
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.reuse import Origin
from skyledger.specs.stages import Dimension, Stage
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import run_pipelined
from skyledger.system.errors import InputError

ItemT = TypeVar("ItemT")

SEARCHED_BLOCKS_PER_QUERY = 128

# With the jobs that its records describe.
Query = tuple[RowSelection, Sequence[AnyJob]]


class Page(NamedTuple):
    offset: int = 0
    limit: int | None = None


@dataclass(frozen=True)
class TraceSource:
    campaign: str
    root_digest: str | None
    pipelines: list[PipelineSpec]
    expander: PlanExpander
    read_rows: Callable[[list[RowSelection]], Coroutine[None, None, list[SelectedRows]]]
    origins: Sequence[Origin] = ()

    def create_trace(self) -> Trace:
        return Trace(
            campaign=self.campaign,
            root_digest=self.root_digest,
            code_digests={pipeline.version: pipeline.code_digest for pipeline in self.pipelines},
            reused_code_digests={
                campaign: {origin.pipeline.version: origin.pipeline.code_digest for origin in origins}
                for campaign, origins in itertools.groupby(self.origins, lambda origin: origin.campaign)
            },
            patches=[],
            images=[],
            next_offset=None,
        )

    def find_stage(self, name: str) -> Stage:
        if name not in (stages := self.expander.plan.graph.stages_by_name):
            raise InputError(f"stage {name!r} is not one of {', '.join(stages)}")
        return stages[name]

    def find_table_stage(self, table: str) -> Stage:
        """Raises `InputError` unless the rows of `table` have ids."""
        pipeline = self.pipelines[0]
        if table not in (stages := pipeline.list_table_stages()):
            raise InputError(f"table {table!r} is not one of {', '.join(stages)}")
        if pipeline.is_flat_table(stage := stages[table], table):
            raise InputError(
                f"the rows of table {table} have no id; pass --stage {stage.name} and the row's job"
            )
        return stage

    async def read_results(self, queries: list[Query]) -> list[int]:
        """Fill in the jobs' states and results, and return the catalog row counts."""
        counts: list[int] = []
        batches = split_batches(queries, MAX_QUERY_RECORDS, lambda query: max(len(query[1]), 1))
        await run_pipelined(map(self._run_queries, batches), counts.extend)
        return counts

    async def search_file(self, file: str) -> tuple[list[SelectedRows], FileReaders]:
        """Search every accepted manifest for `file`, an absolute path or a hexadecimal SHA-256."""
        graph, replies = self.expander.plan.graph, list[SelectedRows]()
        selections = [RowSelection(block, external_file=file) for block in range(graph.block_count)]
        await run_pipelined(
            map(self.read_rows, split_batches(selections, SEARCHED_BLOCKS_PER_QUERY)), replies.extend
        )
        states, job_counts, dimension_counts = (
            Counter(rows.state for rows in replies),
            {},
            Counter[Dimension](),
        )
        for stage in graph.stages:
            blocks = graph.stage_blocks[stage.name]
            job_counts[stage.name] = sum(len(replies[block].file_readers) for block in blocks)
            dimension_counts[stage.dimension] += job_counts[stage.name]
        return replies, FileReaders(
            file=file,
            image_job_count=dimension_counts[Dimension.DETECTOR],
            patch_job_count=dimension_counts[Dimension.PATCH],
            job_counts=job_counts,
            unaccepted_block_count=states["unaccepted"],
            unreachable_block_count=states["unreachable"],
            unobserved_job_count=sum(rows.unobserved_job_count for rows in replies),
            recorded_files=sorted({item for rows in replies for item in rows.recorded_files}),
            reading_patches=[],
        )

    async def _run_queries(self, queries: list[Query]) -> list[int]:
        replies = await self.read_rows([selection for selection, _ in queries])
        for (_, jobs), rows in zip(queries, replies, strict=True):
            for index, job in enumerate(jobs):
                job.state = rows.state
                job.result = describe_record(rows.records[index]) if rows.records else None
                if not isinstance(job, TracedPatch) and job.result and "external_inputs" in job.result:
                    job.is_exposure_verified = self._compares_checksums(job.block, job.result)
        return [count for rows in replies for count in rows.catalog_row_counts]

    def _compares_checksums(self, block: int, result: dict[str, object]) -> bool:
        """Whether the job's pipeline version has an external input with a `sha256_column`."""
        stage, origin = (
            self.expander.plan.graph.get_stage_name(block),
            result.get("reused_from", self.campaign),
        )
        pipelines = [item.pipeline for item in self.origins if item.campaign == origin]
        return any(
            spec.sha256_column
            for pipeline in (self.pipelines if origin == self.campaign else pipelines)
            if pipeline.version == result["pipeline_version"] and stage in pipeline.stages
            for spec in pipeline.stages[stage].external_inputs.values()
        )


def select_page(items: Iterable[ItemT], page: Page) -> tuple[list[ItemT], int | None]:
    remaining = itertools.islice(items, page.offset, None)
    selected = list(itertools.islice(remaining, page.limit))
    return selected, page.offset + len(selected) if next(remaining, None) else None


def group_by_block(items: Iterable[tuple[int, ItemT]]) -> list[tuple[int, list[ItemT]]]:
    """Return each block with its items, repeating a block whose items exceed one query."""
    groups: dict[int, list[ItemT]] = {}
    for block, item in items:
        groups.setdefault(block, []).append(item)
    return [(block, batch) for block in groups for batch in split_batches(groups[block], MAX_QUERY_RECORDS)]
