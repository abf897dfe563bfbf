"""Starts a trace. The two-stage shorthand's has its patches and images, with the overlaps between them."""

from typing import NamedTuple

import numpy as np

from skyledger.client import lookup
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import load_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.overlaps import iterate_patch_inputs, list_overlapped_patches
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.protocol.trace import QUERY_ROWS, QUERY_TIMEOUT_S, RowQuery, RowSelection, SelectedRows
from skyledger.release.trace.graph_tracer import GraphTracer
from skyledger.release.trace.model import Impact, Trace, TracedImage, TracedPatch
from skyledger.release.trace.source import Page, Query, TraceSource, group_by_block, select_page
from skyledger.specs.stages import Dimension
from skyledger.system.concurrency import gather_pair
from skyledger.system.errors import InputError


class _Image(NamedTuple):
    exposure_index: int
    detector: int
    patches: list[int]


class Tracer(TraceSource):
    """The `trace` methods raise `InputError` for a key that the campaign does not have."""

    @property
    def _is_shorthand(self) -> bool:
        return self.pipelines[0].is_shorthand

    async def trace_object(self, object_id: int, page: Page, table: str = "catalog") -> Trace:
        if not self._is_shorthand or table != "catalog":
            return await GraphTracer(self).trace_row(table, object_id, page)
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
        if not self._is_shorthand:
            return await GraphTracer(self).trace_job(None, page, patch=patch)
        lookup.find_patch_job(self.expander, patch)
        images = (_Image(*image, [patch]) for image in iterate_patch_inputs(self.expander.plan, patch))
        page_images, next_offset = select_page(images, page)
        return (await self._build_trace(page_images, [patch], [], next_offset))[0]

    async def trace_exposure(self, exposure_id: int | str, detector: int | str | None, page: Page) -> Trace:
        if not self._is_shorthand:
            return await GraphTracer(self).trace_exposure(exposure_id, detector, page)
        plan = self.expander.plan
        indexes, detectors = lookup.find_images(plan, exposure_id, detector)
        overlaps = list_overlapped_patches(plan, indexes, detectors)
        images = list(map(_Image, indexes.tolist(), detectors.tolist(), overlaps))
        (page_images, next_offset), patches = select_page(images, page), _list_patches(images)
        trace, counts = await self._build_trace(page_images, _list_patches(page_images), patches, next_offset)
        trace.impact = Impact(
            image_count=len(images),
            patch_count=len(patches),
            uncounted_patch_count=len(patches) - len(counts),
            catalog_row_count=sum(counts),
        )
        return trace

    async def trace_file(self, file: str, page: Page) -> Trace:
        """`file` is an absolute path or a hexadecimal SHA-256."""
        if not self._is_shorthand:
            return await GraphTracer(self).trace_file(file, page)
        plan, graph = self.expander.plan, self.expander.plan.graph
        replies, totals = await self.search_file(file)
        readers = ((block, job) for block, rows in enumerate(replies) for job in rows.file_readers)
        page_jobs, next_offset = select_page(readers, page)
        images: list[_Image] = []
        patches = set()
        for block, jobs in group_by_block(page_jobs):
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
        trace.readers, totals.reading_patches = totals, sorted(patches)
        return trace

    async def _build_trace(
        self, images: list[_Image], patches: list[int], counted_patches: list[int], next_offset: int | None
    ) -> tuple[Trace, list[int]]:
        """Also return the known catalog row counts of `counted_patches`. All rows take one round trip."""
        trace, queries = self.create_trace(), list[Query]()
        trace.images, trace.next_offset = self._describe_images(images), next_offset
        numbers = {label: number for number, label in self.expander.plan.camera.labels_by_number.items()}
        for block, batch in group_by_block((image.block, image) for image in trace.images):
            keys = [(image.exposure_id, numbers[image.detector]) for image in batch]
            queries.append((RowSelection(block, images=keys), batch))
        for block, jobs in self._group_patch_jobs(patches):
            block_patches = self.expander.list_patches(block)
            traced = [TracedPatch(patch=int(block_patches[job]), block=block) for job in jobs]
            trace.patches += traced
            queries.append((RowSelection(block, jobs), traced))
        for block, jobs in self._group_patch_jobs(counted_patches):
            queries.append((RowSelection(block, counted_jobs=jobs), []))
        return trace, await self.read_results(queries)

    def _group_patch_jobs(self, patches: list[int]) -> list[tuple[int, list[int]]]:
        return group_by_block(lookup.locate_patches(self.expander.plan, patches))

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


def _list_patches(images: list[_Image]) -> list[int]:
    return sorted({patch for image in images for patch in image.patches})
