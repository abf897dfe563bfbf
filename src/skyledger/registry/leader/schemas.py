"""Proposes the campaign's catalog schema, and has the blocks that were started with another one redone."""

import logging

from skyledger.protocol.ledger import FixCatalogSchema, Reassign
from skyledger.protocol.records import CatalogSchema, MoveReason
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockMatched, BlockSealed
from skyledger.registry.leader.context import RETRY_INTERVAL_S, CampaignContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.reporting import Reporter
from skyledger.registry.leader.reusing import Reuser
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

# A large campaign matches its last shards only after earlier ones are accepted, which requires a schema.
INHERITANCE_TIMEOUT_S = 600.0


class SchemaProposer:
    def __init__(
        self, context: CampaignContext, link: LedgerLink, reuser: Reuser, reporter: Reporter
    ) -> None:
        self._context = context
        self._link = link
        self._reuser = reuser
        self._reporter = reporter
        self._deadline: float | None = None

    def start(self) -> None:
        # The proposal overlaps a block's handoff, so that its checkpoint does not wait for the schema.
        block_changed = self._context.watch_entries(BlockSealed, BlockMatched)
        self._context.run_on_events(self._review_schemas, block_changed, self._link.changed)

    async def _review_schemas(self) -> float | None:
        campaign = self._context.campaign
        if not self._link.is_fresh:
            return None
        if blocks := campaign.list_stale_schema_blocks():
            logger.warning("blocks %s have a superseded catalog schema and will be redone", blocks)
            moves = [campaign.describe_move(block, campaign.site) for block in blocks]
            await self._link.propose_command(Reassign(campaign.name, MoveReason.SCHEMA, campaign.site, moves))
        elif campaign.ledger.catalog_schema is None and (
            schema := self._reuser.reused_schema or campaign.find_sealed_schema()
        ):
            campaign.awaits_inheritance = self._awaits_inheritance(campaign, schema)
            if campaign.awaits_inheritance:
                return RETRY_INTERVAL_S
            await self._link.propose_command(FixCatalogSchema(campaign.name, schema))
        return None

    def _awaits_inheritance(self, campaign: SiteCampaign, schema: CatalogSchema) -> bool:
        """R17.5: a `schema` that no source has must not be fixed while a site may still reuse a leaf."""
        ledger, reuse = campaign.ledger, campaign.ledger.spec.reuse
        stage = next(stage.name for stage in ledger.graph.stages if stage.has_catalog)
        if reuse is None or not reuse.list_reusable_versions(ledger.pipeline, stage):
            return False
        if ledger.awaits_supersession:  # No further shard will be matched.
            return False
        sources = map(self._context.machine.ledger.campaigns.__getitem__, ledger.spec.list_sources())
        digests = {source.catalog_schema.digest for source in sources if source.catalog_schema}
        self._deadline = self._deadline or get_time() + INHERITANCE_TIMEOUT_S
        if not digests or schema.digest in digests or get_time() >= self._deadline:
            return False
        return any(
            aged.report.may_inherit_schema or aged.report.ledger_sequence < ledger.ownership_sequence
            for site, aged in self._reporter.collect_reports(campaign.name).items()
            if ledger.unaccepted_blocks[site]
        )
