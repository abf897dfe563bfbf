"""Which accepted blocks have fewer replicas than R6 requires. A replica is one site's copies of a block.

The ledger lists the sites that have stored a block. Only `find_confirmed_blocks` says that one still has it.
Repair instead copies the blocks whose checks have failed, or every restart would start transfers.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import NamedTuple

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.state import Ledger
from skyledger.protocol.operator import SiteStatus, Status
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import DOCUMENTS_BLOCK, AgedReport, SiteReport

Reports = Mapping[str, AgedReport]


class _Outage(NamedTuple):
    cause: str
    remedy: str


def find_confirmed_blocks(campaign: Campaign, report: SiteReport) -> BitMap:
    """Return the accepted blocks, and DOCUMENTS_BLOCK, whose copies `report.site` has checked."""
    if (data := report.unconfirmed_blocks.get(campaign.name)) is None:
        return BitMap()
    # The site cannot have checked what it did not know that it holds.
    unknown_blocks = BitMap(record.block for record in campaign.list_changed_records(report.ledger_sequence))
    blocks = campaign.held_blocks.get(report.site, BitMap()) | BitMap([DOCUMENTS_BLOCK])
    return blocks - unknown_blocks - BitMap.deserialize(data)


def count_dependent_blocks(
    ledger: Ledger, site: str, other_reports: Collection[SiteReport], replica_count: int
) -> int:
    """Count the blocks of `site` that fewer than `replica_count` of the fresh `other_reports` confirm.

    Each campaign's documents count as one block, which may be at fewer sites if there are no more.
    """
    block_count, document_site_count = 0, max(1, min(replica_count, len(other_reports)))
    for campaign in ledger.campaigns.values():
        replicas = [find_confirmed_blocks(campaign, report) for report in other_reports]
        held_blocks = campaign.held_blocks.get(site, BitMap())
        block_count += len(held_blocks - _select_replicated_blocks(replicas, replica_count))
        block_count += sum(DOCUMENTS_BLOCK in blocks for blocks in replicas) < document_site_count
    return block_count


def find_short_blocks(campaign: Campaign, reports: Reports, sites: Mapping[str, SiteStatus]) -> BitMap:
    """Return the accepted blocks that `status` shows as short of copies."""
    uncounted_sites = _list_uncounted_sites(campaign, sites)
    replicas = (
        _find_displayed_blocks(campaign, reports, site)
        for site in campaign.held_blocks
        if site not in uncounted_sites
    )
    return campaign.accepted_blocks - _select_replicated_blocks(replicas, campaign.spec.required_site_count)


def _find_displayed_blocks(campaign: Campaign, reports: Reports, site: str) -> BitMap:
    """New blocks and elections start checks all the time, so wait until the site reports one as pending."""
    if site in reports and ((report := reports[site].report).repair_block_count or report.is_rejoining):
        return find_confirmed_blocks(campaign, report)
    return campaign.held_blocks[site] - _get_missing_blocks(campaign, reports, site)


def find_underreplicated_blocks(
    campaign: Campaign, excluded_sites: Collection[str], reports: Reports, replica_count: int | None = None
) -> BitMap:
    """Return the accepted blocks that are known to lack `replica_count` replicas outside `excluded_sites`.

    The default is the campaign's `required_site_count`. Other blocks may lack them too.
    """
    replicas = (
        held_blocks - _get_missing_blocks(campaign, reports, site)
        for site, held_blocks in campaign.held_blocks.items()
        if site not in excluded_sites
    )
    replica_count = replica_count or campaign.spec.required_site_count
    return campaign.accepted_blocks - _select_replicated_blocks(replicas, replica_count)


def _select_replicated_blocks(replicas: Iterable[BitMap], replica_count: int) -> BitMap:
    """Return the blocks that are in at least `replica_count` of `replicas`."""
    levels = [BitMap() for _ in range(replica_count)]  # Over 0, 1, ...
    for blocks in replicas:
        carried_blocks = blocks
        for index, level in enumerate(levels):
            levels[index], carried_blocks = level | carried_blocks, level & carried_blocks
    return levels[-1]


def _get_missing_blocks(campaign: Campaign, reports: Reports, site: str) -> BitMap:
    data = reports[site].report.missing_blocks.get(campaign.name) if site in reports else None
    return BitMap.deserialize(data) if data else BitMap()


def find_unavailable_blocks(campaign: Campaign, excluded_sites: Collection[str], reports: Reports) -> BitMap:
    blocks = find_underreplicated_blocks(campaign, excluded_sites, reports, replica_count=1)
    for site, aged in reports.items():
        if site not in excluded_sites and (data := aged.report.degraded_blocks.get(campaign.name)):
            blocks -= BitMap.deserialize(data)
    return blocks


def list_degraded_release_sites(campaign: Campaign, status: Status, reports: Reports) -> list[str]:
    """Return the sites that lack stores because one is down, if every accepted block then has two sites.

    R10: such a site keeps the release's documents in its log, and counts for the blocks that it holds.
    """
    sites = [
        name
        for name, site in status.sites.items()
        if site.store_count
        and not (site.stale or site.has_enough_stores)
        and reports[name].report.capacity.has_down_store
    ]
    if sites and (holder_count := campaign.spec.required_site_count - len(status.list_writable_sites())) > 0:
        other_sites = status.sites.keys() - sites
        if find_underreplicated_blocks(campaign, other_sites, {}, replica_count=holder_count):
            return []
    return sites


def _has_too_few_stores(aged: AgedReport) -> bool:
    return aged.report.capacity.store_count < aged.report.capacity.pack_copies


def format_campaign(campaign: Campaign) -> str:
    return f"{'release' if campaign.header.release else 'campaign'} {campaign.name}"


def _list_uncounted_sites(campaign: Campaign, sites: Mapping[str, SiteStatus]) -> list[str]:
    # Before a fence, silence matters only for a release: publication itself checks the copies (R10).
    is_published = campaign.header.release is not None
    return [name for name, site in sites.items() if site.fenced or (site.stale and is_published)]


def describe_shortage(
    campaign: Campaign, reports: Reports, sites: Mapping[str, SiteStatus]
) -> Iterator[Problem]:
    sites = {name: site for name, site in sites.items() if site.membership == "member"}
    excluded = _list_uncounted_sites(campaign, sites)
    # Any other site describes its pending checks itself.
    excluded += [name for name in sites if reports[name].report.is_rejoining and name not in excluded]
    if not (blocks := find_underreplicated_blocks(campaign, excluded, reports)):
        return
    outages = [
        _describe_outage(name, site, reports[name])
        for name, site in sites.items()
        if name in excluded
        or blocks.intersect(_get_missing_blocks(campaign, reports, name))
        or (_has_too_few_stores(reports[name]) and blocks - campaign.held_blocks[name])
    ]
    if not (outage_count := len(outages)):  # A rebuilt site is in service before its copies are restored.
        outages = [_Outage("a site has lost its copies", "check the sites' stores and links")]
    remedy = " and ".join(outage.remedy for outage in outages)
    awaits_fence = any(not (sites[name].fenced or sites[name].drain) for name in excluded)
    unavailable_blocks = find_unavailable_blocks(campaign, excluded, reports)
    # A site reports each loss that it can prove. No proof is possible while a fenced holder stays away.
    may_be_lost = any(
        site.fenced and unavailable_blocks.intersect(campaign.held_blocks[name])
        for name, site in sites.items()
    )
    if unavailable_blocks:
        remedy += f"; {len(unavailable_blocks):,} of the blocks are at no available site"
        remedy += ", and may need a backup" if may_be_lost else ""
    elif (
        len(sites) - outage_count >= campaign.spec.required_site_count
        and not awaits_fence
        and _can_take_copies(campaign, blocks, sites)
    ):
        remedy = f"wait while the other sites copy the blocks, or {remedy}"
    yield Problem(
        ProblemKind.LOST_FILE if may_be_lost else ProblemKind.MISSING_COPIES,
        f"{format_campaign(campaign)} is short of copies: {len(blocks):,} of "
        f"{len(campaign.accepted_blocks):,} accepted block(s) are at fewer than "
        f"{campaign.spec.required_site_count} available sites, "
        f"because {' and '.join(outage.cause for outage in outages)}",
        remedy,
    )


def _can_take_copies(campaign: Campaign, blocks: BitMap, sites: Mapping[str, SiteStatus]) -> bool:
    """Whether each of `blocks` is missing at some site that is in service and has enough stores."""
    remaining = BitMap(blocks)
    for name, site in sites.items():
        if site.has_enough_stores and not (site.stale or site.fenced):
            remaining &= campaign.held_blocks[name]
    return not remaining


def _describe_outage(name: str, site: SiteStatus, aged: AgedReport) -> _Outage:
    if site.fenced:
        return _Outage(f"{name} is fenced", f"return {name} to service")
    if site.stale:
        return _Outage(f"{name} is silent", f"reconnect {name} or run `skyledger site fence {name}`")
    if aged.report.is_rejoining:
        return _Outage(f"{name} was restored, and has not checked its copies", f"let {name} rejoin")
    if _has_too_few_stores(aged):
        cause = f"{name} has {site.store_count} writable store(s)"
        return _Outage(cause, f"start, replace or free space on the stores of {name}")
    return _Outage(f"{name} cannot repair its copies", f"check the stores and links of {name}")
