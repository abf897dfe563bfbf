"""`skyledger submit`."""

import asyncio
import contextlib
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
from skyledger.client.changes import list_changed_sections
from skyledger.client.operator import OperatorClient, UnknownCampaignError
from skyledger.config.campaign import CampaignConfig, load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.pipeline.versions import is_same_pipeline, pin_pipeline
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import Plan
from skyledger.system.errors import InputError


def submit_campaign(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    """Plan a campaign and start it on a running cluster. Safe to repeat."""
    config = load_campaign(campaign_path)
    pipeline = pin_pipeline(resolve_pipeline(config.pipeline), campaign_path.parent)

    async def submit_plan(client: OperatorClient) -> int:
        plan = await asyncio.to_thread(build_plan, config)
        await _submit_once(client, config, replace(plan, pipeline=pipeline), campaign_path)
        outline = await client.get_outline(config.name)
        if outline.pipeline.version != outline.pipelines[0].version:
            print_diagnostic(
                f"warning: campaign {config.name} was already submitted, and keeps its updated pipeline "
                f"version {outline.pipeline.version}; `skyledger pipeline update` changes that"
            )
        return sum(plan.graph.job_counts)

    job_count = run_as_operator(cluster_path, site, submit_plan)
    if as_json:
        print_json({"campaign": config.name, "total_job_count": job_count})
    else:
        print(f"submitted campaign {config.name} with {job_count:,} jobs")


async def _submit_once(
    client: OperatorClient, config: CampaignConfig, plan: Plan, campaign_path: Path
) -> None:
    try:
        await client.submit_campaign(config, plan)
    except InputError:
        with contextlib.suppress(UnknownCampaignError):
            if (await client.get_status(config.name)).state != "cancelled":
                await _check_same_campaign(client, config, campaign_path)
                return
        raise


async def _check_same_campaign(client: OperatorClient, config: CampaignConfig, campaign_path: Path) -> None:
    """The ledger compares plans by digest, which differs if an earlier release planned the same file."""
    sections = await list_changed_sections(client, config)
    submitted = (await client.get_outline(config.name)).pipelines[0]
    if not is_same_pipeline(resolve_pipeline(config.pipeline), campaign_path.parent, submitted):
        sections.append("pipeline")
    if sections:
        raise InputError(
            f"name: {config.name!r} exists with another plan or policy: {campaign_path} differs from "
            f"campaign {config.name} in [{'], ['.join(sections)}], which cannot change; use another name"
        )
