"""CPU time of the registry leaders during a whole campaign, at the year's number of blocks and machines.

The services, state machines, front ends and message encoding are real, and run in virtual time. Raft, TLS
and the stores are stubs, so the calls, entries and bytes that would load those are counted instead.
"""

import argparse
import asyncio
import contextvars
import gc
import hashlib
import time
from collections import Counter, defaultdict, deque
from pathlib import Path
from random import Random
from typing import Any
from unittest import mock

from benchmarks.harness import REPOSITORY, load_scaled_scenario
from benchmarks.leader_workers import Worker
from benchmarks.scheduler import DirectNetwork
from skyledger.cli.node import REGISTRY_GC_THRESHOLDS
from skyledger.config.campaign import CampaignConfig
from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.frontend.server import FrontEnd
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.net.codec import decode_body, encode_body
from skyledger.net.expiry import ExpiryTracker
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError
from skyledger.plan.builder import build_plan
from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import assign_blocks
from skyledger.protocol import frontend, ledger, sites, storage, work
from skyledger.protocol.files import FileKind, FileRef, Seal, describe_document, hash_manifests
from skyledger.protocol.records import CampaignSpec
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.services import LeaderServices
from skyledger.registry.machine import RegistryMachine
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.clock import get_time
from tests.simulation.loop import SimulatedLoop, run_simulation

ROUND_TRIP_S = 0.15
LOCAL_ROUND_TRIP_S = 0.002
COMMIT_S = 0.01
BYTES_PER_JOB = 200  # In its manifest, and again in its INPUT pack.
BYTES_PER_PATCH = 20_000
STORE_BYTES_PER_S = 20e6
PROGRESS_INTERVAL_S = 20
MAX_CPU_CREDIT_S = 0.002  # Saves a timer for each callback.
HANDLERS = {
    sites.GET_REPORTS.name: lambda services: services.reporter.get_reports,
    sites.OFFER_BLOCK.name: lambda services: services.controller.receive_offer,
    storage.SEND_HEARTBEAT.name: lambda services: services.monitor.receive_heartbeat,
    frontend.RELAY_POLLS.name: lambda services: services.dispatcher.relay_polls,
    frontend.RELAY_REPORTS.name: lambda services: services.recorder.relay_reports,
    work.PROBE_LEADER.name: lambda services: services.recorder.answer_probe,
}

current_leader = contextvars.ContextVar[str | None]("current_leader", default=None)  # A site, or "ledger".
run_handle = SimulatedLoop.run_handle


class Stubs:
    """The Raft group, the network and the stores of one site's leader."""

    is_leader, term, log_bytes = True, 1, 0

    def __init__(self, model: "Model", site: str) -> None:
        self.machine, self.applied_index = RegistryMachine(site), 0
        self.expiry_tracker, self.health, self.retry_budget = ExpiryTracker(site), {}, None
        self.validator = mock.Mock(**{"hello.site_incarnation": 0})
        self.received_bytes = Counter[str]()  # By source site.
        self._entries: dict[int, bytes] = {}
        self._model, self.identity = model, Identity(site, Role.REGISTRY)

    def propose(self, data: bytes) -> asyncio.Future:
        def apply_entry() -> None:
            self.applied_index += 1
            self._entries[self.applied_index] = data
            result = self.machine.apply(self.applied_index, data)
            if not future.done():
                future.set_result(result)

        self._model.call_counts["log entries"] += 1
        self._model.byte_counts["log entries"] += len(data)
        future = asyncio.get_running_loop().create_future()
        asyncio.get_running_loop().call_later(COMMIT_S, apply_entry)
        return future

    async def read_entries(self, log_indexes: list[int], _max_bytes: int) -> list[bytes]:
        return [self._entries[index] for index in log_indexes]

    async def wait_for_short_backlog(self) -> None:
        """Entries are applied after `COMMIT_S`, whatever their number."""

    async def confirm_leadership(self) -> None:
        """No leader is replaced."""

    def list_stale_nodes(self, _nonces: object) -> list[str]:
        return []

    def is_rerouted(self, *_: object) -> bool:
        return False

    async def call(self, target: str, method: Method, request: Any, **_: object) -> Any:
        model = self._model
        await asyncio.sleep(ROUND_TRIP_S)
        services = model.services[model.cluster.nodes[target].site]
        if method is ledger.PROPOSE_COMMAND:
            return await model.start_task("ledger", model.decide_proposal(request))
        if method is ledger.CONFIRM_POSITION:
            return model.ledger.ledger.sequence
        if method.name not in HANDLERS or target != services.context.node:
            raise RpcError(ErrorCode.NOT_LEADER, f"{target} is a stub")
        return await model.call_leader(services.context.site, self.identity, method, request)

    async def seal_block(self, request: storage.SealRequest) -> Seal:
        self._model.call_counts["store.seal"] += 1
        digest = hashlib.sha256(str(request.block).encode()).digest()
        size = request.job_count * BYTES_PER_JOB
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
                size = files.manifest.size * (1 + len(files.kinds))
                self.received_bytes[files.options.holder_sites[0]] += size
            await self._wait_for_store(size)
        return [storage.Availability.HELD] * len(blocks)

    async def _wait_for_store(self, size: int) -> None:
        await asyncio.sleep((0.1 + size / STORE_BYTES_PER_S) * self._model.random.lognormvariate(0, 0.5))


class StoreLink:
    """Stands in for the `LeaderClient` of a site's stores."""

    def __init__(self, model: "Model", site: str) -> None:
        self._model, self._identity = model, Identity(site, Role.STORE)

    async def call(self, method: Method, request: Any, **_: object) -> Any:
        await asyncio.sleep(LOCAL_ROUND_TRIP_S)
        return await self._model.call_leader(self._identity.site, self._identity, method, request)

    call_once = call


class Model:
    def __init__(
        self, config: CampaignConfig, graph: BlockGraph, pipeline: PipelineSpec, options: argparse.Namespace
    ) -> None:
        self._options, self._graph = options, graph
        shares = {site: share / sum(config.shares.values()) for site, share in config.shares.items()}
        self.cluster = ClusterConfig(
            {
                site: SiteConfig(
                    tuple(f"{site}-r{index}:1" for index in range(3)),
                    tuple(f"{site}-s{index}:1" for index in range(round(share * options.machines))),
                )
                for site, share in shares.items()
            }
        )
        self.ledger, self.random = LedgerMachine(), Random(0)
        self.services: dict[str, LeaderServices] = {}
        self.call_counts, self.byte_counts = Counter[str](), Counter[str]()
        self.cpu_seconds, self.longest_steps_s = Counter[str](), Counter[str]()  # By `current_leader`.
        self._busy_seconds, self._free_at = Counter[str](), Counter[str]()
        self._ready_handles = defaultdict[str, deque](deque)
        self._contexts = {name: contextvars.Context() for name in (*shares, "ledger")}
        for name, context in self._contexts.items():
            context.run(current_leader.set, name)
        plan_file, policy = describe_document(config.name, b""), config.policy.build_spec()
        spec = CampaignSpec(config.name, plan_file, graph, pipeline, policy, config.shares)
        command = ledger.CreateCampaign(spec, assign_blocks(graph, config.shares))
        self._apply_proposal(ledger.Proposal(next(iter(shares)), 0.0, command))

    def start_task(self, leader: str, coroutine: Any) -> asyncio.Task:
        return asyncio.get_running_loop().create_task(coroutine, context=self._contexts[leader].copy())

    async def decide_proposal(self, proposal: ledger.Proposal) -> ledger.Decision:
        return self._apply_proposal(proposal)

    def _apply_proposal(self, proposal: ledger.Proposal) -> ledger.Decision:
        self.call_counts[ledger.PROPOSE_COMMAND.name] += 1
        return self.ledger.apply(self.ledger.ledger.sequence + 1, PROPOSAL_CODEC.encode(proposal))

    async def call_leader(self, site: str, caller: Identity, method: Method, request: Any) -> Any:
        async def handle_call() -> bytes:
            handler = HANDLERS[method.name](self.services[site])
            return encode_body(await handler(caller, decode_body(memoryview(body), method.request_type)))

        body = encode_body(request)
        reply = await self.start_task(site, handle_call())
        self.call_counts[method.name] += 1
        self.byte_counts[method.name] += len(body) + len(reply)
        # The stores need nothing of the reply but its sequence, and decoding it would take most of a run.
        if method is storage.SEND_HEARTBEAT:
            return self.services[site].context.machine
        return decode_body(memoryview(reply), method.reply_type)

    async def run_campaign(self) -> None:
        with mock.patch.object(SimulatedLoop, "run_handle", lambda _, handle: self._submit_handle(handle)):
            for site in self.cluster.sites:
                await self.start_task(site, self._start_leader(site))
                self._start_machines(site)
            self.ledger.on_change = lambda: [
                each.context.group.on_ledger_change() for each in self.services.values()
            ]
            campaign = self.ledger.ledger.latest_campaign
            while not campaign.is_complete and get_time() < self._options.seconds:
                cpu_seconds, busy_seconds = self.cpu_seconds.copy(), self._busy_seconds.copy()
                for _ in range(PROGRESS_INTERVAL_S):
                    await asyncio.sleep(0.0 if campaign.is_complete else 1.0)
                self._print_progress(self.cpu_seconds - cpu_seconds, self._busy_seconds - busy_seconds)
        self._print_totals()

    def _submit_handle(self, handle: Any) -> bool:
        if (leader := handle.context.get(current_leader)) is None:
            return run_handle(asyncio.get_running_loop(), handle)
        self._ready_handles[leader].append(handle)
        if len(self._ready_handles[leader]) == 1:
            self._run_handles(leader)
        return True

    def _run_handles(self, leader: str) -> None:
        """Run callbacks in turn. Each takes `leader_slowdown` times its CPU time in virtual time."""
        loop, handles = asyncio.get_running_loop(), self._ready_handles[leader]
        while handles:
            if self._free_at[leader] > get_time() + MAX_CPU_CREDIT_S:
                loop.call_at(self._free_at[leader], self._run_handles, leader, context=contextvars.Context())
                return
            started_at = time.perf_counter()
            run_handle(loop, handles.popleft())
            self.cpu_seconds[leader] += (duration_s := time.perf_counter() - started_at)
            self.longest_steps_s[leader] = max(self.longest_steps_s[leader], duration_s)
            virtual_s = self._options.leader_slowdown * duration_s
            self._free_at[leader] = max(self._free_at[leader], get_time()) + virtual_s

    def _print_totals(self) -> None:
        for name, seconds in self.cpu_seconds.items():
            print(f"{name}: {seconds:.1f} CPU seconds, longest step {self.longest_steps_s[name]:.2f} s")
        for name, count in sorted(self.call_counts.items()):
            size = f", {self.byte_counts[name] / 1e6:,.0f} MB" if name in self.byte_counts else ""
            print(f"{name}: {count:,}{size}")

    def _print_progress(self, cpu_seconds: Counter[str], busy_seconds: Counter[str]) -> None:
        campaign, slot_seconds = (
            self.ledger.ledger.latest_campaign,
            self._options.machines * PROGRESS_INTERVAL_S,
        )
        cores = " ".join(f"{cpu_seconds[name] / PROGRESS_INTERVAL_S:.2f}" for name in self._contexts)
        stages = ", ".join(f"{name} {value / slot_seconds:.0%}" for name, value in busy_seconds.items())
        print(
            f"{get_time():4.0f} s: leaders' cores {cores}; {len(campaign.accepted_blocks):,} accepted; "
            f"{campaign.moved_job_counts.total() / 1e6:.0f}M jobs moved; slots: {stages}",
            flush=True,
        )

    async def _start_leader(self, site: str) -> None:
        stubs, node = Stubs(self, site), self.cluster.list_nodes(site, Role.REGISTRY)[0]
        tasks = asyncio.get_running_loop()
        context = LeaderContext(node, site, 1, self.cluster, stubs, stubs, stubs.machine, stubs, tasks)
        self.services[site] = LeaderServices(context, self.ledger)
        stubs.on_ledger_change = self.ledger.on_change

    def _start_machines(self, site: str) -> None:
        tasks, link = asyncio.get_running_loop(), StoreLink(self, site)
        holders = dict.fromkeys(self.cluster.list_nodes(site, Role.REGISTRY)[1:], 0)
        for store in self.cluster.list_nodes(site, Role.STORE):
            network = DirectNetwork()
            network.expiry_tracker = ExpiryTracker(site)
            slowdown = self._options.slowdown * self.random.uniform(0.7, 1.3)
            worker = Worker(f"{store}-worker", network, self._graph, holders, self._busy_seconds, slowdown)
            tasks.create_task(FrontEnd(store, network, link, self.random).run())
            tasks.create_task(worker.run())
            tasks.create_task(self._send_heartbeats(link, self.services[site].context, store))

    async def _send_heartbeats(self, link: StoreLink, context: LeaderContext, store: str) -> None:
        interval_s = storage.compute_heartbeat_interval(len(self.cluster.sites[context.site].stores))
        sequence = token = 0
        await asyncio.sleep(self.random.uniform(0, interval_s))
        while not (store.endswith("-0") and get_time() > self._options.store_loss_at_s):
            links = {
                site: storage.LinkCounters(0, context.stores.received_bytes[site])
                for site in context.other_sites
            }
            heartbeat = storage.StoreHeartbeat(store, 1, sequence, True, 0, links, history_token=token)
            machine = await link.call(storage.SEND_HEARTBEAT, heartbeat)
            sequence, token = machine.ledger.sequence, machine.history_token
            await asyncio.sleep(interval_s + self.random.uniform(0, 0.5))


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenario", type=Path, default=REPOSITORY / "scenarios/year.toml", help="its faults are ignored")
    add("--scale", type=float, default=1.0, help="factor on the exposure count and the sky area")
    add("--machines", type=int, default=248, help="at all sites together, each with a store and a worker")
    add("--slowdown", type=float, default=1.0, help="factor on the duration of each job")
    add("--leader-slowdown", type=float, default=0.0, help="virtual seconds for each CPU second of a leader")
    add("--seconds", type=float, default=float("inf"), help="virtual time at which the run ends early")
    add("--store-loss-at-s", type=float, default=float("inf"), help="when each site loses a store")
    return parser.parse_args()


def run_model(model: Model) -> None:
    gc.freeze()
    gc.set_threshold(*REGISTRY_GC_THRESHOLDS)
    run_simulation(model.run_campaign())


def main() -> None:
    options = parse_options()
    config = load_scaled_scenario(options.scenario, options.scale).campaign
    plan = build_plan(config)
    run_model(Model(config, plan.graph, plan.pipeline, options))


if __name__ == "__main__":
    main()
