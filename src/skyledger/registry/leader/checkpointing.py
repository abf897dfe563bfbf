"""Gets receipts for sealed blocks from other sites, and proposes checkpoints."""

import asyncio
import logging
import math

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.ledger import AddHolder, Checkpoint, Receipt, SiteRecord
from skyledger.protocol.sites import OFFER_BLOCK, OFFER_HOLD_S, CopyBacklog, PendingBlock
from skyledger.protocol.storage import Availability
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.checkpoints import CheckpointPlanner
from skyledger.registry.entries import BlockSealed
from skyledger.registry.frontier import awaits_checkpoint
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.context import CampaignContext, LeaderContext, log_failed_step
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.replication import FAILURE_CAUSES
from skyledger.registry.outbound import Handoff
from skyledger.system.clock import get_time
from skyledger.system.events import EventSource

logger = logging.getLogger(__name__)

MIN_PROPOSAL_INTERVAL_S = 0.35  # Three sites stay under ten ledger writes per second.
PLANNING_INTERVAL_S = 0.05
SELECTION_INTERVAL_PER_SEAL_S = 500e-6  # Selecting a checkpoint visits every receipt.
HOLDINGS_INTERVAL_S = 5.0


class Checkpointer:
    """Idle while the site's copy of the ledger is stale, since its blocks may have been revoked."""

    def __init__(
        self,
        context: CampaignContext,
        link: LedgerLink,
        peers: Peers,
        dispatcher: CampaignDispatcher,
        auditor: Auditor,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._dispatcher = dispatcher
        self._auditor = auditor
        self._is_lone = context.campaign.ledger.spec.required_site_count == 1
        self.block_unreadable: EventSource[str, int] = EventSource()  # With the campaign's name.
        self._planner: CheckpointPlanner | None = None
        self._site_records: dict[str, SiteRecord] = {}  # When `_planner` was created.
        self._handoff_ended: EventSource[()] = EventSource()

    def start(self) -> None:
        context, ledger_changed = self._context, self._link.changed
        block_sealed = context.watch_entries(BlockSealed)
        # Reports show which sites are live, and which offers are overdue.
        context.run_on_events(
            self._start_handoffs,
            block_sealed,
            self._handoff_ended,
            ledger_changed,
            self._peers.reports_received,
            min_interval_s=PLANNING_INTERVAL_S,
        )
        context.run_on_events(self._propose_checkpoint, self._handoff_ended, ledger_changed)
        for source in (self._auditor.changed, self._peers.reports_received):
            context.subscribe(source, self._skip_handoff)

    def find_waiting_block(self, campaign: SiteCampaign) -> PendingBlock | None:
        if (
            block := next((item for item in campaign.seals if awaits_checkpoint(campaign, item)), None)
        ) is None:
            return None
        return PendingBlock(block, self.describe_sealed_block(campaign, block))

    def describe_backlog(self) -> CopyBacklog:
        return self._planner.describe_backlog(get_time()) if self._planner else CopyBacklog()

    def describe_sealed_block(self, campaign: SiteCampaign, block: int) -> str:
        """Return what the acceptance of `block` waits for."""
        if not self._link.is_fresh:
            return f"cannot be accepted while {campaign.site} has no ledger quorum"
        seal, planner = campaign.get_local_seal(block), self._planner
        if seal and planner and (handoff := planner.describe_handoff(seal, get_time())):
            return handoff
        if campaign.state.schemas.get_schema(block) and campaign.ledger.catalog_schema is None:
            return "waits for the catalog schema to be inherited or fixed"
        if awaits_checkpoint(campaign, block):
            evidence = "a check of its copies" if self._is_lone else "a second site's receipt"
            return f"waits for {evidence} and a checkpoint"
        if readers := ", ".join(map(str, campaign.ledger.list_unaccepted_readers(block))):
            return f"will be accepted with a patch block that reads it ({readers})"
        return "will be accepted with the other blocks of its shard"

    def _skip_handoff(self) -> None:
        """R25.5: a lone site's block needs no receipt, but a check of its copies."""
        if self._is_lone:
            self._handoff_ended.emit()

    def _get_planner(self) -> CheckpointPlanner | None:
        if not self._link.is_fresh:
            return None
        records = self._context.machine.ledger.site_modes.records
        # R25.1: the planner's receipts may be of a site that was rebuilt and has rejoined meanwhile.
        if self._planner is None or records != self._site_records:
            self._site_records = records
            store_counts = {name: len(site.stores) for name, site in self._context.cluster.sites.items()}
            self._planner = CheckpointPlanner(self._context.campaign, store_counts)
        self._planner.set_fenced_sites(self._context.machine.ledger.site_modes.all_fenced)
        return self._planner

    async def _start_handoffs(self) -> None:
        if planner := self._get_planner():
            reports = self._peers.get_reports(planner.campaign.name)
            planner.low_space_sites = {
                site for site in reports if reports[site].report.capacity.has_low_space
            }
            for site, aged in reports.items():
                received_bytes = aged.report.sum_received_bytes(self._context.site)
                backlog_bytes = aged.report.inbound_links.get(self._context.site, {}).get("backlog_bytes", 0)
                planner.record_traffic(site, received_bytes, get_time() - aged.age_s, backlog_bytes)
            scheduler = self._dispatcher.scheduler
            ranks = scheduler.queue.ranks if scheduler else {}
            if scheduler and scheduler.queue.find_shard_awaited_for_space() is not None:
                ranks = {}  # The site starts no further shard, so the target must not wait for one.
            for handoff in planner.start_handoffs(self._peers.list_connected_sites(), get_time(), ranks):
                self._context.start_task(self._run_handoff, planner, handoff)

    async def _run_handoff(self, planner: CheckpointPlanner, handoff: Handoff) -> None:
        try:
            receipt = await self._request_receipt(handoff)
        except RpcError as error:
            log_failed_step(error)
            planner.fail_handoff(handoff, str(error), get_time())
        else:
            planner.finish_handoff(handoff, receipt, get_time())
        self._handoff_ended.emit()

    async def _request_receipt(self, handoff: Handoff) -> Receipt:
        while self._peers.is_connected(handoff.site):
            if handoff.site in self._context.machine.ledger.site_modes.all_fenced:
                raise RpcError(ErrorCode.UNAVAILABLE, f"{handoff.site} is fenced")
            reply = await self._peers.call_leader(
                handoff.site, OFFER_BLOCK, handoff.offer, timeout_s=2 * OFFER_HOLD_S
            )
            record = self._context.machine.ledger.site_modes.get_record(handoff.site)
            if reply.receipt and not record.admits_incarnation(reply.receipt.site_incarnation):
                raise RpcError(ErrorCode.UNAVAILABLE, f"another incarnation of {handoff.site} has answered")
            if reply.receipt:
                return reply.receipt
            if reply.failure == Availability.LOST:
                manifest = handoff.offer.seal.manifest
                self.block_unreadable.emit(manifest.campaign, manifest.block)
            if reply.failure:
                raise RpcError(ErrorCode.UNAVAILABLE, FAILURE_CAUSES[reply.failure])
        raise RpcError(ErrorCode.UNREACHABLE, f"{handoff.site} is silent")

    async def _propose_checkpoint(self) -> None:
        planner = self._get_planner()
        name = self._context.campaign.name
        unconfirmed_blocks = self._auditor.find_unconfirmed_results(name) if self._is_lone else None
        if planner and (blocks := planner.select_checkpoint(unconfirmed_blocks)):
            # Few of many campaigns have a checkpoint at once, and a barrier waits for each interval.
            campaign_count = len(self._context.machine.current_campaigns)
            next_at = get_time() + MIN_PROPOSAL_INTERVAL_S * math.sqrt(campaign_count)
            decision = await self._link.propose_command(Checkpoint(planner.campaign.name, blocks))
            if decision.refusal:
                # The site's copy now has the revocation, so the next checkpoint leaves those blocks out.
                logger.info(
                    "checkpoint refused for blocks %s: %s", decision.offending_blocks, decision.refusal
                )
            await asyncio.sleep(next_at - get_time())
        elif planner:
            await asyncio.sleep(min(SELECTION_INTERVAL_PER_SEAL_S * len(planner.campaign.seals), 1.0))


def start_holdings_log(context: LeaderContext, link: LedgerLink) -> None:
    """Tell the ledger about the site's copies of accepted blocks, also those of closed campaigns."""

    async def declare_holdings() -> None:
        for campaign in list(context.machine.campaigns.values()):
            if link.is_fresh and (blocks := campaign.list_undeclared_holdings()):
                await link.propose_command(AddHolder(campaign.name, blocks))

    receipt_added = context.watch_entries(Receipt)
    context.run_on_events(declare_holdings, receipt_added, link.changed, min_interval_s=HOLDINGS_INTERVAL_S)
