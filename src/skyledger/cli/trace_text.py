"""Formats a trace as text."""

from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

from skyledger.release.trace.model import (
    AnyJob,
    FileReaders,
    Trace,
    TracedImage,
    TracedJob,
    TracedPatch,
    TracedStage,
)


def format_trace(trace: Trace) -> Iterator[str]:
    yield f"campaign {trace.campaign}, " + (
        f"release {trace.root_digest}" if trace.root_digest else "not published"
    )
    if trace.object_id is not None:
        yield f"{f'table {trace.table} row' if trace.table else 'object'} {trace.object_id}"
    if trace.stages or (trace.readers and not (trace.images or trace.patches)):
        yield from _format_readers(trace.readers) if trace.readers else ()
        yield from (line for stage in trace.stages for line in _format_stage(stage))
        if trace.next_offset is not None:
            yield f"More jobs follow: pass --offset {trace.next_offset}, or --limit 0 for all."
        return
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
    *others, last = (f"{count:,} {stage} jobs" for stage, count in readers.job_counts.items())
    counts = f"{', '.join(others)} and {last}"
    is_complete = not (
        readers.unobserved_job_count or readers.unaccepted_block_count or readers.unreachable_block_count
    )
    if any(readers.job_counts.values()) or is_complete:
        yield f"{counts} read {readers.file}"
    else:
        yield f"it is unknown whether any job read {readers.file}"
    yield from (f"  recorded as {name}, SHA-256 {digest}" for name, digest in readers.recorded_files)
    if readers.unobserved_job_count:
        yield (
            f"{readers.unobserved_job_count:,} jobs may have read it without a record: they ran unobserved "
            "or before cluster version 5, `environment` or `unchecked_inputs` omitted some of their files, "
            "or they read private files, which only a path finds"
        )
    if readers.unaccepted_block_count:
        yield f"{readers.unaccepted_block_count:,} blocks are not accepted, and were not searched"


def _format_stage(stage: TracedStage) -> Iterator[str]:
    yield f"stage {stage.name}: {stage.describe_extent()}"
    for job in stage.jobs:
        if job.detector is not None:
            yield from (f"  {line}" for line in _format_image(job))
            continue
        result = job.result or {}
        counts = [f"{result['input_count']:,} inputs"] if "input_count" in result else []
        row_counts = {"catalog": result.get("catalog_row_count"), **result.get("table_row_counts", {})}
        counts += [f"{count:,} rows of {table}" for table, count in row_counts.items() if count]
        details = f" ({', '.join(counts)})" if counts else ""
        yield f"  {job.describe_name()}{details}: {_format_result(job)}"
        yield from (f"  {line}" for line in _format_external_inputs(job))


def _format_patch(patch: TracedPatch) -> str:
    result = patch.result
    counts = f" ({result['input_count']:,} inputs, {result['catalog_row_count']:,} objects)" if result else ""
    return f"patch {patch.patch}{counts}: {_format_result(patch)}"


def _format_image(image: TracedImage | TracedJob) -> Iterator[str]:
    band = f" ({image.band})" if image.band else ""
    yield f"exposure {image.exposure_id} detector {image.detector}{band}: {_format_result(image)}"
    if image.exposure:
        values = " ".join(f"{name}={value}" for name, value in image.exposure.items())
        verdict = "checksum verified" if image.is_exposure_verified else "not verified"
        yield f"  declared by the exposure table, {verdict}: {values}"
    yield from _format_external_inputs(image)


def _get_external_inputs(job: AnyJob) -> dict[str, dict[str, Any]]:
    return dict((job.result or {}).get("external_inputs", {}))


def _format_external_inputs(job: AnyJob) -> Iterator[str]:
    for name, file in _get_external_inputs(job).items():
        yield f"  read {name}: {file['path']}, {file['size']:,} bytes, SHA-256 {file['sha256']}"


def _format_result(job: AnyJob) -> str:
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
