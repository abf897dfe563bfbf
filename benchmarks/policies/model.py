"""Runs a synthetic scenario in virtual time. Decisions are real; slots, links and latencies are modelled.

Of the faults, only `isolate_site`, `destroy_site` and `limit_link` have an effect. CPU time, disks, detours,
repairs, planning and publication cost nothing.
"""

import heapq
import itertools
import statistics
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import numpy as np
from msgspec.structs import replace

from benchmarks.policies.links import Link
from benchmarks.policies.site import Site
from skyledger.cli.plan import resolve_output_sizes
from skyledger.config.scenario import Action, Fault, Scenario
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.plan.partition import assign_blocks
from skyledger.plan.plan import Plan
from skyledger.plan.regions import compute_depth
from skyledger.plan.workload import estimate_manifest_bytes
from skyledger.protocol.files import describe_document
from skyledger.protocol.ledger import Command, CreateCampaign, Proposal
from skyledger.protocol.records import CampaignSpec, MoveReason
from skyledger.protocol.storage import Purpose
from skyledger.testbed.report import compute_ideal_seconds

STEPS_PER_IDEAL_MAKESPAN = 1000
MAX_STEPS = 20 * STEPS_PER_IDEAL_MAKESPAN


@dataclass(frozen=True)
class Options:
    seed: int = 0
    time_scale: float = 1.0
    depth_factor: float = 0.0


class Model:
    def __init__(self, scenario: Scenario, plan: Plan, options: Options) -> None:
        config, testbed, graph = scenario.campaign, scenario.testbed, plan.graph
        self._scenario, self._plan, self._options = scenario, plan, options
        self._random = np.random.default_rng(options.seed)
        self._calls: list[tuple[float, int, Callable[[], None]]] = []
        self._depths = [compute_depth(graph, shard) for shard in range(graph.shard_count)]
        self._median_depth = statistics.median(self._depths)
        sizes = resolve_output_sizes(config, plan.graph)
        self.input_bytes = int(options.time_scale * sum(map(sizes["image"].get, plan.pipeline.patch.inputs)))
        self._published_bytes = int(options.time_scale * sizes["patch"]["catalog"])
        patch_job_count = sum(map(self._scale_patch_jobs, range(graph.shard_count), graph.job_counts))
        self.ideal_s = options.time_scale * compute_ideal_seconds(
            scenario, {"image": graph.image_job_count, "patch": patch_job_count}
        )
        self.now, self.step_s = 0.0, self.ideal_s / STEPS_PER_IDEAL_MAKESPAN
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
            if self.now > MAX_STEPS * self.step_s:
                raise TimeoutError(f"the campaign is incomplete after {MAX_STEPS=}")
            self._run_step()
            unaccepted_count = self.count_unaccepted_jobs()
            peak_count = max(peak_count, unaccepted_count)
            accepted_count = sum(totals.accepted_job_count for totals in self.campaign.totals.values())
            for fault in list(
                filter(partial(self._is_due, (accepted_count + unaccepted_count) / job_count), faults)
            ):
                faults.remove(fault)
                self._set_fault(fault, is_active=True)
        percent_bytes = self._plan.graph.image_job_count * self.input_bytes / 100
        traffic = [link.byte_counts for link in self.links.values()]
        lost_count = sum(site.campaign.state.refused_job_count for site in self.sites.values())
        return {
            "efficiency": self.ideal_s / self.now,
            "unaccepted": 100 * peak_count / job_count,
            "refused": 100 * lost_count / job_count,
            "rebalanced": 100 * self.campaign.moved_job_counts[MoveReason.REBALANCE] / job_count,
            "inputs": sum(counts[Purpose.INPUT] for counts in traffic) / percent_bytes,
            "checkpoints": sum(counts[Purpose.CHECKPOINT] for counts in traffic) / percent_bytes,
        }

    def count_unaccepted_jobs(self) -> int:
        reports = (site.report for site in self.sites.values())
        return sum(count for report in reports for _, count in self.campaign.iterate_done_blocks(report))

    def schedule_call(self, delay_s: float, function: Callable[[], None]) -> None:
        heapq.heappush(self._calls, (self.now + delay_s, next(self.sequences), function))

    def apply_command(self, site: str, command: Command) -> None:
        self.ledger.apply(next(self.sequences), PROPOSAL_CODEC.encode(Proposal(site, self.now, command)))

    def draw_durations(self, block: int, job_count: int) -> np.ndarray:
        synthetic = self._scenario.campaign.pipeline.synthetic
        median_s = synthetic.image_seconds
        if self._plan.graph.is_shard(block):
            median_s = self._scale_patch_jobs(block, synthetic.patch_seconds)
        return (
            self._options.time_scale
            * median_s
            * self._random.lognormal(0, synthetic.duration_sigma, job_count)
        )

    def compute_block_bytes(self, block: int) -> tuple[int, int, int]:
        """Return the sizes of the manifest, the INPUT packs and the published outputs."""
        job_count, pipeline = self._plan.graph.job_counts[block], self._plan.pipeline
        is_patch = self._plan.graph.is_shard(block)
        pack_bytes = (0, job_count * self._published_bytes) if is_patch else (job_count * self.input_bytes, 0)
        return estimate_manifest_bytes(self._plan.graph, pipeline, block), *pack_bytes

    def _scale_patch_jobs(self, shard: int, value: float) -> float:
        return value * (self._options.depth_factor * self._depths[shard] / self._median_depth or 1.0)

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

    def _is_due(self, progress: float, fault: Fault) -> bool:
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
        elif fault.action in (Action.ISOLATE_SITE, Action.DESTROY_SITE):
            site = self.sites[fault.site]
            site.is_connected, site.is_running = not is_active, fault.action == Action.ISOLATE_SITE
            if is_active:
                self.silent_since[fault.site] = self.now
            else:
                del self.silent_since[fault.site]
