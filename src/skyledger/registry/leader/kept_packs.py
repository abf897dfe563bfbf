"""Gives up packs that are kept for a stage with `repeats`, while lack of space blocks work (R22)."""

import logging
from collections.abc import Mapping

from pyroaring import BitMap

from skyledger.ledger import repeats
from skyledger.protocol.ledger import DropRepeatedPacks
from skyledger.protocol.work import Backlog
from skyledger.registry.leader.context import CampaignContext
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.stores import StoreMonitor
from skyledger.registry.scheduling.scheduler import Scheduler

logger = logging.getLogger(__name__)

REVIEW_INTERVAL_S = 0.5
DELETION_DELAY_S = 3.0  # Until the stores have deleted the packs, and reported their free space.
DROPPED_SHARE = 0.1  # Of the blocks whose packs remain.
MIN_FREE_RATIO = 0.25  # To the kept bytes. With more free space, the kept packs are not why jobs wait.


class KeptPackDropper:
    def __init__(
        self,
        context: CampaignContext,
        link: LedgerLink,
        dispatcher: CampaignDispatcher,
        monitor: StoreMonitor,
    ) -> None:
        self._context = context
        self._link = link
        self._dispatcher = dispatcher
        self._monitor = monitor

    def start(self) -> None:
        campaign = self._context.campaign
        if campaign.ledger.repeating_stages and not campaign.policy.keep_intermediates:
            self._context.run_on_events(self._drop_packs)

    async def _drop_packs(self) -> float | None:
        campaign, scheduler = self._context.campaign, self._dispatcher.scheduler
        if (ledger := campaign.ledger).is_closed or ledger.is_complete:
            return None
        if scheduler is None or not (self._link.is_fresh and self._monitor.knows_free_space()):
            return REVIEW_INTERVAL_S
        kept = repeats.find_kept_blocks(ledger, campaign.site)
        blocks = list(BitMap.union(BitMap(), *kept.values())) if self._is_blocked(scheduler, kept) else []
        if not blocks:
            return REVIEW_INTERVAL_S
        # First go the packs that this site will not adopt, or has adopted, and then those it needs last.
        ranks = scheduler.queue.ranks
        waiting = {block: ranks[block] for block in ranks if campaign.awaits_adoption(block)}
        blocks.sort(key=lambda block: -waiting.get(repeats.list_second_blocks(ledger, block)[0], len(ranks)))
        blocks = blocks[: 1 + int(DROPPED_SHARE * len(blocks))]
        logger.warning("space is low, so the packs of %d block(s) are not kept for a repetition", len(blocks))
        await self._link.propose_command(DropRepeatedPacks(campaign.name, sorted(blocks)))
        return DELETION_DELAY_S

    def _is_blocked(self, scheduler: Scheduler, kept: Mapping[str, BitMap]) -> bool:
        """Whether writes fail, or slots wait, for lack of space. An unknown size only prevents a deletion."""
        if not self._monitor.can_store_packs():
            return True
        queue, leases = scheduler.queue, scheduler.leases
        awaits_shard = (
            leases.idle_slot_count
            and not (self._dispatcher.is_paused or queue.has_jobs)
            and queue.find_shard_awaited_for_space() is not None
        )
        # Workers write to site storage themselves, so no store may see their failures.
        awaits_uploads = leases.backlog_slot_counts[Backlog.UPLOADS] and not queue.space.has_space({})
        if not (awaits_shard or awaits_uploads):
            return False
        job_counts = {stage: scheduler.campaign.ledger.count_jobs(blocks) for stage, blocks in kept.items()}
        return self._monitor.compute_free_bytes() < MIN_FREE_RATIO * queue.space.estimate_bytes(job_counts)
