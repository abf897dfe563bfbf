"""`skyledger jobs run`."""

import contextlib
import dataclasses
import hashlib
import os
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import Annotated, Any

import msgspec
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
    create_directory,
    print_diagnostic,
    print_json,
    print_text,
    run_as_operator,
    run_coroutine,
    warn_if_stale,
)
from skyledger.cli.jobs_get import parse_job_name
from skyledger.client.lookup import JobName, find_job
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import load_plan
from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.formats.rows_header import POSITION_CAUSES, list_leaf_tables
from skyledger.pipeline.loader import Pipeline, check_permission
from skyledger.pipeline.own_files import OwnFiles
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.operator import CampaignOutline
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.errors import InfrastructureError, InputError, SkyledgerError
from skyledger.worker.local_run import ClusterInputs, configure_stage, run_job
from skyledger.worker.processes.inspection import load_stages
from skyledger.worker.results import Results


def run_local_job(
    campaign_path: Annotated[
        Path | None,
        typer.Argument(
            metavar="[CAMPAIGN.toml]",
            help="Use this file's pipeline. A job without inputs then needs no cluster.",
        ),
    ] = None,
    exposure_id: ExposureOption = None,
    detector: DetectorOption = None,
    patch: PatchOption = None,
    band: BandOption = None,
    stage: StageOption = None,
    uses_debugger: Annotated[
        bool, typer.Option("--pdb", help="Start the debugger where the job raises.")
    ] = False,
    output_directory: Annotated[
        Path | None, typer.Option("--output", help="Directory for the job's outputs. Default: discard them.")
    ] = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run one job on this machine with its real inputs. Records nothing."""
    key = parse_job_name(stage, exposure_id, detector, patch, band)
    output_directory = output_directory and create_directory("--output", output_directory)
    try:
        with _redirect_stdout() if as_json else contextlib.nullcontext():
            if campaign_path and not _has_inputs(campaign_path, key):
                results = _run_from_file(campaign_path, key, site, uses_debugger)
            elif cluster_path.exists():
                run = partial(_run_from_cluster, cluster_path, campaign_path, campaign, key, uses_debugger)
                results = run_as_operator(cluster_path, site, run)
            else:
                remedy = (
                    "pass CAMPAIGN.toml to run without one"
                    if detector is not None and not campaign_path
                    else f"{'a patch' if patch is not None else 'the'} job's inputs are there"
                )
                raise InputError(f"the cluster file {cluster_path} does not exist; {remedy}")
        answer = _describe_results(results)
        for name, output in answer["outputs"].items():
            if output_directory:
                output["path"] = output_directory / name
                output["path"].write_bytes(results.outputs[name].data)
    except OSError as error:
        raise SkyledgerError(f"cannot write the job's files: {error}") from error
    except InfrastructureError as error:
        raise SkyledgerError(f"a worker would not count this attempt: {error}") from error
    (print_json if as_json else _print_answer)(answer)
    if results.failures:
        raise typer.Exit(1)


def _has_inputs(campaign_path: Path, name: JobName) -> bool:
    stages = resolve_pipeline(load_campaign(campaign_path).pipeline).stage_table
    return name.detector is None or any(stage.sources for stage in stages if stage.name == name.stage)


def _run_from_file(campaign_path: Path, key: JobName, site: str | None, uses_debugger: bool) -> Results:
    config = load_campaign(campaign_path)
    expander = PlanExpander(plan := build_plan(config))
    job = find_job(expander, key)
    site = site or next(name for name in config.shares if plan.graph.can_run(job.block, name))
    stage_name = plan.graph.get_stage_name(job.block)
    pipeline = run_coroutine(_import_stage(plan.pipeline, stage_name, campaign_path.parent, uses_debugger))
    return run_coroutine(run_job(expander, pipeline, job, site))


async def _run_from_cluster(
    cluster_path: Path,
    campaign_path: Path | None,
    campaign: str | None,
    key: JobName,
    uses_debugger: bool,
    client: OperatorClient,
) -> Results:
    config = load_campaign(campaign_path) if campaign_path else None
    await client.avoid_stale_peers()
    await warn_if_stale(client)
    outline = await client.get_outline(campaign or (config.name if config else None))
    expander = PlanExpander(await load_plan(client, outline))
    job = find_job(expander, key)
    stage_name = expander.plan.graph.get_stage_name(job.block)
    directory: Path | None
    if campaign_path and config:
        pipeline, directory = resolve_pipeline(config.pipeline), campaign_path.parent
        _check_inputs(pipeline, outline, stage_name)
    else:  # Any operator may have submitted the pipeline, so it must be one that this site allows.
        pipeline, site = outline.pipeline, client.cluster.sites[client.site]
        check_permission(stage_name, pipeline.stages[stage_name], site.allowed_pipelines)
        directory = None if site.pipeline_path is None else cluster_path.parent / site.pipeline_path
    loaded = await _import_stage(pipeline, stage_name, directory, uses_debugger)
    source = ClusterInputs(client, outline.name)
    results = await run_job(expander, loaded, job, client.site, source)
    summaries = results.leaves[0].table_summaries if results.leaves else ()
    for name, summary in zip(
        list_leaf_tables(pipeline, pipeline.get_stage(stage_name)), summaries, strict=False
    ):
        if summary.position_fault:
            cause = POSITION_CAUSES.get(summary.position_fault, "ra and dec are not ICRS degrees")
            print_diagnostic(
                f"warning: no row of {name!r} is within reach of the patch's images; unless it is a list of "
                f"targets, {cause}"
            )
    return results


def _check_inputs(pipeline: PipelineSpec, outline: CampaignOutline, stage_name: str) -> None:
    """Raise `InputError` unless the campaign has every output that the stage of `pipeline` reads."""
    if pipeline.stage_table != outline.pipeline.stage_table:
        raise InputError(f"the stages differ from those of campaign {outline.name}")
    for source, names in pipeline.get_inputs(stage_name).items():
        if missing := set(names) - set(outline.pipeline.stages[source].outputs):
            raise InputError(
                f"{stage_name}.inputs: campaign {outline.name} has no {source} output {min(missing)!r}"
            )


async def _import_stage(
    spec: PipelineSpec, name: str, directory: Path | None, uses_debugger: bool
) -> Pipeline:
    """Unlike a worker, ignore the code digest, so that edited code can be tried."""
    spec = msgspec.msgpack.decode(msgspec.msgpack.encode(spec), type=PipelineSpec)  # As a worker gets it.
    if directory:
        directory = directory.resolve()
        sys.path.append(str(directory))
    sys.dont_write_bytecode = True  # Python would reuse it after an edit of equal size in the same second.
    pipeline = await load_stages(
        Pipeline(spec, {}, OwnFiles(spec, directory)), [name], directory, is_interactive=True
    )
    stage = configure_stage(pipeline.stages[name], uses_debugger=uses_debugger)
    return dataclasses.replace(pipeline, stages={name: stage}, uses_debugger=uses_debugger)


@contextlib.contextmanager
def _redirect_stdout() -> Iterator[None]:
    """Send what the pipeline and its child processes print to stderr."""
    saved_descriptor = os.dup(1)
    os.dup2(2, 1)
    try:
        with contextlib.redirect_stdout(sys.stderr):
            yield
    finally:
        os.dup2(saved_descriptor, 1)
        os.close(saved_descriptor)


def _describe_results(results: Results) -> dict[str, Any]:
    outcome = "failed" if results.failures else "excluded" if results.exclusions else "succeeded"
    outputs = {
        name: {"sha256": hashlib.sha256(column.data).hexdigest(), "size": len(column.data)}
        for name, column in results.outputs.items()
        if outcome == "succeeded"
    }
    message = (results.failures | results.exclusions).get(0)
    return {"outcome": outcome, "message": message, "log": results.log, "outputs": outputs}


def _print_answer(answer: dict[str, Any]) -> None:
    message = answer["message"] or ""
    if answer["log"]:
        print_diagnostic(answer["log"].rstrip())
        message = message.partition("\n")[0]  # The rest repeats the log.
    print_text(f"{answer['outcome']}{message and ': '}{message}")
    for name, output in answer["outputs"].items():
        print_text(f"  {output.get('path', name)}: {output['size']:,} bytes, SHA-256 {output['sha256']}")
