"""Which files a store refuses and deletes (R8).

Open campaigns and the latest have an entry for each block. Any other has a summary, and a block of it
gets its entry again, on request, for the duration of one sweep.
"""

import itertools
from collections.abc import Iterable

from cachetools import LRUCache
from pyroaring import BitMap

from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import (
    MAX_REQUESTED_BLOCKS,
    BlockKey,
    CampaignRetention,
    RetainedFiles,
    Retention,
    RetentionUpdate,
)

MAX_UNNAMED_PACKS = 200_000
_DROPPED_KINDS = (FileKind.INPUT, FileKind.INTERMEDIATE)


class _SupersededCampaign:
    def __init__(self, retention: CampaignRetention) -> None:
        self.needs_sweeps = retention.needs_sweeps
        self.is_pruned = retention.is_pruned
        self._name = retention.campaign
        self._drops_intermediates = retention.drops_intermediates
        self._blocks = {epoch: BitMap.deserialize(data) for epoch, data in retention.blocks_by_epoch.items()}
        self._block_count = sum(map(len, self._blocks.values()))

    def describe_block(self, block: int) -> Retention | None:
        """Return the retention of `block` without its `retained_files`."""
        if not 0 <= block < self._block_count:
            return None
        epoch = next(epoch for epoch, blocks in self._blocks.items() if block in blocks)
        return Retention(self._name, block, epoch, None, self._drops_intermediates)


class RetentionTable:
    def __init__(self) -> None:
        self.clear()

    def clear(self) -> None:
        self.ledger_sequence = self.history_token = 0
        self.is_loaded = False
        self._blocks: dict[BlockKey, Retention] = {}
        # A forgotten pack is accepted if it arrives again, and then deleted by another sweep.
        self._unnamed_packs: LRUCache[BlockKey, set[FileRef]] = LRUCache(
            MAX_UNNAMED_PACKS, lambda packs: min(len(packs), MAX_UNNAMED_PACKS)
        )
        self._superseded_campaigns: dict[str, _SupersededCampaign] = {}
        self._requested_blocks: dict[BlockKey, None] = {}

    def apply_update(self, update: RetentionUpdate) -> None:
        self.is_loaded = True
        self.ledger_sequence, self.history_token = update.ledger_sequence, update.history_token
        for summary in update.superseded_campaigns:
            self._superseded_campaigns[summary.campaign] = _SupersededCampaign(summary)
        if update.superseded_campaigns:
            for block in list(self._blocks):
                self.evict_if_superseded(block)
        for retention in update.blocks:
            self._blocks[retention.campaign, retention.block] = retention
            self._requested_blocks.pop((retention.campaign, retention.block), None)

    def evict_if_superseded(self, block: BlockKey) -> None:
        if block[0] in self._superseded_campaigns:
            self._blocks.pop(block, None)
            self._unnamed_packs.pop(block, None)

    def request_if_evicted(self, block: BlockKey) -> None:
        """Make a heartbeat ask for the `retained_files` of `block`, if only a summary covers it."""
        campaign = self._superseded_campaigns.get(block[0])
        if campaign and campaign.needs_sweeps and block not in self._blocks and self._get_retention(block):
            self._requested_blocks[block] = None

    def list_requested_blocks(self) -> tuple[BlockKey, ...]:
        return tuple(itertools.islice(self._requested_blocks, MAX_REQUESTED_BLOCKS))

    def refuse_unnamed_packs(self, block: BlockKey, packs: Iterable[FileRef]) -> None:
        """Record packs that are not among the `retained_files` of `block`."""
        if unnamed_packs := {*self._unnamed_packs.get(block, ()), *packs}:
            self._unnamed_packs[block] = unnamed_packs

    def get_retained_files(self, block: BlockKey) -> list[RetainedFiles] | None:
        retention = self._blocks.get(block)
        return retention.retained_files if retention else None

    def is_pruned(self, campaign: str) -> bool:
        return campaign in self._superseded_campaigns and self._superseded_campaigns[campaign].is_pruned

    def is_revoked(self, file: FileRef) -> bool:
        retention = self._get_retention((file.campaign, file.block))
        return retention is not None and file.epoch < retention.epoch

    def is_refused(self, file: FileRef) -> bool:
        block = file.campaign, file.block
        retention = self._get_retention(block)
        is_dropped = retention is not None and retention.drops_intermediates and file.kind in _DROPPED_KINDS
        return is_dropped or self.is_revoked(file) or file in self._unnamed_packs.get(block, ())

    def _get_retention(self, block: BlockKey) -> Retention | None:
        campaign = self._superseded_campaigns.get(block[0])
        return campaign.describe_block(block[1]) if campaign else self._blocks.get(block)
