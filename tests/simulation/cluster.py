"""Whole sites in one process, with every invariant checked as they run."""

import asyncio
import contextlib
import hashlib
import logging
import random
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from random import Random
from typing import TypeVar
from unittest import mock

from skyledger.blobs.filesystem import SharedBlobStore
from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import Role
from skyledger.net.leader import RETRYABLE_CODES
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.protocol.control import ApproveStage
from skyledger.protocol.operator import GET_STATUS, Status
from skyledger.protocol.records import MoveReason, Release
from skyledger.protocol.work import PollReply
from skyledger.registry.scheduling.dispatch import DispatchMachine
from skyledger.release.publish import publish_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.store.site_storage import GENERATION_FILE_COUNT
from skyledger.system.clock import get_time
from skyledger.system.errors import ReleaseRefusedError
from tests.simulation.disk import SimulatedDisk
from tests.simulation.graphs import Graph
from tests.simulation.hosts import CLUSTER_ID, Host, RegistryHost, StoreHost, WorkerHost
from tests.simulation.invariants.files import StoreDisk
from tests.simulation.invariants.ledger import CampaignFacts
from tests.simulation.invariants.monitor import Monitor
from tests.simulation.invariants.outcome import (
    check_accepted_manifests,
    check_exclusions,
    iterate_pending_repairs,
)
from tests.simulation.invariants.replicas import ReplicaChecker
from tests.simulation.invariants.stages import GraphChecker, check_phases
from tests.simulation.invariants.stalls import StallChecker
from tests.simulation.invariants.violations import ViolationError, check_rule
from tests.simulation.loop import SimulatedProcess, run_simulation
from tests.simulation.mount import Mount, SharedFilesystem
from tests.simulation.network import NetworkEvent, SimulatedFabric, SimulatedNetwork
from tests.simulation.pipeline import PipelineBehavior
from tests.simulation.settings import (
    LYRA,
    Settings,
    build_shared_expander,
    build_small_plan,
    restrict_plan,
)
from tests.simulation.software import list_software_replacements
from tests.simulation.transport import SocketFabric
from tests.worker.inline import create_inline_call, import_inline_function

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")

_answer_poll = DispatchMachine._answer_poll

CAMPAIGN = "dr1"
SITE_STORAGE_COPY_COUNT = 3  # R16: one file there satisfies any `pack_copies`.
POLL_INTERVAL_S = 0.25
SIMULATION_TIMEOUT_S = 900.0


class SimulatedCluster:
    def __init__(self, settings: Settings) -> None:
        self.settings = settings
        self.config = settings.build_cluster_config()
        plan = build_small_plan(settings.plan_seed, settings.exposure_count, settings.stage_graph)
        self.plan = restrict_plan(plan, settings.site_sets)
        self.has_one_plan = True  # Otherwise `plan` is that of the latest campaign.
        self.concurrent_settings: dict[str, Settings] = {}  # By name: the campaigns beside `campaign` (R26).
        self.monitor = Monitor(self.config)
        self.monitor.view.measure_clock_advance = self._measure_clock_advance
        self.pipeline = PipelineBehavior(Random(f"pipeline-{settings.seed}"), **settings.pipeline)
        create_fabric = SocketFabric if settings.has_finite_capacity else SimulatedFabric
        self.fabric = create_fabric(self.config, Random(f"network-{settings.seed}"))
        self.fabric.observers.append(self._observe_event)
        self.hosts: dict[str, Host] = {}
        self.filesystems = {
            site: SharedFilesystem(
                self.monitor.files.create_disk(f"{site}-storage", SITE_STORAGE_COPY_COUNT),
                Random(f"storage-{site}-{settings.seed}"),
            )
            for site in settings.storage_sites
        }
        self.operators: dict[str, OperatorClient] = {}
        self.blocked_until = 0.0  # A fault makes acceptance impossible until this time.
        self.surviving_sites = list(settings.sites)
        self.lost_sites: list[str] = []  # Destroyed, or all their stores were wiped together.
        self.trace = hashlib.sha256()  # Of the time, endpoints and method of every call.
        self._replica_checker = ReplicaChecker(self.monitor.ledger, self._list_serving_disks)
        self._latest_statuses: dict[tuple[str, str | None], Status] = {}  # By observer and campaign.
        self._stalls = StallChecker(self.fabric, self.list_hosts)
        self._random = Random(f"hosts-{settings.seed}")
        self._event_waiters: dict[asyncio.Future[NetworkEvent], Callable[[NetworkEvent], object]] = {}

    @property
    def campaign(self) -> CampaignFacts:
        """The latest campaign that is not in `concurrent_settings`, as the ledger has committed it."""
        facts = self.monitor.ledger.facts
        return next(facts[name] for name in reversed(facts) if name not in self.concurrent_settings)

    def get_campaign(self, name: str | None) -> CampaignFacts:
        return self.monitor.ledger.facts[name] if name else self.campaign

    def get_plan(self, name: str | None) -> Plan:
        if settings := self.concurrent_settings.get(name):
            return build_small_plan(settings.plan_seed, settings.exposure_count, settings.stage_graph)
        return self.plan

    def start_hosts(self) -> None:
        for name, node in self.config.nodes.items():
            if node.role == Role.REGISTRY:
                self.hosts[name] = RegistryHost(name, self.fabric, self.monitor, self._random)
            else:
                self.hosts[name] = StoreHost(
                    name, self.fabric, self.monitor.files.create_disk(name), self._random
                )
            if node.site in self.config.sites:
                self.hosts[name].on_start = self._stalls.record_start
            self.hosts[name].start()
        for site in self.settings.sites:
            self.operators[site] = OperatorClient(self.connect_client(site, Role.OPERATOR), self.config)
            SimulatedProcess(f"{site}-poller").create_task(self._poll_status(site))
            for _ in range(self.settings.worker_count):
                self.add_worker(site, self.settings.slot_count)

    def connect_client(self, site: str, role: Role) -> SimulatedNetwork:
        return self.fabric.connect(f"{site}-{role}-client", Identity(site, role))

    def add_worker(self, site: str, slot_count: int) -> Host:
        name = f"{site}-worker-{len(self.list_hosts(site, Role.WORKER))}"
        host = self.hosts[name] = WorkerHost(name, self.fabric, slot_count, self._random)
        host.on_start = self._stalls.record_start
        host.start()
        return host

    def list_hosts(self, site: str | None = None, role: Role | None = None) -> list[Host]:
        return [
            host for host in self.hosts.values() if site in (None, host.site) and role in (None, host.role)
        ]

    def _list_serving_disks(self) -> list[StoreDisk]:
        hosts = self.list_hosts(role=Role.STORE)
        return [
            self.filesystems.get(host.site, host).disk
            for host in hosts
            if host.process and not host.disk_hang_count
        ]

    def _measure_clock_advance(self, node: str, start: float, end: float) -> float:
        return self.hosts[node].process.measure_clock_advance(start, end)

    def find_leader(self, site: str) -> RegistryHost | None:
        hosts = self.list_hosts(site, Role.REGISTRY)
        return next((host for host in hosts if host.node and host.node.registry_group.is_leader), None)

    def isolate_site(self, site: str) -> None:
        self.fabric.isolate_site(site)
        self.monitor.view.silent_since.setdefault(site, get_time())

    def heal_site(self, site: str) -> None:
        self.fabric.heal_site(site)
        if site in self.surviving_sites:
            self.monitor.view.silent_since.pop(site, None)

    def destroy_site(self, site: str) -> None:
        self.surviving_sites.remove(site)
        self.lost_sites.append(site)
        self.monitor.view.silent_since.setdefault(site, get_time())
        for host in self.list_hosts(site):
            host.destroy()
        if filesystem := self.filesystems.get(site):
            filesystem.disk.wipe()

    def wipe_stores(self, site: str) -> None:
        """Exceed the fault budget: the site loses every copy of its files, and keeps its registry."""
        self.lost_sites.append(site)
        self.monitor.allowed_moves.add(MoveReason.LOSS)
        if filesystem := self.filesystems.get(site):  # An operator confirms the loss with a new marker.
            SharedBlobStore(empty_disk := SimulatedDisk()).put_blob(f"{CLUSTER_ID}/{site}/marker", [], 0)
            filesystem.disk.restore(empty_disk)
            SimulatedProcess(f"{site}-adopter").create_task(self._adopt_storage(site))
        for host in self.list_hosts(site, Role.STORE):
            host.wipe_disk()
            host.start()

    async def _adopt_storage(self, site: str) -> None:
        """Name the recorded generation in the marker, until a store has written a new one."""
        disk, prefix = self.filesystems[site].disk, f"{CLUSTER_ID}/{site}"
        while f"{prefix}/marker" in (paths := disk.list_files()):
            if leader := self.find_leader(site):
                generation = leader.node.registry.storage_generation
                if f"{prefix}/probes/generation-{generation % GENERATION_FILE_COUNT}" in paths:
                    return
                text = b"adopt %d\n" % generation
                with suppress(OSError):
                    SharedBlobStore(disk).put_blob(f"{prefix}/marker", [text], len(text))
            await asyncio.sleep(1)

    async def wait_until(self, predicate: Callable[[], object], description: str) -> None:
        deadline = get_time() + self.settings.liveness_timeout_s
        while not predicate():
            deadline = max(deadline, self.blocked_until + self.settings.liveness_timeout_s)
            if get_time() > deadline:
                error = ViolationError("liveness", f"timeout at {deadline:.1f} s waiting until {description}")
                for (site, name), status in self._latest_statuses.items():
                    details = status.state, status.problems, status.sites.get(site)
                    error.add_note(f"{name} at {site}: {details}")
                raise error
            await asyncio.sleep(POLL_INTERVAL_S)

    async def wait_for_event(self, predicate: Callable[[NetworkEvent], object]) -> NetworkEvent:
        """Return the next request or reply that satisfies `predicate`, at its virtual time."""
        future = asyncio.get_running_loop().create_future()
        self._event_waiters[future] = predicate
        try:
            return await future
        finally:
            del self._event_waiters[future]

    async def wait_for_acceptance(self) -> None:
        await self.wait_until(lambda: self.campaign.is_complete, "every block is accepted")

    async def wait_for_concurrent_campaigns(self) -> None:
        def is_closed(name: str) -> bool:
            return name in self.monitor.ledger.facts and self.get_campaign(name).is_closed

        await self.wait_until(lambda: all(map(is_closed, self.concurrent_settings)), "the others are closed")

    async def wait_for_repairs(self) -> None:
        iterate_pending = partial(
            iterate_pending_repairs, self.monitor.files, self.monitor.ledger, self.lost_sites
        )
        try:
            await self.wait_until(lambda: not any(iterate_pending()), "copies are restored")
        except ViolationError as error:
            error.add_note("\n".join(iterate_pending()))
            raise
        hosts = [host for host in self.list_hosts(role=Role.REGISTRY) if not host.is_destroyed]
        await self.wait_until(lambda: all(host.is_voter for host in hosts), "every registry node is a voter")

    async def submit_campaign(self, name: str = CAMPAIGN, site: str = LYRA) -> None:
        config = self.concurrent_settings.get(name, self.settings).build_campaign_config(name)
        await self._retry_command(lambda client: client.submit_campaign(config, self.get_plan(name)), site)

    async def publish_release(self, site: str = LYRA, name: str | None = None) -> Release:
        await self.wait_until(lambda: self.get_campaign(name).is_approved, "every stage is approved")
        name = name or self.campaign.spec.name
        return await self._retry_command(partial(publish_release, campaign=name), site)

    async def wait_for_stage(self, stage_name: str) -> None:
        await self.wait_until(
            lambda: self.campaign.is_stage_accepted(stage_name), f"{stage_name} is accepted"
        )

    async def approve_stage(self, stage_name: str, site: str = LYRA) -> None:
        await self.wait_for_stage(stage_name)
        name, action = self.campaign.spec.name, ApproveStage(stage_name)
        await self._retry_command(lambda client: client.commit_action(name, action), site)

    async def verify_release(self, site: str = LYRA, name: str | None = None) -> None:
        name = name or self.campaign.spec.name

        async def list_problems(client: OperatorClient) -> list[str]:
            if (await client.get_records(name)).release is None:
                raise RpcError(ErrorCode.NOT_FOUND, f"{client.site} has yet to learn of the release")
            return (await verify_stored_release(client, name))[0].problems

        problems = await self._retry_command(list_problems, site)
        check_rule("P4", not problems, "the release does not verify: %s", problems)

    async def finish_campaign(self) -> Release:
        """Require a consistent release and restored copies, with no manual step."""
        await self.wait_for_acceptance()
        release = self.campaign.release or await self.publish_release()
        await self.wait_for_concurrent_campaigns()
        await self.wait_for_repairs()
        self.check_results()
        return release

    def check_results(self, name: str | None = None) -> None:
        files, campaign, plan = self.monitor.files, self.get_campaign(name), self.get_plan(name)
        if isinstance(graph := self.concurrent_settings.get(name, self.settings).stage_graph, Graph):
            check_phases(graph, plan)
            GraphChecker(files, campaign, plan, graph, self.pipeline.attempts).check_stages()
        else:
            check_accepted_manifests(files, campaign, plan)
        check_exclusions(files, campaign, self.pipeline.is_bad_job)

    async def _retry_command(
        self, command: Callable[[OperatorClient], Awaitable[ResultT]], site: str
    ) -> ResultT:
        """Repeat `command` after transient failures, at a random surviving site."""
        deadline = get_time() + self.settings.liveness_timeout_s
        while True:
            try:
                if site in self.surviving_sites:
                    return await command(self.operators[site])
            except (RpcError, ReleaseRefusedError) as error:
                if not _is_transient(error):
                    raise
                if get_time() > deadline:
                    raise ViolationError("liveness", f"an operator's command still fails: {error}") from error
                logger.info("retrying a command that failed at %s: %s", site, error)
                await asyncio.sleep(POLL_INTERVAL_S)
            site = self._random.choice(self.surviving_sites)

    async def _poll_status(self, site: str) -> None:
        """The monitor checks each reply."""
        while site in self.surviving_sites:
            await asyncio.sleep(self._random.uniform(0.1, 1.0))
            with contextlib.suppress(RpcError):
                status = await self.operators[site].get_status(timeout_s=0.1)
                self._replica_checker.check_status(status)
                for name in (item.name for item in status.open_campaigns if item.name != status.campaign):
                    await self.operators[site].get_status(name, timeout_s=0.1)

    def _observe_event(self, event: NetworkEvent) -> None:
        if event.kind != "message":
            self.trace.update(f"{get_time()} {event.source} {event.target} {event.method.name}".encode())
            self.monitor.observe_network_event(event)
            if event.method is GET_STATUS and event.reply:
                self._latest_statuses[event.reply.observer, event.reply.campaign] = event.reply
                self._stalls.check_status(event.reply, self.hosts[event.target].node.registry_group.term)
            for future, predicate in self._event_waiters.items():
                if not future.done() and predicate(event):
                    future.set_result(event)


def _is_transient(error: RpcError | ReleaseRefusedError) -> bool:
    if isinstance(error, ReleaseRefusedError):
        # `publish_release` has waited for the approvals, of which this site has yet to learn.
        return not error.is_permanent or any("is not approved" in reason for reason in error.reasons)
    return error.code in (*RETRYABLE_CODES, ErrorCode.NOT_FOUND)  # A cut-off site may lack the campaign.


def run_cluster(
    script: Callable[[SimulatedCluster], Awaitable[object]], settings: Settings
) -> SimulatedCluster:
    """Run `script` on a new cluster. Raise the first violation, or a node's unhandled exception."""
    cluster = SimulatedCluster(settings)

    async def run_script() -> None:
        cluster.start_hosts()
        await script(cluster)

    def create_node(name: str, *arguments: object, **options: object) -> object:
        return cluster.hosts[name].create_node(*arguments, **options)

    def answer_poll(machine: DispatchMachine, *arguments: object) -> PollReply | None:
        reply = _answer_poll(machine, *arguments)
        for part in (reply, *reply.others) if reply else ():
            for lease in part.leases:
                cluster.monitor.observe_lease(machine._registry, part.plan.campaign, lease)
        return reply

    replacements = settings.list_constants() | {
        "skyledger.registry.scheduling.dispatch.DispatchMachine._answer_poll": answer_poll,
        # Child processes cannot run in virtual time.
        "skyledger.worker.processes.runner.ChildCall": create_inline_call,
        "skyledger.worker.processes.runner.InWorkerCall": create_inline_call,
        "skyledger.worker.processes.inspection.inspect_function": import_inline_function,
        **list_software_replacements(cluster.pipeline),
        "skyledger.worker.row_replication.MAX_LOGGED_ROW_BYTES": settings.max_logged_row_bytes,
        "skyledger.node.registry.RegistryNode": create_node,
        "skyledger.worker.loading.PlanExpander": lambda plan: (
            build_shared_expander(cluster.plan) if cluster.has_one_plan else PlanExpander(plan)
        ),
        "skyledger.blobs.backends.SharedDisk": lambda root: Mount(cluster.filesystems[root.name]),
        "tests.simulation.pipeline.behavior": cluster.pipeline,
    }
    if settings.has_finite_capacity:
        replacements |= cluster.fabric.list_replacements()
    with contextlib.ExitStack() as patches:
        for target, value in replacements.items():
            patches.enter_context(mock.patch(target, value))
        random.seed(settings.seed)  # For the jitter of `Backoff`.
        run_simulation(run_script(), settings.seed, timeout_s=SIMULATION_TIMEOUT_S)
    return cluster
