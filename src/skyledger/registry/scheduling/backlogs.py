"""The work that each site has left in one phase, and the rate at which it does that work."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.repeats import find_adoptable_blocks
from skyledger.plan.phases import Phase
from skyledger.protocol.sites import SiteReport

MOVE_LATENCY_S = 1.5  # From the jobs that a report counts until the recipient starts its new ones.
# A measured rate is extrapolated only about as far as it was averaged (journal/planned-rebalancing.md).
MIN_HORIZON_S = 30.0
HORIZON_JOB_COUNT = 10


@dataclass(frozen=True, slots=True)
class Backlog:
    """Work is measured in jobs of the phase's first stage."""

    work: float
    work_per_s: float

    @property
    def duration_s(self) -> float:
        return self.work / self.work_per_s if self.work_per_s else float("inf")


def _combine_limits(by_slots: Backlog, by_links: Backlog) -> Backlog:
    """Take the later finish and the lower rate, so that a move overloads neither the slots nor the links."""
    if not by_slots.work_per_s:
        return by_slots
    work_per_s = min(by_slots.work_per_s, by_links.work_per_s)
    return Backlog(max(by_slots.duration_s, by_links.duration_s) * work_per_s, work_per_s)


class PhaseBacklogs:
    """Phases are compared separately, because a site that reaches a barrier early has to wait there."""

    def __init__(self, ledger: Campaign, phase: Phase, reports: Mapping[str, SiteReport], site: str) -> None:
        """`reports` has those of `site`, whose durations are preferred, and of the sites that it hears."""
        self._ledger = ledger
        self._graph = ledger.graph
        self.phase = phase
        capacities = [reports[site].capacity, *(report.capacity for report in reports.values())]
        # A second instance that adopts every result is never timed.
        timed_names = {stage.name: stage.repeats or stage.name for stage in phase.stages}
        unit = self._unit_stage = timed_names[phase.stages[0].name]
        # A site that has timed no such job is assumed to be as fast per slot as the first one that has.
        self._reference = next((item for item in capacities if unit in item.job_seconds), capacities[0])
        unit_s = self._reference.job_seconds.get(unit, 1.0)
        self._job_work = {  # By stage.
            stage: next(filter(None, (item.job_seconds.get(name) for item in capacities)), unit_s) / unit_s
            for stage, name in timed_names.items()
        }
        self.measured = {name: self._estimate_backlog(report) for name, report in reports.items()}
        # The same work, if all slots were equally fast. These rates change only when workers come or go.
        slot_counts = {
            name: item.capacity.slot_count * item.capacity.can_work for name, item in reports.items()
        }
        slot_rate = sum(item.work_per_s for item in self.measured.values()) / max(
            1, sum(slot_counts.values())
        )
        self.planned = {
            name: Backlog(item.work, slot_rate * slot_counts[name]) for name, item in self.measured.items()
        }
        longest_job_s = unit_s * max(self._job_work.values())
        self.horizon_s = max(MIN_HORIZON_S, HORIZON_JOB_COUNT * longest_job_s)

    def apply_link_limits(self, reports: Mapping[str, SiteReport], site: str) -> None:
        """Let each site finish only once its second copies have left, if that is later."""
        own_links = reports[site].capacity.copy_backlog
        is_limited = own_links.is_saturated and own_links.deferred_bytes > 0
        for name, report in reports.items():
            links = report.capacity.copy_backlog
            if is_limited or (links.is_saturated and name != site):
                # Links that have yet to saturate would otherwise attract work that they cannot carry either.
                bytes_per_s = max(links.bytes_per_s, 0.0 if links.is_saturated else own_links.bytes_per_s)
                if by_links := self._estimate_link_backlog(report, bytes_per_s):
                    self.measured[name] = _combine_limits(self.measured[name], by_links)
                    self.planned[name] = _combine_limits(self.planned[name], by_links)

    def measure_work(self, blocks: Iterable[int]) -> float:
        graph = self._graph
        return sum(graph.job_counts[block] * self._job_work[graph.get_stage_name(block)] for block in blocks)

    def measure_shard_work(self, blocks: Iterable[int]) -> NDArray[np.float64]:
        """Return the work of `blocks` in each shard's group, with the shard's part of the images it reads."""
        graph, phase = self._graph, self.phase
        work, indexes = np.zeros(graph.block_count), list(blocks)
        work[indexes] = np.array(graph.job_counts)[indexes]
        for stage, job_work in self._job_work.items():
            work[graph.stage_blocks[stage].start : graph.stage_blocks[stage].stop] *= job_work
        shards, shard_counts = map(np.asarray, phase.image_shard_arrays)
        parts = np.repeat(
            work[phase.image_blocks.start : phase.image_blocks.stop] / shard_counts, shard_counts
        )
        group_work = sum(work[item.start : item.stop] for item in phase.group_ranges)
        return np.asarray(np.bincount(shards, parts, graph.shard_count) + group_work)

    def select_fitting_blocks(self, blocks: Sequence[int], quota: float) -> list[int]:
        """Return each of `blocks`, in turn, whose work fits the rest of `quota`."""
        selected = []
        for block in blocks:
            if (work := self.measure_work([block])) <= quota:
                selected.append(block)
                quota -= work
        return selected

    def _estimate_link_backlog(self, report: SiteReport, bytes_per_s: float) -> Backlog | None:
        """Return the work whose published outputs have yet to leave the site, or None if it has none."""
        backlog, job_counts = report.capacity.copy_backlog, self._graph.stage_job_counts
        measured_sizes = report.capacity.job_bytes
        sizes = {
            stage: measured_sizes[stage].published for stage in self._job_work if stage in measured_sizes
        }
        if not (phase_bytes := sum(job_counts[stage] * size for stage, size in sizes.items())):
            return None
        totals = self._ledger.totals[report.site]
        byte_count = sum(totals.count_unaccepted_jobs(stage) * size for stage, size in sizes.items())
        for block, job_count in self._ledger.iterate_done_blocks(report):
            if job_count == self._graph.job_counts[block]:  # `backlog` has what remains of it.
                byte_count -= job_count * sizes.get(self._graph.get_stage_name(block), 0.0)
        byte_count += backlog.queued_bytes + backlog.deferred_bytes
        work_per_byte = sum(job_counts[stage] * work for stage, work in self._job_work.items()) / phase_bytes
        return Backlog(byte_count * work_per_byte, bytes_per_s * work_per_byte)

    def _estimate_backlog(self, report: SiteReport) -> Backlog:
        totals, capacity = self._ledger.totals[report.site], report.capacity
        work = sum(totals.count_unaccepted_jobs(stage) * weight for stage, weight in self._job_work.items())
        # Adoption needs no slot. `measure_work` does count these jobs, since a recipient has to run them.
        adoptable = find_adoptable_blocks(self._ledger, report.site) & self.phase.blocks
        work -= self.measure_work(adoptable)
        for block, job_count in self._ledger.iterate_done_blocks(report):
            if block not in adoptable:
                work -= job_count * self._job_work.get(self._graph.get_stage_name(block), 0.0)
        if not capacity.can_work:
            return Backlog(work, 0.0)
        measured = capacity if self._unit_stage in capacity.job_seconds else self._reference
        unit_s = measured.job_seconds.get(self._unit_stage, 1.0)
        work_per_s = capacity.slot_count * measured.speed_factor / unit_s
        # The site's running jobs are half finished on average, and it keeps working during a move.
        if capacity.has_runnable_jobs:
            work = max(work - capacity.slot_count / 2 - MOVE_LATENCY_S * work_per_s, work / 2)
        return Backlog(work, work_per_s)
