"""`skyledger jobs failed`, `logs`, `why`, `retry` and `exclude`."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import Annotated, Any

import msgspec
import typer

from skyledger.cli import jobs_output
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    BandOption,
    CampaignOption,
    ClusterOption,
    DetectorOption,
    ExposureOption,
    JsonOption,
    PatchOption,
    ReasonOption,
    SiteOption,
    StageOption,
    print_diagnostic,
    print_json,
    run_as_operator,
)
from skyledger.cli.jobs_get import parse_job_name
from skyledger.client import triage
from skyledger.client.explanations import explain_named_jobs
from skyledger.client.ids_file import read_ids_file
from skyledger.client.jobs import Jobs, JobsClient, count_jobs, merge_job_sets
from skyledger.client.listing import list_jobs
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import load_plan
from skyledger.client.selection import JobFilter, select_jobs
from skyledger.plan.expansion import PlanExpander
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError

Exposures = Annotated[list[str] | None, typer.Option("--exposure", help="An exposure id. Repeatable.")]
Detectors = Annotated[list[str] | None, typer.Option("--detector", help="A detector name. Repeatable.")]
Bands = Annotated[list[str] | None, typer.Option("--band", help="A band. Repeatable.")]
Patches = Annotated[list[int] | None, typer.Option("--patch", help="A patch's HEALPix index. Repeatable.")]
Stages = Annotated[list[str] | None, typer.Option("--stage", help="A stage. Repeatable.")]
IdsPath = Annotated[
    Path | None,
    typer.Option("--ids-from", help="A file of exposure ids with optional detectors, or a table of keys."),
]
Causes = Annotated[
    list[str] | None,
    typer.Option("--cause", help="An id from `jobs failed`, or part of a cause. Repeatable."),
]
AllFailed = Annotated[bool, typer.Option("--all-failed", help="The jobs that have exhausted their attempts.")]
DryRun = Annotated[bool, typer.Option("--dry-run", help="List the jobs and change nothing.")]

Answer = dict[str, Any]


def show_failures(
    exposures: Exposures = None,
    detectors: Detectors = None,
    bands: Bands = None,
    patches: Patches = None,
    stages: Stages = None,
    causes: Causes = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Group the jobs that have failed and have no outcome yet by cause."""
    job_filter = _build_filter(exposures, detectors, bands, patches, None, stages)

    async def build_answer(client: JobsClient) -> Answer:
        groups = await client.list_failures(causes or ())
        if job_filter:
            jobs = await _apply_filter(client, job_filter, triage.collect_failed_jobs(groups))
            groups = await triage.select_failures(client, groups, jobs)
        summaries = triage.summarize_failures(groups)
        return {
            "exhausted_job_count": sum(item.exhausted_job_count for item in summaries),
            "retrying_job_count": sum(item.retrying_job_count for item in summaries),
            "causes": summaries,
        }

    _run_command(build_answer, jobs_output.format_failures, cluster_path, site, campaign, as_json)


def show_logs(
    exposures: Exposures = None,
    detectors: Detectors = None,
    bands: Bands = None,
    patches: Patches = None,
    stages: Stages = None,
    causes: Causes = None,
    limit: Annotated[int, typer.Option(min=1, max=100, help="The number of attempts to show.")] = 3,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the message, traceback and kept log of failed jobs' latest attempts."""
    job_filter = _build_filter(exposures, detectors, bands, patches, None, stages)

    async def build_answer(client: JobsClient) -> Answer:
        failed = triage.collect_failed_jobs(await client.list_failures(causes or ()))
        return await triage.read_logs(client, await _apply_filter(client, job_filter, failed), limit)

    _run_command(build_answer, jobs_output.format_logs, cluster_path, site, campaign, as_json)


def explain_jobs(
    exposure: ExposureOption = None,
    detector: DetectorOption = None,
    patch: PatchOption = None,
    band: BandOption = None,
    stage: StageOption = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the state, owner and epoch of the jobs of an exposure, patch or survey, and what they wait for."""
    name = parse_job_name(stage, exposure, detector, patch, band)
    subject = (
        f"exposure {exposure}" if exposure is not None else "survey" if patch is None else f"patch {patch}"
    )

    async def build_answer(client: JobsClient) -> Answer:
        expander = PlanExpander(await load_plan(client.client, client.campaign))
        return {"subject": subject, "jobs": await explain_named_jobs(client, expander, name)}

    _run_command(build_answer, jobs_output.format_explanations, cluster_path, site, campaign, as_json)


def retry_jobs(
    exposures: Exposures = None,
    detectors: Detectors = None,
    bands: Bands = None,
    patches: Patches = None,
    stages: Stages = None,
    ids_path: IdsPath = None,
    causes: Causes = None,
    all_failed: AllFailed = False,
    reason: ReasonOption = "",
    is_dry_run: DryRun = False,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give new attempts to the selected jobs that have exhausted theirs."""
    job_filter = _build_filter(exposures, detectors, bands, patches, ids_path, stages)
    _require_selection(job_filter, causes, all_failed)

    async def build_answer(client: JobsClient) -> Answer:
        jobs = await _apply_filter(client, job_filter, await _find_exhausted_jobs(client, causes))
        if not is_dry_run:
            await client.retry_jobs(jobs, reason)
        answer = {**await _describe_dry_run(client, jobs, is_dry_run), "retried_job_count": count_jobs(jobs)}
        return answer if jobs else _add_error(answer, "no selected job has exhausted its attempts")

    _run_command(
        build_answer, jobs_output.format_retry, cluster_path, site, campaign, as_json, is_write=not is_dry_run
    )


def exclude_jobs(
    reason: ReasonOption,
    exposures: Exposures = None,
    detectors: Detectors = None,
    bands: Bands = None,
    patches: Patches = None,
    stages: Stages = None,
    ids_path: IdsPath = None,
    causes: Causes = None,
    all_failed: AllFailed = False,
    is_dry_run: DryRun = False,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Leave the selected jobs out of the release, unless they are done. This cannot be undone."""
    job_filter = _build_filter(exposures, detectors, bands, patches, ids_path, stages)
    _require_selection(job_filter, causes, all_failed)
    if not reason.strip():
        raise InputError("--reason is empty")

    async def build_answer(client: JobsClient) -> Answer:
        within = await _find_exhausted_jobs(client, causes) if causes or all_failed else None
        resolved = await _resolve_filter(client, job_filter)
        jobs = await _apply_filter(client, resolved, within)
        await _check_excluded_stages(client, jobs, is_explicit=not resolved or resolved.names_stages)
        counts = await client.exclude_jobs(jobs, reason, is_dry_run=is_dry_run)
        answer = {**await _describe_dry_run(client, jobs, is_dry_run), **msgspec.structs.asdict(counts)}
        if job_count := counts.done_job_count:
            return _add_error(
                answer, f"{job_count:,} selected job(s) are already done, and cannot be excluded"
            )
        return answer if jobs else _add_error(answer, "no job matches the selection")

    _run_command(
        build_answer,
        jobs_output.format_exclusion,
        cluster_path,
        site,
        campaign,
        as_json,
        is_write=not is_dry_run,
        is_irreversible=not is_dry_run,
    )


def _run_command(
    build_answer: Callable[[JobsClient], Awaitable[Answer]],
    format_answer: Callable[[Answer], Iterable[str]],
    cluster_path: Path,
    site: str | None,
    campaign: str | None,
    as_json: bool,
    *,
    is_write: bool = False,
    is_irreversible: bool = False,
) -> None:
    async def query_cluster(operator: OperatorClient) -> Answer:
        name = campaign
        if is_write:
            await operator.confirm_ledger()
            name = await operator.resolve_campaign(campaign, is_irreversible=is_irreversible)
        client = await JobsClient.connect(operator, name)
        answer = await build_answer(client)
        return {"campaign": client.campaign.name, **answer, "silent_sites": client.silent_sites}

    answer = run_as_operator(cluster_path, site, query_cluster)
    if as_json:
        print_json(answer)
    else:
        jobs_output.print_lines(format_answer(answer), answer["silent_sites"])
    if "error" in answer:
        print_diagnostic(f"error: {answer['error']}")
        raise typer.Exit(answer["exit_code"])
    if "warning" in answer:
        print_diagnostic(f"warning: {answer['warning']}")


def _add_error(answer: Answer, message: str) -> Answer:
    """Mark a command that did less than it was asked. Unlike raising an error, this keeps its counts."""
    return answer | ({"warning": message} if answer["dry_run"] else {"error": message, "exit_code": 1})


def _build_filter(
    exposures: Exposures,
    detectors: Detectors,
    bands: Bands,
    patches: Patches,
    ids_path: IdsPath,
    stages: Stages,
) -> JobFilter:
    whole_exposures: list[tuple[str, str | None]] = [(exposure, None) for exposure in exposures or ()]
    ids_file = read_ids_file(ids_path) if ids_path else None
    return JobFilter(whole_exposures, detectors or (), bands or (), patches or [], ids_file, stages or ())


def _require_selection(job_filter: JobFilter, causes: Causes, all_failed: bool) -> None:
    if not (job_filter or causes or all_failed):
        raise InputError(
            "select jobs with --exposure, --detector, --band, --patch, --stage, --ids-from, --cause or "
            "--all-failed"
        )
    if not all(causes or ()):
        raise InputError("--cause is empty")


async def _find_exhausted_jobs(client: JobsClient, causes: Causes) -> Jobs:
    return merge_job_sets(
        item for _, group in await client.list_failures(causes or ()) for item in group.exhausted
    )


async def _check_excluded_stages(client: JobsClient, jobs: Jobs, *, is_explicit: bool) -> None:
    """An exclusion is permanent, so a key that several stages have must not select them all by default."""
    if client.campaign.pipeline.is_shorthand:
        return
    graph = (await load_plan(client.client, client.campaign)).graph
    stages = [
        stage for stage in graph.stages if any(block in graph.stage_blocks[stage.name] for block in jobs)
    ]
    for stage in stages:
        if stage.dimension is Dimension.SURVEY:
            raise InputError(
                f"the job of the survey stage {stage.name} cannot be excluded; run `skyledger jobs retry` or "
                "`skyledger pipeline update`, or select other jobs with --stage"
            )
    if len(stages) > 1 and not is_explicit:
        names = ", ".join(stage.name for stage in stages[:-1]) + f" and {stages[-1].name}"
        raise InputError(f"the selection has jobs of {names}; pass --stage for each stage to exclude from")


async def _describe_dry_run(client: JobsClient, jobs: Jobs, is_dry_run: bool) -> Answer:
    if not is_dry_run:
        return {"dry_run": False}
    plan = await load_plan(client.client, client.campaign)
    return {"dry_run": True, "selection": await asyncio.to_thread(list_jobs, plan, jobs)}


async def _resolve_filter(client: JobsClient, job_filter: JobFilter) -> JobFilter:
    if job_filter.ids_file is None:
        return job_filter
    plan = await load_plan(client.client, client.campaign)
    return await asyncio.to_thread(job_filter.resolve_ids_file, plan, client.campaign.key_columns)


async def _apply_filter(client: JobsClient, job_filter: JobFilter, within: Jobs | None) -> Jobs:
    if not job_filter:
        return within or {}
    plan = await load_plan(client.client, client.campaign)
    return await asyncio.to_thread(select_jobs, plan, await _resolve_filter(client, job_filter), within)
