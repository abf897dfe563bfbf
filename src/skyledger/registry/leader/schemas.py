"""Proposes the campaign's catalog schema, and has the blocks that were started with another one redone."""

import asyncio
import logging

from skyledger.protocol.ledger import FixCatalogSchema, Reassign
from skyledger.protocol.records import MoveReason
from skyledger.registry.entries import BlockSealed, Entry
from skyledger.registry.leader.context import LeaderContext, repeat_step
from skyledger.registry.leader.ledger_link import LedgerLink

logger = logging.getLogger(__name__)


class SchemaProposer:
    def __init__(self, context: LeaderContext, link: LedgerLink) -> None:
        self._context = context
        self._link = link
        self._has_candidate = asyncio.Event()
        context.observe_entries(self._observe_entry)
        context.start_task(repeat_step, self._review_schemas, self._has_candidate)

    def _observe_entry(self, entry: Entry) -> None:
        """The proposal overlaps the block's handoff, so that its checkpoint does not wait for the schema."""
        if isinstance(entry, BlockSealed):
            manifest = entry.seal.manifest
            if manifest.block in self._context.get_campaign(manifest.campaign).state.schemas.blocks:
                self._has_candidate.set()

    async def _review_schemas(self) -> None:
        campaign = self._context.machine.latest_campaign
        if campaign is None or not self._link.is_fresh:
            return
        if blocks := campaign.list_stale_schema_blocks():
            logger.warning("blocks %s have a superseded catalog schema and will be redone", blocks)
            moves = [campaign.describe_move(block, campaign.site) for block in blocks]
            await self._link.propose_command(Reassign(campaign.name, MoveReason.SCHEMA, campaign.site, moves))
        elif campaign.ledger.catalog_schema is None and (schema := campaign.find_sealed_schema()):
            await self._link.propose_command(FixCatalogSchema(campaign.name, schema))
