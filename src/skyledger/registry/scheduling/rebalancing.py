"""Which unstarted blocks of one phase a site gives away, so that all sites finish that phase together.

Work moves early only as far as the slots alone justify. Measured rates are noisy, so they refill a site that
is about to run out, and are not extrapolated further (journal/planned-rebalancing.md).
"""

import itertools
import math
from collections.abc import Callable, Mapping, Sequence

import numpy as np
from pyroaring import BitMap

from skyledger.ledger.repeats import list_second_blocks
from skyledger.plan.phases import Phase
from skyledger.plan.regions import list_compact_orders, order_blocks_by_affinity, order_by_affinity
from skyledger.protocol.ledger import Move
from skyledger.protocol.sites import SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling import repeats
from skyledger.registry.scheduling.backlogs import Backlog, PhaseBacklogs
from skyledger.registry.scheduling.borders import BorderModel

# A site gives up work only if another would finish this much sooner. Small differences are noise, and
# those that are real grow, relative to the remaining time, until they pass this ratio.
IMBALANCE_RATIO = 0.85
# A rate that the slots do not limit can halve and recover within a minute, which would reverse earlier moves.
UNSTEADY_IMBALANCE_RATIO = 0.5
REFILL_HORIZON_COUNT = 2.0  # The most work that a site has after a move on measured rates alone.
MIN_GAIN_S = 1.0
MAX_RESTRICTED_SHARE = 0.5  # Of the interior of a shard that is rebalanced.
IMBALANCE_PENALTY = 0.2  # The images on a link that are as costly as one job above or below the quota.
ASSUMED_LINK_BYTES_PER_S = 1e6  # Until moved parts have saturated a link, which then has a measured rate.
IMPORT_TIME_SHARE = 0.5  # Of a site's remaining time, which the move itself shortens.


def list_reached_phases(campaign: SiteCampaign, report: SiteReport) -> list[Phase]:
    """Return the phases that the site works on, or waits to start. Later durations are still unknown."""
    ledger = campaign.ledger
    unfinished = ledger.unaccepted_blocks[campaign.site] - BitMap(campaign.seals.keys())
    phases = [phase for phase in ledger.phases if unfinished.intersect(phase.blocks)]
    if len(phases) < 2 or not report.capacity.can_work:
        return phases
    # Exposure and survey jobs leave most slots idle, which is the time to balance the phase after them.
    next_phase = next((phase for phase in phases if phase.is_large), phases[-1])
    started = BitMap(campaign.progress.keys())
    return [
        phase
        for phase in phases
        if (phase.index <= next_phase.index or started.intersect(phase.blocks))
        # A small phase runs first, so the large one before it absorbs its imbalance, and no input moves.
        and (phase.is_large or phase.index < next_phase.index or not next_phase.is_large)
    ]


def _compute_transferable_work(backlogs: Mapping[str, Backlog], donor: str, recipient: str) -> float:
    common_s = sum(item.work for item in backlogs.values()) / sum(
        item.work_per_s for item in backlogs.values()
    )
    surplus_work = backlogs[donor].work - common_s * backlogs[donor].work_per_s
    return min(surplus_work, common_s * backlogs[recipient].work_per_s - backlogs[recipient].work)


class Rebalancer:
    """One site's choices, from the reports of the sites that it hears, its own included."""

    def __init__(self, campaign: SiteCampaign, reports: Mapping[str, SiteReport], phase: Phase) -> None:
        self._campaign = campaign
        self._graph = campaign.graph
        self._ledger = campaign.ledger
        self._reports = reports
        self._phase = phase
        self._backlogs = PhaseBacklogs(campaign.ledger, phase, reports, campaign.site)
        self._backlogs.apply_link_limits(reports, campaign.site)
        self._own = self._backlogs.measured[campaign.site]
        is_steady = all(report.capacity.speed_factor == 1 for report in reports.values())
        self._ratio = IMBALANCE_RATIO if is_steady else UNSTEADY_IMBALANCE_RATIO

    def find_recipient(self) -> str | None:
        """Return the site that would finish first, if that is much sooner than this site."""
        if self._reports[self._campaign.site].capacity.has_silent_workers:
            return None
        sites = filter(self._needs_work, self._reports)
        if (recipient := min(sites, key=self.estimate_remaining_seconds, default=None)) is None:
            return None
        if self.estimate_remaining_seconds(recipient) >= self._ratio * self._own.duration_s:
            return None
        capacity = self._reports[recipient].capacity
        if not self._own.work_per_s and (capacity.has_runnable_jobs or capacity.awaits_space):
            return None  # This site's workers may yet arrive.
        return recipient

    def estimate_remaining_seconds(self, site: str) -> float:
        return self._backlogs.measured[site].duration_s

    def plan_rebalance(
        self,
        recipient: str,
        schedule: Sequence[int],
        is_unstarted: Callable[[int], bool],
        link_bytes_per_s: float = math.inf,
    ) -> list[Move]:
        """Give `recipient` unstarted blocks of `schedule`, so that the sites finish together."""
        # Without a surplus, a third site is the latest, and moves from here would only delay its own.
        if self._compute_quota(recipient) <= 0 or not self._is_gain_sufficient(recipient, 0.0):
            return []
        schedule = list(filter(self._phase.blocks.__contains__, schedule))
        unstarted = (
            BitMap(filter(is_unstarted, schedule)) & self._ledger.unaccepted_blocks[self._campaign.site]
        )
        blocks = self._select_region(recipient, schedule, unstarted, link_bytes_per_s)
        blocks = blocks or self._select_single_blocks(recipient, unstarted)
        blocks = blocks or self._select_parts(recipient, unstarted, link_bytes_per_s)
        if self._ledger.repeating_stages:
            followers = (
                item
                for item in repeats.iterate_followers(self._ledger, blocks)
                if all(map(is_unstarted, item))
            )
            blocks = list(dict.fromkeys(itertools.chain(blocks, *followers)))
        return [self._campaign.describe_move(block, recipient) for block in blocks]

    def _select_region(
        self, recipient: str, schedule: Sequence[int], unstarted: BitMap, link_bytes_per_s: float
    ) -> list[int]:
        """Return the groups of a compact region, and the image blocks that should go with them."""
        if not (shards := self._list_movable_shards(schedule, recipient, unstarted)):
            return []
        phase, quota = self._phase, self._compute_quota(recipient)
        movable = unstarted - self._ledger.find_unrunnable_blocks(recipient)
        shard_work, regions = self._backlogs.measure_shard_work(movable), []
        for order in list_compact_orders(self._graph, shards):
            work = shard_work[order].cumsum()
            last = int(np.abs(work - quota).argmin())
            for index in range(max(0, last - 1), last + 1):
                if self._is_gain_sufficient(recipient, work[index]):
                    regions.append((order[: index + 1], IMBALANCE_PENALTY * abs(work[index] - quota)))
        if not regions:
            return []
        borders = BorderModel(self._ledger, phase, self._reports, movable & BitMap(phase.image_blocks))
        region, _ = min(regions, key=lambda item: borders.compute_cost({recipient: item[0]}) + item[1])
        border_bytes = borders.count_queued_images({recipient: region}) * self._measure_image_bytes()
        if border_bytes / link_bytes_per_s > self._own.duration_s:
            return []  # This site would finish before the new border had crossed the link.
        images = movable & BitMap(block for shard in region for block in phase.shard_images[shard])
        owners = borders.assign_image_blocks({recipient: region, self._campaign.site: region[:0]}, images)
        group_blocks = [block for shard in region for block in phase.groups[shard] if block in movable]
        return [*group_blocks, *(block for block in images if owners[block] == recipient)]

    def _select_single_blocks(self, recipient: str, unstarted: BitMap) -> list[int]:
        """These add no border, so any subset can move, unless a later phase needs their packs."""
        backlogs, near = self._backlogs, self._ledger.list_shards(recipient, self._phase)
        movable = (unstarted & self._phase.single_blocks) - self._ledger.find_unrunnable_blocks(recipient)
        if not movable:
            return []
        blocks = order_blocks_by_affinity(self._graph, movable, near)
        quota = self._compute_quota(recipient)
        if first_blocks := [block for block in blocks if list_second_blocks(self._ledger, block)]:
            blocks = list(repeats.iterate_shard_prefix(self._ledger, first_blocks, recipient))
            work = np.cumsum([backlogs.measure_work([block]) for block in blocks])
            blocks = blocks[: max(1, int(work.searchsorted(quota)))]
        else:
            smallest = min(movable, key=lambda block: backlogs.measure_work([block]))
            blocks = backlogs.select_fitting_blocks(blocks, quota) or [smallest]
        return blocks if self._is_gain_sufficient(recipient, backlogs.measure_work(blocks)) else []

    def _select_parts(self, recipient: str, unstarted: BitMap, link_bytes_per_s: float) -> list[int]:
        """Parts of a deep field's block move without their readers, so their outputs must cross a link."""
        campaign, parts = self._campaign, self._phase.part_blocks
        movable = (unstarted & parts) - self._ledger.find_unrunnable_blocks(recipient)
        blocks = self._backlogs.select_fitting_blocks(list(movable)[::-1], self._compute_quota(recipient))
        awaited = [block for block in parts if any(map(campaign.is_assigned, self._graph.readers[block]))]
        if imported := set(awaited).intersection(blocks):
            queued_count = sum(
                self._graph.job_counts[block]
                for block in awaited
                if not campaign.is_assigned(block) and campaign.get_readable_manifest(block) is None
            )
            job_count = self._count_importable_jobs(link_bytes_per_s) - queued_count
            job_counts = np.cumsum([self._graph.job_counts[block] * (block in imported) for block in blocks])
            fitting_count = int(job_counts.searchsorted(job_count, side="right"))
            is_probe = job_count > 0 and not queued_count and math.isinf(link_bytes_per_s)
            blocks = blocks[: max(fitting_count, is_probe)]
        return blocks if self._is_gain_sufficient(recipient, self._backlogs.measure_work(blocks)) else []

    def _count_importable_jobs(self, link_bytes_per_s: float) -> float:
        """Return how many parts' jobs could send their outputs here in time. 0 until one part is sealed."""
        for block in self._phase.part_blocks:
            if seal := self._ledger.records[block].seal or self._campaign.get_local_seal(block):
                rate = ASSUMED_LINK_BYTES_PER_S if math.isinf(link_bytes_per_s) else link_bytes_per_s
                job_bytes = max(seal.input_bytes, 1) / self._graph.job_counts[block]
                return IMPORT_TIME_SHARE * self._own.duration_s * rate / job_bytes
        return 0.0

    def _compute_quota(self, recipient: str) -> float:
        """Return the most work that can move before either site passes the common finish time."""
        backlogs, site = self._backlogs, self._campaign.site
        other = backlogs.measured[recipient]
        refill = REFILL_HORIZON_COUNT * backlogs.horizon_s * other.work_per_s - other.work
        planned_quota = _compute_transferable_work(backlogs.planned, site, recipient)
        return min(_compute_transferable_work(backlogs.measured, site, recipient), max(planned_quota, refill))

    def _needs_work(self, site: str) -> bool:
        """Measured rates alone move work only to a site that is about to run out."""
        planned = self._backlogs.planned
        is_underloaded = planned[site].duration_s < self._ratio * planned[self._campaign.site].duration_s
        return is_underloaded or self.estimate_remaining_seconds(site) < self._backlogs.horizon_s

    def _is_gain_sufficient(self, recipient: str, work: float) -> bool:
        """Return whether `recipient` would finish sooner with `work` added than this site would now."""
        other = self._backlogs.measured[recipient]
        return Backlog(other.work + work, other.work_per_s).duration_s + MIN_GAIN_S <= self._own.duration_s

    def _list_movable_shards(self, schedule: Sequence[int], recipient: str, unstarted: BitMap) -> list[int]:
        """Return the shards with nothing done but borders, nearest to `recipient` first."""
        graph, phase, measure_work = self._graph, self._phase, self._backlogs.measure_work
        unrunnable = self._ledger.find_unrunnable_blocks(recipient)
        owned = self._ledger.unaccepted_blocks[self._campaign.site]

        def is_movable(shard: int) -> bool:
            """The images that `recipient` cannot read stay here, and their outputs must cross a link."""
            interior = [block for block in phase.shard_images[shard] if not phase.is_border(block)]
            group = filter(owned.__contains__, phase.groups[shard])
            if not all(map(unstarted.__contains__, (*group, *interior))):
                return False
            restricted_work = measure_work(filter(unrunnable.__contains__, interior))
            return restricted_work <= MAX_RESTRICTED_SHARE * measure_work(interior)

        group_blocks = (block for block in schedule if block in unstarted and phase.get_group(block))
        shards = list(filter(is_movable, dict.fromkeys(map(graph.get_offset, group_blocks))))
        nearest = order_by_affinity(graph, shards[::-1], self._ledger.list_shards(recipient, phase))
        # A disc around one shard has a shorter border than a strip along the recipient's region.
        return order_by_affinity(graph, nearest, nearest[:1])

    def _measure_image_bytes(self) -> float:
        """Return the INPUT bytes per job of an accepted image block, or 0 if there is none."""
        if not (blocks := self._ledger.accepted_blocks & BitMap(self._phase.image_blocks)):
            return 0.0
        seal = self._ledger.records[blocks.max()].seal
        return seal.input_bytes / self._graph.job_counts[blocks.max()] if seal else 0.0
