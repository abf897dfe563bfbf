"""`skyledger submit`."""

import asyncio
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    print_diagnostic,
    print_json,
    run_as_operator,
)
from skyledger.cli.signals import cancel_on_signal
from skyledger.client.ancestors import read_ancestry
from skyledger.client.changes import list_changed_sections
from skyledger.client.operator import OperatorClient
from skyledger.client.reuse_estimate import ReuseEstimate, estimate_reuse
from skyledger.client.reuse_review import find_reuse_warnings
from skyledger.client.software_review import describe_unobserved_stages
from skyledger.client.succession import Ancestry
from skyledger.client.supersession import commit_submission
from skyledger.config.campaign import CampaignConfig, load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.pipeline.versions import is_same_pipeline, pin_pipeline
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import Plan
from skyledger.protocol.operator import SubmitRequest
from skyledger.release.source_software import add_source_software
from skyledger.system.errors import InputError


def submit_campaign(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    supersedes: Annotated[
        bool, typer.Option("--supersede", help="Close the open campaign. It keeps its accepted results.")
    ] = False,
    max_discarded_job_count: Annotated[
        int | None,
        typer.Option(
            "--discard-done", min=0, max=1 << 40, help="Let --supersede discard up to this many done jobs."
        ),
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only estimate which jobs would be reused, and why others run.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Plan a campaign and start it on a running cluster. Safe to repeat."""
    config = load_campaign(campaign_path)
    pipeline = pin_pipeline(resolve_pipeline(config.pipeline), campaign_path.parent)
    for warning in describe_unobserved_stages(pipeline):
        print_diagnostic(f"warning: {warning}")

    async def prepare_submission(client: OperatorClient) -> tuple[Ancestry, Plan, SubmitRequest, bytes]:
        ancestry = await read_ancestry(client, config, supersedes=supersedes or is_dry_run)
        plan = replace(await asyncio.to_thread(build_plan, config, ancestry.base_shards), pipeline=pipeline)
        ancestry = await add_source_software(client, ancestry, pipeline, is_dry_run=is_dry_run)
        request, contents = await client.build_submission(config, plan, ancestry)
        if reuse := request.spec.reuse:
            for warning in dict.fromkeys(find_reuse_warnings(ancestry, reuse, pipeline)):
                print_diagnostic(f"warning: {warning}")
        return ancestry, plan, request, contents

    async def estimate_submission(client: OperatorClient) -> ReuseEstimate:
        await client.confirm_ledger()
        ancestry, plan, request, _ = await prepare_submission(client)
        return await estimate_reuse(client, ancestry, plan, request)

    async def submit_plan(client: OperatorClient) -> tuple[int, int]:
        """Return the campaign's job count, and an upper bound on the done jobs that were discarded."""
        await client.confirm_ledger()
        for campaign in await client.list_campaigns():
            if campaign.name == config.name:
                if campaign.state in ("cancelled", "superseded"):  # The ledger would refuse after the pause.
                    raise InputError(f"name: campaign {config.name!r} is {campaign.state}; use another name")
                await _check_same_campaign(client, config, campaign_path)
                return campaign.total_job_count, 0
        _, plan, request, contents = await prepare_submission(client)
        await client.upload_plan(request.spec.plan, contents)
        discarded_job_count = await cancel_on_signal(
            commit_submission(client, request, max_discarded_job_count, print_diagnostic)
        )
        return sum(plan.graph.job_counts), discarded_job_count

    if is_dry_run:
        estimate = run_as_operator(cluster_path, site, estimate_submission)
        if as_json:
            print_json(estimate)
        else:
            print("\n".join(_format_estimate(estimate)))
        return
    job_count, discarded_job_count = run_as_operator(cluster_path, site, submit_plan)
    if as_json:
        print_json(
            {
                "campaign": config.name,
                "total_job_count": job_count,
                "discarded_job_count": discarded_job_count,
            }
        )
    else:
        loss = f", and discarded up to {discarded_job_count:,} done jobs" if discarded_job_count else ""
        print(f"submitted campaign {config.name} with {job_count:,} jobs{loss}")


def _format_estimate(estimate: ReuseEstimate) -> Iterator[str]:
    yield f"dry run: campaign {estimate.campaign} would have {estimate.total_job_count:,} jobs"
    if estimate.supersedes:
        yield f"submitting it needs --supersede, which closes campaign {estimate.supersedes}"
    if estimate.sources:
        sample = (
            f" from {estimate.sampled_fraction:.1%} of the shards" if estimate.sampled_fraction < 1 else ""
        )
        yield f"estimated reuse of {', '.join(estimate.sources)}{sample}:"
    for name, stage in estimate.stages.items():
        unverified = f", {stage.unverified_job_count:,} unverified" if stage.unverified_job_count else ""
        yield (
            f"{stage.job_count:,} {name} jobs: {stage.reused_job_count:,} reused, "
            f"{stage.excluded_job_count:,} excluded, {stage.run_job_count:,} run{unverified}"
        )
        yield from (f"  {count:,} run because {reason}" for reason, count in stage.reasons.items())
        yield from (f"  unverified jobs are reused only if {condition}" for condition in stage.conditions)


async def _check_same_campaign(client: OperatorClient, config: CampaignConfig, campaign_path: Path) -> None:
    """The ledger compares plans by digest, which differs if an earlier release planned the same file."""
    sections = await list_changed_sections(client, config)
    outline = await client.get_outline(config.name)
    submitted = outline.pipelines[0]
    if not is_same_pipeline(resolve_pipeline(config.pipeline), campaign_path.parent, submitted):
        sections.append("pipeline")
    if sections:
        raise InputError(
            f"name: {config.name!r} exists with another plan or policy: {campaign_path} differs from "
            f"campaign {config.name} in [{'], ['.join(sections)}], which cannot change; use another name"
        )
    if outline.pipeline.version != submitted.version:
        print_diagnostic(
            f"warning: campaign {config.name} was already submitted, and keeps its updated pipeline "
            f"version {outline.pipeline.version}; `skyledger pipeline update` changes that"
        )
