"""Deletes what the ledger's facts allow, and nothing else (R8)."""

import asyncio
import contextlib
import logging

from skyledger.net.rpc import RpcError
from skyledger.protocol.storage import BlockKey, RetentionUpdate
from skyledger.protocol.store import PACK_KINDS
from skyledger.store.inventory import Inventory
from skyledger.store.pack_lists import PackLists
from skyledger.store.receiver import FileReceiver
from skyledger.system.clock import wait_for_event
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

CLEANUP_INTERVAL_S = 1.0
SWEEP_INTERVAL_S = 10.0
SWEEP_PAUSE_S = 0.02  # After each manifest.
FAILED_SWEEP_PAUSE_S = 1.0  # A search for an absent manifest involves every store of the site.


class Cleaner:
    def __init__(self, inventory: Inventory, receiver: FileReceiver, pack_lists: PackLists) -> None:
        self._inventory = inventory
        self._receiver = receiver
        self._pack_lists = pack_lists
        self._changed_blocks: dict[BlockKey, None] = {}
        self._has_changes = asyncio.Event()

    def apply_update(self, update: RetentionUpdate) -> None:
        """Refuse files at once. Deletion follows in the background, so that it never delays a heartbeat."""
        if not self._inventory.retention.apply_update(update):
            return
        blocks = [(facts.campaign, facts.block) for facts in update.blocks]
        if campaigns := {summary.campaign for summary in update.superseded_campaigns}:
            blocks += [block for block in self._inventory.list_blocks() if block[0] in campaigns]
        if blocks:
            self._inventory.schedule_sweeps(blocks)
            self._changed_blocks.update(dict.fromkeys(blocks))
            self._has_changes.set()

    async def run_deletions(self) -> None:
        while True:
            await wait_for_event(self._has_changes, CLEANUP_INTERVAL_S)
            blocks, self._changed_blocks = self._changed_blocks, {}
            await self._inventory.delete_refused(
                file for block in blocks for file in self._inventory.list_files(block)
            )
            await self._receiver.discard_stale_files()
            await self._receiver.probe_disk()

    async def run_sweeps(self) -> None:
        """Delete the packs of duplicate and unreported completions from accepted blocks."""
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_S)
            with contextlib.suppress(OSError, SkyledgerError):
                await self._inventory.retry_failed_reads(self._inventory.unreadable_files)
            for block in list(self._inventory.unswept_blocks):
                del self._inventory.unswept_blocks[block]
                try:
                    await self._sweep_block(block)
                except RpcError as error:
                    logger.debug("cannot sweep block %s yet: %s", block, error)
                    self._inventory.schedule_sweeps([block])
                    await asyncio.sleep(FAILED_SWEEP_PAUSE_S)
                else:
                    self._inventory.retention.evict_if_superseded(block)

    async def _sweep_block(self, block: BlockKey) -> None:
        manifest = self._inventory.retention.get_accepted_manifest(block)
        packs = [file for file in self._inventory.list_files(block) if file.kind in PACK_KINDS]
        self._inventory.retention.request_if_evicted(block)  # It may have been evicted while it was queued.
        if manifest is None or not packs:
            return
        named_packs = set(await self._pack_lists.list_packs(manifest, at_any_site=True))
        self._inventory.retention.refuse_unnamed_packs(pack for pack in packs if pack not in named_packs)
        await self._inventory.delete_refused(packs)
        await asyncio.sleep(SWEEP_PAUSE_S)
