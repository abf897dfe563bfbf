"""The least makespan of a synthetic scenario with its faults, from its file and job counts alone.

Survey stages divide a campaign into *stretches*. Each takes the largest of its work over the slots that can
contribute, its longest chain of dependent jobs, and its unavoidable bytes over the links.
"""

import itertools
import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

from msgspec.structs import replace

from skyledger.config.cluster import LEDGER_SITE_COUNT, Role
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.scenario import Action, Fault, FaultRole, Scenario
from skyledger.config.synthetic import SyntheticPipeline
from skyledger.specs.stages import Dimension

DIGEST_BYTES = 32  # A manifest has one for each output, and no compression shrinks it.
MIN_ROW_BYTES = 8  # A random position.

_SITE_LOSSES = (Action.KILL_SITE, Action.DESTROY_SITE)


class _Outage(NamedTuple):
    site: str
    start_s: float
    end_s: float
    slot_count: float


class _LinkLimit(NamedTuple):
    sites: set[str]
    start_s: float
    end_s: float
    mbit_s: float


def compute_lower_bound(scenario: Scenario, job_counts: Mapping[str, int]) -> float | None:
    """Return None unless the pipeline is synthetic, and the faults leave slots to finish it."""
    if (synthetic := scenario.campaign.pipeline.synthetic) is None:
        return None
    stages = _StageModel(scenario, synthetic, job_counts)
    # A stage that no survey stage awaits is in no stretch, so the undivided campaign can take longer.
    divisions = stages.list_stretches(), [list(job_counts)]
    bound_s = max(_Timeline(scenario, stages).run_stretches(stretches) for stretches in divisions)
    return bound_s if math.isfinite(bound_s) else None


def compute_work_seconds(scenario: Scenario, job_counts: Mapping[str, Mapping[str, int]]) -> dict[str, float]:
    """Return the slot-seconds of each synthetic campaign. `job_counts` is by campaign and stage."""
    return {
        config.name: config.pipeline.synthetic.compute_slot_seconds(job_counts[config.name])
        for config in scenario.configs
        if config.pipeline.synthetic
    }


def compute_shared_bound(scenario: Scenario, job_counts: Mapping[str, Mapping[str, int]]) -> float | None:
    """With `[[campaigns]]`: the larger of the first one's bound, and all work as it is submitted.

    The second counts only the faults with `at_s`, since the others depend on the division of the slots.
    """
    name, synthetic = scenario.campaign.name, scenario.campaign.pipeline.synthetic
    if synthetic is None or (first_bound_s := compute_lower_bound(scenario, job_counts[name])) is None:
        return None
    timed = replace(scenario, faults=tuple(fault for fault in scenario.faults if fault.at_s is not None))
    timeline = _Timeline(timed, _StageModel(scenario, synthetic, job_counts[name]))
    start_times_s = {name: 0.0} | {item.config.name: item.at_s for item in scenario.campaigns}
    work = sorted(
        (start_times_s[key], work_s) for key, work_s in compute_work_seconds(scenario, job_counts).items()
    )
    return bound_s if math.isfinite(bound_s := max(first_bound_s, timeline.run_work(work))) else None


class _StageModel:
    def __init__(
        self, scenario: Scenario, synthetic: SyntheticPipeline, job_counts: Mapping[str, int]
    ) -> None:
        self.job_counts = job_counts
        self.job_seconds = dict.fromkeys(job_counts, 0.0) | synthetic.compute_job_seconds()
        self._synthetic = synthetic
        self._pipeline = resolve_pipeline(scenario.campaign.pipeline)
        self._ancestors: dict[str, set[str]] = {}
        for stage in self._pipeline.stage_table:
            sources = set(filter(None, (*stage.sources, stage.repeats)))
            self._ancestors[stage.name] = sources.union(*map(self._ancestors.__getitem__, sources))

    def list_stretches(self) -> list[list[str]]:
        """Return the stages between consecutive survey stages, and each of those alone, in order."""
        stretches, remaining = [], list(self._ancestors)
        for stage in self._pipeline.stage_table:
            if stage.dimension is Dimension.SURVEY and stage.name in remaining:
                stretches += [
                    [name for name in remaining if name in self._ancestors[stage.name]],
                    [stage.name],
                ]
                remaining = [name for name in remaining if stage.name in self._ancestors[name]]
        return [*stretches, remaining]

    def compute_start_offsets(self, stretch: Collection[str]) -> dict[str, float]:
        """Return the longest chain of jobs inside `stretch` that precedes each of its stages."""
        offsets: dict[str, float] = {}
        for name in filter(stretch.__contains__, self._ancestors):
            chains = (
                offsets[each] + self.job_seconds[each] for each in self._ancestors[name] & offsets.keys()
            )
            offsets[name] = max(chains, default=0.0)
        return offsets

    def count_replicated_bytes(self, name: str) -> int:
        """Return what R6 copies to a second site, wherever the stage's jobs run."""
        spec = self._pipeline.stages[name]
        job_bytes = DIGEST_BYTES * len(spec.returned_outputs)
        if stage := self._synthetic.stages.get(name):
            job_bytes += sum(stage.output_bytes.get(output, 0) for output in stage.publish)
            job_bytes += MIN_ROW_BYTES * stage.rows_per_job * len(stage.table_outputs)
        elif not self._synthetic.stages and spec.publish:
            job_bytes += MIN_ROW_BYTES * self._synthetic.rows_per_patch
        return job_bytes * self.job_counts[name]


class _Timeline:
    """An ideal run, in which each fault costs the least that it can."""

    def __init__(self, scenario: Scenario, stages: _StageModel) -> None:
        self._scenario = scenario
        self._stages = stages
        testbed = scenario.testbed
        self._slot_counts = {
            site: testbed.count_nodes(site, Role.WORKER) * testbed.slots_per_worker for site in scenario.sites
        }
        self._now_s = 0.0
        self._done_job_count = 0.0
        self._outages: list[_Outage] = []
        self._link_limits: list[_LinkLimit] = []
        self._join_times_s = dict.fromkeys(scenario.list_sites_with(Action.ADD_SITE), math.inf)
        job_count = sum(stages.job_counts.values())
        triggers = ((fault.at_progress, fault) for fault in scenario.faults)
        self._progress_faults = sorted(
            ((progress * job_count, fault) for progress, fault in triggers if progress is not None),
            key=lambda item: item[0],
        )
        for fault in scenario.faults:
            if fault.at_s is not None:
                self._start_fault(fault, fault.at_s)

    def run_stretches(self, stretches: list[list[str]]) -> float:
        for stretch in filter(None, stretches):
            started_at_s, offsets = self._now_s, self._stages.compute_start_offsets(stretch)
            chain_s = max(offsets[name] + self._stages.job_seconds[name] for name in stretch)
            for fault in self._scenario.faults:
                if fault.at_stage in offsets:
                    self._start_fault(fault, started_at_s + offsets[fault.at_stage] + fault.delay_s)
                    if len(stretch) == 1:
                        chain_s = max(chain_s, self._compute_interrupted_seconds(fault, stretch[0]))
            for name in offsets:
                self._run_stage(name)
            transfer_end_s = self._compute_transfer_end(stretch, started_at_s)
            self._now_s = max(self._now_s, started_at_s + chain_s, transfer_end_s)
        return self._now_s

    def run_work(self, items: list[tuple[float, float]]) -> float:
        """Each item has a start time, in ascending order, and slot-seconds."""
        for start_s, work_s in items:
            self._now_s = max(self._now_s, start_s)
            self._run_jobs(self._done_job_count + 1, work_s)
        return self._now_s

    def _compute_interrupted_seconds(self, fault: Fault, stage: str) -> float:
        """Return when a stage's first job ends. It is run again once its site is back, or is fenced."""
        job_s = self._stages.job_seconds[stage]
        if not fault.hits_owner or fault.delay_s >= job_s or not self._count_lost_slots(fault):
            return job_s
        if fault.action in _SITE_LOSSES or fault.action == Action.ISOLATE_SITE:
            duration_s = math.inf if fault.duration_s is None else fault.duration_s
            rerun_s = min(duration_s, self._scenario.campaign.policy.fence_after_s) + job_s
            return fault.delay_s + (rerun_s if fault.action in _SITE_LOSSES else min(rerun_s, duration_s))
        return job_s

    def _compute_transfer_end(self, stretch: list[str], now_s: float) -> float:
        """Return when the links from all sites with workers can have carried the second copies together."""
        bit_count = 8.0 * sum(map(self._stages.count_replicated_bytes, stretch))
        changes = itertools.chain.from_iterable((each.start_s, each.end_s) for each in self._link_limits)
        for change_s in sorted(time_s for time_s in {math.inf, *changes} if time_s > now_s):
            if not (bits_per_s := 1e6 * self._sum_link_mbit_s(now_s)):
                break
            if bit_count <= bits_per_s * (change_s - now_s):
                return now_s + bit_count / bits_per_s
            now_s, bit_count = change_s, bit_count - bits_per_s * (change_s - now_s)
        return now_s

    def _sum_link_mbit_s(self, now_s: float) -> float:
        limits = [item for item in self._link_limits if item.start_s <= now_s < item.end_s]
        return sum(
            min(
                [
                    self._scenario.testbed.link_mbit_s,
                    *(item.mbit_s for item in limits if item.sites == {*pair}),
                ]
            )
            for pair in itertools.permutations(self._slot_counts, 2)
            if self._slot_counts[pair[0]]
        )

    def _run_stage(self, name: str) -> None:
        job_s, end_count = (
            self._stages.job_seconds[name],
            self._done_job_count + self._stages.job_counts[name],
        )
        while self._progress_faults and self._progress_faults[0][0] <= end_count:
            job_count, fault = self._progress_faults.pop(0)
            self._run_jobs(job_count, job_s)
            self._start_fault(fault, self._now_s)
        self._run_jobs(end_count, job_s)

    def _run_jobs(self, done_job_count: float, job_s: float) -> None:
        """Advance the time until `done_job_count` jobs are done in all."""
        work_s, self._done_job_count = (done_job_count - self._done_job_count) * job_s, done_job_count
        changes = itertools.chain.from_iterable((each.start_s, each.end_s) for each in self._outages)
        for change_s in sorted({math.inf, *changes, *self._join_times_s.values()}):
            if work_s > 0 and change_s > self._now_s:
                slot_count = self._count_slots()
                if slot_count and work_s / slot_count <= change_s - self._now_s:
                    self._now_s += work_s / slot_count
                    return
                work_s -= slot_count * (change_s - self._now_s) if slot_count else 0.0
                self._now_s = change_s

    def _count_slots(self) -> float:
        counts: dict[str, float] = dict(self._slot_counts)
        counts |= {site: 0 for site, time_s in self._join_times_s.items() if self._now_s < time_s}
        for outage in self._outages:
            if outage.start_s <= self._now_s < outage.end_s:
                counts[outage.site] = max(0.0, counts[outage.site] - outage.slot_count)
        return sum(counts.values())

    def _start_fault(self, fault: Fault, start_s: float) -> None:
        site = min(self._scenario.list_target_sites(fault), key=self._slot_counts.__getitem__)
        if fault.action == Action.ADD_SITE:
            self._join_times_s[site] = min(self._join_times_s[site], start_s)
        end_s = math.inf if fault.duration_s is None else start_s + fault.duration_s
        # Only a timed limit counts: a late trigger could miss the transfers that the ideal run has in it.
        if fault.action == Action.LIMIT_LINK and fault.at_s is not None and fault.peer and fault.mbit_s:
            self._link_limits.append(_LinkLimit({fault.site, fault.peer}, start_s, end_s, fault.mbit_s))
        self._outages.append(_Outage(site, start_s, end_s, self._count_lost_slots(fault)))

    def _count_lost_slots(self, fault: Fault) -> float:
        """A cut-off site loses its work only if it is fenced, which needs a third site."""
        testbed = self._scenario.testbed
        if fault.action == Action.ISOLATE_SITE:
            is_long = (
                fault.duration_s is None or fault.duration_s > self._scenario.campaign.policy.fence_after_s
            )
            can_fence = len(self._slot_counts) >= LEDGER_SITE_COUNT
            return math.inf if is_long and can_fence and fault.until_done_jobs is None else 0
        if fault.role == FaultRole.WORKER and fault.action in (Action.KILL, Action.PAUSE):
            return fault.count * testbed.workers_per_process * testbed.slots_per_worker
        return math.inf if fault.action in (*_SITE_LOSSES, Action.RETIRE_SITE) else 0
