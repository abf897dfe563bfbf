"""Divides the blocks of a site that cannot finish them. Every move is a reassignment under R7."""

from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from pyroaring import BitMap

from skyledger.ledger.mobility import find_awaited_blocks, find_movable_blocks
from skyledger.ledger.repeats import list_second_blocks
from skyledger.plan.phases import Phase
from skyledger.plan.regions import list_compact_orders, order_blocks_by_affinity, order_by_affinity
from skyledger.protocol.ledger import Move
from skyledger.protocol.resources import NO_RESOURCES, get_stage_resources
from skyledger.protocol.sites import SiteReport
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.backlogs import PhaseBacklogs
from skyledger.registry.scheduling.borders import BorderModel

ON_DEMAND_SHARE = 0.25


class Balancer:
    """One site's choices, from the reports of the sites that it hears, its own included."""

    def __init__(self, campaign: SiteCampaign, reports: Mapping[str, SiteReport]) -> None:
        self._campaign = campaign
        self._graph = campaign.graph
        self._ledger = campaign.ledger
        self._reports = reports

    def plan_takeover(self, owner: str) -> list[Move]:
        """Move all of `owner`'s unaccepted blocks that another site can run."""
        blocks = find_movable_blocks(self._ledger, owner, self.list_recipients(owner))
        return self.divide_blocks(owner, list(blocks))

    def list_recipients(self, owner: str) -> list[str]:
        others = [site for site in self._reports if site != owner]
        return [site for site in others if self._reports[site].capacity.can_work] or others[:1]

    def divide_blocks(self, owner: str, blocks: Sequence[int]) -> list[Move]:
        """Divide `blocks`, each of which some recipient can run, so that all end each phase together."""
        if not (recipients := self.list_recipients(owner)):
            return []
        selection = BitMap(blocks)
        owners = {
            block: self.choose_survey_site(block, recipients) or recipients[0]
            for block in selection & self._ledger.survey_blocks
        }
        for phase in self._ledger.phases:
            if remaining := (selection & phase.blocks) - self._ledger.survey_blocks:
                backlogs = self._measure_backlogs(phase)
                for index, site in enumerate(recipients):
                    others = recipients[index + 1 :]
                    is_shared = others and remaining
                    taken = (
                        self._select_share(owner, backlogs, remaining, site, others)
                        if is_shared
                        else remaining
                    )
                    owners.update(dict.fromkeys(taken, site))
                    remaining = remaining - taken
        unrunnable = {site: self._ledger.find_unrunnable_blocks(site) for site in recipients}
        for block in blocks if self._ledger.repeating_stages else ():
            for second in list_second_blocks(self._ledger, block):  # Its owner can then adopt the packs.
                site = owners.get(second, self._ledger.records[second].owner)
                if site in recipients and block not in unrunnable[site]:
                    owners[block] = site
        return [self._campaign.describe_move(block, owners[block]) for block in blocks]

    def choose_survey_site(self, block: int, sites: Iterable[str]) -> str | None:
        """Return the largest of `sites` at which a worker has the cores and memory for the block's job."""
        demand = get_stage_resources(self._ledger.pipeline.stages[self._graph.get_stage_name(block)])
        slot_counts = {
            site: capacity.slot_count
            for site, capacity in ((site, self._reports[site].capacity) for site in sites)
            if capacity.can_work and (demand == NO_RESOURCES or capacity.can_hold(demand))
        }
        return max(slot_counts, key=slot_counts.__getitem__, default=None)

    def plan_demand(self, owner: str) -> list[Move]:
        """Take from a silent `owner` the blocks that this site waits for, and some more to work on."""
        site, ledger = self._campaign.site, self._ledger
        capacity = self._reports[site].capacity
        if capacity.has_runnable_jobs or not capacity.can_work:
            return []
        if not (blocks := find_movable_blocks(ledger, owner, [site])):
            return []
        taken = blocks & find_awaited_blocks(ledger, site)
        # Site `other` may wait for input blocks that it cannot run.
        for other in sorted(self._reports.keys() - {site}):
            if unrunnable := blocks & ledger.find_unrunnable_blocks(other):
                taken |= unrunnable & find_awaited_blocks(ledger, other)
        if not capacity.awaits_space:
            phase = next(item for item in ledger.phases if blocks.intersect(item.blocks))
            taken |= self._select_extra_blocks(owner, phase, blocks & phase.blocks, taken & phase.blocks)
        owners = dict.fromkeys(taken, site)
        for block in taken & self._ledger.survey_blocks:
            owners[block] = self.choose_survey_site(block, self.list_recipients(owner)) or site
        return [self._campaign.describe_move(block, recipient) for block, recipient in owners.items()]

    def _measure_backlogs(self, phase: Phase) -> PhaseBacklogs:
        return PhaseBacklogs(self._ledger, phase, self._reports, self._campaign.site)

    def _select_share(
        self, owner: str, backlogs: PhaseBacklogs, blocks: BitMap, site: str, others: Sequence[str]
    ) -> BitMap:
        """Return those of one phase's `blocks` that `site` should run, if `others` run the rest."""
        phase, items = backlogs.phase, [backlogs.planned[name] for name in (site, *others)]
        total_work = sum(item.work for item in items) + backlogs.measure_work(blocks)
        quota = total_work * items[0].work_per_s / sum(item.work_per_s for item in items) - items[0].work
        near = self._ledger.list_shards(site, phase)
        far = [shard for other in others for shard in self._ledger.list_shards(other, phase)]
        taken = BitMap()
        if connected := blocks - phase.single_blocks:
            shards = order_by_affinity(self._graph, phase.list_shards(connected), near, far)
            taken = self._select_region(backlogs, connected, shards, quota, (site, others[0]))
        single_blocks = order_blocks_by_affinity(self._graph, blocks & phase.single_blocks, near, far)
        taken.update(backlogs.select_fitting_blocks(single_blocks, quota - backlogs.measure_work(taken)))
        movable_here, movable_elsewhere = (
            find_movable_blocks(self._ledger, owner, names) for names in ([site], others)
        )
        return blocks & ((taken | (movable_here - movable_elsewhere)) - (movable_elsewhere - movable_here))

    def _select_region(
        self, backlogs: PhaseBacklogs, blocks: BitMap, shards: list[int], quota: float, sites: tuple[str, str]
    ) -> BitMap:
        """Return the `blocks` of a compact region for `sites[0]`. The other site stands for all others."""
        phase, shard_work, splits = backlogs.phase, backlogs.measure_shard_work(blocks), []
        for order in list_compact_orders(self._graph, shards):
            count = np.abs(np.append(0, shard_work[order].cumsum()) - quota).argmin()
            splits.append(dict(zip(sites, np.split(order, [count]), strict=True)))
        images = blocks & BitMap(phase.image_blocks)
        borders = BorderModel(self._ledger, phase, self._reports, images)
        split = min(splits, key=borders.compute_cost)
        taken = [
            block for block, name in borders.assign_image_blocks(split, images).items() if name == sites[0]
        ]
        return blocks & BitMap(
            [*taken, *(block for shard in split[sites[0]] for block in phase.groups[shard])]
        )

    def _select_extra_blocks(self, owner: str, phase: Phase, blocks: BitMap, awaited: BitMap) -> BitMap:
        """Return the nearest of `blocks`, until they and `awaited` are a share of the work of all."""
        site, backlogs = self._campaign.site, self._measure_backlogs(phase)
        quota = max(self._reports[site].capacity.slot_count, ON_DEMAND_SHARE * backlogs.measure_work(blocks))
        quota -= backlogs.measure_work(awaited)
        # The silent site sweeps towards its borders, so the nearest shards are the last in its schedule.
        near = self._ledger.list_shards(site, phase)
        shards = order_by_affinity(
            self._graph, phase.list_shards(self._ledger.unaccepted_blocks[owner]), near
        )
        units = [[*phase.groups[shard], *phase.shard_images[shard]] for shard in shards]
        units += (
            [item] for item in order_blocks_by_affinity(self._graph, blocks & phase.single_blocks, near)
        )
        taken = BitMap()
        for unit in units:
            if quota <= 0:
                break
            added = (blocks & BitMap(unit)) - taken
            quota -= backlogs.measure_work(added)
            taken |= added
        return taken
