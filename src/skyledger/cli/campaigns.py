"""`skyledger campaign list|prune`."""

from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    ReasonOption,
    SiteOption,
    print_json,
    run_as_operator,
    warn_if_stale,
)
from skyledger.client.operator import OperatorClient
from skyledger.protocol.control import Prune
from skyledger.protocol.operator import CampaignListing, Status

_HEADINGS = ("campaign", "state", "jobs", "accepted", "reused", "sources", "release")


def list_campaigns(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH, site: SiteOption = None, as_json: JsonOption = False
) -> None:
    """List every campaign, oldest first, with its state and the campaigns that it reuses."""

    async def read_campaigns(client: OperatorClient) -> list[CampaignListing]:
        await warn_if_stale(client)
        return await client.list_campaigns()

    campaigns = run_as_operator(cluster_path, site, read_campaigns)
    if as_json:
        print_json({"campaigns": campaigns})
        return
    rows = [_HEADINGS, *map(_format_cells, campaigns)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def prune_campaign(
    name: Annotated[str, typer.Argument(help="A superseded or published campaign.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Delete a superseded campaign's results or a published one's intermediates, except those in use."""

    async def commit_prune(client: OperatorClient) -> Status:
        await client.commit_action(name, Prune(), reason)
        return await client.get_status(name)

    status = run_as_operator(cluster_path, site, commit_prune)
    if as_json:
        print_json({"campaign": name, "state": status.state, "is_pruned": True})
    else:
        subject = "intermediates" if status.release else "results"
        print(f"campaign {name} is pruned: the stores delete its {subject}, except those that are reused")


def _format_cells(campaign: CampaignListing) -> tuple[str, ...]:
    job_counts = (campaign.total_job_count, campaign.accepted_job_count, campaign.reused_job_count)
    return (
        campaign.name,
        campaign.state + (", pruned" if campaign.is_pruned else ""),
        *(f"{count:,}" for count in job_counts),
        ",".join(campaign.sources) or "-",
        (campaign.release or "-")[:16],
    )
