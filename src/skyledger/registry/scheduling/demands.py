"""The cores, memory and time that each job needs.

A raised demand is a hint in the leader's memory, like leases. After a failover, a job that was not leased
starts again from its stage's `memory_gb`.
"""

import math

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.resources import Resources, convert_to_mib, get_stage_resources
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.leases import ActiveLease
from skyledger.specs.pipeline import StageSpec

# A job that is interrupted although it started with this share of a time limit needs a longer limit.
MAX_TIME_LIMIT_SHARE = 0.75


class JobDemands:
    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        self.names_stages = False  # Only then do stages of equal needs have different demands.
        self._raised_jobs: dict[int, dict[Resources, BitMap]] = {}  # By block, with disjoint sets of jobs.

    def get_initial_demand(self, block: int) -> Resources:
        demand = get_stage_resources(self._get_stage(block))
        return (
            replace(demand, stages=(self._campaign.get_stage_name(block),)) if self.names_stages else demand
        )

    def split_jobs(self, block: int, jobs: BitMap) -> list[tuple[Resources, BitMap]]:
        """Return the groups of `jobs` that need the same resources, the largest first."""
        initial = self.get_initial_demand(block)
        if block not in self._raised_jobs:
            return [(initial, jobs)] if jobs else []
        # A pipeline update may have changed the stage's limits.
        max_memory_mib = convert_to_mib(self._get_stage(block).max_memory_gb)
        groups = {initial: jobs - BitMap.union(BitMap(), *self._raised_jobs[block].values())}
        for raised, raised_jobs in self._raised_jobs[block].items():
            memory_mib = max(initial.memory_mib, min(raised.memory_mib, max_memory_mib))
            demand = replace(initial, memory_mib=memory_mib, time_limit_s=raised.time_limit_s)
            groups.setdefault(demand, BitMap()).update(jobs & raised_jobs)
        demands = sorted(groups, key=lambda demand: (-demand.time_limit_s, -demand.memory_mib))
        return [(demand, groups[demand]) for demand in demands if groups[demand]]

    def raise_demand(self, block: int, jobs: BitMap, minimum: Resources) -> None:
        for demand, selected in self.split_jobs(block, jobs):
            memory_mib = max(demand.memory_mib, minimum.memory_mib)
            raised = replace(
                demand, memory_mib=memory_mib, time_limit_s=max(demand.time_limit_s, minimum.time_limit_s)
            )
            if raised != demand:
                self.reset_demand(block, selected)
                self._raised_jobs.setdefault(block, {}).setdefault(raised, BitMap()).update(selected)

    def record_interruption(self, lease: ActiveLease, elapsed_s: float, limit_s: int) -> None:
        """The running jobs of `lease` reached a worker's time limit of `limit_s` after `elapsed_s`."""
        max_demand_s = math.ceil(MAX_TIME_LIMIT_SHARE * limit_s)
        if lease.resources.time_limit_s >= max_demand_s:
            demand_s = limit_s + 1
        else:  # Powers of two keep the number of distinct demands small.
            demand_s = min(2 ** math.ceil(1 + math.log2(max(elapsed_s, 1))), max_demand_s)
        self.raise_demand(lease.block, lease.running, Resources(time_limit_s=demand_s))

    def reset_demand(self, block: int, jobs: BitMap) -> None:
        for raised_jobs in self._raised_jobs.get(block, {}).values():
            raised_jobs.difference_update(jobs)

    def remove_unassigned_blocks(self) -> None:
        is_assigned = self._campaign.is_assigned
        self._raised_jobs = {block: item for block, item in self._raised_jobs.items() if is_assigned(block)}

    def _get_stage(self, block: int) -> StageSpec:
        return self._campaign.ledger.pipeline.stages[self._campaign.get_stage_name(block)]
