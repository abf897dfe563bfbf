"""Passes the sites' reports to the `ReassignmentMachine`, and executes its instructions."""

import asyncio
import logging

from skyledger.protocol.ledger import Reassign, Rejoin
from skyledger.registry.entries import PendingReassignment
from skyledger.registry.leader.context import CampaignContext
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.scheduling.reassignment import (
    Event,
    MovesCommitted,
    ReassignmentMachine,
    SitesObserved,
    WithholdBlocks,
)
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

REVIEW_INTERVAL_S = 0.25


class Reassigner:
    def __init__(
        self,
        context: CampaignContext,
        link: LedgerLink,
        peers: Peers,
        dispatcher: CampaignDispatcher,
        reporter: Reporter,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._dispatcher = dispatcher
        self._reporter = reporter
        self._machine = ReassignmentMachine(context.machine, context.campaign)

    def start(self) -> None:
        sources = self._peers.reports_received, self._link.changed
        self._context.run_on_events(self._review_ownership, *sources, min_interval_s=REVIEW_INTERVAL_S)

    async def _review_ownership(self) -> float | None:
        aged_reports = self._reporter.collect_reports(self._context.campaign.name)
        sites = self._peers.list_connected_sites()
        event = SitesObserved(
            reports={site: aged_reports[site].report for site in (self._context.site, *sites)},
            silent_seconds=self._peers.measure_silence(),
            is_ledger_fresh=self._link.is_fresh,
            scheduler=self._dispatcher.scheduler,
        )
        await self._handle_event(event)
        if delay_s := self._dispatcher.site.pace.scan_delay_s:
            await asyncio.sleep(delay_s)
        return REVIEW_INTERVAL_S if self._machine.tracks_own_site else None

    async def _handle_event(self, event: Event) -> None:
        for instruction in self._machine.handle_event(event, get_time()):
            match instruction:
                case WithholdBlocks(blocks):
                    self._dispatcher.site.withhold_blocks(self._context.campaign.name, blocks)
                case PendingReassignment():
                    await self._context.commit_entry(instruction)
                    await self._handle_event(MovesCommitted())
                case Reassign():
                    await self._propose_moves(instruction)
                case Rejoin():
                    refused_job_count = self._context.campaign.state.refused_job_count
                    logger.info("rejoining; %d results were refused", refused_job_count)
                    await self._link.propose_command(instruction)

    async def _propose_moves(self, command: Reassign) -> None:
        decision = await self._link.propose_command(command)
        result = decision.refusal or "committed"
        fields = {
            "reason": command.reason,
            "block_count": len(command.moves),
            "previous_owner": command.previous_owner,
        }
        logger.info("%s of %d blocks of %s: %s", *fields.values(), result, extra=fields)
