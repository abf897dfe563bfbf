"""Store processes and test files for the handoff and store benchmarks."""

import asyncio
import contextlib
import hashlib
import tempfile
from collections.abc import AsyncIterator, Sequence
from dataclasses import dataclass
from pathlib import Path

import msgspec
import numpy as np

from skyledger.config.cluster import ClusterConfig, ProxyConfig, Role, SiteConfig, load_cluster, write_cluster
from skyledger.deploy.processes import PYTHON_MODULE_COMMAND, Process, open_process_group
from skyledger.net.certificates import create_certificates
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Identity, Network
from skyledger.net.transport import open_network
from skyledger.node.stamp import build_stamp, write_stamp
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import SEND_HEARTBEAT, RetentionUpdate, StoreHeartbeat
from skyledger.protocol.store import CHECK_FILES
from skyledger.store.client import StoreClient
from skyledger.system.disk import LocalDisk
from skyledger.testbed.links import Link, open_link
from skyledger.testbed.ports import reserve_address

SOURCE, TARGET, RELAY = "lyra", "westhaven", "northmoor"
START_TIMEOUT_S = 60.0


@dataclass(frozen=True)
class LocalStores:
    cluster_path: Path
    link: Link
    processes: list[Process]


@contextlib.asynccontextmanager
async def start_stores(
    sites: Sequence[str],
    round_trip_ms: float = 150,
    mbit_s: float = 1000,
    link_caps: dict[str, float] | None = None,
) -> AsyncIterator[LocalStores]:
    """Start three stores at each of `sites`, with its own cluster file and a stub of its registry."""
    async with contextlib.AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="skyledger-stores-")))
        cluster_path = directory / "cluster.toml"

        def reserve_addresses(count: int) -> tuple[str, ...]:
            return tuple(stack.enter_context(reserve_address()) for _ in range(count))

        proxy = ProxyConfig((SOURCE, TARGET), *reserve_addresses(1))
        configs = {
            site: SiteConfig(reserve_addresses(3), reserve_addresses(3)) for site in (SOURCE, TARGET, RELAY)
        }
        cluster = ClusterConfig(configs, (proxy,))
        write_cluster(cluster, cluster_path)
        create_certificates(cluster, directory)
        group = await stack.enter_async_context(open_process_group(directory / "logs"))
        link = await stack.enter_async_context(
            open_link(group, cluster, proxy, round_trip_ms=round_trip_ms, mbit_s=mbit_s)
        )
        processes = []
        for site in sites:
            site_config = msgspec.structs.replace(configs[site], link_mbit_s=(link_caps or {}).get(site))
            site_path = directory / f"{site}.toml"
            write_cluster(ClusterConfig(configs | {site: site_config}, (proxy,)), site_path)
            command = [*PYTHON_MODULE_COMMAND, "skyledger", "node", "store", "--cluster", str(site_path)]
            names = cluster.list_nodes(site, Role.STORE)
            for name in names:  # There is no registry from which to learn a cluster id.
                write_stamp(LocalDisk(directory / "data" / name), build_stamp(cluster, name, "benchmark"))
            registry = await stack.enter_async_context(
                open_network(cluster, directory, Identity(site, Role.REGISTRY), f"{site}-registry-0")
            )
            registry.register_handler(SEND_HEARTBEAT, _admit_store)
            processes += [group.add_process(name, [*command, "--name", name]) for name in names]
        for process in processes:
            process.start()
            stack.callback(process.check_exit)
        yield LocalStores(cluster_path, link, processes)


async def _admit_store(_caller: Identity, _heartbeat: StoreHeartbeat) -> RetentionUpdate:
    return RetentionUpdate(0, [])


async def _wait_for_admission(network: Network, store: str) -> None:
    client = LeaderClient(network, [store])
    async with asyncio.timeout(START_TIMEOUT_S):
        while (await client.call(CHECK_FILES, [], timeout_s=START_TIMEOUT_S)).contents_token is None:
            await asyncio.sleep(0.1)


@contextlib.asynccontextmanager
async def open_client(cluster_path: Path, site: str, role: Role) -> AsyncIterator[StoreClient]:
    """Yield a client once every store of `site` accepts uploads."""
    cluster = load_cluster(cluster_path)
    async with open_network(
        cluster, cluster_path.parent, Identity(site, role), f"{site}-{role}-benchmark"
    ) as network:
        await asyncio.gather(
            *(_wait_for_admission(network, store) for store in cluster.list_nodes(site, Role.STORE))
        )
        yield StoreClient(network, cluster)


def make_pack(block: int, size: int, seed: Sequence[int] | None = None) -> tuple[FileRef, bytes]:
    contents = np.random.default_rng(seed).bytes(size)
    return FileRef("benchmark", block, 1, FileKind.INPUT, hashlib.sha256(contents).digest(), size), contents
