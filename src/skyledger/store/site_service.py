"""The parts that a store has only if its site has site storage."""

import asyncio
from random import Random

from skyledger.config.cluster import ClusterConfig
from skyledger.config.storage import format_site_prefix
from skyledger.net.rpc import Network
from skyledger.protocol.site_storage import StorageAddress
from skyledger.protocol.storage import StorageStatus
from skyledger.store.client import StoreClient
from skyledger.store.placement import Placement
from skyledger.store.site_inventory import SiteInventory
from skyledger.store.site_monitor import StorageMonitor
from skyledger.store.site_mount import MountVerifier
from skyledger.store.site_storage import SiteStorage
from skyledger.store.site_writes import WriteCoordinator
from skyledger.system.disk import Disk

MAX_RETRY_DELAY_S = 0.25  # After a throttled request.


class SiteStorageService:
    def __init__(
        self,
        name: str,
        placement: Placement,
        storage: SiteStorage,
        network: Network,
        disk: Disk,
        random: Random,
        *,
        shares_host: bool,
    ) -> None:
        def list_witnesses() -> list[str]:
            """A store's host can change while this one runs."""
            ranking, get_mount = placement.rank_stores(name.encode()), placement.get_mount
            others = [store for store in ranking if get_mount(store) != get_mount(name)]
            return placement.select_stores(others, len(others))

        self.monitor = StorageMonitor(name, storage, list_witnesses, shares_host=shares_host)
        self._verifier = MountVerifier(self.monitor, placement, network, random)
        self.generations = self._verifier.generations
        self.inventory = SiteInventory(placement, self.monitor, self._verifier, disk, random)
        self._writes = WriteCoordinator(storage, self._verifier, self.inventory.retention)

    def start(self, tasks: asyncio.TaskGroup, network: Network, client: StoreClient) -> None:
        self._verifier.register_handlers(network)
        self._writes.register_handlers(network)
        tasks.create_task(self.monitor.run())
        tasks.create_task(self._verifier.run(self.inventory.request_repair))
        tasks.create_task(self.generations.run(lambda: self._verifier.check_probes(is_forced=True)))
        tasks.create_task(self.inventory.run_cross_checks(client))

    @property
    def is_full(self) -> bool:
        return self._verifier.is_full

    def get_status(self) -> StorageStatus:
        return StorageStatus(
            self.monitor.storage.address.url,
            self.monitor.has_marker,
            self.monitor.failure,
            self._verifier.write_failure,
            self._verifier.versioning_failure,
            self.generations.written_change,
            self.monitor.storage.marker_key if self.monitor.generation_failure else None,
        )


async def open_site_storage(
    name: str, cluster: ClusterConfig, network: Network, disk: Disk, random: Random
) -> SiteStorageService | None:
    site = network.identity.site
    if (url := cluster.sites[site].storage) is None:
        return None
    hello = network.validator.hello
    address = StorageAddress(url, format_site_prefix(str(hello.cluster_id), site, hello.site_incarnation))
    storage = await asyncio.to_thread(SiteStorage, address, MAX_RETRY_DELAY_S)
    # A cluster on one host, such as a testbed, has only that host's directories.
    shares_host = cluster.store_host_counts[site] == 1 and cluster.has_multiple_hosts()
    placement = Placement(cluster, site)
    return SiteStorageService(name, placement, storage, network, disk, random, shares_host=shares_host)
