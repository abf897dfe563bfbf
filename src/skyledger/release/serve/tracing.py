"""Follows an object of a served release to its patch job and exposures, and explains sky without objects."""

import asyncio
from collections.abc import Sequence
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np
from cachetools import TTLCache

from skyledger.config.redaction import redact_credentials
from skyledger.formats.manifest import Manifest
from skyledger.formats.records import find_jobs, select_rows
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.trace import RowSelection, SelectedRows
from skyledger.release import layout
from skyledger.release.operations import Operations
from skyledger.release.serve.catalog import ReleaseFiles
from skyledger.release.trace.model import Trace
from skyledger.release.trace.tracer import Page, Tracer
from skyledger.system.errors import InputError

PAGE_IMAGE_COUNT = 100
PLAN_LIFETIME_S = 600.0


class SkyGaps(NamedTuple):
    """The patches that have no objects for another reason than an empty sky."""

    unobserved_count: int
    missing_count: int  # In shards that a candidate lacks.
    exclusion_reasons: dict[int, str]  # By patch.


class ObjectTracer:
    """Runs one trace at a time, and keeps one plan, because both plans and manifests are large."""

    def __init__(self, public_columns: Sequence[str]) -> None:
        self._public_columns = public_columns
        self._lock = asyncio.Lock()
        self._tracers: TTLCache[str, Tracer] = TTLCache(1, PLAN_LIFETIME_S)

    async def trace_object(self, files: ReleaseFiles, object_id: int, offset: int) -> Trace:
        async with self._lock:
            tracer = await self._get_tracer(files)
            trace = await tracer.trace_object(object_id, Page(offset, PAGE_IMAGE_COUNT))
        for image in trace.images:
            image.exposure = {
                name: value for name, value in image.exposure.items() if name in self._public_columns
            }
            if image.result and (reason := image.result.get("exclusion_reason")):
                image.result["exclusion_reason"] = redact_credentials(reason)
        return trace

    async def get_plan(self, files: ReleaseFiles) -> Plan:
        async with self._lock:
            return (await self._get_tracer(files)).expander.plan

    async def find_sky_gaps(self, files: ReleaseFiles, patches: IntArray) -> SkyGaps:
        """Classify `patches`, which have no leaf."""
        if not len(patches):
            return SkyGaps(0, 0, {})
        async with self._lock:
            plan = (await self._get_tracer(files)).expander.plan
            planned = patches[plan.patches.take(plan.patches.searchsorted(patches), mode="clip") == patches]
            shards = plan.shards.find_shards(planned, plan.patch_order)
            missing_count, reasons = 0, dict[int, str]()
            for shard in np.unique(shards).tolist():
                try:
                    file = await files.open_manifest(shard, is_patch_block=True)
                except InputError:
                    missing_count += int(np.count_nonzero(shards == shard))
                else:
                    reasons |= await asyncio.to_thread(_read_reasons, await file.read_contents(), planned)
        return SkyGaps(len(patches) - len(planned), missing_count, reasons)

    async def _get_tracer(self, files: ReleaseFiles) -> Tracer:
        tracer = self._tracers.get(files.root_digest) or await _open_tracer(files)
        self._tracers[files.root_digest] = tracer
        return tracer


def _read_reasons(manifest: bytes, patches: IntArray) -> dict[int, str]:
    """Every patch of a plan has an image, and `input_count` omits the excluded ones."""
    rows = Manifest(manifest).read_columns(["patch", "exclusion_reason", "input_count"]).to_pylist()
    return {
        row["patch"]: redact_credentials(row["exclusion_reason"] or "all its images are excluded")
        for row in rows
        if (row["exclusion_reason"] is not None or row["input_count"] == 0) and row["patch"] in patches
    }


async def _open_tracer(files: ReleaseFiles) -> Tracer:
    plan_file = await files.open_document(layout.PLAN_PATH)
    plan = await asyncio.to_thread(decode_plan, await plan_file.read_contents())
    operations_file = await files.open_document(layout.OPERATIONS_PATH)
    operations = msgspec.json.decode(await operations_file.read_contents(), type=Operations)
    read_rows = partial(_read_rows, files, plan.graph)
    origins = operations.reuse.origins if operations.reuse else ()
    return Tracer(
        files.campaign, files.root_digest, operations.pipelines, PlanExpander(plan), read_rows, origins
    )


async def _read_rows(
    files: ReleaseFiles, graph: BlockGraph, selections: list[RowSelection]
) -> list[SelectedRows]:
    replies = []
    for selection in selections:
        file = await files.open_manifest(selection.block, graph.is_patch_block(selection.block))
        manifest = Manifest(await file.read_contents())
        jobs = await asyncio.to_thread(find_jobs, manifest, selection)
        replies.append(await asyncio.to_thread(select_rows, manifest, selection, jobs, "accepted"))
    return replies
