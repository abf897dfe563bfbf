"""Has a store build the manifest of each block whose jobs are all done, and commits its digest."""

import asyncio
import logging
from collections import Counter

from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.ledger import Reassign
from skyledger.protocol.records import MoveReason
from skyledger.protocol.sites import PendingBlock
from skyledger.protocol.storage import SealRequest
from skyledger.protocol.work import Completion
from skyledger.registry.block_states import BlockState
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockSealed, Entry
from skyledger.registry.leader.context import RETRY_INTERVAL_S, LeaderContext, log_failed_step
from skyledger.registry.leader.ledger_link import LedgerLink

logger = logging.getLogger(__name__)

SEALS_PER_STORE = 16


class Sealer:
    def __init__(self, context: LeaderContext, link: LedgerLink) -> None:
        self._context = context
        self._link = link
        self._pending: dict[tuple[str, int, int], PendingBlock] = {}  # By campaign, block and epoch.
        self._limit = asyncio.Semaphore(SEALS_PER_STORE * len(context.cluster.sites[context.site].stores))
        nodes = context.cluster.list_nodes(context.site, Role.REGISTRY)
        self._followers = [node for node in nodes if node != context.node]

    def start(self) -> None:
        self._context.observe_entries(self._observe_entry)
        for campaign in self._context.machine.current_campaigns:
            for block in campaign.progress:
                self._start_if_ready(campaign, block, None)

    def get_oldest_block(self, campaign: str) -> PendingBlock | None:
        return next((item for key, item in self._pending.items() if key[0] == campaign), None)

    def _observe_entry(self, entry: Entry) -> None:
        if isinstance(entry, Completion) and self._context.is_current:
            # Readers then find the manifest and a pack on one store.
            ring_position = entry.packs[0].ring_position if entry.packs else None
            self._start_if_ready(self._context.get_campaign(entry.campaign), entry.block, ring_position)

    def _start_if_ready(self, campaign: SiteCampaign, block: int, ring_position: int | None) -> None:
        epoch = campaign.ledger.records[block].epoch
        is_done = campaign.get_block_state(block) is BlockState.DONE
        if is_done and (campaign.name, block, epoch) not in self._pending:
            self._pending[campaign.name, block, epoch] = PendingBlock(block, "no store has answered")
            self._context.start_task(self._seal_until_done, campaign, block, epoch, ring_position)

    async def _seal_until_done(
        self, campaign: SiteCampaign, block: int, epoch: int, ring_position: int | None
    ) -> None:
        key = campaign.name, block, epoch
        while key in self._pending:
            try:
                await self._seal_block(campaign, block, epoch, ring_position)
                del self._pending[key]
            except RpcError as error:
                log_failed_step(error)
                self._pending[key] = PendingBlock(block, str(error))
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def _seal_block(
        self, campaign: SiteCampaign, block: int, epoch: int, ring_position: int | None
    ) -> None:
        async with self._limit:
            if not campaign.is_assigned(block, epoch):
                return
            request = self._build_request(campaign, block, ring_position)
            try:
                seal = await self._context.stores.seal_block(request)
            except RpcError as error:
                if error.code is ErrorCode.DATA_LOSS:
                    logger.warning("block %d lost every copy of some rows: %s", block, error)
                    await self._redo_block(campaign, block, epoch)
                raise
        await self._context.wait_for_group_commit()
        await self._context.commit_entry(BlockSealed(seal))

    async def _redo_block(self, campaign: SiteCampaign, block: int, epoch: int) -> None:
        await self._context.group.confirm_leadership()  # A later leader may have had the block accepted.
        if campaign.is_assigned(block, epoch):
            move = campaign.describe_move(block, campaign.site)
            await self._link.propose_command(Reassign(campaign.name, MoveReason.LOSS, campaign.site, [move]))

    def _build_request(self, campaign: SiteCampaign, block: int, ring_position: int | None) -> SealRequest:
        # Followers take turns to serve rows. A node must first fetch the spooled rows that it does not hold.
        self._followers = self._followers[1:] + self._followers[:1]
        file_counts = Counter(node for rows in campaign.progress[block].spooled_rows for node in rows.holders)
        nodes = [*sorted(self._followers, key=lambda node: -file_counts[node]), self._context.node]
        request = build_seal_request(campaign, block, nodes, ring_position)
        return replace(request, max_merged_bytes=self._context.max_merged_bytes)


def build_seal_request(
    campaign: SiteCampaign, block: int, registry_nodes: list[str], ring_position: int | None = None
) -> SealRequest:
    """`block` must be in `campaign.progress`."""
    return SealRequest(
        campaign=campaign.name,
        block=block,
        epoch=campaign.ledger.records[block].epoch,
        site=campaign.site,
        stage=campaign.graph.get_stage(block),
        job_count=campaign.graph.job_counts[block],
        plan_digest=campaign.ledger.spec.plan.digest,
        pipeline=campaign.ledger.spec.pipeline,
        inputs=campaign.get_inputs(block) or [],
        log_indexes=[rows.log_index for rows in campaign.progress[block].rows],
        registry_nodes=registry_nodes,
        ring_position=ring_position,
        exclusions=[(jobs.serialize(), reason) for jobs, reason in campaign.ledger.exclusions.get(block, ())],
    )
