"""Restores the copies of what this site holds, after a store was restarted, damaged or lost (R2, R6)."""

import asyncio
import logging
from collections.abc import Iterable

from skyledger.protocol.files import Seal
from skyledger.protocol.ledger import Reassign, Receipt
from skyledger.protocol.records import MoveReason
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, Purpose
from skyledger.protocol.store import PACK_KINDS
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockSealed, Entry, StoresAudited, decode_completion
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.replication import BlockReplicator
from skyledger.registry.leader.stores import StoreMonitor

logger = logging.getLogger(__name__)

AUDIT_INTERVAL_S = 1.0
AUDIT_CONCURRENCY = 32
READ_BATCH_BYTES = 8 << 20
LOCAL_FETCH_OPTIONS = FetchOptions((), Purpose.REPAIR)
SETTLED = (Availability.HELD, Availability.LOST)


class Repairer:
    def __init__(
        self, context: LeaderContext, link: LedgerLink, replicator: BlockReplicator, monitor: StoreMonitor
    ) -> None:
        self._context = context
        self._link = link
        self._replicator = replicator
        self._monitor = monitor
        self._audit_tokens = context.machine.audited_tokens
        self._unaudited: dict[tuple[SiteCampaign, int], int] = {}  # The log index at which each was added.
        # An earlier leader may have seen a store change.
        self._has_store_changed = bool(context.machine.audited_tokens)
        self.suspect_blocks: set[int] = set()  # Of the latest campaign: a read or a handoff of them failed.
        context.start_task(repeat_step, self._check_replicas, None, AUDIT_INTERVAL_S)
        context.start_task(repeat_step, self._repair_suspect_blocks)
        context.machine.observers.append(self._observe_entry)
        # The previous leader's list of unaudited blocks is lost.
        if campaign := context.machine.latest_campaign:
            self._schedule_audit(campaign, campaign.ledger.records)

    def _observe_entry(self, entry: Entry) -> None:
        """An audit misses the files that were stored before it and are registered after it."""
        if self._has_store_changed and isinstance(entry, BlockSealed | Receipt):
            manifest = entry.seal.manifest
            self._schedule_audit(self._context.get_campaign(manifest.campaign), [manifest.block])

    def _schedule_audit(self, campaign: SiteCampaign, blocks: Iterable[int]) -> None:
        self._unaudited |= {(campaign, block): self._context.group.applied_index for block in blocks}

    async def _repair_suspect_blocks(self) -> None:
        for block in sorted(self.suspect_blocks):
            campaign = self._context.get_campaign(None)
            # A cancelled campaign's handoff or repair may end after the next submission.
            is_obsolete = block not in campaign.ledger.records
            if is_obsolete or await self._repair_block(campaign, block) <= Availability.DEGRADED:
                self.suspect_blocks.discard(block)

    async def _check_replicas(self) -> None:
        machine, tokens = self._context.machine, self._monitor.get_contents_tokens()
        if tokens == machine.audited_tokens and not self._unaudited:
            return
        campaigns = list(machine.campaigns.values())
        if tokens != self._audit_tokens:
            self._has_store_changed |= not self._audit_tokens.items() <= tokens.items()
            self._audit_tokens = tokens
            for campaign in campaigns:
                self._schedule_audit(campaign, campaign.ledger.records)
        documents = [document for campaign in campaigns for document in campaign.ledger.list_documents()]
        has_documents = all(
            result in SETTLED for result in await self._replicator.replicate_documents(documents)
        )
        pending = iter(list(self._unaudited.items()))

        async def audit_blocks() -> None:
            for key, log_index in pending:
                if await self._repair_block(*key) in SETTLED and self._unaudited[key] == log_index:
                    del self._unaudited[key]

        await asyncio.wait([self._context.start_task(audit_blocks) for _ in range(AUDIT_CONCURRENCY)])
        if has_documents and not self._unaudited and tokens != machine.audited_tokens:
            await self._context.commit_entry(StoresAudited(tokens))

    async def _repair_block(self, campaign: SiteCampaign, block: int) -> Availability:
        record, receipt = campaign.ledger.records[block], campaign.facts.receipts.get(block)
        has_readers = bool(campaign.ledger.list_unaccepted_readers(block))
        if block in campaign.progress:
            return await self._repair_unaccepted_block(campaign, block)
        if record.seal is not None and record.owner == campaign.site:
            availability = await self._replicator.replicate_block(
                campaign, record.seal, Purpose.REPAIR, with_inputs=has_readers
            )
            if campaign.policy.keep_intermediates and await self._repair_packs(record.seal) not in SETTLED:
                return max(availability, Availability.DEGRADED)
            return availability
        if receipt is not None and not campaign.ledger.is_revoked(receipt.seal.manifest):
            with_inputs = has_readers and receipt.has_inputs
            return await self._replicator.replicate_block(
                campaign, receipt.seal, Purpose.REPAIR, with_inputs=with_inputs
            )
        return Availability.HELD

    async def _repair_unaccepted_block(self, campaign: SiteCampaign, block: int) -> Availability:
        """Repair the block from this site's copies, or have it redone if a file has no copy left."""
        move, seal = campaign.describe_move(block, campaign.site), campaign.get_local_seal(block)
        availability = await (
            self._repair_packs(seal) if seal else self._repair_unsealed_packs(campaign, block)
        )
        if availability == Availability.LOST and campaign.is_assigned(block, move.expected_epoch):
            logger.warning("block %d lost every copy of a file and will be redone", block)
            await self._link.propose_command(Reassign(campaign.name, MoveReason.LOSS, campaign.site, [move]))
        # A checkpoint in flight may still accept a lost block, whose files must then come from its holder.
        return min(availability, Availability.UNREACHABLE)

    async def _repair_packs(self, seal: Seal) -> Availability:
        return max(
            await self._context.stores.ensure_block_replicas(
                [BlockFiles(seal.manifest, PACK_KINDS, LOCAL_FETCH_OPTIONS)]
            )
        )

    async def _repair_unsealed_packs(self, campaign: SiteCampaign, block: int) -> Availability:
        log_indexes = [rows.log_index for rows in campaign.progress[block].rows]
        packs = []
        while log_indexes:
            entries = await self._context.group.read_entries(log_indexes, READ_BATCH_BYTES)
            packs += [pack for data in entries for pack in decode_completion(data).packs]
            del log_indexes[: len(entries)]
        return max(
            await self._context.stores.ensure_replicas(packs, LOCAL_FETCH_OPTIONS), default=Availability.HELD
        )
