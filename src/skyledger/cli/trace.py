"""`skyledger trace`."""

import enum
import os
import re
import sys
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Annotated, Any

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    DetectorOption,
    ExposureOption,
    JsonOption,
    PatchOption,
    SiteOption,
    print_diagnostic,
    print_json,
    print_text,
    run_as_operator,
    run_coroutine,
    warn_if_stale,
)
from skyledger.client.operator import OperatorClient
from skyledger.release.trace.model import FileReaders, Trace, TracedImage, TracedPatch
from skyledger.release.trace.prov import build_prov_document
from skyledger.release.trace.tracer import Page, Tracer, connect_tracer, find_object_campaign
from skyledger.system.errors import InputError, SkyledgerError

DEFAULT_LIMIT = 10


class OutputFormat(enum.StrEnum):
    TEXT = "text"
    JSON = "json"
    PROV_JSON = "prov-json"


def show_trace(
    object_id: Annotated[int | None, typer.Option("--object", help="An object_id of the catalog.")] = None,
    patch: PatchOption = None,
    exposure_id: ExposureOption = None,
    detector: DetectorOption = None,
    file: Annotated[
        str | None, typer.Option("--file", help="The path or SHA-256 of a file that jobs may have read.")
    ] = None,
    release_directory: Annotated[
        Path | None, typer.Option("--release", help="An exported release to read instead of the cluster.")
    ] = None,
    limit: Annotated[
        int | None,
        typer.Option(
            min=0, help=f"Image jobs to list; 0 for all. Default: {DEFAULT_LIMIT}; all for prov-json."
        ),
    ] = None,
    offset: Annotated[int, typer.Option(min=0, help="Image jobs to skip.")] = 0,
    output_format: Annotated[OutputFormat, typer.Option("--format")] = OutputFormat.TEXT,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show what an object or a patch derives from, or what an exposure or a file affects."""
    if [object_id, patch, exposure_id, file].count(None) != 3:
        raise InputError("pass exactly one of --object, --patch, --exposure and --file")
    if detector is not None and exposure_id is None:
        raise InputError("--detector requires --exposure")
    if limit is None:
        limit = 0 if output_format == OutputFormat.PROV_JSON else DEFAULT_LIMIT
    page = Page(min(offset, sys.maxsize), min(limit, sys.maxsize) or None)

    async def print_trace(tracer: Tracer) -> None:
        if campaign not in (None, tracer.campaign):
            raise InputError(f"--campaign is {campaign!r}, but the release is of {tracer.campaign!r}")
        if object_id is not None:
            trace = await tracer.trace_object(object_id, page)
        elif file is not None:
            trace = await tracer.trace_file(_parse_file_key(file), page)
        elif patch is not None:
            trace = await tracer.trace_patch(patch, page)
        else:
            trace = await tracer.trace_exposure(str(exposure_id), detector, page)
        if output_format == OutputFormat.PROV_JSON:
            print_json(build_prov_document(trace, tracer.pipelines[0].catalog_stage.inputs))
        elif as_json or output_format == OutputFormat.JSON:
            print_json(trace)
        else:
            for line in _format_trace(trace):
                print_text(line)
        _check_reachable(trace)

    async def query_cluster(client: OperatorClient) -> None:
        name = campaign or (None if object_id is None else await find_object_campaign(client))
        await warn_if_stale(client)
        await print_trace(await connect_tracer(client, name))

    if release_directory is None:
        run_as_operator(cluster_path, site, query_cluster)
    else:
        from skyledger.release.trace.directory import open_tracer  # Only this source needs pyarrow.

        run_coroutine(print_trace(open_tracer(release_directory)))


def _parse_file_key(text: str) -> str:
    if re.fullmatch("[0-9a-fA-F]{64}", text):
        return text.lower()
    return text if text.startswith(("/", "{")) else os.path.abspath(text)


def _check_reachable(trace: Trace) -> None:
    jobs: list[TracedImage | TracedPatch] = [*trace.patches, *trace.images]
    if trace.readers and (count := trace.readers.unreachable_block_count):
        raise SkyledgerError(f"the search is incomplete: no reachable store has the rows of {count} blocks")
    if count := sum(job.state == "unreachable" for job in jobs):
        print_diagnostic(f"error: the trace is incomplete: no reachable store has the rows of {count} jobs")
        raise typer.Exit(1)


def _format_trace(trace: Trace) -> Iterator[str]:
    yield f"campaign {trace.campaign}, " + (
        f"release {trace.root_digest}" if trace.root_digest else "not published"
    )
    if trace.object_id is not None:
        yield f"object {trace.object_id}"
    if impact := trace.impact:
        uncounted = f", not counting {impact.uncounted_patch_count:,} patches without a readable result"
        yield (
            f"{impact.image_count:,} image jobs overlap {impact.patch_count:,} patches "
            f"with {impact.catalog_row_count:,} objects{uncounted if impact.uncounted_patch_count else ''}"
        )
    if readers := trace.readers:
        yield from _format_readers(readers)
        for patch in trace.patches:
            if patch.patch in readers.reading_patches:
                yield from (_format_patch(patch), *_format_external_inputs(patch))
    if impact or readers:
        patches = {patch.patch: patch for patch in trace.patches}
        for image in trace.images:
            yield from _format_image(image)
            yield from (f"  {_format_patch(patches[patch])}" for patch in image.patches)
    else:
        yield _format_patch(trace.patches[0])
        yield from _format_external_inputs(trace.patches[0])
        yield from (f"  {line}" for image in trace.images for line in _format_image(image))
    if trace.next_offset is not None:
        yield f"More image jobs follow: pass --offset {trace.next_offset}, or --limit 0 for all."


def _format_readers(readers: FileReaders) -> Iterator[str]:
    counts = f"{readers.image_job_count:,} image jobs and {readers.patch_job_count:,} patch jobs"
    is_complete = not (
        readers.unobserved_job_count or readers.unaccepted_block_count or readers.unreachable_block_count
    )
    if readers.image_job_count or readers.patch_job_count or is_complete:
        yield f"{counts} read {readers.file}"
    else:
        yield f"it is unknown whether any job read {readers.file}"
    yield from (f"  recorded as {name}, SHA-256 {digest}" for name, digest in readers.recorded_files)
    if readers.unobserved_job_count:
        yield (
            f"{readers.unobserved_job_count:,} jobs may have read it without a record: they ran unobserved "
            "or before cluster version 5, or `environment` or `unchecked_inputs` omitted some of their files"
        )
    if readers.unaccepted_block_count:
        yield f"{readers.unaccepted_block_count:,} blocks are not accepted, and were not searched"


def _format_patch(patch: TracedPatch) -> str:
    result = patch.result
    counts = f" ({result['input_count']:,} inputs, {result['catalog_row_count']:,} objects)" if result else ""
    return f"patch {patch.patch}{counts}: {_format_result(patch)}"


def _format_image(image: TracedImage) -> Iterator[str]:
    band = f" ({image.band})" if image.band else ""
    yield f"exposure {image.exposure_id} detector {image.detector}{band}: {_format_result(image)}"
    if image.exposure:
        values = " ".join(f"{name}={value}" for name, value in image.exposure.items())
        verdict = "checksum verified" if image.is_exposure_verified else "not verified"
        yield f"  declared by the exposure table, {verdict}: {values}"
    yield from _format_external_inputs(image)


def _get_external_inputs(job: TracedImage | TracedPatch) -> dict[str, dict[str, Any]]:
    return dict((job.result or {}).get("external_inputs", {}))


def _format_external_inputs(job: TracedImage | TracedPatch) -> Iterator[str]:
    for name, file in _get_external_inputs(job).items():
        yield f"  read {name}: {file['path']}, {file['size']:,} bytes, SHA-256 {file['sha256']}"


def _format_result(job: TracedImage | TracedPatch) -> str:
    if (result := job.result) is None:
        return f"block {job.block} is {job.state}"
    reason = f" ({result['exclusion_reason']})" if "exclusion_reason" in result else ""
    duration = f", {round(result['duration_s'], 6):g} s" if "duration_s" in result else ""
    memory = f", peak memory {result['peak_memory_mib']} MiB" if "peak_memory_mib" in result else ""
    environment = (
        f", environment {result['environment_digest'][:12]}" if "environment_digest" in result else ""
    )
    origin = f", reused from {result['reused_from']}" if "reused_from" in result else ""
    return (
        f"{result['outcome']}{reason} {datetime.fromtimestamp(result['finished_at'], UTC):%FT%TZ} "
        f"at {result['site']} on {result['worker']}, attempt {result['attempt']}, "
        f"pipeline {result['pipeline_version']}{environment}{duration}{memory}{origin}"
    )
