"""Which blocks should move between sites. Every move is a reassignment under R7."""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyledger.ledger.mobility import find_movable_blocks
from skyledger.plan.regions import list_compact_orders, order_by_affinity
from skyledger.protocol.ledger import Move
from skyledger.protocol.sites import SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.borders import BorderModel

# A site gives up work only if another would finish this much sooner. Small differences are noise, and
# those that are real grow, relative to the remaining time, until they pass this ratio.
IMBALANCE_RATIO = 0.85
# A rate that the slots do not limit can halve and recover within a minute, which would reverse earlier moves.
UNSTEADY_IMBALANCE_RATIO = 0.5
MIN_GAIN_S = 1.0
MOVE_LATENCY_S = 1.5  # From the jobs that a report counts until the recipient starts its new ones.
ON_DEMAND_SHARE = 0.25
MAX_RESTRICTED_SHARE = 0.5  # Of the interior of a shard that is rebalanced.
IMBALANCE_PENALTY = 0.2  # The images on a link that are as costly as one job above or below the quota.


@dataclass(frozen=True, slots=True)
class Backlog:
    """Work is measured in jobs of the first stage."""

    work: float
    work_per_s: float

    @property
    def duration_s(self) -> float:
        return self.work / self.work_per_s if self.work_per_s else float("inf")


class Balancer:
    """One site's choices, from the reports of the sites that it hears, its own included."""

    def __init__(self, campaign: SiteCampaign, reports: Mapping[str, SiteReport]) -> None:
        self._campaign = campaign
        self._graph = campaign.graph
        self._ledger = campaign.ledger
        self._reports = reports
        capacities = [reports[campaign.site].capacity, *(report.capacity for report in reports.values())]
        unit = self._unit_stage = self._graph.stages[0].name
        # A site that has timed no such job is assumed to be as fast per slot as the first one that has.
        self._reference = next((item for item in capacities if unit in item.job_seconds), capacities[0])
        unit_s = self._reference.job_seconds.get(unit, 1.0)
        self._job_work = {  # By stage.
            stage: next(filter(None, (item.job_seconds.get(stage) for item in capacities)), unit_s) / unit_s
            for stage in self._graph.stage_blocks
        }
        self._backlogs = {site: self._estimate_backlog(report) for site, report in reports.items()}

    def plan_takeover(self, owner: str) -> list[Move]:
        """Move all of `owner`'s unaccepted blocks that another site can run."""
        blocks = find_movable_blocks(self._ledger, owner, self.list_recipients(owner))
        return self.divide_blocks(owner, list(blocks))

    def list_recipients(self, owner: str) -> list[str]:
        others = [site for site in self._backlogs if site != owner]
        return [site for site in others if self._backlogs[site].work_per_s] or others[:1]

    def divide_blocks(self, owner: str, blocks: Sequence[int]) -> list[Move]:
        """Divide `blocks`, each of which some recipient can run, so that the recipients finish together."""
        recipients, remaining, owners = self.list_recipients(owner), list(blocks), {}
        for index, site in enumerate(recipients):
            others = recipients[index + 1 :]
            taken = self._select_share(owner, remaining, site, others) if others and remaining else remaining
            owners.update(dict.fromkeys(taken, site))
            remaining = [block for block in remaining if block not in owners]
        return [self._campaign.describe_move(block, owners[block]) for block in blocks if block in owners]

    def _select_share(self, owner: str, blocks: Sequence[int], site: str, others: Sequence[str]) -> set[int]:
        """Return those of `blocks` that `site` should run, if `others` run the rest."""
        own, backlogs = self._backlogs[site], [self._backlogs[name] for name in (site, *others)]
        total_work = sum(item.work for item in backlogs) + self._measure_work(blocks)
        quota = total_work * own.work_per_s / sum(item.work_per_s for item in backlogs) - own.work
        near = self._ledger.list_shards(site)
        far = [shard for other in others for shard in self._ledger.list_shards(other)]
        shards = order_by_affinity(self._graph, list(filter(self._graph.is_shard, blocks)), near, far)
        shard_work, splits = self._measure_shard_work(blocks), []
        for order in list_compact_orders(self._graph, shards):
            count = np.abs(np.append(0, shard_work[order].cumsum()) - quota).argmin()
            # The next recipient stands for all others when the borders are compared.
            splits.append(dict(zip((site, others[0]), np.split(order, [count]), strict=True)))
        borders = BorderModel(self._ledger, self._reports, blocks)
        split = min(splits, key=borders.compute_cost)
        taken = {block for block, name in borders.assign_image_blocks(split, blocks).items() if name == site}
        taken.update(split[site].tolist())
        movable_here, movable_elsewhere = (
            set(find_movable_blocks(self._ledger, owner, names)) for names in ([site], others)
        )
        taken = (taken | (movable_here - movable_elsewhere)) - (movable_elsewhere - movable_here)
        return taken.intersection(blocks)

    def plan_demand(self, owner: str) -> list[Move]:
        """Take from a silent `owner` the inputs that this site waits for, and some shards to work on."""
        site = self._campaign.site
        capacity = self._reports[site].capacity
        if capacity.has_runnable_jobs or not capacity.can_work:
            return []
        unaccepted = self._ledger.list_unaccepted_blocks(owner)
        if not (blocks := list(find_movable_blocks(self._ledger, owner, [site]))):
            return []
        taken = self._select_awaited_blocks(blocks, site)
        # Site `other` may wait for input blocks that it cannot run.
        for other in sorted(self._reports.keys() - {site}):
            unrunnable = list(filter(self._ledger.find_unrunnable_blocks(other).__contains__, blocks))
            taken |= self._select_awaited_blocks(unrunnable, other)
        quota = (
            0
            if capacity.awaits_space
            else max(capacity.slot_count, ON_DEMAND_SHARE * self._measure_work(blocks))
        )
        quota -= self._measure_work(taken)
        # The silent site sweeps towards its borders, so the nearest shards are the last in its schedule.
        shards = list(filter(self._graph.is_shard, unaccepted))
        shards = order_by_affinity(self._graph, shards, self._ledger.list_shards(site))
        taken |= self._take_shards(shards, set(blocks), quota)
        return [self._campaign.describe_move(block, site) for block in sorted(taken)]

    def find_recipient(self) -> str | None:
        """Return the site that would finish first, if that is much sooner than this site."""
        if self._reports[self._campaign.site].capacity.has_silent_workers:
            return None
        own = self._backlogs[self._campaign.site]
        recipient = min(self._backlogs, key=self.estimate_remaining_seconds)
        is_steady = all(report.capacity.speed_factor == 1 for report in self._reports.values())
        ratio = IMBALANCE_RATIO if is_steady else UNSTEADY_IMBALANCE_RATIO
        if self.estimate_remaining_seconds(recipient) >= ratio * own.duration_s:
            return None
        capacity = self._reports[recipient].capacity
        if not own.work_per_s and (capacity.has_runnable_jobs or capacity.awaits_space):
            return None  # This site's workers may yet arrive.
        return recipient

    def estimate_remaining_seconds(self, site: str) -> float:
        return self._backlogs[site].duration_s

    def plan_rebalance(
        self,
        recipient: str,
        schedule: Sequence[int],
        is_unstarted: Callable[[int], bool],
        link_bytes_per_s: float = math.inf,
    ) -> list[Move]:
        """Give `recipient` unstarted shards of `schedule`, so that the sites finish together."""
        if not self._is_gain_sufficient(recipient, 0.0):
            return []  # No shard can pass this test, so skip the cost of ordering them.
        if not (shards := self._list_movable_shards(schedule, recipient, is_unstarted)):
            return []
        graph, quota = self._graph, self._compute_quota(recipient)
        movable = set(filter(is_unstarted, schedule)).difference(
            self._ledger.find_unrunnable_blocks(recipient)
        )
        shard_work, regions = self._measure_shard_work(movable), []
        for order in list_compact_orders(graph, shards):
            work = shard_work[order].cumsum()
            last = int(np.abs(work - quota).argmin())
            for index in range(max(0, last - 1), last + 1):
                if self._is_gain_sufficient(recipient, work[index]):
                    regions.append((order[: index + 1], IMBALANCE_PENALTY * abs(work[index] - quota)))
        if not regions:
            return []
        borders = BorderModel(self._ledger, self._reports, movable)
        region, _ = min(regions, key=lambda item: borders.compute_cost({recipient: item[0]}) + item[1])
        border_bytes = borders.count_queued_images({recipient: region}) * self._measure_image_bytes()
        if border_bytes / link_bytes_per_s > self.estimate_remaining_seconds(self._campaign.site):
            return []  # This site would finish before the new border had crossed the link.
        inputs = sorted({block for shard in region for block in graph.inputs[shard]} & movable)
        owners = borders.assign_image_blocks({recipient: region, self._campaign.site: region[:0]}, inputs)
        moved = [*region.tolist(), *(block for block in inputs if owners[block] == recipient)]
        return [self._campaign.describe_move(block, recipient) for block in moved]

    def _compute_quota(self, recipient: str) -> float:
        """Return the most work that can move before either site passes the common finish time."""
        own, other = self._backlogs[self._campaign.site], self._backlogs[recipient]
        backlogs = self._backlogs.values()
        common_s = sum(item.work for item in backlogs) / sum(item.work_per_s for item in backlogs)
        surplus_work = own.work - common_s * own.work_per_s
        spare_capacity = common_s * other.work_per_s - other.work
        return min(surplus_work, spare_capacity)

    def _is_gain_sufficient(self, recipient: str, work: float) -> bool:
        """Return whether `recipient` would finish sooner with `work` added than this site would now."""
        own, other = self._backlogs[self._campaign.site], self._backlogs[recipient]
        return Backlog(other.work + work, other.work_per_s).duration_s + MIN_GAIN_S <= own.duration_s

    def _list_movable_shards(
        self, schedule: Sequence[int], recipient: str, is_unstarted: Callable[[int], bool]
    ) -> list[int]:
        """Return the shards with nothing done but borders, nearest to `recipient` first."""
        graph, unrunnable = self._graph, self._ledger.find_unrunnable_blocks(recipient)
        owned = self._ledger.unaccepted_blocks[self._campaign.site]

        def is_movable(shard: int) -> bool:
            """The images that `recipient` cannot read stay here, and their outputs must cross a link."""
            interior = [block for block in graph.inputs[shard] if len(graph.readers[block]) == 1]
            if not all(map(is_unstarted, (shard, *interior))):
                return False
            restricted_work = self._measure_work([block for block in interior if block in unrunnable])
            return restricted_work <= MAX_RESTRICTED_SHARE * self._measure_work(interior)

        shards = [
            shard for shard in schedule if graph.is_shard(shard) and shard in owned and is_movable(shard)
        ]
        nearest = order_by_affinity(graph, shards[::-1], self._ledger.list_shards(recipient))
        # A disc around one shard has a shorter border than a strip along the recipient's region.
        return order_by_affinity(graph, nearest, nearest[:1])

    def _select_awaited_blocks(self, blocks: Sequence[int], site: str) -> set[int]:
        shards, readers = set(self._ledger.list_shards(site)), self._graph.readers
        return {block for block in blocks if not shards.isdisjoint(readers[block])}

    def _take_shards(self, shards: Sequence[int], available: set[int], quota: float) -> set[int]:
        """Return the `available` blocks among the first `shards` and their inputs, up to `quota`."""
        taken: set[int] = set()
        for shard in shards:
            if quota <= 0:
                break
            blocks = available.intersection((shard, *self._graph.inputs[shard])) - taken
            quota -= self._measure_work(blocks)
            taken |= blocks
        return taken

    def _measure_work(self, blocks: Collection[int]) -> float:
        return sum(self._graph.job_counts[block] * self._get_work_per_job(block) for block in blocks)

    def _measure_shard_work(self, blocks: Collection[int]) -> NDArray[np.float64]:
        """Return the work of each shard's own jobs, and of its part of the inputs in `blocks`."""
        graph, work = self._graph, np.array(self._graph.job_counts, np.float64)
        for stage, stage_blocks in graph.stage_blocks.items():
            work[stage_blocks.start : stage_blocks.stop] *= self._job_work[stage]
        readers, offsets = map(np.asarray, graph.reader_arrays)
        reader_counts = np.diff(offsets, append=len(readers))
        is_included = np.isin(np.arange(graph.shard_count, graph.block_count), list(blocks))
        parts = np.repeat(is_included * work[graph.shard_count :] / reader_counts, reader_counts)
        return np.bincount(readers, parts, graph.shard_count) + work[: graph.shard_count]

    def _measure_image_bytes(self) -> float:
        """Return the INPUT bytes per job of an accepted image block, or 0 if there is none."""
        block = self._ledger.accepted_blocks.max() if self._ledger.accepted_blocks else 0
        seal = self._ledger.records[block].seal
        return seal.input_bytes / self._graph.job_counts[block] if seal else 0.0

    def _get_work_per_job(self, block: int) -> float:
        return self._job_work[self._graph.get_stage_name(block)]

    def _estimate_backlog(self, report: SiteReport) -> Backlog:
        totals, capacity = self._ledger.totals[report.site], report.capacity
        work = sum(totals.count_unaccepted_jobs(stage) * weight for stage, weight in self._job_work.items())
        for block, job_count in self._ledger.iterate_done_blocks(report):
            work -= job_count * self._get_work_per_job(block)
        if not capacity.can_work:
            return Backlog(work, 0.0)
        measured = capacity if self._unit_stage in capacity.job_seconds else self._reference
        unit_s = measured.job_seconds.get(self._unit_stage, 1.0)
        work_per_s = capacity.slot_count * measured.speed_factor / unit_s
        # The site's running jobs are half finished on average, and it keeps working during a move.
        if capacity.has_runnable_jobs:
            work = max(work - capacity.slot_count / 2 - MOVE_LATENCY_S * work_per_s, work / 2)
        return Backlog(work, work_per_s)
