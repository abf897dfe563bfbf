"""Restores the copies of what this site must hold (R2, R6)."""

import logging
from collections.abc import Iterator
from itertools import chain

from pyroaring import BitMap

from skyledger.ledger.replicas import find_underreplicated_blocks
from skyledger.protocol.files import FileKind, FileRef, Seal
from skyledger.protocol.ledger import Reassign
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import REQUIRED_SITE_COUNT, MoveReason
from skyledger.protocol.sites import DOCUMENTS_BLOCK
from skyledger.protocol.storage import Availability, BlockFiles, Purpose
from skyledger.protocol.store import PACK_KINDS
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import decode_completion
from skyledger.registry.holdings import LOCAL_FETCH_OPTIONS, BlockHoldings, describe_holdings
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.replication import BlockReplicator, describe_block_files, describe_loss
from skyledger.registry.leader.stores import StoreMonitor
from skyledger.registry.repair_shares import MAX_UNDIVIDED_SITES, RepairShares
from skyledger.registry.replica_checks import RepairResult
from skyledger.system.clock import get_time
from skyledger.system.events import EventSource

logger = logging.getLogger(__name__)

READ_BATCH_BYTES = 8 << 20
BATCH_SIZE = 1024  # One-slot workers leave an entry for each job, which must not block the event loop.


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
        self._shares: dict[str, RepairShares] = {}  # By campaign.
        self._lost_documents: dict[str, list[FileRef]] = {}  # By campaign.
        self._unreadable_blocks: set[tuple[str, int]] = set()  # With the campaign's name.
        self.readability_changed: EventSource[str, int, bool] = EventSource()  # Campaign, block, is_readable.
        self.probe_inputs_lost: EventSource[str, int] = EventSource()  # Campaign, block.
        self._repair_requested: EventSource[()] = EventSource()
        context.problem_sources.append(self._describe_lost_documents)

    def start(self) -> None:
        self._context.run_on_events(
            self.repair_unreadable_blocks, self._repair_requested, min_interval_s=RETRY_INTERVAL_S
        )

    def request_repair(self, campaign: str, block: int) -> None:
        """Call after a read or a handoff of `block` has failed."""
        self._unreadable_blocks.add((campaign, block))
        self.readability_changed.emit(campaign, block, False)
        self._repair_requested.emit()

    def find_blocks_to_copy(self, campaign: SiteCampaign) -> BitMap:
        """Return the accepted blocks that this site should fetch unless it holds them.

        A site that joins a lone one copies that site's earlier blocks too (R25.5).
        """
        context, reports = self._context, self._peers.get_reports()
        excluded_sites = context.machine.ledger.out_of_service_sites
        blocks = find_underreplicated_blocks(campaign.ledger, excluded_sites, reports, REQUIRED_SITE_COUNT)
        if len(context.cluster.sites) <= MAX_UNDIVIDED_SITES:
            return blocks
        if campaign.name not in self._shares:
            self._shares[campaign.name] = RepairShares(
                context.cluster, context.site, campaign.graph.block_count
            )
        peers = (
            site for site in self._peers.list_connected_sites() if reports[site].report.capacity.can_hand_off
        )
        sites = {context.site, *peers}.difference(excluded_sites)
        return self._shares[campaign.name].select_blocks(
            blocks, sites, campaign.ledger.held_blocks, get_time()
        )

    def _describe_lost_documents(self) -> Iterator[Problem]:
        for document in chain.from_iterable(self._lost_documents.values()):
            yield Problem(
                ProblemKind.LOST_FILE, describe_loss(document), "restore a store's directory from a backup"
            )

    async def repair_unreadable_blocks(self) -> float | None:
        for name, block in sorted(self._unreadable_blocks):
            campaign = self._context.get_campaign(name)
            if not campaign.ledger.is_closed:
                result = await self.repair_block(campaign, block)
                if result is None or result.availability > Availability.DEGRADED:
                    continue
                if not await self._restore_probe_inputs(campaign, block):
                    continue
            self._unreadable_blocks.remove((name, block))
            self.readability_changed.emit(name, block, True)
        return RETRY_INTERVAL_S if self._unreadable_blocks else None

    async def repair_block(self, campaign: SiteCampaign, block: int) -> RepairResult | None:
        """Return None after a failure if the block's holdings have changed, since R8 may be its cause."""
        if block == DOCUMENTS_BLOCK:
            return await self._repair_documents(campaign)
        holdings = self._describe_holdings(campaign, block)
        if holdings.result_epoch:
            result = RepairResult(await self._repair_unaccepted_block(campaign, block))
        else:
            result = await self._repair_sealed_files(campaign, holdings)
        is_held = result.availability == Availability.HELD
        return result if is_held or holdings == self._describe_holdings(campaign, block) else None

    async def detect_missing_files(self, campaign: SiteCampaign, block: int) -> bool:
        """Return whether the site lacks a document, manifest or published output. Fetches nothing."""
        stores = self._context.stores
        if block == DOCUMENTS_BLOCK:
            results = await stores.ensure_replicas(campaign.ledger.list_documents(), LOCAL_FETCH_OPTIONS)
        elif replica := self._describe_holdings(campaign, block).replica:
            files = describe_block_files(replica.seal, LOCAL_FETCH_OPTIONS, with_inputs=False)
            results = await stores.ensure_block_replicas([files])
        else:
            return False
        return max(results) != Availability.HELD

    def _describe_holdings(self, campaign: SiteCampaign, block: int) -> BlockHoldings:
        return describe_holdings(self._context.machine.ledger, campaign, block)

    async def _restore_probe_inputs(self, campaign: SiteCampaign, block: int) -> bool:
        """Fetch INPUT packs that only probes read (R20). Return whether they are here or reported lost.

        `repair_block` ignores their loss, because R6 ends with the acceptance of the block's last reader.
        """
        record = campaign.ledger.records[block]
        if (
            record.seal is None
            or not campaign.policy.keep_intermediates
            or campaign.ledger.list_unaccepted_readers(block)
            or not campaign.holds_accepted_block(record, with_inputs=True)
        ):
            return True
        availability = await self._replicator.replicate_block(
            campaign, record.seal, Purpose.REPAIR, with_inputs=True
        )
        if availability <= Availability.DEGRADED:
            return True
        files = BlockFiles(record.seal.manifest, (FileKind.INPUT,), LOCAL_FETCH_OPTIONS)
        (availability,) = await self._context.stores.ensure_block_replicas([files])
        if availability == Availability.LOST:
            self.probe_inputs_lost.emit(campaign.name, block)
        return availability != Availability.UNREACHABLE

    async def _repair_documents(self, campaign: SiteCampaign) -> RepairResult:
        documents = campaign.ledger.list_documents()
        results = await self._replicator.replicate_documents(documents)
        if campaign.ledger.is_discarded:  # No result or release depends on its plan, so a loss is final.
            results = [Availability.HELD if each == Availability.LOST else each for each in results]
        self._lost_documents[campaign.name] = [
            file for file, result in zip(documents, results, strict=True) if result == Availability.LOST
        ]
        # A document that is gone from every site is no reason to keep any of them.
        remaining_results = (result for result in results if result != Availability.LOST)
        return RepairResult(max(results), max(remaining_results, default=Availability.HELD))

    async def _repair_sealed_files(self, campaign: SiteCampaign, holdings: BlockHoldings) -> RepairResult:
        availability = Availability.HELD
        if replica := holdings.replica:
            availability = await self._replicator.replicate_block(
                campaign, replica.seal, Purpose.REPAIR, with_inputs=replica.with_inputs
            )
        results = await self._context.stores.ensure_block_replicas(holdings.intermediates)
        if set(results) <= {Availability.HELD, Availability.LOST}:
            return RepairResult(availability, availability)
        # No job waits for a kept intermediate, so the block stays readable.
        return RepairResult(max(availability, Availability.DEGRADED), availability)

    async def _repair_unaccepted_block(self, campaign: SiteCampaign, block: int) -> Availability:
        """Repair the block from this site's copies, or have it redone if a file has no copy left."""
        move, seal = campaign.describe_move(block, campaign.site), campaign.get_local_seal(block)
        can_prove_loss = self._monitor.store_list.can_prove_loss()
        availability = await (
            self._repair_packs(seal) if seal else self._repair_unsealed_packs(campaign, block)
        )
        can_prove_loss &= self._monitor.store_list.can_prove_loss()
        is_lost = availability == Availability.LOST and can_prove_loss
        if is_lost and self._link.is_fresh and campaign.is_assigned(block, move.expected_epoch):
            logger.warning("block %d lost every copy of a file and will be redone", block)
            await self._link.propose_command(Reassign(campaign.name, MoveReason.LOSS, campaign.site, [move]))
        # A checkpoint in flight may still accept a lost block, whose files must then come from its holder.
        return min(availability, Availability.UNREACHABLE)

    async def _repair_packs(self, seal: Seal) -> Availability:
        return max(
            await self._context.stores.ensure_block_replicas(
                [BlockFiles(seal.manifest, (*PACK_KINDS, FileKind.DOCUMENT), LOCAL_FETCH_OPTIONS)]
            )
        )

    async def _repair_unsealed_packs(self, campaign: SiteCampaign, block: int) -> Availability:
        log_indexes = [rows.log_index for rows in campaign.progress[block].rows]
        packs = []
        while log_indexes:
            entries = await self._context.group.read_entries(log_indexes[:BATCH_SIZE], READ_BATCH_BYTES)
            await self._context.wait_for_batch_turn(len(entries))
            packs += [pack for data in entries for pack in decode_completion(data).list_files()]
            del log_indexes[: len(entries)]
        packs, results = list(dict.fromkeys(packs)), [Availability.HELD]  # Completions share records.
        while batch := packs[:BATCH_SIZE]:
            del packs[:BATCH_SIZE]
            await self._context.wait_for_batch_turn(len(batch))
            results += await self._context.stores.ensure_replicas(batch, LOCAL_FETCH_OPTIONS)
        return max(results)
