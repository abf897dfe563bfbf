"""Which files the stores may delete (R8, R17.8). A file that is deletable once remains so."""

import itertools
from collections import defaultdict
from collections.abc import Iterator

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.repeats import get_first_block, keeps_repeated_packs
from skyledger.ledger.state import Ledger
from skyledger.protocol.files import FileKind
from skyledger.protocol.storage import CampaignRetention, RetainedFiles, Retention, RetentionUpdate
from skyledger.protocol.store import PACK_KINDS


def build_retention_update(ledger: Ledger, base_sequence: int) -> RetentionUpdate:
    campaigns = list(ledger.campaigns.values())
    # Pruning one campaign can release packs of those that were pruned before it.
    has_new_prune = any(campaign.prune_sequence > base_sequence for campaign in campaigns)
    summaries, retentions = [], list[Retention]()
    for campaign, successor in itertools.zip_longest(campaigns, campaigns[1:]):
        if not (campaign.is_closed and (successor or campaign.is_pruned)):
            retentions += _list_changed_retentions(ledger, campaign, base_sequence)
        # The action that closes a campaign raises its `work_sequence`.
        elif (has_new_prune and campaign.is_pruned) or (
            successor and max(successor.creation_sequence, campaign.work_sequence) > base_sequence
        ):
            summaries.append(describe_campaign_retention(campaign))
    return RetentionUpdate(ledger.sequence, retentions, tuple(summaries))


def _list_changed_retentions(ledger: Ledger, campaign: Campaign, base_sequence: int) -> Iterator[Retention]:
    changed = campaign.list_changed_records(base_sequence)
    blocks = {record.block for record in changed if record.seal or record.epoch > 1}
    # Accepting a block can release its inputs, and the block that it repeats.
    sources = set[int]().union(*(campaign.graph.inputs[block] for block in blocks))
    if campaign.repeating_stages:
        sources.update(filter(None, (get_first_block(campaign, block) for block in blocks)))
    for block in sorted(blocks | sources):
        retention = describe_retention(ledger, campaign, block)
        if block in blocks or retention.drops_intermediates:
            yield retention


def describe_retention(ledger: Ledger, campaign: Campaign, block: int) -> Retention:
    record = campaign.records[block]
    retained_files = _list_retained_files(campaign, block)
    if campaign.is_pruned:  # Until then, its own manifest names every pack that a successor can reuse.
        for successor in ledger.campaigns.values():
            for reusing_block in sorted(successor.reusing_blocks.get((campaign.name, block), ())):
                retained_files += _list_retained_files(successor, reusing_block)
    is_final = record.seal is not None or campaign.is_pruned
    return Retention(
        campaign.name,
        block,
        record.epoch,
        retained_files if is_final else None,
        not keeps_intermediates(campaign, block),
    )


def keeps_intermediates(campaign: Campaign, block: int) -> bool:
    """Whether the stores keep the block's INPUT and INTERMEDIATE packs, which its owner must then repair."""
    return (
        campaign.spec.policy.keep_intermediates
        or campaign.records[block].seal is None
        or bool(campaign.list_unaccepted_readers(block))
        or keeps_repeated_packs(campaign, block)
    )


def describe_campaign_retention(campaign: Campaign) -> CampaignRetention:
    """Summarize a closed campaign, in which each block is either accepted or revoked."""
    # Pruning a superseded campaign raises its epochs too, which must not revoke the reused packs.
    prune_increment = campaign.is_pruned and campaign.is_discarded
    blocks: defaultdict[int, list[int]] = defaultdict(list)
    for record in campaign.records.values():
        blocks[record.epoch - prune_increment].append(record.block)
    bitmaps = {epoch: BitMap(members, optimize=True).serialize() for epoch, members in blocks.items()}
    needs_sweeps = not campaign.is_cancelled
    drops_intermediates = needs_sweeps and not campaign.spec.policy.keep_intermediates
    return CampaignRetention(campaign.name, bitmaps, needs_sweeps, drops_intermediates, campaign.is_pruned)


def _list_retained_files(campaign: Campaign, block: int) -> list[RetainedFiles]:
    seal = campaign.records[block].seal
    return [(seal.manifest, (FileKind.PUBLISHED,) if campaign.is_pruned else PACK_KINDS)] if seal else []
