"""R25: the conditions and effects of adding, rebuilding and retiring a site."""

from collections.abc import Iterable

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.replicas import find_underreplicated_blocks
from skyledger.ledger.state import Ledger
from skyledger.protocol.control import AddSite, AuditRecord, RebuildSite, RetireSite, SiteChange
from skyledger.protocol.ledger import CheckpointBlock, FormSite, Proposal, SiteModes, SiteRecord
from skyledger.protocol.records import REQUIRED_SITE_COUNT, BlockRecord, MoveReason, OwnershipEvent


def find_proposer_refusal(modes: SiteModes, proposal: Proposal) -> str | None:
    """R25.1: the machines of a rebuilt or retired site change nothing."""
    record = modes.get_record(proposal.site)
    may_act = isinstance(proposal.command, FormSite) or not record.awaits_formation
    if may_act and record.admits_incarnation(proposal.site_incarnation):
        return None
    return f"incarnation {proposal.site_incarnation} of {proposal.site} is not a member of the cluster"


def list_void_receipts(
    modes: SiteModes, campaign: Campaign, proposer: str, items: Iterable[CheckpointBlock]
) -> list[int]:
    """R25.1: return the unaccepted blocks whose receipts are from another incarnation of a second site."""
    return [
        item.seal.manifest.block
        for item in items
        if item.receipt.site != proposer
        and not modes.get_record(item.receipt.site).admits_incarnation(item.receipt.site_incarnation)
        and item.seal.manifest.block not in campaign.accepted_blocks
    ]


def is_applied(modes: SiteModes, change: SiteChange) -> bool:
    record = modes.get_record(change.site)
    return (record.incarnation, record.is_retired) == (change.incarnation, isinstance(change, RetireSite))


def find_refusal(ledger: Ledger, change: SiteChange) -> str | None:
    """Return why `change`, which is not yet applied, is void."""
    site, record = change.site, ledger.site_modes.get_record(change.site)
    # A new incarnation may skip those that a restore has removed from the ledger.
    is_new = change.incarnation > record.incarnation
    if not (change.incarnation == record.incarnation if isinstance(change, RetireSite) else is_new):
        return f"site {site} has changed meanwhile, and is now incarnation {record.incarnation}"
    match change:
        case RetireSite():
            return _find_retirement_refusal(ledger, site)
        case AddSite() if not record.is_retired and (record.incarnation or _has_results(ledger, site)):
            return f"site {site} is a member already; if it has lost its data, run `skyledger site rebuild`"
        case RebuildSite() if record.is_retired:
            return f"site {site} is retired; `skyledger site add {site}` returns it"
        case RebuildSite():
            return _find_rebuild_refusal(ledger, change)
    return None


def apply_change(ledger: Ledger, audit_record: AuditRecord, change: SiteChange) -> None:
    site, modes = change.site, ledger.site_modes
    is_retired = isinstance(change, RetireSite)

    def update_sites(sites: tuple[str, ...], *, includes_site: bool) -> tuple[str, ...]:
        return tuple(sorted({*sites, site} if includes_site else {*sites} - {site}))

    ledger.site_modes = SiteModes(
        # The new registry ends this fence by itself, with a `Rejoin`, which needs a campaign.
        silent=update_sites(modes.silent, includes_site=bool(ledger.campaigns) and not is_retired),
        fenced=update_sites(modes.fenced, includes_site=is_retired),
        drained=update_sites(modes.drained, includes_site=False),
        records=modes.records | {site: SiteRecord(change.incarnation, is_retired=is_retired)},
    )
    for campaign in ledger.campaigns.values():
        for record in [campaign.records[block] for block in campaign.held_blocks.get(site, ())]:
            holders = tuple(holder for holder in record.holders if holder != site)
            campaign.put_record(replace(record, holders=holders), ledger.sequence)
    for campaign in ledger.list_current_campaigns():
        campaign.append_action(audit_record, ledger.sequence)
        if blocks := _list_open_blocks(campaign, site):
            records = [BlockRecord(block, site, campaign.records[block].epoch + 1) for block in blocks]
            for record in records:
                campaign.put_record(record, ledger.sequence)
            event = OwnershipEvent(audit_record.time, MoveReason.LOSS, site, records, len(campaign.actions))
            campaign.append_event(event, ledger.sequence)


def record_formation(ledger: Ledger, site: str, token: str) -> str | None:
    """Return a refusal if other nodes have formed this incarnation, which two registries must not share."""
    modes, record = ledger.site_modes, ledger.site_modes.get_record(site)
    if record.awaits_formation:
        ledger.site_modes = replace(
            modes, records=modes.records | {site: replace(record, formation_token=token)}
        )
    elif record.formation_token != token:
        return f"incarnation {record.incarnation} of {site} has already formed on other directories"
    return None


def _find_rebuild_refusal(ledger: Ledger, change: RebuildSite) -> str | None:
    """The ledger knows only who has stored a block, so `site rebuild` also asks those sites."""
    site, fenced_sites = change.site, ledger.site_modes.all_fenced
    if site not in fenced_sites and _count_open_blocks(ledger, site):
        return _describe_missing_fence(site)
    lost_count = sum(
        len(
            each.held_blocks.get(site, BitMap())
            & find_underreplicated_blocks(each, {site, *fenced_sites}, {}, replica_count=1)
        )
        for each in ledger.campaigns.values()
    )
    return describe_lost_blocks(site, lost_count) if lost_count > change.lost_block_count else None


def describe_lost_blocks(site: str, block_count: int) -> str:
    return (
        f"{block_count:,} accepted block(s) or documents of {site} are confirmed by no other site without a "
        f"fence. Return their other holders to service, restore {site} from a backup, or confirm that they "
        f"may be lost with --confirm-lost-blocks {block_count}"
    )


def _find_retirement_refusal(ledger: Ledger, site: str) -> str | None:
    if ledger.campaigns and site not in ledger.out_of_service_sites:
        return (
            f"site {site} is in service; drain it, or run `skyledger site fence {site} --yes` if it is gone"
        )
    if count := _count_open_blocks(ledger, site):
        return f"site {site} still owns {count:,} unaccepted block(s)"
    if count := _count_dependent_blocks(ledger, site):
        return f"{count:,} accepted block(s) of {site} are not yet at {REQUIRED_SITE_COUNT} other sites"
    return None


def _describe_missing_fence(site: str) -> str:
    return (
        f"site {site} is not fenced, and a rebuild revokes its unaccepted results; "
        f"`skyledger site fence {site}` shows that cost"
    )


def _count_dependent_blocks(ledger: Ledger, site: str) -> int:
    """Count the blocks of `site` that fewer than two other sites in service hold."""
    excluded_sites = {site, *ledger.out_of_service_sites}
    return sum(
        campaign.held_blocks.get(site, BitMap()).intersection_cardinality(
            find_underreplicated_blocks(campaign, excluded_sites, {}, REQUIRED_SITE_COUNT)
        )
        for campaign in ledger.campaigns.values()
    )


def _has_results(ledger: Ledger, site: str) -> bool:
    return any(campaign.held_blocks.get(site) for campaign in ledger.campaigns.values())


def _count_open_blocks(ledger: Ledger, site: str) -> int:
    return sum(len(_list_open_blocks(campaign, site)) for campaign in ledger.campaigns.values())


def _list_open_blocks(campaign: Campaign, site: str) -> list[int]:
    return [] if campaign.is_closed else campaign.list_unaccepted_blocks(site)
