"""Finds jobs that have succeeded, and that a worker can run again to test its machine (R20)."""

import itertools
from collections import deque
from collections.abc import Iterator

from pyroaring import BitMap

from skyledger.registry.campaign import SiteCampaign
from skyledger.specs.stages import Dimension

MAX_PROBE_BLOCKS = 8


class ProbeSelector:
    def __init__(self, campaign: SiteCampaign) -> None:
        self._campaign = campaign
        self._candidates: dict[str, list[tuple[int, BitMap]]] = {}  # A cache by stage.
        self._probe_count = 0
        self._lost_inputs: set[int] = set()  # Accepted blocks whose INPUT packs this site cannot restore.
        self._excluded_jobs: dict[int, deque[int]] = {}  # By accepted block, as probes have found them.

    def record_exclusion(self, block: int, jobs: BitMap) -> None:
        """A broken machine may exclude any job, so believe only the latest, and as many as the block has."""
        if (seal := self._campaign.ledger.records[block].seal) and seal.excluded_job_count:
            known_jobs = self._excluded_jobs.setdefault(block, deque(maxlen=seal.excluded_job_count))
            known_jobs.extend(jobs - BitMap(known_jobs))
            self.clear_cache()

    def record_lost_input(self, block: int) -> None:
        self._lost_inputs.add(block)
        self.clear_cache()

    def clear_cache(self) -> None:
        self._candidates.clear()

    def has_probe(self, stage: str) -> bool:
        return bool(self._list_candidates(stage))

    def select_probe(self, stage: str) -> tuple[int, BitMap] | None:
        """Return a block and one of its jobs. The jobs take turns, since any one may fail by itself."""
        if not (candidates := [item for item in self._list_candidates(stage) if self.can_rerun(item[0])]):
            return None
        self._probe_count += 1
        job_index, block_index = divmod(self._probe_count, len(candidates))
        block, jobs = candidates[block_index]
        return block, BitMap([jobs[job_index % len(jobs)]])

    def can_rerun(self, block: int) -> bool:
        """Return whether this site still has the inputs of `block`."""
        campaign = self._campaign
        if campaign.graph.get_dimension(block) is Dimension.SURVEY:
            return False  # It may take a whole machine for days, and no probe can lead to its exclusion.
        if campaign.ledger.records[block].seal is None:
            return block in campaign.progress and campaign.get_inputs(block) is not None
        if not self._lost_inputs.isdisjoint(campaign.graph.inputs[block]):
            return False
        has_packs = not campaign.graph.inputs[block] or campaign.policy.keep_intermediates
        return has_packs and campaign.get_inputs(block) is not None

    def _list_candidates(self, stage: str) -> list[tuple[int, BitMap]]:
        """Prefer the site's latest work, whose external inputs are likeliest to be readable here."""
        if stage not in self._candidates:
            sources = (
                self._iterate_unaccepted_jobs(stage),
                self._iterate_accepted_jobs(stage, is_local=True),
                self._iterate_accepted_jobs(stage, is_local=False),
            )
            lists = (list(itertools.islice(source, MAX_PROBE_BLOCKS)) for source in sources)
            self._candidates[stage] = next(filter(None, lists), [])
        return self._candidates[stage]

    def _iterate_unaccepted_jobs(self, stage: str) -> Iterator[tuple[int, BitMap]]:
        for block, progress in self._campaign.progress.items():
            has_success = len(progress.done) > len(progress.excluded)
            if has_success and self._campaign.get_stage_name(block) == stage and self.can_rerun(block):
                yield block, progress.done - progress.excluded

    def _iterate_accepted_jobs(self, stage: str, *, is_local: bool) -> Iterator[tuple[int, BitMap]]:
        """The ledger has only the number of a block's exclusions, so up to half of these jobs may be bad."""
        campaign, ledger = self._campaign, self._campaign.ledger
        blocks = ledger.accepted_blocks - ledger.find_unrunnable_blocks(campaign.site)
        for block in blocks & BitMap(campaign.graph.stage_blocks[stage]):
            record, job_count = ledger.records[block], campaign.graph.job_counts[block]
            if (
                (record.owner == campaign.site) == is_local
                and record.seal
                and 2 * record.seal.excluded_job_count <= job_count
                and self.can_rerun(block)
            ):
                jobs = BitMap(range(job_count)) - BitMap(self._excluded_jobs.get(block, ()))
                if jobs := campaign.remove_excluded_jobs(block, jobs):
                    yield block, jobs
