"""CPU time of three leaders' services during a whole campaign, outside the report path.

The services, state machines and message encoding are real, and run in virtual time. Raft, TLS and the stores
are stubs, so the calls and bytes that would load those are counted instead. No worker exists: each site
completes its blocks in its queue's order, one entry for each.
"""

import argparse
import asyncio
import gc
import hashlib
import time
from collections import Counter
from pathlib import Path
from random import Random
from typing import Any

from pyroaring import BitMap

from benchmarks.harness import REPOSITORY, load_scaled_scenario
from skyledger.cli.node import REGISTRY_GC_THRESHOLDS
from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.config.scenario import Scenario
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.net.codec import decode_body, encode_body
from skyledger.net.expiry import ExpiryTracker
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError
from skyledger.plan.builder import build_plan
from skyledger.plan.partition import assign_blocks
from skyledger.protocol import ledger, operator, sites, storage
from skyledger.protocol.files import FileKind, FileRef, Seal, describe_document, hash_manifests
from skyledger.protocol.records import CampaignSpec
from skyledger.protocol.work import Completion
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.services import LeaderServices
from skyledger.registry.machine import RegistryMachine
from skyledger.system.clock import get_time
from tests.simulation.loop import run_simulation

ROUND_TRIP_S = 0.15
COMMIT_S = 0.01
BYTES_PER_IMAGE = 170  # In its manifest, and again in its INPUT pack.
BYTES_PER_PATCH = 440_000
STORE_BYTES_PER_S = 10e6


class Stubs:
    """The Raft group, the network and the stores of one site."""

    is_leader, term, log_bytes = True, 1, 0

    def __init__(self, model: "Model", site: str) -> None:
        self.machine, self.applied_index = RegistryMachine(site), 0
        self.expiry_tracker = ExpiryTracker(site)
        self.received_bytes = Counter[str]()  # By source site.
        self._entries: dict[int, bytes] = {}
        self._model, self._identity = model, Identity(site, Role.REGISTRY)

    def propose(self, data: bytes) -> asyncio.Future:
        def apply_entry() -> None:
            self.applied_index += 1
            self._entries[self.applied_index] = data
            result = self.machine.apply(self.applied_index, data)
            if not future.done():
                future.set_result(result)

        future = asyncio.get_running_loop().create_future()
        asyncio.get_running_loop().call_later(COMMIT_S, apply_entry)
        return future

    async def read_entries(self, log_indexes: list[int], _max_bytes: int) -> list[bytes]:
        return [self._entries[index] for index in log_indexes]

    def is_rerouted(self, *_: object) -> bool:
        return False

    async def call(self, target: str, method: Method, request: Any, **_: object) -> Any:
        model = self._model
        services = model.services[model.cluster.nodes[target].site]
        await asyncio.sleep(ROUND_TRIP_S)
        if method is ledger.PROPOSE_COMMAND:
            return model.apply_proposal(request)
        if method is ledger.CONFIRM_POSITION:
            return model.ledger.ledger.sequence
        if method is operator.GET_NODE_STATUS or target != services.context.node:
            raise RpcError(ErrorCode.NOT_LEADER, f"{target} is a stub")
        handler = (
            services.reporter.get_reports
            if method is sites.GET_REPORTS
            else services.controller.receive_offer
        )
        return await model.call_handler(handler, self._identity, method, request)

    async def seal_block(self, request: storage.SealRequest) -> Seal:
        self._model.call_counts["store.seal"] += 1
        digest = hashlib.sha256(str(request.block).encode()).digest()
        size = request.job_count * BYTES_PER_IMAGE
        await self._wait_for_store(size)
        manifest = FileRef(request.campaign, request.block, request.epoch, FileKind.MANIFEST, digest, size)
        pack_sizes = (0, request.job_count * BYTES_PER_PATCH) if request.stage.has_catalog else (size, 0)
        return Seal(manifest, hash_manifests(request.inputs), *pack_sizes, request.job_count, 1, 0)

    async def ensure_replicas(self, files: list[FileRef], _options: object) -> list[storage.Availability]:
        return [storage.Availability.HELD] * len(files)

    async def ensure_block_replicas(self, blocks: list[storage.BlockFiles]) -> list[storage.Availability]:
        for files in blocks:
            self._model.call_counts[f"store.ensure_block_replicas, {files.options.purpose}"] += 1
            size = 0
            if files.options.purpose != storage.Purpose.REPAIR:
                job_count = files.manifest.size // BYTES_PER_IMAGE
                size = job_count * (BYTES_PER_PATCH if FileKind.PUBLISHED in files.kinds else BYTES_PER_IMAGE)
                self.received_bytes[files.options.sites[0]] += size
            await self._wait_for_store(size)
        return [storage.Availability.HELD] * len(blocks)

    async def _wait_for_store(self, size: int) -> None:
        await asyncio.sleep((0.1 + size / STORE_BYTES_PER_S) * self._model.random.lognormvariate(0, 0.5))


class Model:
    def __init__(self, scenario: Scenario, options: argparse.Namespace) -> None:
        config, plan = scenario.campaign, build_plan(scenario.campaign)
        self._options = options
        self._shares = {site: share / sum(config.shares.values()) for site, share in config.shares.items()}
        self.cluster = ClusterConfig(
            {
                site: SiteConfig(
                    tuple(f"{site}-r{index}:1" for index in range(3)),
                    tuple(f"{site}-s{index}:1" for index in range(round(share * options.stores))),
                )
                for site, share in self._shares.items()
            }
        )
        self.ledger, self.random = LedgerMachine(), Random(0)
        self.services: dict[str, LeaderServices] = {}
        self.call_counts, self.byte_counts = Counter[str](), Counter[str]()
        plan_file, policy = describe_document(config.name, b""), config.policy.build_spec()
        spec = CampaignSpec(config.name, plan_file, plan.graph, plan.pipeline, policy, config.shares)
        command = ledger.CreateCampaign(spec, assign_blocks(plan.graph, config.shares))
        self.apply_proposal(ledger.Proposal(scenario.sites[0], 0.0, command))

    def apply_proposal(self, proposal: ledger.Proposal) -> ledger.Decision:
        self.call_counts[ledger.PROPOSE_COMMAND.name] += 1
        return self.ledger.apply(self.ledger.ledger.sequence + 1, PROPOSAL_CODEC.encode(proposal))

    async def call_handler(self, handler: Any, caller: Identity, method: Method, request: Any) -> Any:
        body = encode_body(request)
        reply = await handler(caller, decode_body(memoryview(body), method.request_type))
        self.call_counts[method.name] += 1
        self.byte_counts[method.name] += len(body) + len(body := encode_body(reply))
        # A store's decoding is no cost of a leader.
        return reply if caller.role == Role.STORE else decode_body(memoryview(body), method.reply_type)

    async def run_campaign(self) -> dict[str, float]:
        tasks, campaign = asyncio.get_running_loop(), self.ledger.ledger.latest_campaign
        started_at, completers = time.process_time(), []
        for site in self._shares:
            stubs, node = Stubs(self, site), self.cluster.list_nodes(site, Role.REGISTRY)[0]
            context = LeaderContext(node, site, 1, self.cluster, stubs, stubs, stubs.machine, stubs, tasks)
            self.services[site] = services = LeaderServices(context, self.ledger)
            stubs.on_ledger_change = self.ledger.on_change
            completers.append(tasks.create_task(self._complete_blocks(services)))
            for store in self.cluster.list_nodes(site, Role.STORE):
                tasks.create_task(self._send_heartbeats(services, store))
        self.ledger.on_change = lambda: [
            each.context.group.on_ledger_change() for each in self.services.values()
        ]
        sealed_counts, done_at = [], 0.0
        while not campaign.is_complete:
            await asyncio.sleep(1.0)
            site_campaigns = [each.context.machine.latest_campaign for each in self.services.values()]
            sealed_counts.append(max(campaign.count_jobs(each.progress) for each in site_campaigns))
            done_at = done_at if all(task.done() for task in completers) else get_time()
        return {
            "CPU seconds of all leaders": time.process_time() - started_at,
            "virtual seconds": get_time(),
            "  after the last job": get_time() - done_at,
            "mean of the most unaccepted jobs at a site, millions": sum(sealed_counts)
            / len(sealed_counts)
            / 1e6,
        }

    async def _complete_blocks(self, services: LeaderServices) -> None:
        async def complete_block(block: int) -> None:
            while (inputs := campaign.get_inputs(block)) is None:
                await asyncio.sleep(2.0)
            jobs = BitMap(range(campaign.graph.job_counts[block])).serialize()
            await context.commit_entry(
                Completion(campaign.name, block, 1, jobs, hash_manifests(inputs), 0, [], b"")
            )

        name = services.context.machine.latest_campaign.name
        while (scheduler := services.dispatcher.get_scheduler(name)) is None or scheduler.queue.is_rebuilding:
            await asyncio.sleep(0.1)
        context, campaign = services.context, scheduler.campaign
        jobs_per_s = self._options.jobs_per_s * self._shares[context.site]
        async with asyncio.TaskGroup() as tasks:
            for block in list(scheduler.queue.ranks):
                await asyncio.sleep(campaign.graph.job_counts[block] / jobs_per_s)
                tasks.create_task(complete_block(block))

    async def _send_heartbeats(self, services: LeaderServices, store: str) -> None:
        context, sequence = services.context, 0
        interval_s = storage.compute_heartbeat_interval(len(self.cluster.sites[context.site].stores))
        caller, handler = Identity(context.site, Role.STORE), services.monitor.receive_heartbeat
        await asyncio.sleep(self.random.uniform(0, interval_s))
        while not (store.endswith("-0") and get_time() > self._options.store_loss_at_s):
            links = {
                site: storage.LinkCounters(0, context.stores.received_bytes[site])
                for site in context.other_sites
            }
            heartbeat = storage.StoreHeartbeat(store, 1, sequence, True, 0, links)
            sequence = (
                await self.call_handler(handler, caller, storage.SEND_HEARTBEAT, heartbeat)
            ).ledger_sequence
            await asyncio.sleep(interval_s + self.random.uniform(0, 0.5))


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenario", type=Path, default=REPOSITORY / "scenarios/year.toml", help="its faults are ignored")
    add("--scale", type=float, default=1.0, help="factor on the exposure count and the sky area")
    add("--stores", type=int, default=1000, help="at all sites together")
    add("--jobs-per-s", type=float, default=1.6e6, help="at all sites together")
    add("--store-loss-at-s", type=float, default=float("inf"), help="when each site loses a store")
    options = parser.parse_args()
    model = Model(load_scaled_scenario(options.scenario, options.scale), options)
    gc.freeze()
    gc.set_threshold(*REGISTRY_GC_THRESHOLDS)
    for name, value in run_simulation(model.run_campaign()).items():
        print(f"{name}: {value:.1f}")
    for name, count in sorted(model.call_counts.items()):
        size = f", {model.byte_counts[name] / 1e6:,.0f} MB" if name in model.byte_counts else ""
        print(f"{name}: {count:,} calls{size}")


if __name__ == "__main__":
    main()
