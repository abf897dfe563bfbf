"""Follows an object of a served release to its patch job and exposures."""

import asyncio
from collections.abc import Sequence
from functools import partial

import msgspec
from cachetools import TTLCache

from skyledger.config.redaction import redact_credentials
from skyledger.formats.manifest import Manifest
from skyledger.formats.records import find_jobs, select_rows
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import decode_plan
from skyledger.protocol.trace import RowSelection, SelectedRows
from skyledger.release import layout
from skyledger.release.operations import Operations
from skyledger.release.serve.catalog import ReleaseFiles
from skyledger.release.serve.sky_coverage import SkyCoverage
from skyledger.release.trace.model import Trace, TracedPatch
from skyledger.release.trace.source import Page
from skyledger.release.trace.tracer import Tracer
from skyledger.specs.stages import Stage

PAGE_IMAGE_COUNT = 100
PLAN_LIFETIME_S = 600.0


class ObjectTracer:
    """Runs one trace at a time, and keeps one plan, because both plans and manifests are large."""

    def __init__(self, public_columns: Sequence[str]) -> None:
        self._public_columns = public_columns
        self._lock = asyncio.Lock()
        self._tracers: TTLCache[str, Tracer] = TTLCache(1, PLAN_LIFETIME_S)
        self._coverages: TTLCache[str, SkyCoverage] = TTLCache(1, PLAN_LIFETIME_S)

    async def trace_object(
        self, files: ReleaseFiles, object_id: int, offset: int
    ) -> tuple[Trace, dict[str, Stage]]:
        """Also return the release's stages, by name."""
        async with self._lock:
            tracer = await self._get_tracer(files)
            trace = await tracer.trace_object(object_id, Page(offset, PAGE_IMAGE_COUNT))
        for job in trace.list_jobs():
            if not isinstance(job, TracedPatch):
                job.exposure = {
                    name: value for name, value in job.exposure.items() if name in self._public_columns
                }
            if job.result and (reason := job.result.get("exclusion_reason")):
                job.result["exclusion_reason"] = redact_credentials(reason)
        return trace, tracer.expander.plan.graph.stages_by_name

    async def get_coverage(self, files: ReleaseFiles) -> SkyCoverage:
        """It shares the tracer's plan."""
        async with self._lock:
            expander = (await self._get_tracer(files)).expander
            if (coverage := self._coverages.get(files.root_digest)) is None:
                coverage = SkyCoverage(files, expander, (await files.read_summary()).excluded_job_count > 0)
            self._coverages[files.root_digest] = coverage
            return coverage

    async def _get_tracer(self, files: ReleaseFiles) -> Tracer:
        tracer = self._tracers.get(files.root_digest) or await _open_tracer(files)
        self._tracers[files.root_digest] = tracer
        return tracer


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
        file = await files.open_manifest(selection.block, graph.get_stage(selection.block))
        manifest = Manifest(await file.read_contents())
        jobs = await asyncio.to_thread(find_jobs, manifest, selection)
        replies.append(await asyncio.to_thread(select_rows, manifest, selection, jobs, "accepted"))
    return replies
