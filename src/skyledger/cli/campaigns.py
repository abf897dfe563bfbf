"""`skyledger campaign list|prune|set-share`."""

from typing import Annotated

import typer

from skyledger.api.client import Client
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    JsonOption,
    ReasonOption,
    SiteOption,
    print_json,
    reject_nan,
    run_as_operator,
    warn_if_stale,
)
from skyledger.client.operator import OperatorClient
from skyledger.protocol.control import Prune
from skyledger.protocol.operator import CLOSED_STATES, CampaignListing, Status

_HEADINGS = ("campaign", "state", "share", "jobs", "accepted", "reused", "sources", "release")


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


def set_share(
    share: Annotated[float, typer.Argument(callback=reject_nan, help="The new weight.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Change an open campaign's weight in the division of each site's slots. Running jobs finish."""
    status = Client(cluster_path, site).set_share(share, campaign, reason=reason)
    shares = {item.name: item.share for item in status.open_campaigns}
    if as_json:
        print_json({"campaign": status.campaign, "state": status.state, "shares": shares})
    else:
        print("shares: " + ", ".join(f"{name} {value:g}" for name, value in shares.items()))


def _format_cells(campaign: CampaignListing) -> tuple[str, ...]:
    job_counts = (campaign.total_job_count, campaign.accepted_job_count, campaign.reused_job_count)
    return (
        campaign.name,
        campaign.state + (", pruned" if campaign.is_pruned else ""),
        "-" if campaign.state in CLOSED_STATES else f"{campaign.share:g}",
        *(f"{count:,}" for count in job_counts),
        ",".join(campaign.sources) or "-",
        (campaign.release or "-")[:16],
    )
