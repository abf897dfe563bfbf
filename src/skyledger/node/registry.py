"""A registry node: one member of its site's Raft group, and at a voting site usually one of the ledger's."""

import asyncio
import logging
from collections.abc import Callable
from random import Random
from typing import Any

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.ledger.machine import LedgerMachine
from skyledger.ledger.server import LedgerServer
from skyledger.net.rpc import Identity, Network
from skyledger.node.incarnation import watch_remote_ledger, watch_replica
from skyledger.node.leadership import LeadershipMonitor, register_leadership_handlers
from skyledger.node.rejoin import RejoinMonitor
from skyledger.protocol.deployment import GET_INCARNATION
from skyledger.protocol.leadership import CHECK_ELECTION
from skyledger.protocol.ledger import Decision
from skyledger.protocol.operator import GET_NODE_STATUS, GroupStatus, NodeStatus
from skyledger.protocol.upgrade import GET_MAX_VERSION
from skyledger.raft.group import RaftGroup, RestartRequiredError, Timing, initialize_group
from skyledger.registry.compaction import run_compaction
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.server import RegistryServer
from skyledger.registry.spool import RowSpool
from skyledger.registry.spool_files import SpoolDirectory
from skyledger.system.concurrency import preserve_cancellation
from skyledger.system.disk import Disk
from skyledger.system.disk_monitor import DiskMonitor
from skyledger.system.version import get_max_cluster_version

logger = logging.getLogger(__name__)

REGISTRY_GROUP, LEDGER_GROUP = "registry", "ledger"
PROBE_PATH = "probe"
REGISTRY_TIMING = Timing(heartbeat_s=0.1, election_timeout_s=0.5)
LEDGER_TIMING = Timing(heartbeat_s=0.2, election_timeout_s=1.0)


def list_groups(*, has_ledger: bool) -> tuple[str, ...]:
    return (REGISTRY_GROUP, LEDGER_GROUP) if has_ledger else (REGISTRY_GROUP,)


def initialize_registry(disk: Disk, *, has_ledger: bool = True) -> None:
    for name in list_groups(has_ledger=has_ledger):
        initialize_group(disk, name)


async def run_registry(
    name: str,
    cluster: ClusterConfig,
    network: Network,
    disk: Disk,
    runtime_disk: Disk,
    random: Random,
    report_disk_failure: Callable[[str | None], None] = lambda _: None,
) -> None:
    while True:
        try:
            node = RegistryNode(name, cluster, network, disk, runtime_disk, random)
            await preserve_cancellation(node.run(report_disk_failure))
        except* RestartRequiredError as errors:
            logger.error("restarting the Raft groups: %s", errors.exceptions[0])


class RegistryNode:
    def __init__(
        self,
        name: str,
        cluster: ClusterConfig,
        network: Network,
        disk: Disk,
        runtime_disk: Disk,
        random: Random,
    ) -> None:
        site = cluster.nodes[name].site
        self._cluster = cluster
        self._network = network
        self._disk_monitor = DiskMonitor(disk, PROBE_PATH)
        host: dict[str, Any] = {
            "network": network,
            "disk": self._disk_monitor.disk,
            "runtime_disk": runtime_disk,
            "random": random,
            "incarnation": cluster.get_incarnation(name),
        }
        self.registry, self.ledger = RegistryMachine(site), LedgerMachine()
        self.registry_group = RaftGroup(
            name=REGISTRY_GROUP,
            node=name,
            sites={site: cluster.list_nodes(site, Role.REGISTRY)},
            state_machine=self.registry,
            timing=REGISTRY_TIMING,
            generation=1 if cluster.all_sites[site].initial_registry_count else 0,
            **host,
        )
        self.ledger_group: RaftGroup[Decision] | None = None  # R25: `ledger` stays empty without it.
        self._ledger_server: LedgerServer | None = None
        if cluster.is_ledger_member(name):
            self.ledger_group = RaftGroup(
                name=LEDGER_GROUP,
                node=name,
                sites=cluster.ledger_members,
                state_machine=self.ledger,
                timing=LEDGER_TIMING,
                **host,
            )
            self._ledger_server = LedgerServer(cluster, network, self.ledger_group, self.ledger)
        self._groups: list[RaftGroup[Any]] = [
            each for each in (self.registry_group, self.ledger_group) if each
        ]
        spool_directory = SpoolDirectory(self._disk_monitor.disk, runtime_disk)
        self._spool = RowSpool(name, network, spool_directory, self.registry_group, self.registry)
        self._rejoin_monitor = RejoinMonitor(
            cluster,
            network,
            self._disk_monitor.disk,
            cluster.get_incarnation(name),
            self.registry_group,
            self.ledger_group,
            self.registry,
        )
        self._registry_server: RegistryServer | None = None  # A site that only votes has an empty registry.
        if site in cluster.sites:
            self._registry_server = RegistryServer(
                name,
                cluster,
                network,
                self.registry_group,
                self.registry,
                self.ledger if self.ledger_group else None,
                self._spool,
                self._rejoin_monitor.check_site_state,
            )
        self._leadership_monitors = [
            LeadershipMonitor(name, cluster, network, group, self.ledger_group, self._get_disk_failure)
            for group in self._groups
        ]
        register_leadership_handlers(cluster, network, self._leadership_monitors)
        network.register_handler(CHECK_ELECTION, self._leadership_monitors[0].check_election)
        network.register_handler(GET_NODE_STATUS, self._get_status)
        network.register_handler(GET_INCARNATION, self._get_incarnation)
        network.register_handler(GET_MAX_VERSION, self._get_max_version)

    async def run(self, report_disk_failure: Callable[[str | None], None]) -> None:
        def propagate_failure() -> None:
            for group in self._groups:
                group.set_disk_failure(self._disk_monitor.failure)
            report_disk_failure(self._disk_monitor.failure)

        propagate_failure()
        self._disk_monitor.listeners.append(propagate_failure)
        await self._rejoin_monitor.recover_state()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._disk_monitor.run())
            tasks.create_task(self._run_registry_group())
            tasks.create_task(self._run_ledger_group(tasks))
            for part in (self._spool, self._registry_server, self._ledger_server):
                if part:
                    tasks.create_task(part.run())
            for monitor in self._leadership_monitors:
                tasks.create_task(monitor.run())
            tasks.create_task(run_compaction(self.registry_group, self.registry))

    async def _run_registry_group(self) -> None:
        if self.ledger_group is None:
            await self._rejoin_monitor.store_marker()
        await self._spool.recover_files()
        await self.registry_group.run(self._spool.restore_files)

    async def _run_ledger_group(self, tasks: asyncio.TaskGroup) -> None:
        if self._rejoin_monitor.is_rejoining:
            if self.ledger_group:
                await self._rejoin_monitor.store_marker()
            tasks.create_task(self._rejoin_monitor.run())
        tasks.create_task(watch_remote_ledger(self._cluster, self._network, self.ledger_group))
        if self.ledger_group:
            tasks.create_task(watch_replica(self._network, self.ledger_group, self.ledger))
            await self.ledger_group.run()

    def _get_disk_failure(self) -> str | None:
        """An idle group does not notice a full disk, so each group's pause counts for both."""
        parts: list[Any] = [*self._groups, self._spool, self._rejoin_monitor]
        return self._disk_monitor.failure or next(
            (part.pause_cause for part in parts if part.pause_cause), None
        )

    async def _get_status(self, _caller: Identity, _request: None) -> NodeStatus:
        return NodeStatus(
            _describe_group(self.registry_group),
            _describe_group(self.ledger_group) if self.ledger_group else None,
            disk_failure=self._get_disk_failure(),
            restore_failure=self._spool.describe_restore_failure(),
            is_restoring=self._spool.is_restoring(),
            is_rejoining=self._rejoin_monitor.is_rejoining,
        )

    async def _get_max_version(self, _caller: Identity, _request: None) -> int:
        return get_max_cluster_version()

    async def _get_incarnation(self, _caller: Identity, node: str) -> int:
        if node in self.registry.store_incarnations:
            return self.registry.store_incarnations[node]
        return max(group.get_known_incarnation(node) for group in self._groups)


def _describe_group(group: RaftGroup[Any]) -> GroupStatus:
    return GroupStatus(
        group.leader,
        group.term,
        group.is_voter,
        group.list_awaited_nodes(),
        group.compute_follower_lags(),
        group.list_diverged_nodes(),
    )
