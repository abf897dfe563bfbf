"""Joins edges, which the plan gives, with the rows of accepted manifests."""

import itertools
from collections import Counter
from collections.abc import Callable, Coroutine, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, TypeVar

import numpy as np

from skyledger.client import lookup
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import load_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.protocol.trace import (
    MAX_QUERY_RECORDS,
    QUERY_ROWS,
    QUERY_TIMEOUT_S,
    RowQuery,
    RowSelection,
    SelectedRows,
)
from skyledger.release.trace.geometry import iterate_patch_inputs, list_overlapped_patches
from skyledger.release.trace.model import (
    FileReaders,
    Impact,
    Trace,
    TracedImage,
    TracedPatch,
    describe_record,
)
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.reuse import Origin
from skyledger.specs.stages import Dimension
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import gather_pair, run_pipelined
from skyledger.system.errors import InputError

ItemT = TypeVar("ItemT")

SEARCHED_BLOCKS_PER_QUERY = 128


class Page(NamedTuple):
    offset: int = 0
    limit: int | None = None


class _Image(NamedTuple):
    exposure_index: int
    detector: int
    patches: list[int]


_Query = tuple[RowSelection, Sequence[TracedImage | TracedPatch]]  # With the jobs that its records describe.


@dataclass(frozen=True)
class Tracer:
    """The `trace` methods raise `InputError` for a key that the campaign does not have."""

    campaign: str
    root_digest: str | None
    pipelines: list[PipelineSpec]
    expander: PlanExpander
    read_rows: Callable[[list[RowSelection]], Coroutine[None, None, list[SelectedRows]]]
    origins: Sequence[Origin] = ()

    async def trace_object(self, object_id: int, page: Page) -> Trace:
        patch, row = divmod(object_id, OBJECTS_PER_PATCH)
        try:
            trace = await self.trace_patch(patch, page)
            if (result := trace.patches[0].result) and row >= result["catalog_row_count"]:
                raise InputError(
                    f"patch {patch} has {result['catalog_row_count']} rows, so none has index {row}"
                )
        except InputError as error:
            raise InputError(f"object {object_id} is not in the catalog: {error}") from error
        trace.object_id = object_id
        return trace

    async def trace_patch(self, patch: int, page: Page) -> Trace:
        lookup.find_patch_job(self.expander, patch)
        images = (_Image(*image, [patch]) for image in iterate_patch_inputs(self.expander.plan, patch))
        page_images, next_offset = _select_page(images, page)
        return (await self._build_trace(page_images, [patch], [], next_offset))[0]

    async def trace_exposure(self, exposure_id: int | str, detector: int | str | None, page: Page) -> Trace:
        plan = self.expander.plan
        indexes, detectors = lookup.find_images(plan, exposure_id, detector)
        overlaps = list_overlapped_patches(plan, indexes, detectors)
        images = list(map(_Image, indexes.tolist(), detectors.tolist(), overlaps))
        (page_images, next_offset), patches = _select_page(images, page), _list_patches(images)
        trace, counts = await self._build_trace(page_images, _list_patches(page_images), patches, next_offset)
        trace.impact = Impact(
            image_count=len(images),
            patch_count=len(patches),
            uncounted_patch_count=len(patches) - len(counts),
            catalog_row_count=sum(counts),
        )
        return trace

    async def trace_file(self, file: str, page: Page) -> Trace:
        """Search every accepted manifest for `file`, an absolute path or a hexadecimal SHA-256."""
        plan, graph = self.expander.plan, self.expander.plan.graph
        selections = [RowSelection(block, external_file=file) for block in range(graph.block_count)]
        replies: list[SelectedRows] = []
        await run_pipelined(
            map(self.read_rows, split_batches(selections, SEARCHED_BLOCKS_PER_QUERY)), replies.extend
        )
        readers = ((block, job) for block, rows in enumerate(replies) for job in rows.file_readers)
        page_jobs, next_offset = _select_page(readers, page)
        images: list[_Image] = []
        patches = set()
        for block, jobs in _group_by_block(page_jobs):
            if graph.get_dimension(block) is Dimension.PATCH:
                patches.update(self.expander.list_patches(block)[jobs].tolist())
            else:
                block_images = self.expander.expand_image_block(block)
                indexes, detectors = block_images.exposure_index[jobs], block_images.detector[jobs]
                overlaps = list_overlapped_patches(plan, indexes, detectors)
                images += map(_Image, indexes.tolist(), detectors.tolist(), overlaps)
        trace, _ = await self._build_trace(
            images, sorted(patches.union(_list_patches(images))), [], next_offset
        )
        counts, states = [len(rows.file_readers) for rows in replies], Counter(rows.state for rows in replies)
        trace.readers = FileReaders(
            file=file,
            image_job_count=sum(counts[graph.shard_count :]),
            patch_job_count=sum(counts[: graph.shard_count]),
            unaccepted_block_count=states["unaccepted"],
            unreachable_block_count=states["unreachable"],
            unobserved_job_count=sum(rows.unobserved_job_count for rows in replies),
            recorded_files=sorted({item for rows in replies for item in rows.recorded_files}),
            reading_patches=sorted(patches),
        )
        return trace

    async def _build_trace(
        self, images: list[_Image], patches: list[int], counted_patches: list[int], next_offset: int | None
    ) -> tuple[Trace, list[int]]:
        """Also return the known catalog row counts of `counted_patches`. All rows take one round trip."""
        trace = Trace(
            campaign=self.campaign,
            root_digest=self.root_digest,
            code_digests={pipeline.version: pipeline.code_digest for pipeline in self.pipelines},
            reused_code_digests={
                campaign: {origin.pipeline.version: origin.pipeline.code_digest for origin in origins}
                for campaign, origins in itertools.groupby(self.origins, lambda origin: origin.campaign)
            },
            patches=[],
            images=self._describe_images(images),
            next_offset=next_offset,
        )
        queries: list[_Query] = []
        numbers = {label: number for number, label in self.expander.plan.camera.labels_by_number.items()}
        for block, batch in _group_by_block((image.block, image) for image in trace.images):
            keys = [(image.exposure_id, numbers[image.detector]) for image in batch]
            queries.append((RowSelection(block, images=keys), batch))
        for block, jobs in self._group_patch_jobs(patches):
            block_patches = self.expander.list_patches(block)
            traced = [TracedPatch(patch=int(block_patches[job]), block=block) for job in jobs]
            trace.patches += traced
            queries.append((RowSelection(block, jobs), traced))
        for block, jobs in self._group_patch_jobs(counted_patches):
            queries.append((RowSelection(block, counted_jobs=jobs), []))
        counts: list[int] = []
        batches = split_batches(queries, MAX_QUERY_RECORDS, lambda query: max(len(query[1]), 1))
        await run_pipelined(map(self._run_queries, batches), counts.extend)
        pipelines: list[tuple[str | None, PipelineSpec]] = [(None, item) for item in self.pipelines]
        pipelines += [(origin.campaign, origin.pipeline) for origin in self.origins]
        checking_versions = {
            (campaign, item.version)
            for campaign, item in pipelines
            if any(spec.sha256_column for _, spec in item.list_external_inputs())
        }
        for image in trace.images:
            if image.result and "external_inputs" in image.result:
                version = image.result.get("reused_from"), image.result["pipeline_version"]
                image.is_exposure_verified = version in checking_versions
        return trace, counts

    async def _run_queries(self, queries: list[_Query]) -> list[int]:
        """Fill in the jobs' states and results, and return the catalog row counts."""
        replies = await self.read_rows([selection for selection, _ in queries])
        for (_, jobs), rows in zip(queries, replies, strict=True):
            for index, job in enumerate(jobs):
                job.state = rows.state
                job.result = describe_record(rows.records[index]) if rows.records else None
        return [count for rows in replies for count in rows.catalog_row_counts]

    def _group_patch_jobs(self, patches: list[int]) -> list[tuple[int, list[int]]]:
        return _group_by_block(lookup.locate_patches(self.expander.plan, patches))

    def _describe_images(self, images: list[_Image]) -> list[TracedImage]:
        if not images:
            return []
        plan = self.expander.plan
        keys = np.array([image[:2] for image in images]).T
        blocks, labels = self.expander.find_image_blocks(*keys), lookup.get_detector_labels(plan, *keys)
        return [
            TracedImage(
                exposure_id=plan.exposures.ids[index].item(),
                detector=label,
                band=plan.exposures.band_names[plan.exposures.band_codes[index]],
                exposure=self.expander.get_exposure_row(index, detector),
                patches=patches,
                block=block,
            )
            for (index, detector, patches), block, label in zip(images, blocks.tolist(), labels, strict=True)
        ]


async def find_object_campaign(client: OperatorClient) -> str:
    """Return the campaign whose catalog an `object_id` is from. Each release numbers its objects anew."""
    status, latest = await gather_pair(client.get_status(), client.get_outline())
    if status.stale:
        raise InputError(
            f"{client.site} has no ledger quorum, and may not know every release; pass --campaign"
        )
    names = latest.published_campaigns or [latest.name]
    if len(names) > 1:
        raise InputError(
            "an object_id names a different object in each release; "
            f"pass --campaign with one of {', '.join(names)}"
        )
    return names[0]


async def connect_tracer(client: OperatorClient, campaign: str | None = None) -> Tracer:
    outline = await client.get_outline(campaign)

    async def read_rows(selections: list[RowSelection]) -> list[SelectedRows]:
        return await client.call_leader(
            QUERY_ROWS, RowQuery(outline.name, selections), timeout_s=QUERY_TIMEOUT_S
        )

    root_digest = outline.root_digest.hex() if outline.root_digest else None
    expander = PlanExpander(await load_plan(client, outline))
    return Tracer(outline.name, root_digest, outline.pipelines, expander, read_rows, outline.origins)


def _select_page(items: Iterable[ItemT], page: Page) -> tuple[list[ItemT], int | None]:
    remaining = itertools.islice(items, page.offset, None)
    selected = list(itertools.islice(remaining, page.limit))
    return selected, page.offset + len(selected) if next(remaining, None) else None


def _list_patches(images: list[_Image]) -> list[int]:
    return sorted({patch for image in images for patch in image.patches})


def _group_by_block(items: Iterable[tuple[int, ItemT]]) -> list[tuple[int, list[ItemT]]]:
    """Return each block with its items, repeating a block whose items exceed one query."""
    groups: dict[int, list[ItemT]] = {}
    for block, item in items:
        groups.setdefault(block, []).append(item)
    return [(block, batch) for block in groups for batch in split_batches(groups[block], MAX_QUERY_RECORDS)]
