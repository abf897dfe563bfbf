"""`skyledger campaign set-readable`."""

from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    JsonOption,
    ReasonOption,
    SiteOption,
    print_json,
    run_as_operator,
)
from skyledger.client.operator import OperatorClient
from skyledger.client.readability import ImageGroup, list_image_groups, set_readable_sites


def set_readable(
    sites: Annotated[
        list[str] | None, typer.Argument(metavar="[SITE...]", help="Without any, only list the groups.")
    ] = None,
    planned_at: Annotated[
        str | None,
        typer.Option(help="Select the images that `readable_at` gave exactly these sites, such as a,b."),
    ] = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """State which sites can now read a group of raw images. Results stay valid."""

    async def commit_sites(client: OperatorClient) -> tuple[str, list[ImageGroup]]:
        name = await client.resolve_campaign(campaign)
        if sites:
            planned_sites = None if planned_at is None else _split_names([planned_at])
            await set_readable_sites(client, name, _split_names(sites), planned_sites, reason)
        return name, list_image_groups(await client.get_records(name))

    name, groups = run_as_operator(cluster_path, site, commit_sites)
    if as_json:
        print_json({"campaign": name, "groups": groups})
        return
    for group in groups:
        planned, current = (",".join(each) or "every site" for each in (group.planned_sites, group.sites))
        print(f"{group.job_count:,} job(s) planned at {planned}: readable at {current}")


def _split_names(texts: list[str]) -> list[str]:
    return " ".join(texts).replace(",", " ").split()
