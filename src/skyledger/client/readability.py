"""Changes where an open campaign's raw images are readable."""

from collections import Counter
from collections.abc import Sequence

import msgspec

from skyledger.client.operator import OperatorClient
from skyledger.protocol.control import SetReadable
from skyledger.protocol.operator import CampaignRecords
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError


class ImageGroup(msgspec.Struct, frozen=True):
    """The raw images for which `exposures.readable_at` gave the same sites. No sites mean every site."""

    planned_sites: tuple[str, ...]
    sites: tuple[str, ...]
    job_count: int


def list_image_groups(records: CampaignRecords) -> list[ImageGroup]:
    graph, job_counts = records.spec.graph, Counter[tuple[str, ...]]()
    for block, job_count in enumerate(graph.job_counts):
        if graph.get_dimension(block) is Dimension.DETECTOR:
            job_counts[graph.get_planned_sites(block)] += job_count
    actions = (record.action for record in records.actions)
    changes = {action.planned_sites: action.sites for action in actions if isinstance(action, SetReadable)}
    return [ImageGroup(sites, changes.get(sites, sites), count) for sites, count in job_counts.items()]


async def set_readable_sites(
    client: OperatorClient,
    campaign: str,
    sites: Sequence[str],
    planned_sites: Sequence[str] | None,
    reason: str,
) -> None:
    """`planned_sites` may be None if the plan has one group."""
    for site in sites:
        client.cluster.check_site(site)
    groups = list_image_groups(await client.get_records(campaign))
    selected = [item for item in groups if planned_sites is None or {*item.planned_sites} == {*planned_sites}]
    if len(selected) != 1:
        names = " or ".join(",".join(group.planned_sites) for group in groups)
        raise InputError(
            f"--planned-at: expected {names}, the sites of one group in exposures.readable_at"
            if names
            else f"--planned-at: campaign {campaign!r} has no exposures.readable_at, so omit this option"
        )
    # Even if this site's copy shows these sites already, because that copy may be outdated.
    action = SetReadable(selected[0].planned_sites, tuple(sorted(set(sites))))
    await client.commit_action(campaign, action, reason)
