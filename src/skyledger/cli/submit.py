"""`skyledger submit`."""

import asyncio
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    print_json,
    run_as_operator,
)
from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.pipeline.versions import pin_pipeline
from skyledger.plan.builder import build_plan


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
        await client.submit_campaign(config, replace(plan, pipeline=pipeline))
        return sum(plan.graph.job_counts)

    job_count = run_as_operator(cluster_path, site, submit_plan)
    if as_json:
        print_json({"campaign": config.name, "total_job_count": job_count})
    else:
        print(f"submitted campaign {config.name} with {job_count:,} jobs")
