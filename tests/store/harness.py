"""Real stores on simulated disks and links, with a fake registry at each site."""

import asyncio
import functools
import hashlib
import math
from random import Random

import msgspec

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.node.store import run_store
from skyledger.protocol.files import FileKind, FileRef, Seal
from skyledger.protocol.storage import (
    CONFIRM_HISTORY,
    HEARTBEAT_INTERVAL_S,
    READ_ROWS,
    SEND_HEARTBEAT,
    FetchOptions,
    Purpose,
    Retention,
    RetentionUpdate,
    RowsReply,
)
from skyledger.store.client import StoreClient
from skyledger.store.layout import format_path
from skyledger.store.placement import Placement, get_file_key
from skyledger.system.clock import get_time
from tests.formats.builders import make_seal_request
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import SimulatedProcess, run_simulation
from tests.simulation.network import SimulatedFabric

SITES = ("lyra", "westhaven", "northmoor")
LOCAL = FetchOptions((), Purpose.REPAIR)
FROM_LYRA = FetchOptions(("lyra",), Purpose.INPUT)
MEGABYTE = 1_000_000


def simulate_test(test):
    """Run an async test on the simulated loop."""

    @functools.wraps(test)
    def run_test(*arguments, **parameters):
        run_simulation(test(*arguments, **parameters), parameters.get("seed", 0), timeout_s=3600)

    return run_test


def make_file(size, seed=0, *, block=1, epoch=1, kind=FileKind.INPUT) -> tuple[FileRef, bytes]:
    # The period is prime, so that all chunks differ.
    contents = (Random(seed).randbytes(min(size, 10007)) * (size // 10007 + 1))[:size]
    return FileRef("dr1", block, epoch, kind, hashlib.sha256(contents).digest(), size), contents


async def measure_duration(awaitable) -> tuple[float, object]:
    started_at = get_time()
    result = await awaitable
    return get_time() - started_at, result


async def wait_for_heartbeats() -> None:
    await asyncio.sleep(3 * HEARTBEAT_INTERVAL_S)


class FakeRegistry:
    def __init__(self, network) -> None:
        self.heartbeats = {}
        self.retentions: list[Retention] = []
        self.log = []
        self.history_token = 0  # Change it together with `retentions` to emulate a restore.
        self.is_silent = False
        self.admission_s = math.inf
        network.register_handler(SEND_HEARTBEAT, self._receive_heartbeat)
        network.register_handler(CONFIRM_HISTORY, self._confirm_history)
        network.register_handler(READ_ROWS, self._read_rows)

    async def _receive_heartbeat(self, _caller, heartbeat):
        self.heartbeats[heartbeat.store] = heartbeat
        is_current = await self._confirm_history(None, heartbeat)
        return RetentionUpdate(
            len(self.retentions),
            self.retentions[heartbeat.ledger_sequence if is_current else 0 :],
            admission_s=self.admission_s,
            history_token=self.history_token,
            replaces_facts=bool(heartbeat.ledger_sequence) and not is_current,
        )

    async def _confirm_history(self, _caller, position):
        if self.is_silent:
            raise RpcError(ErrorCode.UNAVAILABLE, "no quorum")
        return position.history_token == self.history_token

    async def _read_rows(self, _caller, request):
        return RowsReply([self.log[index] for index in request.log_indexes[:2]])


class StoreCluster:
    def __init__(self, store_count=3, sites=SITES, host_count=1, seed=0) -> None:
        addresses = tuple(f"host{index % host_count}:{index + 1}" for index in range(store_count))
        self.config = ClusterConfig(
            {site: SiteConfig(("registry:1", "registry:2"), addresses) for site in sites}
        )
        self.random = Random(seed)
        self.fabric = SimulatedFabric(self.config, self.random)
        self.registries = {
            site: FakeRegistry(self.fabric.connect(f"{site}-registry-0", Identity(site, Role.REGISTRY)))
            for site in sites
        }
        self.disks = {store: SimulatedDisk() for site in sites for store in self.list_stores(site)}
        self.processes: dict[str, SimulatedProcess] = {}

    def list_stores(self, site="lyra") -> list[str]:
        return self.config.list_nodes(site, Role.STORE)

    def rank_stores(self, file, site="lyra") -> list[str]:
        return list(Placement(self.config, site).rank_stores(get_file_key(file)))

    def list_holders(self, file, site="lyra") -> list[str]:
        return [
            store
            for store in self.rank_stores(file, site)
            if format_path(file) in self.disks[store].list_files()
        ]

    def start_store(self, store) -> None:
        process = self.processes[store] = SimulatedProcess(store)
        network = self.fabric.connect(store, Identity(self.config.nodes[store].site, Role.STORE), process)
        process.create_task(
            run_store(store, self.config, network, self.disks[store], Random(self.random.random()))
        )

    async def restart_stores(self, stores, *, loses_power=True) -> None:
        for store in stores:
            self.processes[store].kill()
            if loses_power:
                self.disks[store].lose_power(self.random)
            self.start_store(store)
        await asyncio.sleep(0.1)

    def connect_network(self, site="lyra", role=Role.WORKER):
        return self.fabric.connect(f"{site}-{role}-client-{self.random.random()}", Identity(site, role))

    def connect_client(self, site="lyra", role=Role.WORKER) -> StoreClient:
        return StoreClient(self.connect_network(site, role), self.config)

    async def put_file(self, size, seed=0, site="lyra", **fields) -> tuple[FileRef, bytes]:
        item = make_file(size, seed, **fields)
        await self.connect_client(site).put_files([item])
        return item

    async def put_many_files(self, count, size, block=1) -> list[FileRef]:
        items = [make_file(size, f"{block}/{index}", block=block) for index in range(count)]
        await self.connect_client().put_files(items)
        return [file for file, _ in items]

    async def ensure_replicas(self, site, files, options=FROM_LYRA):
        return await self.connect_client(site, Role.REGISTRY).ensure_replicas(files, options)

    async def seal_completions(self, completions, job_count) -> Seal:
        """Store the packs at lyra and seal them. The first registry node of the request is down."""
        log = self.registries["lyra"].log
        for completion, packs in completions:
            await self.connect_client().put_files(packs)
            log.append(completion)
        request = msgspec.structs.replace(
            make_seal_request(job_count),
            log_indexes=list(range(len(log))),
            registry_nodes=["lyra-registry-1", "lyra-registry-0"],
        )
        return await self.connect_client(role=Role.REGISTRY).seal_block(request)

    async def apply_retention(self, site, retention: Retention) -> None:
        self.registries[site].retentions.append(retention)
        await wait_for_heartbeats()

    def sum_link_counter(self, name, site="westhaven", source="lyra") -> int:
        return sum(
            getattr(heartbeat.links[source], name) for heartbeat in self.registries[site].heartbeats.values()
        )


async def start_cluster(**options) -> StoreCluster:
    cluster = StoreCluster(**options)
    for store in cluster.disks:
        cluster.start_store(store)
    await asyncio.sleep(2)
    return cluster
