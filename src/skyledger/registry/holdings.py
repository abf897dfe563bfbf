"""What a site must hold, with `pack_copies` copies of each file (R2, R6, R17.8).

It derives from the site's copy of the ledger, its done jobs and its receipts, never from the stores.
"""

from typing import NamedTuple

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.retention import keeps_intermediates
from skyledger.ledger.state import Ledger
from skyledger.protocol.files import FileKind, Seal
from skyledger.protocol.sites import DOCUMENTS_BLOCK, Offer
from skyledger.protocol.storage import BlockFiles, FetchOptions, Purpose
from skyledger.protocol.store import PACK_KINDS
from skyledger.registry.block_states import STATES_WITH_RESULTS
from skyledger.registry.campaign import SiteCampaign

LOCAL_FETCH_OPTIONS = FetchOptions((), Purpose.REPAIR)


class BlockHoldings(NamedTuple):
    result_epoch: int | None = None  # Set if the site has unaccepted done jobs, whose packs it must hold.
    replica: Offer | None = None  # The files that R6 requires at two sites, if this site is one of them.
    intermediates: tuple[BlockFiles, ...] = ()  # Kept outputs, which no other site has to hold.


def describe_holdings(ledger: Ledger, campaign: SiteCampaign, block: int) -> BlockHoldings:
    if campaign.get_block_state(block) in STATES_WITH_RESULTS:
        return BlockHoldings(result_epoch=campaign.ledger.records[block].epoch)
    return BlockHoldings(None, _find_replica(campaign, block), _list_intermediates(ledger, campaign, block))


def select_blocks_with_results(campaign: SiteCampaign, blocks: BitMap) -> BitMap:
    candidates = blocks & campaign.ledger.unaccepted_blocks[campaign.site]
    return BitMap([block for block in candidates if campaign.get_block_state(block) in STATES_WITH_RESULTS])


def find_required_blocks(ledger: Ledger, campaign: SiteCampaign) -> BitMap:
    """Return DOCUMENTS_BLOCK and each block with `BlockHoldings`, without visiting every record."""
    blocks = select_blocks_with_results(campaign, BitMap(campaign.progress.keys()))
    blocks |= campaign.ledger.held_blocks[campaign.site]
    candidates = BitMap(campaign.state.receipts.keys())
    if campaign.ledger.is_discarded:  # Its receipts are revoked, but a successor may have reused a pack.
        origins = (origin for successor in ledger.campaigns.values() for origin in successor.reusing_blocks)
        candidates = BitMap([block for name, block in origins if name == campaign.name])
    blocks.update([block for block in candidates - blocks if any(describe_holdings(ledger, campaign, block))])
    blocks.add(DOCUMENTS_BLOCK)
    return blocks


def _find_replica(campaign: SiteCampaign, block: int) -> Offer | None:
    """The ledger's `holders` bind a site without a receipt too, which a restored backup may lack."""
    record, receipt = campaign.ledger.records[block], campaign.state.receipts.get(block)
    with_inputs = bool(campaign.ledger.list_unaccepted_readers(block))
    if record.seal and campaign.site in record.holders:
        return Offer(record.seal, with_inputs)
    if receipt is None or campaign.ledger.is_revoked(receipt.seal.manifest):
        return None
    if record.seal and record.seal.manifest != receipt.seal.manifest:
        return None
    return Offer(receipt.seal, with_inputs and receipt.has_inputs)


def _list_intermediates(ledger: Ledger, campaign: SiteCampaign, block: int) -> tuple[BlockFiles, ...]:
    """An INTERMEDIATE pack stays at the site that wrote it, whichever site reuses it."""
    if campaign.ledger.records[block].owner != campaign.site:
        return ()
    if not campaign.ledger.is_pruned:
        if (seal := _get_seal_with_intermediates(campaign.ledger, block)) is None:
            return ()
        origins = frozenset(
            (name, source_block)
            for name, source_block in seal.reused_blocks
            if ledger.campaigns[name].records[source_block].owner != campaign.site
        )
        files = BlockFiles(
            seal.manifest, PACK_KINDS, LOCAL_FETCH_OPTIONS, ignores_losses=True, remote_origins=origins
        )
        return (files,)
    origin = campaign.name, block
    return tuple(
        BlockFiles(seal.manifest, (FileKind.INTERMEDIATE,), LOCAL_FETCH_OPTIONS, origin, ignores_losses=True)
        for successor in ledger.campaigns.values()
        for reusing_block in sorted(successor.reusing_blocks.get(origin, ()))
        if successor.records[reusing_block].owner != campaign.site
        and (seal := _get_seal_with_intermediates(successor, reusing_block))
    )


def _get_seal_with_intermediates(campaign: Campaign, block: int) -> Seal | None:
    is_kept = keeps_intermediates(campaign, block) and not campaign.is_pruned
    return campaign.records[block].seal if is_kept else None
