"""`RaftGroup`s in simulated processes, on the simulated network and disk."""

import asyncio
import contextlib
from collections.abc import Callable
from random import Random

import msgspec

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.rpc import Identity
from skyledger.raft.group import Limits, RaftGroup, RestartRequiredError, Timing, initialize_group
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import SimulatedProcess
from tests.simulation.network import SimulatedFabric

GROUP = "group"
REGISTRY_TIMING = Timing(heartbeat_s=0.05, election_timeout_s=0.5)
LEDGER_TIMING = Timing(heartbeat_s=0.15, election_timeout_s=1.0)
LIMITS = Limits(
    batch_bytes=1000, window_bytes=4000, backlog_bytes=100_000, cache_bytes=2000, segment_bytes=8000
)


class ListMachine:
    def __init__(self) -> None:
        self.items: list[bytes] = []

    def apply(self, index: int, data: bytes) -> int:
        self.items.append(data)
        return index

    def restore(self, snapshot: bytes) -> None:
        self.items = msgspec.msgpack.decode(snapshot)


class Host:
    def __init__(self, name: str, fabric: SimulatedFabric, random: Random) -> None:
        self.name = name
        self.site = fabric.cluster.nodes[name].site
        self.fabric = fabric
        self.disk, self.runtime_disk = SimulatedDisk(), SimulatedDisk()
        self.start_count = 0
        self.incarnation = 0  # In the cluster file.
        self._random = random
        initialize_group(self.disk, GROUP)
        self.start_process()

    def start_process(self) -> None:
        self.process = SimulatedProcess(self.name)
        self._network = self.fabric.connect(self.name, Identity(self.site, Role.REGISTRY), self.process)
        self._create_group()
        self.task = self.process.create_task(self._run_group())

    async def compact_log(self) -> None:
        await self.group.compact(self.group.applied_index, msgspec.msgpack.encode(self.machine.items))

    def _create_group(self) -> None:
        cluster = self.fabric.cluster
        self.start_count += 1
        self.machine = ListMachine()
        self.group = RaftGroup(
            name=GROUP,
            node=self.name,
            sites={site: cluster.list_nodes(site, Role.REGISTRY) for site in cluster.sites},
            state_machine=self.machine,
            timing=REGISTRY_TIMING if len(cluster.sites) == 1 else LEDGER_TIMING,
            network=self._network,
            disk=self.disk,
            runtime_disk=self.runtime_disk,
            random=self._random,
            limits=LIMITS,
            incarnation=self.incarnation,
        )

    async def _run_group(self) -> None:
        while True:
            with contextlib.suppress(RestartRequiredError):
                await self.group.run()
            self._create_group()


def start_hosts(site_count: int = 1, site_size: int = 3, seed: int = 0) -> list[Host]:
    site = SiteConfig(registry=("localhost:1",) * site_size, stores=())
    cluster = ClusterConfig({f"site{number}": site for number in range(site_count)})
    random = Random(seed)
    fabric = SimulatedFabric(cluster, random)
    return [Host(name, fabric, random) for name in cluster.nodes]


async def wait_until(predicate: Callable[[], bool], timeout_s: float = 5) -> None:
    async with asyncio.timeout(timeout_s):
        while not predicate():
            await asyncio.sleep(0.01)


async def wait_for_leader(hosts: list[Host], timeout_s: float = 5) -> list[Host]:
    """Return `hosts` with the leader first."""
    await wait_until(lambda: any(host.group.is_leader for host in hosts), timeout_s)
    return sorted(hosts, key=lambda host: not host.group.is_leader)


async def wait_for_items(hosts: list[Host], expected_items: list[bytes], timeout_s: float = 5) -> None:
    await wait_until(
        lambda: all(host.group.is_voter and host.machine.items == expected_items for host in hosts), timeout_s
    )


async def start_cluster(site_count: int = 1) -> list[Host]:
    """Return voters, with the leader first."""
    hosts = start_hosts(site_count)
    await wait_for_items(hosts, [])
    return await wait_for_leader(hosts)
