"""Runs a synthetic scenario in virtual time. Decisions are real; slots, links and latencies are modelled.

Of the faults, only `isolate_site`, `kill_site`, `destroy_site` and `limit_link` have an effect. CPU time,
disks, detours, repairs, planning and publication cost nothing. No job gets a speculative copy or is adopted.
"""

import heapq
import itertools
import math
import statistics
from collections import Counter
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.policies.links import Link
from benchmarks.policies.site import Site
from skyledger.cli.plan import resolve_output_sizes
from skyledger.config.scenario import Action, Fault, Scenario
from skyledger.formats.rows_header import get_output_kinds
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.plan.partition import assign_blocks
from skyledger.plan.plan import Plan
from skyledger.plan.regions import compute_depth
from skyledger.plan.workload import estimate_manifest_bytes
from skyledger.protocol.files import FileKind, describe_document
from skyledger.protocol.ledger import Command, CreateCampaign, Proposal
from skyledger.protocol.records import CampaignSpec, MoveReason
from skyledger.protocol.storage import Purpose
from skyledger.specs.stages import Dimension
from skyledger.testbed.report import compute_ideal_seconds

MAX_MAKESPAN_RATIO = 20  # To the ideal one.
SPEED_INTERVAL_S = 30.0


@dataclass(frozen=True)
class Options:
    seed: int = 0
    time_scale: float = 1.0
    depth_factor: float = 0.0
    step_count: int = 1000  # In the ideal makespan.
    speed_sigma: float = 0.0  # Of each site's speed, which is drawn again in every `SPEED_INTERVAL_S`.


class Model:
    def __init__(self, scenario: Scenario, plan: Plan, options: Options) -> None:
        config, testbed, graph = scenario.campaign, scenario.testbed, plan.graph
        self._scenario, self._plan, self._options = scenario, plan, options
        self._random = np.random.default_rng(options.seed)
        self._calls: list[tuple[float, int, Callable[[], None]]] = []
        self._depths = [compute_depth(graph, shard) for shard in range(graph.shard_count)]
        self._median_depth = statistics.median(self._depths)
        sizes = resolve_output_sizes(config, plan.graph)
        self._job_bytes = {  # By stage and pack kind.
            stage.name: _sum_by_kind(
                get_output_kinds(plan.pipeline, stage), sizes[stage.name], options.time_scale
            )
            for stage in graph.stages
        }
        self.input_bytes = {name: item[FileKind.INPUT] for name, item in self._job_bytes.items()}
        job_counts = {
            name: sum(self._scale_patch_jobs(block, graph.job_counts[block]) for block in blocks)
            for name, blocks in graph.stage_blocks.items()
        }
        self.ideal_s = options.time_scale * compute_ideal_seconds(scenario, job_counts)
        self.now, self.step_s = 0.0, self.ideal_s / options.step_count
        self.stage_starts: dict[str, tuple[float, str]] = {}  # The time and site of each one's first job.
        # The time for which all slots could have idled instead, by what the campaign waited for.
        self.idle_s = Counter[str]()
        self.round_trip_s = testbed.round_trip_ms / 1000
        self.sequences = itertools.count(1)
        self.store_counts = dict.fromkeys(scenario.sites, testbed.store_nodes)
        self.silent_since: dict[str, float] = {}
        self.links = {pair: Link(testbed.link_mbit_s) for pair in itertools.permutations(scenario.sites, 2)}
        self.ledger = LedgerMachine()
        policy = replace(config.policy, fence_after_s=options.time_scale * config.policy.fence_after_s)
        plan_file = describe_document(config.name, b"")
        spec = CampaignSpec(config.name, plan_file, graph, plan.pipeline, policy.build_spec(), config.shares)
        self.apply_command(scenario.sites[0], CreateCampaign(spec, assign_blocks(graph, config.shares)))
        self.campaign = self.ledger.ledger.campaigns[config.name]
        self.sites = {
            name: Site(self, name, testbed.workers.get(name, 1) * testbed.slots_per_worker)
            for name in scenario.sites
        }

    def run_campaign(self) -> dict[str, float]:
        """Return the efficiency, and other metrics in percent of all jobs or of all images' bytes."""
        job_count, faults, peak_count = sum(self._plan.graph.job_counts), list(self._scenario.faults), 0
        while not self.campaign.is_complete:
            if self.now > MAX_MAKESPAN_RATIO * self.ideal_s:
                raise TimeoutError(f"the campaign is incomplete after {self.now:.0f} s")
            self._run_step()
            unaccepted_count = self.count_unaccepted_jobs()
            peak_count = max(peak_count, unaccepted_count)
            accepted_count = sum(totals.accepted_job_count for totals in self.campaign.totals.values())
            for fault in list(
                filter(partial(self._is_due, (accepted_count + unaccepted_count) / job_count), faults)
            ):
                faults.remove(fault)
                site = self.stage_starts[fault.at_stage][1] if fault.site == "owner" else fault.site
                self._set_fault(replace(fault, site=site), is_active=True)
        graph = self._plan.graph
        detector_stages = [stage.name for stage in graph.stages if stage.dimension is Dimension.DETECTOR]
        percent_bytes = (
            sum(graph.stage_job_counts[name] * self.input_bytes[name] for name in detector_stages) / 100
        )
        traffic = [link.byte_counts for link in self.links.values()]
        lost_count = sum(site.campaign.state.refused_job_count for site in self.sites.values())
        return {
            "efficiency": self.ideal_s / self.now,
            "unaccepted": 100 * peak_count / job_count,
            "refused": 100 * lost_count / job_count,
            "rebalanced": 100 * self.campaign.moved_job_counts[MoveReason.REBALANCE] / job_count,
            "inputs": sum(counts[Purpose.INPUT] for counts in traffic) / percent_bytes,
            "checkpoints": sum(counts[Purpose.CHECKPOINT] for counts in traffic) / percent_bytes,
        } | (self._describe_idleness() if graph.phase_count > 1 else {})

    def _describe_idleness(self) -> dict[str, float]:
        causes = "down", *self._plan.graph.stage_blocks, "acceptance"
        return {"makespan_s": self.now} | {f"idle_s.{cause}": self.idle_s[cause] for cause in causes}

    def _count_idle_slots(self) -> None:
        """An idle slot waits for the first stage that has a job which is not done."""
        graph, campaign = self._plan.graph, self.campaign
        remaining = Counter({name: campaign.count_unaccepted_jobs(name) for name in graph.stage_blocks})
        for site in self.sites.values():
            for block, count in campaign.iterate_done_blocks(site.report):
                remaining[graph.get_stage_name(block)] -= count
        cause = next(iter(+remaining), "acceptance")
        for site in self.sites.values():
            slot_count = site.slots.leases.idle_slot_count if site.is_connected else site.slots.slot_count
            self.idle_s[cause if site.is_connected else "down"] += (
                self.step_s * slot_count / self._scenario.slot_count
            )

    def count_unaccepted_jobs(self) -> int:
        reports = (site.report for site in self.sites.values())
        return sum(count for report in reports for _, count in self.campaign.iterate_done_blocks(report))

    def schedule_call(self, delay_s: float, function: Callable[[], None]) -> None:
        heapq.heappush(self._calls, (self.now + delay_s, next(self.sequences), function))

    def apply_command(self, site: str, command: Command) -> None:
        self.ledger.apply(next(self.sequences), PROPOSAL_CODEC.encode(Proposal(site, self.now, command)))

    def draw_durations(self, block: int, job_count: int) -> np.ndarray:
        synthetic = self._scenario.campaign.pipeline.synthetic
        name, sigma = self._plan.graph.get_stage_name(block), synthetic.duration_sigma
        if stage := synthetic.stages.get(name):
            median_s, sigma = stage.seconds, sigma if stage.duration_sigma is None else stage.duration_sigma
        else:
            median_s = synthetic.patch_seconds if name == "patch" else synthetic.image_seconds
        self.stage_starts.setdefault(name, (self.now, self.campaign.records[block].owner))
        median_s = self._options.time_scale * self._scale_patch_jobs(block, median_s)
        speed = self._draw_speed(self.campaign.records[block].owner)
        return median_s / speed * self._random.lognormal(0, sigma, job_count)

    def _draw_speed(self, site: str) -> float:
        """Return a lasting factor times a changing one. Their mean is 1, and no policy affects the draws."""
        if not (sigma := self._options.speed_sigma):
            return 1.0
        key = self._options.seed, self._scenario.sites.index(site)
        interval = 1 + int(self.now / SPEED_INTERVAL_S + key[1] / len(self.sites))
        draws = (((*key, 0), sigma / 2), ((*key, interval), sigma))
        return math.prod(np.random.default_rng(seed).lognormal(-(item**2) / 2, item) for seed, item in draws)

    def compute_block_bytes(self, block: int) -> tuple[int, int, int]:
        """Return the sizes of the manifest, the INPUT packs and the published outputs."""
        job_count, pipeline = self._plan.graph.job_counts[block], self._plan.pipeline
        sizes = self._job_bytes[self._plan.graph.get_stage_name(block)]
        pack_bytes = job_count * sizes[FileKind.INPUT], job_count * sizes[FileKind.PUBLISHED]
        return estimate_manifest_bytes(self._plan.graph, pipeline, block), *pack_bytes

    def _scale_patch_jobs(self, block: int, value: float) -> float:
        if not self._plan.graph.get_dimension(block).has_patch:
            return value
        depth = self._depths[self._plan.graph.get_offset(block)]
        return value * (self._options.depth_factor * depth / self._median_depth or 1.0)

    def _run_step(self) -> None:
        end_time = self.now + self.step_s
        for pair, link in self.links.items():
            is_up = self.silent_since.keys().isdisjoint(pair)
            for download in list(link.downloads):
                if not is_up or download.epoch < self.campaign.records[download.block].epoch:
                    link.remove_download(download)
            link.transmit_bytes(self.step_s)
        while self._calls and self._calls[0][0] <= end_time:
            self.now, _, function = heapq.heappop(self._calls)
            function()
        self.now = end_time
        for site in self.sites.values():
            if site.is_running:
                site.run_jobs()
            if site.is_connected:
                site.run_services()
        if self._plan.graph.phase_count > 1:
            self._count_idle_slots()

    def _is_due(self, progress: float, fault: Fault) -> bool:
        if fault.at_stage in self.stage_starts:
            return self.now >= self.stage_starts[fault.at_stage][0] + self._options.time_scale * fault.delay_s
        if fault.at_s is not None:
            return self.now >= self._options.time_scale * fault.at_s
        return fault.at_progress is not None and progress >= fault.at_progress

    def _set_fault(self, fault: Fault, *, is_active: bool) -> None:
        if is_active and fault.duration_s:
            end_fault = partial(self._set_fault, fault, is_active=False)
            self.schedule_call(self._options.time_scale * fault.duration_s, end_fault)
        if fault.action == Action.LIMIT_LINK:
            for pair in itertools.permutations((fault.site, fault.peer)):
                self.links[pair].mbit_s = fault.mbit_s if is_active else self._scenario.testbed.link_mbit_s
        elif fault.action in (Action.ISOLATE_SITE, Action.KILL_SITE, Action.DESTROY_SITE):
            site = self.sites[fault.site]
            site.is_connected, site.is_running = (
                not is_active,
                not is_active or fault.action == Action.ISOLATE_SITE,
            )
            if is_active:
                self.silent_since[fault.site] = self.now
            else:
                del self.silent_since[fault.site]


def _sum_by_kind(
    kinds: Mapping[str, FileKind], sizes: Mapping[str, float], scale: float
) -> dict[FileKind, int]:
    return {
        kind: int(scale * sum(sizes.get(name, 0) for name in kinds if kinds[name] == kind))
        for kind in FileKind
    }
