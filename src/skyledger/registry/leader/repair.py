"""Restores the copies of what this site holds, after a store was restarted, damaged or lost (R2, R6)."""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Iterable, Iterator

from pyroaring import BitMap

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.replicas import find_underreplicated_blocks, format_campaign
from skyledger.protocol.files import FileKind, FileRef, Seal
from skyledger.protocol.ledger import Reassign, Receipt
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import MoveReason
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, Purpose
from skyledger.protocol.store import PACK_KINDS
from skyledger.registry.block_states import STATES_WITH_RESULTS
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockSealed, Entry, StoresAudited, decode_completion
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.replication import BlockReplicator, describe_loss
from skyledger.registry.leader.stores import StoreMonitor, format_stores
from skyledger.system.clock import get_time
from skyledger.system.events import EventSource

logger = logging.getLogger(__name__)

AUDIT_INTERVAL_S = 1.0
AUDIT_CONCURRENCY = 32
LOST_FILE_RETRY_S = 30.0
REPORT_AUDIT_AFTER_S = 5.0  # A shorter audit, as after a restart of a small site, is no problem.
READ_BATCH_BYTES = 8 << 20
BATCH_SIZE = 1024  # One-slot workers leave an entry for each job, which must not block the event loop.
LOCAL_FETCH_OPTIONS = FetchOptions((), Purpose.REPAIR)
SETTLED = (Availability.HELD, Availability.LOST)


class Repairer:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        replicator: BlockReplicator,
        monitor: StoreMonitor,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._replicator = replicator
        self._monitor = monitor
        self._audit_tokens = context.machine.audited_tokens
        self._unaudited: dict[tuple[SiteCampaign, int], int] = {}  # The log index at which each was added.
        self._tokens_changed_at = self._retried_at = 0.0
        # By campaign: the blocks that the audit has not reached since the tokens changed.
        self._unchecked_blocks: defaultdict[SiteCampaign, BitMap] = defaultdict(BitMap)
        # By campaign: the blocks whose last repair failed. Other sites do not count these copies.
        self._missing_blocks: defaultdict[SiteCampaign, BitMap] = defaultdict(BitMap)
        self._lost_documents: list[FileRef] = []
        self._is_settled = True  # The last audit found every file held or lost.
        # An earlier leader may have seen a store change.
        self._has_store_changed = bool(context.machine.audited_tokens)
        self._unreadable_blocks: set[tuple[str, int]] = set()  # With the campaign's name.
        self.readability_changed: EventSource[str, int, bool] = EventSource()  # Campaign, block, is_readable.
        self._repair_requested: EventSource[()] = EventSource()
        self._audit_requested: EventSource[()] = EventSource()
        context.problem_sources += [self._describe_lost_documents, self._describe_pending_audit]

    def start(self) -> None:
        context, audit_events = self._context, (self._audit_requested, self._monitor.contents_changed)
        context.observe_entries(self._observe_entry)
        # The previous leader's list of unaudited blocks is lost.
        if campaign := context.machine.latest_campaign:
            self._schedule_audit(campaign, campaign.ledger.records)
        context.run_on_events(self._run_audit, *audit_events, min_interval_s=AUDIT_INTERVAL_S)
        context.run_on_events(
            self.repair_unreadable_blocks, self._repair_requested, min_interval_s=RETRY_INTERVAL_S
        )

    def request_repair(self, campaign: str, block: int) -> None:
        """Call after a read or a handoff of `block` has failed."""
        self._unreadable_blocks.add((campaign, block))
        self.readability_changed.emit(campaign, block, False)
        self._repair_requested.emit()

    def find_blocks_to_copy(self, campaign: SiteCampaign) -> BitMap:
        """Return the accepted blocks that every site which does not hold them should fetch."""
        excluded_sites = self._context.machine.ledger.out_of_service_sites
        return find_underreplicated_blocks(campaign.ledger, excluded_sites, self._peers.get_reports())

    def count_pending_blocks(self) -> int:
        """Count the accepted blocks whose copies at this site are unchecked or missing."""
        return sum(
            self._unchecked_blocks[campaign].union_cardinality(self._missing_blocks.get(campaign, BitMap()))
            for campaign in self._context.machine.campaigns.values()
        )

    def serialize_missing_blocks(self) -> dict[str, bytes]:
        return {
            campaign.name: blocks.serialize() for campaign, blocks in self._missing_blocks.items() if blocks
        }

    def _describe_lost_documents(self) -> Iterator[Problem]:
        for document in self._lost_documents:
            yield Problem(
                ProblemKind.LOST_FILE, describe_loss(document), "restore a store's directory from a backup"
            )

    def _describe_pending_audit(self) -> Iterator[Problem]:
        """Until the audit has reached a block, any of its files may be missing from this site."""
        site, machine = self._context.site, self._context.machine
        down_stores = self._monitor.list_down_stores()
        stores = {store for store, _ in machine.audited_tokens.items() - self._audit_tokens.items()}
        may_lack_files = self._monitor.may_lack_files()
        if not may_lack_files and (not stores or get_time() - self._tokens_changed_at < REPORT_AUDIT_AFTER_S):
            return
        awaits_audit = may_lack_files and not self._audit_tokens.keys().isdisjoint(down_stores)
        for campaign in machine.campaigns.values():
            if (
                blocks := campaign.ledger.held_blocks[site]
                if awaits_audit
                else self._unchecked_blocks[campaign]
            ):
                yield Problem(
                    ProblemKind.MISSING_COPIES if down_stores else ProblemKind.REPAIR,
                    f"{format_campaign(campaign.ledger)} may be short of copies: {site} has yet to check and "
                    f"repair {len(blocks):,} block(s), because {format_stores(stores.union(down_stores))} "
                    "stopped, restarted or lost a file",
                    "start or replace the stores that are down" if down_stores else "wait for the repair",
                )

    def _observe_entry(self, entry: Entry) -> None:
        """An audit misses the files that were stored before it and are registered after it."""
        if self._has_store_changed and isinstance(entry, BlockSealed | Receipt):
            manifest = entry.seal.manifest
            self._schedule_audit(self._context.get_campaign(manifest.campaign), [manifest.block])
            self._audit_requested.emit()

    def _schedule_audit(self, campaign: SiteCampaign, blocks: Iterable[int]) -> None:
        self._unaudited |= {(campaign, block): self._context.group.applied_index for block in blocks}

    async def repair_unreadable_blocks(self) -> float | None:
        for name, block in sorted(self._unreadable_blocks):
            campaign = self._context.get_campaign(name)
            if (
                campaign.ledger.is_closed
                or await self._repair_block(campaign, block) <= Availability.DEGRADED
            ):
                self._unreadable_blocks.remove((name, block))
                self.readability_changed.emit(name, block, True)
        return RETRY_INTERVAL_S if self._unreadable_blocks else None

    async def _run_audit(self) -> float | None:
        await self._check_replicas()
        is_current = self._is_settled and self._audit_tokens == self._monitor.get_contents_tokens()
        return (
            self._monitor.compute_expiry_delay()
            if is_current and not self._has_losses()
            else AUDIT_INTERVAL_S
        )

    async def _check_replicas(self) -> None:
        machine, tokens = self._context.machine, self._monitor.get_contents_tokens()
        if self._has_losses() and get_time() - self._retried_at > LOST_FILE_RETRY_S:
            self._retried_at = get_time()  # Another site may have been restored from a backup.
            for campaign, blocks in self._missing_blocks.items():
                self._schedule_audit(campaign, blocks)
        elif tokens == self._audit_tokens and not self._unaudited and self._is_settled:
            return
        self._is_settled = False
        campaigns = list(machine.campaigns.values())
        if tokens != self._audit_tokens:
            self._has_store_changed |= not self._audit_tokens.items() <= tokens.items()
            if not any(self._unchecked_blocks.values()):
                self._tokens_changed_at = get_time()
            self._audit_tokens = tokens
            for campaign in campaigns:
                self._unchecked_blocks[campaign] = campaign.ledger.held_blocks[campaign.site].copy()
                self._schedule_audit(campaign, campaign.ledger.records)
        documents = [document for campaign in campaigns for document in campaign.ledger.list_documents()]
        results = dict(zip(documents, await self._replicator.replicate_documents(documents), strict=True))
        self._lost_documents = [file for file, result in results.items() if result == Availability.LOST]
        pending = iter(list(self._unaudited.items()))

        async def audit_blocks() -> None:
            for key, log_index in pending:
                if await self._repair_block(*key) in SETTLED and self._unaudited[key] == log_index:
                    del self._unaudited[key]
                self._unchecked_blocks[key[0]].discard(key[1])

        await asyncio.wait([self._context.start_task(audit_blocks) for _ in range(AUDIT_CONCURRENCY)])
        if not self._unaudited and set(results.values()).issubset(SETTLED):
            # Without the entry, the next leader repeats the audit and so finds the losses again.
            if tokens != machine.audited_tokens and not self._has_losses():
                await self._context.commit_entry(StoresAudited(tokens))
            self._is_settled = True

    def _has_losses(self) -> bool:
        return bool(self._lost_documents) or any(self._missing_blocks.values())

    async def _repair_block(self, campaign: SiteCampaign, block: int) -> Availability:
        if campaign.get_block_state(block) in STATES_WITH_RESULTS:
            self._missing_blocks[campaign].discard(block)
            return await self._repair_unaccepted_block(campaign, block)
        record = campaign.ledger.records[block]
        availability = await self._repair_shared_files(campaign, block)
        if availability == Availability.HELD:
            self._missing_blocks[campaign].discard(block)
        else:
            self._missing_blocks[campaign].add(block)
        if record.owner == campaign.site and (files := self._list_intermediates(campaign, block)):
            results = await self._context.stores.ensure_block_replicas(files)
            if not set(results).issubset(SETTLED):
                return max(availability, Availability.DEGRADED)
        return availability

    def _list_intermediates(self, campaign: SiteCampaign, block: int) -> list[BlockFiles]:
        """An INTERMEDIATE pack stays at the site that wrote it, whichever site reuses it."""
        if not campaign.ledger.is_pruned:
            seal = _get_seal_with_intermediates(campaign.ledger, block)
            return [BlockFiles(seal.manifest, PACK_KINDS, LOCAL_FETCH_OPTIONS)] if seal else []
        origin = campaign.name, block
        return [
            BlockFiles(seal.manifest, (FileKind.INTERMEDIATE,), LOCAL_FETCH_OPTIONS, origin)
            for successor in self._context.machine.ledger.campaigns.values()
            for reusing_block in sorted(successor.reusing_blocks.get(origin, ()))
            if successor.records[reusing_block].owner != campaign.site
            and (seal := _get_seal_with_intermediates(successor, reusing_block))
        ]

    async def _repair_shared_files(self, campaign: SiteCampaign, block: int) -> Availability:
        """Restore the files that R6 requires at two sites, if this site is one of them."""
        record, receipt = campaign.ledger.records[block], campaign.state.receipts.get(block)
        with_inputs = bool(campaign.ledger.list_unaccepted_readers(block))
        if record.seal and campaign.holds_accepted_block(record, with_inputs=with_inputs):
            seal = record.seal
        elif receipt and not campaign.ledger.is_revoked(receipt.seal.manifest):
            seal, with_inputs = receipt.seal, with_inputs and receipt.has_inputs
        else:
            return Availability.HELD
        return await self._replicator.replicate_block(campaign, seal, Purpose.REPAIR, with_inputs=with_inputs)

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
            entries = await self._context.group.read_entries(log_indexes[:BATCH_SIZE], READ_BATCH_BYTES)
            await self._context.wait_for_batch_turn(len(entries))
            packs += [pack for data in entries for pack in decode_completion(data).packs]
            del log_indexes[: len(entries)]
        results = [Availability.HELD]
        while batch := packs[:BATCH_SIZE]:
            del packs[:BATCH_SIZE]
            await self._context.wait_for_batch_turn(len(batch))
            results += await self._context.stores.ensure_replicas(batch, LOCAL_FETCH_OPTIONS)
        return max(results)


def _get_seal_with_intermediates(campaign: Campaign, block: int) -> Seal | None:
    keeps_intermediates = campaign.spec.policy.keep_intermediates and not campaign.is_pruned
    return campaign.records[block].seal if keeps_intermediates else None
