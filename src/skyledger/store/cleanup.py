"""Deletes what the facts of the ledger's current history allow, and nothing else (R8, R22)."""

import asyncio
import contextlib
import logging
from itertools import islice

from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import RpcError
from skyledger.protocol.storage import CONFIRM_HISTORY, BlockKey, LedgerPosition, RetentionUpdate
from skyledger.protocol.store import PACK_KINDS
from skyledger.store.concurrency import split_batches
from skyledger.store.inventory import Inventory
from skyledger.store.pack_lists import PackLists
from skyledger.store.receiver import FileReceiver
from skyledger.system.clock import wait_for_event
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

CLEANUP_INTERVAL_S = 1.0
DELETE_BATCH_BLOCKS = 8
LISTING_INTERVAL_S = 60.0
LISTING_PAUSE_S = 0.2  # After each block.
SWEEP_INTERVAL_S = 10.0
SWEEP_PAUSE_S = 0.02  # After each manifest.
MAX_RETRIED_BLOCKS = 256  # In each `SWEEP_INTERVAL_S`.
FAILED_SWEEP_PAUSE_S = 1.0  # A search for an absent manifest involves every store of the site.
CONFIRMATION_TIMEOUT_S = 3.0


class Cleaner:
    def __init__(
        self, inventory: Inventory, receiver: FileReceiver, pack_lists: PackLists, leader: LeaderClient
    ) -> None:
        self._leader = leader
        self._inventory = inventory
        self._receiver = receiver
        self._pack_lists = pack_lists
        self._changed_blocks: dict[BlockKey, None] = {}
        self._recent_blocks: dict[BlockKey, None] = {}  # For `run_listings`.
        # The superseded campaigns whose blocks are not yet in `_changed_blocks`.
        self._superseded_campaigns: set[str] = set()
        self._has_changes = asyncio.Event()
        self._is_deleting = False
        self._reload_count = 0
        self.failure: str | None = None  # Set while a block's cleanup fails repeatedly.

    def apply_update(self, update: RetentionUpdate) -> None:
        """Refuse files at once. Deletion follows in the background, so that it never delays a heartbeat."""
        if update.replaces_facts:
            if self._is_deleting:  # Its files must stay refused, and the repair must follow their deletion.
                return
            logger.info("loading the ledger's facts again, because the leader does not know their history")
            self._reload_count += 1
            self._inventory.retention.clear()
            self._inventory.pending_deletions.clear()
            self._inventory.request_repair()
        self._inventory.retention.apply_update(update)
        blocks = [(retention.campaign, retention.block) for retention in update.blocks]
        self._superseded_campaigns.update(summary.campaign for summary in update.superseded_campaigns)
        if blocks or update.superseded_campaigns or self._inventory.pending_deletions:
            self._schedule_changed_blocks(blocks)

    def _schedule_changed_blocks(self, blocks: list[BlockKey]) -> None:
        self._schedule_cleanup(blocks)
        if self._inventory.is_site_wide:
            self._recent_blocks.update(dict.fromkeys(filter(self._inventory.maintains_block, blocks)))

    def _schedule_cleanup(self, blocks: list[BlockKey]) -> None:
        self._inventory.schedule_sweeps(blocks)
        self._changed_blocks.update(dict.fromkeys(filter(self._inventory.maintains_block, blocks)))
        self._has_changes.set()

    async def run_deletions(self) -> None:
        while True:
            await wait_for_event(self._has_changes, CLEANUP_INTERVAL_S)
            with contextlib.suppress(OSError):  # The campaigns stay queued.
                await self._schedule_superseded_blocks()
            for blocks in split_batches(list(self._changed_blocks), DELETE_BATCH_BLOCKS):
                await gather_results(map(self._find_refused_files, blocks))
                if not await self._delete_pending_files(self._inventory.deletion_batch_size):
                    break
            else:
                await self._delete_pending_files(1)
            await self._receiver.discard_stale_files()
            await self._receiver.probe_disk()

    async def _schedule_superseded_blocks(self) -> None:
        if campaigns := self._superseded_campaigns.copy():
            blocks = await self._inventory.list_blocks()
            self._schedule_changed_blocks([block for block in blocks if block[0] in campaigns])
            self._superseded_campaigns -= campaigns

    async def _delete_pending_files(self, min_file_count: int) -> bool:
        """Return False if no leader confirms that the ledger still has this store's facts.

        Each confirmation follows the selection of its batch, so no file of a later history is among it.
        """
        inventory = self._inventory
        while len(inventory.pending_deletions) >= min_file_count:
            files = list(islice(inventory.pending_deletions, inventory.deletion_batch_size))
            if not await self._confirm_history():
                return False
            self._is_deleting = True
            try:
                await inventory.delete_files(files, self._confirm_history)
            finally:
                self._is_deleting = False
        return True

    async def _confirm_history(self) -> bool:
        table, reload_count = self._inventory.retention, self._reload_count
        position = LedgerPosition(table.ledger_sequence, table.history_token)
        try:
            is_current = await self._leader.call(CONFIRM_HISTORY, position, timeout_s=CONFIRMATION_TIMEOUT_S)
        except RpcError as error:
            logger.debug("cannot delete files yet: %s", error)
            return False
        return is_current and reload_count == self._reload_count

    async def _find_refused_files(self, block: BlockKey) -> None:
        del self._changed_blocks[block]
        try:
            self._inventory.schedule_deletions(await self._inventory.list_files(block))
        except OSError as error:
            self._inventory.cleanup_failures[block] = str(error)

    async def run_retries(self) -> None:
        """Repeat failed listings and deletions, the oldest first."""
        failures = self._inventory.cleanup_failures
        blocks: list[BlockKey] = []
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_S)
            previous_failure, self.failure = self.failure, None
            if block := next(filter(failures.__contains__, blocks), None):
                self.failure = f"cannot clean up block {block[1]} of {block[0]}: {failures[block]}"
                if previous_failure is None:
                    logger.warning("%s", self.failure)
            if blocks := list(islice(failures, MAX_RETRIED_BLOCKS)):
                for block in blocks:
                    del failures[block]
                self._schedule_cleanup(blocks)

    async def run_listings(self) -> None:
        """R16.3: find the files that workers have written to site storage after their block's cleanup.

        Each changed block is listed once more (R21). The scrub finds any later write.
        """
        while True:
            blocks, self._recent_blocks = self._recent_blocks, {}
            await asyncio.sleep(LISTING_INTERVAL_S)
            for block in blocks:
                self._schedule_cleanup([block])
                await asyncio.sleep(LISTING_PAUSE_S)

    async def run_sweeps(self) -> None:
        """Delete the packs of duplicate and unreported completions from accepted blocks, and pruned files."""
        while True:
            await asyncio.sleep(SWEEP_INTERVAL_S)
            with contextlib.suppress(OSError, SkyledgerError):
                await self._inventory.retry_failed_reads(self._inventory.unreadable_files)
            for block in list(self._inventory.unswept_blocks):
                del self._inventory.unswept_blocks[block]
                try:
                    await self._sweep_block(block)
                except (OSError, RpcError) as error:
                    logger.debug("cannot sweep block %s yet: %s", block, error)
                    # A successor's manifest may have been deleted since the leader named it.
                    self._inventory.retention.evict_if_superseded(block)
                    self._inventory.schedule_sweeps([block])
                    await asyncio.sleep(FAILED_SWEEP_PAUSE_S)
                else:
                    self._inventory.retention.evict_if_superseded(block)

    async def _sweep_block(self, block: BlockKey) -> None:
        files, retention = await self._inventory.list_files(block), self._inventory.retention
        retained_files = retention.get_retained_files(block)
        # The block's retention may have been evicted while the block was queued.
        retention.request_if_evicted(block)
        if retained_files is None:
            return
        named_files = {manifest for manifest, _ in retained_files}
        if swept_files := [
            file for file in files if file.kind in PACK_KINDS or retention.is_pruned(block[0])
        ]:
            for manifest, kinds in retained_files:
                packs = await self._pack_lists.list_packs(manifest, at_any_site=True)
                named_files.update(pack for pack in packs if pack.kind in kinds)
            if retention.get_retained_files(block) != retained_files:
                self._inventory.schedule_sweeps([block])  # The table was cleared or updated meanwhile.
                return
            retention.refuse_unnamed_packs(block, (file for file in swept_files if file not in named_files))
            self._inventory.schedule_deletions(swept_files)
            await asyncio.sleep(SWEEP_PAUSE_S)
