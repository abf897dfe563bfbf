"""The cores and memory that each job needs.

Raised memory is a hint in the leader's memory, like leases. After a failover, a job that was not leased
starts again from its stage's `memory_gb`.
"""

from pyroaring import BitMap

from skyledger.protocol.resources import Resources, convert_to_mib, get_stage_resources
from skyledger.registry.campaign import SiteCampaign
from skyledger.specs.pipeline import StageSpec


class JobDemands:
    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        self._raised_jobs: dict[int, dict[int, BitMap]] = {}  # By block, then by memory in MiB.

    def get_initial_demand(self, block: int) -> Resources:
        return get_stage_resources(self._get_stage(block))

    def split_jobs(self, block: int, jobs: BitMap) -> list[tuple[Resources, BitMap]]:
        """Return the groups of `jobs` that need the same resources, the largest first."""
        initial, groups = self.get_initial_demand(block), []
        for memory_mib, raised in sorted(self._raised_jobs.get(block, {}).items(), reverse=True):
            # A pipeline update may have changed the stage's limits.
            memory_mib = min(memory_mib, convert_to_mib(self._get_stage(block).max_memory_gb))
            if memory_mib > initial.memory_mib and (selected := jobs & raised):
                groups.append((Resources(initial.cores, memory_mib), selected))
                jobs = jobs - selected
        return [*groups, (initial, jobs)] if jobs else groups

    def raise_memory(self, block: int, jobs: BitMap, memory_mib: int) -> None:
        if memory_mib > self.get_initial_demand(block).memory_mib:
            self._raised_jobs.setdefault(block, {}).setdefault(memory_mib, BitMap()).update(jobs)

    def remove_unassigned_blocks(self) -> None:
        is_assigned = self._campaign.is_assigned
        self._raised_jobs = {block: item for block, item in self._raised_jobs.items() if is_assigned(block)}

    def _get_stage(self, block: int) -> StageSpec:
        pipeline = self._campaign.ledger.pipeline
        return pipeline.patch if self._campaign.graph.is_patch_block(block) else pipeline.image
