"""Takes in other sites' blocks: for their checkpoints, for this site's jobs, and to restore copies."""

import asyncio
import heapq
import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from pyroaring import BitMap

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef, Seal
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.operator import Transfer
from skyledger.protocol.records import BlockRecord
from skyledger.protocol.sites import OFFER_HOLD_S, Offer, OfferReply
from skyledger.protocol.storage import Availability, Purpose
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext
from skyledger.registry.leader.repair import Repairer
from skyledger.registry.leader.replication import FAILURE_CAUSES, BlockReplicator
from skyledger.store.placement import SMALL_FILE_BYTES
from skyledger.system.clock import get_time
from skyledger.system.events import EventSource

MAX_FETCHES = {Purpose.INPUT: 512, Purpose.REPAIR: 512}
REPAIRS_PER_STORE = 16  # A block's transfer mostly waits for several round trips.
SLOW_TRANSFER_S = 2.0
SCAN_INTERVAL_S = 0.05
MAX_SLOW_TRANSFERS = 3
BLOCKS_PER_SCAN_STEP = 4096  # About 10 ms.


class _Attempt(NamedTuple):
    rank: int  # The negated number of jobs that waited for the block at `started_at`.
    started_at: float
    block: int
    source: str
    size: int


class _RunningTransfer(NamedTuple):
    attempt: _Attempt
    task: asyncio.Task[Availability | None]


class FailedTransfer(NamedTuple):
    attempt: _Attempt  # The first attempt in this term.
    cause: str  # The cause of the latest failure.


class Receiver:
    def __init__(
        self,
        context: LeaderContext,
        repairer: Repairer,
        replicator: BlockReplicator,
        get_priority: Callable[[str, int], float],
    ) -> None:
        self._context = context
        self._repairer = repairer
        self._replicator = replicator
        self._get_priority = get_priority
        self._transfers: dict[Purpose, dict[Offer, _RunningTransfer]] = {purpose: {} for purpose in Purpose}
        self._missing: dict[Purpose, dict[tuple[str, int], Offer]] = {purpose: {} for purpose in MAX_FETCHES}
        self._failed_inputs: dict[Offer, FailedTransfer] = {}  # A subset of the missing inputs.
        self._scanned_sequence = 0
        self._underreplicated: dict[str, BitMap] = {}  # By campaign, at the last scan.
        self._unscanned: deque[tuple[SiteCampaign, Iterator[int]]] = deque()
        self.refused_file_count = 0

    def start(self, reports_received: EventSource[()]) -> None:
        """Another site's report can show that it has lost its copy of a block."""
        entry_applied = self._context.watch_entries(LedgerDelta, Receipt)
        self._context.run_on_events(
            self._fetch_missing_blocks, entry_applied, reports_received, min_interval_s=SCAN_INTERVAL_S
        )

    def list_missing_inputs(self, campaign: str) -> list[FileRef] | None:
        """Return the accepted blocks that this site's jobs wait for, or None during a long scan."""
        self._scan_ledger()
        if self._unscanned:
            return None
        return [
            offer.seal.manifest
            for (name, _), offer in self._missing[Purpose.INPUT].items()
            if name == campaign
        ]

    def get_failed_transfer(self, seal: Seal) -> FailedTransfer | None:
        offer = self._missing[Purpose.INPUT].get((seal.manifest.campaign, seal.manifest.block))
        return self._failed_inputs.get(offer) if offer else None

    def list_slow_transfers(self) -> tuple[Transfer, ...]:
        """A block may have several offers and purposes in transit. Report the oldest."""
        now, slowest = get_time(), dict[int, Transfer]()
        running = *self._transfers[Purpose.INPUT].values(), *self._transfers[Purpose.CHECKPOINT].values()
        attempts = [item.attempt for item in running] + [
            item.attempt for item in self._failed_inputs.values()
        ]
        heap = [attempt for attempt in attempts if now - attempt.started_at > SLOW_TRANSFER_S]
        heapq.heapify(heap)
        while heap and len(slowest) < MAX_SLOW_TRANSFERS:
            rank, started_at, block, source, size = heapq.heappop(heap)
            transfer = Transfer(-rank, round(now - started_at, 1), block, source, self._context.site, size)
            slowest.setdefault(block, transfer)
        return tuple(slowest.values())

    async def receive_offer(self, caller: Identity, offer: Offer) -> OfferReply:
        manifest = offer.seal.manifest
        campaign = self._admit_file(caller, manifest)
        if not campaign.get_receipt(manifest, with_inputs=offer.with_inputs):
            is_input = campaign.has_assigned_reader(manifest.block)
            transfer = self._start_transfer(
                campaign, offer, Purpose.INPUT if is_input else Purpose.CHECKPOINT
            )
            await asyncio.wait([transfer], timeout=OFFER_HOLD_S)
            if transfer.done() and not transfer.cancelled() and transfer.result() != Availability.HELD:
                return OfferReply(failure=transfer.result() or Availability.UNREACHABLE)
        return OfferReply(campaign.get_receipt(manifest, with_inputs=offer.with_inputs))

    def _admit_file(self, caller: Identity, file: FileRef) -> SiteCampaign:
        campaign = self._context.get_campaign_of_block(file.campaign, file.block)
        record = campaign.ledger.records[file.block]
        if campaign.ledger.is_revoked(file):
            self.refused_file_count += 1
            raise RpcError(ErrorCode.REVOKED, f"{file} is revoked; the block is at epoch {record.epoch}")
        if file.epoch == record.epoch and caller.site != record.owner:
            raise RpcError(ErrorCode.FORBIDDEN, f"{file} belongs to site {record.owner}, not {caller.site}")
        return campaign

    def _start_transfer(
        self, campaign: SiteCampaign, offer: Offer, purpose: Purpose
    ) -> asyncio.Task[Availability | None]:
        transfers = self._transfers[purpose]
        if offer not in transfers:
            block, ledger = offer.seal.manifest.block, campaign.ledger
            readers = (*campaign.graph.readers[block], *campaign.graph.barrier_readers[block])
            job_count = ledger.count_jobs((block, *filter(campaign.is_assigned, readers)))
            transfers[offer] = _RunningTransfer(
                _Attempt(-job_count, get_time(), block, ledger.records[block].owner, offer.size),
                self._context.start_task(self._transfer_block, campaign, offer, purpose),
            )
        return transfers[offer].task

    async def _transfer_block(self, campaign: SiteCampaign, offer: Offer, purpose: Purpose) -> Availability:
        seal, block = offer.seal, offer.seal.manifest.block
        priority = self._get_priority(campaign.name, block) if purpose == Purpose.INPUT else rank_offer(offer)
        try:
            result = await self._replicator.replicate_block(
                campaign, seal, purpose, priority, with_inputs=offer.with_inputs
            )
            if result == Availability.HELD:
                await self._context.wait_for_group_commit()
                await self._context.commit_entry(Receipt(seal, campaign.site, offer.with_inputs))
            else:
                self._record_failure(purpose, offer, FAILURE_CAUSES[result])
            return result
        except RpcError as error:
            self._record_failure(purpose, offer, str(error))
            raise
        finally:
            del self._transfers[purpose][offer]
            self._classify_block(campaign, campaign.ledger.records[block])

    def _record_failure(self, purpose: Purpose, offer: Offer, cause: str) -> None:
        manifest = offer.seal.manifest
        if self._missing[Purpose.INPUT].get((manifest.campaign, manifest.block)) == offer:
            first = self._failed_inputs.get(offer) or self._transfers[purpose][offer]
            self._failed_inputs[offer] = FailedTransfer(first.attempt, cause)

    async def _fetch_missing_blocks(self) -> float | None:
        self._scan_ledger()
        store_count = len(self._context.cluster.sites[self._context.site].stores)
        for purpose, limit in MAX_FETCHES.items():
            if purpose == Purpose.REPAIR:
                limit = min(limit, REPAIRS_PER_STORE * store_count)
                if limit - len(self._transfers[purpose]) < limit // 8:
                    continue  # Each pass skips over the running transfers, so it should start many.
            for (name, _), offer in self._missing[purpose].items():
                if len(self._transfers[purpose]) >= limit:
                    break
                self._start_transfer(self._context.get_campaign(name), offer, purpose)
        if self._unscanned:
            return SCAN_INTERVAL_S
        return RETRY_INTERVAL_S if any(self._missing.values()) else None

    def _scan_ledger(self) -> None:
        """Queue the blocks whose class may have changed, and classify at most BLOCKS_PER_SCAN_STEP."""
        for campaign in self._context.machine.campaigns.values():
            changed = self._list_changed_blocks(campaign)
            previous = self._underreplicated.get(campaign.name, BitMap())
            current = self._underreplicated[campaign.name] = self._repairer.find_blocks_to_copy(campaign)
            if changed or previous != current:
                blocks = _iterate_unique_blocks(itertools.chain(changed, previous ^ current))
                self._unscanned.append((campaign, blocks))
        self._scanned_sequence = self._context.machine.ledger.sequence
        for _ in range(BLOCKS_PER_SCAN_STEP):
            if not self._unscanned:
                break
            campaign, blocks = self._unscanned[0]
            if (block := next(blocks, None)) is None:
                self._unscanned.popleft()
            elif (record := campaign.ledger.records[block]).seal or campaign.ledger.is_abandoned:
                self._classify_block(campaign, record)

    def _list_changed_blocks(self, campaign: SiteCampaign) -> list[int] | BitMap:
        """No job of a closed campaign needs an input, so only its queued blocks can change their class."""
        ledger = campaign.ledger
        if ledger.is_closed:
            keys = self._missing.values() if ledger.work_sequence > self._scanned_sequence else ()
            return [block for name, block in itertools.chain(*keys) if name == campaign.name]
        if campaign.name not in self._underreplicated:
            return ledger.accepted_blocks.copy()
        changed = [record.block for record in ledger.list_changed_records(self._scanned_sequence)]
        owned, sources = ledger.unaccepted_blocks[campaign.site], list[int]()
        queues = [queue for queue in self._missing.values() if queue]
        for block in changed:
            inputs = campaign.graph.all_inputs[block]
            if block in owned:
                sources += inputs
            else:  # A reader that is accepted, or is another site's, can only end a need for its inputs.
                sources += (item for queue in queues for item in inputs if (campaign.name, item) in queue)
        return changed + sources

    def _classify_block(self, campaign: SiteCampaign, record: BlockRecord) -> None:
        """Put an accepted block that this site should hold, and does not, at the end of its queue."""
        key = (campaign.name, record.block)
        self._missing[Purpose.REPAIR].pop(key, None)
        offer = self._missing[Purpose.INPUT].pop(key, None)
        failure = self._failed_inputs.pop(offer, None) if offer else None
        readers = campaign.ledger.list_unaccepted_readers(record.block)
        if record.seal is None or campaign.holds_accepted_block(record, with_inputs=bool(readers)):
            return
        # R8 may have deleted the INPUT packs of a block that only a later phase reads here.
        with_inputs = any(map(campaign.is_assigned, readers))
        if with_inputs or (
            not campaign.holds_accepted_block(record, with_inputs=False)
            and campaign.has_assigned_reader(record.block)
        ):
            offer = self._missing[Purpose.INPUT][key] = Offer(record.seal, with_inputs)
            if failure:
                self._failed_inputs[offer] = failure
        elif record.block in self._underreplicated.get(campaign.name, ()):
            self._missing[Purpose.REPAIR][key] = Offer(record.seal, with_inputs=bool(readers))


def _iterate_unique_blocks(blocks: Iterable[int]) -> Iterator[int]:
    seen_blocks = BitMap()
    for block in blocks:
        if block not in seen_blocks:
            seen_blocks.add(block)
            yield block


def rank_offer(offer: Offer) -> float:
    """Return the priority of `offer` within the checkpoints' share of a link.

    Frontier packs may become unnecessary, so they follow small offers. They precede large manifests and
    published outputs, whose steady flow would otherwise starve the next checkpoint.
    """
    if offer.with_inputs:
        return 1.0
    return 2.0 if offer.size < SMALL_FILE_BYTES else 0.0
