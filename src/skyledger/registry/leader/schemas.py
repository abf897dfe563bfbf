"""Proposes the campaign's catalog schema, and has the blocks that were started with another one redone."""

import logging

from skyledger.protocol.ledger import FixCatalogSchema, Reassign
from skyledger.protocol.records import MoveReason
from skyledger.registry.entries import BlockMatched, BlockSealed
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.reusing import Reuser

logger = logging.getLogger(__name__)


class SchemaProposer:
    def __init__(self, context: LeaderContext, link: LedgerLink, reuser: Reuser) -> None:
        self._context = context
        self._link = link
        self._reuser = reuser

    def start(self) -> None:
        # The proposal overlaps a block's handoff, so that its checkpoint does not wait for the schema.
        block_changed = self._context.watch_entries(BlockSealed, BlockMatched)
        self._context.run_on_events(self._review_schemas, block_changed, self._link.changed)

    async def _review_schemas(self) -> None:
        campaign = self._context.machine.latest_campaign
        if campaign is None or not self._link.is_fresh:
            return
        if blocks := campaign.list_stale_schema_blocks():
            logger.warning("blocks %s have a superseded catalog schema and will be redone", blocks)
            moves = [campaign.describe_move(block, campaign.site) for block in blocks]
            await self._link.propose_command(Reassign(campaign.name, MoveReason.SCHEMA, campaign.site, moves))
        elif campaign.ledger.catalog_schema is None and (
            schema := self._reuser.reused_schemas.get(campaign.name) or campaign.find_sealed_schema()
        ):
            await self._link.propose_command(FixCatalogSchema(campaign.name, schema))
