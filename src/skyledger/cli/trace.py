"""`skyledger trace`."""

import enum
import os
import re
import sys
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    BandOption,
    CampaignOption,
    ClusterOption,
    DetectorOption,
    ExposureOption,
    JsonOption,
    PatchOption,
    SiteOption,
    StageOption,
    print_diagnostic,
    print_json,
    print_text,
    run_as_operator,
    run_coroutine,
    warn_if_stale,
)
from skyledger.cli.trace_text import format_trace
from skyledger.client.operator import OperatorClient
from skyledger.release.trace.graph_tracer import GraphTracer
from skyledger.release.trace.model import Trace
from skyledger.release.trace.prov import build_prov_document
from skyledger.release.trace.source import Page
from skyledger.release.trace.tracer import Tracer, connect_tracer, find_object_campaign
from skyledger.system.errors import InputError, SkyledgerError

DEFAULT_LIMIT = 10


class OutputFormat(enum.StrEnum):
    TEXT = "text"
    JSON = "json"
    PROV_JSON = "prov-json"


def show_trace(
    object_id: Annotated[
        int | None,
        typer.Option(
            "--object", help="An object_id of the catalog, or the object_id or row_id of a row of --table."
        ),
    ] = None,
    table: Annotated[
        str | None, typer.Option("--table", help="The table of --object. Default: catalog.")
    ] = None,
    stage: StageOption = None,
    band: BandOption = None,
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
            min=0, help=f"Jobs of each stage to list; 0 for all. Default: {DEFAULT_LIMIT}; all for prov-json."
        ),
    ] = None,
    offset: Annotated[int, typer.Option(min=0, help="Jobs of each stage to skip.")] = 0,
    output_format: Annotated[OutputFormat, typer.Option("--format")] = OutputFormat.TEXT,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show what a row or a job derives from, or what an exposure or a file affects."""
    key_count = sum(key is not None for key in (object_id, patch, exposure_id, file))
    if key_count > 1 or not (key_count or stage):
        raise InputError(
            "pass exactly one of --object, --patch, --exposure and --file, or a survey's --stage"
        )
    if table is not None and object_id is None:
        raise InputError("--table requires --object")
    if (stage or band) and (object_id is not None or file is not None):
        raise InputError("--stage and --band cannot be combined with --object or --file")
    if band is not None and stage is None:
        raise InputError("--band requires the --stage of a patch-band job")
    if detector is not None and exposure_id is None:
        raise InputError("--detector requires --exposure")
    if limit is None:
        limit = 0 if output_format == OutputFormat.PROV_JSON else DEFAULT_LIMIT
    page = Page(min(offset, sys.maxsize), min(limit, sys.maxsize) or None)

    async def print_trace(tracer: Tracer) -> None:
        if campaign not in (None, tracer.campaign):
            raise InputError(f"--campaign is {campaign!r}, but the release is of {tracer.campaign!r}")
        if object_id is not None:
            trace = await tracer.trace_object(object_id, page, table or "catalog")
        elif file is not None:
            trace = await tracer.trace_file(_parse_file_key(file), page)
        elif stage is not None:
            trace = await GraphTracer(tracer).trace_job(
                stage, page, patch=patch, band=band, exposure_id=exposure_id, detector=detector
            )
        elif patch is not None:
            trace = await tracer.trace_patch(patch, page)
        else:
            trace = await tracer.trace_exposure(str(exposure_id), detector, page)
        if output_format == OutputFormat.PROV_JSON:
            print_json(build_prov_document(trace, tracer.pipelines[0]))
        elif as_json or output_format == OutputFormat.JSON:
            print_json(trace)
        else:
            for line in format_trace(trace):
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
    jobs = trace.list_jobs()
    if trace.readers and (count := trace.readers.unreachable_block_count):
        raise SkyledgerError(f"the search is incomplete: no reachable store has the rows of {count} blocks")
    if count := sum(job.state == "unreachable" for job in jobs):
        print_diagnostic(f"error: the trace is incomplete: no reachable store has the rows of {count} jobs")
        raise typer.Exit(1)
