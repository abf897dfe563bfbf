"""Wires one store process."""

import asyncio
import logging
from collections.abc import Callable
from functools import partial
from random import Random

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.handoff.link import start_links
from skyledger.handoff.replicator import Replicator
from skyledger.net.caps import RESERVE_LINK, LinkArbiter
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, Network, RpcError, TrafficClass
from skyledger.protocol.storage import (
    REPORT_BUSY,
    SEND_HEARTBEAT,
    RetentionUpdate,
    StoreHeartbeat,
    compute_heartbeat_interval,
)
from skyledger.protocol.store import (
    CACHE_DOCUMENT,
    ENSURE_BLOCK_REPLICAS,
    ENSURE_REPLICAS,
    READ_LOCATIONS,
    READ_SHARED_PART,
    SEAL_BLOCK,
)
from skyledger.protocol.trace import EXTRACT_ROWS
from skyledger.release.service import ReleaseService
from skyledger.release.trace.extraction import RowExtractor
from skyledger.reuse.service import ReuseService
from skyledger.store.cleanup import Cleaner
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import StoreTaskGroup
from skyledger.store.disk_monitor import StoreDiskMonitor
from skyledger.store.documents import DocumentCache
from skyledger.store.inventory import Inventory
from skyledger.store.local_inventory import LocalInventory
from skyledger.store.locations import LocationServer
from skyledger.store.pack_lists import PackLists
from skyledger.store.peers import StorePeers
from skyledger.store.receiver import FileReceiver
from skyledger.store.routes import RouteProber
from skyledger.store.scrub import run_scrub, verify_files
from skyledger.store.sealing import BlockSealer
from skyledger.store.server import FileServer
from skyledger.store.shared_reads import PartRelay
from skyledger.store.site_service import open_site_storage
from skyledger.system.clock import get_time
from skyledger.system.disk import Disk, is_disk_full
from skyledger.system.disk_monitor import MonitorGroup
from skyledger.system.errors import NodeRefusedError

logger = logging.getLogger(__name__)

HEARTBEAT_TIMEOUT_S = 3.0
HEARTBEAT_CALL_TIMEOUT_S = 15.0  # A busy store reads the reply late, and is still admitted by it.
BUSY_REPORT_INTERVAL_S = 0.5
LOAD_RETRY_INTERVAL_S = 2.0


async def run_store(
    name: str,
    cluster: ClusterConfig,
    network: Network,
    disk: Disk,
    random: Random,
    report_disk_failure: Callable[[str | None], None] = lambda _: None,
) -> None:
    """Serve as the store `name` until cancelled. `report_disk_failure` gets None after a recovery."""
    async with StoreTaskGroup() as tasks:
        registry_nodes = cluster.list_nodes(network.identity.site, Role.REGISTRY)
        disk_monitor = StoreDiskMonitor(disk)
        site_storage = await open_site_storage(name, cluster, network, disk_monitor.disk, random)
        monitors = MonitorGroup([disk_monitor, site_storage.monitor] if site_storage else [disk_monitor])
        monitors.add_listener(lambda: report_disk_failure(monitors.failure))
        monitors.add_listener(lambda: network.set_failure(monitors.failure))
        tasks.create_task(disk_monitor.run())
        inventory = (
            site_storage.inventory if site_storage else LocalInventory(tasks, disk_monitor.disk, random)
        )
        receiver = FileReceiver(tasks, disk_monitor.disk, inventory)
        leader = LeaderClient(network, registry_nodes)
        store_count = len(cluster.sites[network.identity.site].stores)
        describe_store = partial(
            StoreHeartbeat,
            store=name,
            incarnation=cluster.get_incarnation(name),
            store_count=store_count,
            process_token=random.getrandbits(63),
        )
        while not await _load_directory(disk_monitor, inventory, receiver):
            heartbeat = describe_store(
                contents_token=inventory.contents_token,
                ledger_sequence=0,
                is_writable=False,
                refused_file_count=0,
                links={},
                disk_failure=disk_monitor.load_failure,
                storage=site_storage.get_status() if site_storage else None,
            )
            await _send_heartbeat(leader, heartbeat)
            await asyncio.sleep(LOAD_RETRY_INTERVAL_S)

        peers = StorePeers(network, cluster, name)
        client = StoreClient(network, cluster, peers)
        pack_lists = PackLists(tasks, client)
        cleaner = Cleaner(inventory, receiver, pack_lists, leader)
        links = start_links(tasks, name, network, peers, receiver)
        prober = RouteProber(name, network, peers)
        prober.start(tasks)
        replicator = Replicator(tasks, name, peers, inventory, receiver, links, client, pack_lists, prober)
        FileServer(network, cluster, inventory, receiver, client, prober).register_handlers(network)
        network.register_handler(RESERVE_LINK, LinkArbiter(cluster).reserve_link)
        network.register_handler(ENSURE_REPLICAS, replicator.ensure_replicas)
        network.register_handler(ENSURE_BLOCK_REPLICAS, replicator.ensure_block_replicas)
        network.register_handler(SEAL_BLOCK, BlockSealer(tasks, network, client).seal_block)
        network.register_handler(READ_LOCATIONS, LocationServer(tasks, client, inventory).read_locations)
        network.register_handler(READ_SHARED_PART, PartRelay(tasks, name, peers).read_part)
        documents = DocumentCache(tasks, name, client, inventory, receiver)
        network.register_handler(CACHE_DOCUMENT, documents.cache_document)
        network.register_handler(EXTRACT_ROWS, RowExtractor(network, client).extract_rows)
        releases = ReleaseService(name, client, prober.check_routes)
        releases.register_handlers(network)
        reuse = ReuseService(client, LeaderClient(network, registry_nodes))
        reuse.register_handlers(network)

        tasks.create_task(cleaner.run_deletions())
        tasks.create_task(cleaner.run_sweeps())
        tasks.create_task(cleaner.run_retries())
        if site_storage:
            site_storage.start(tasks, network, client)
            tasks.create_task(cleaner.run_listings())
        tasks.create_task(verify_files(inventory, monitors))
        tasks.create_task(run_scrub(inventory, monitors, random))
        tasks.create_task(releases.evict_idle_plans())
        tasks.create_task(reuse.evict_idle_plans())
        interval_s = compute_heartbeat_interval(store_count)
        upload_queue = network.limiter.get_queue(TrafficClass.UPLOAD)

        def build_heartbeat() -> StoreHeartbeat:
            storage = site_storage.get_status() if site_storage else None
            if storage:
                report_disk_failure(monitors.failure or storage.write_failure or storage.versioning_failure)
            return describe_store(
                contents_token=inventory.contents_token,
                ledger_sequence=inventory.retention.ledger_sequence,
                is_writable=receiver.is_writable and (storage is None or storage.is_writable),
                refused_file_count=inventory.refused_file_count,
                links={site: link.get_counters() for site, link in links.items()},
                relayed_bytes={site: link.relayed_bytes for site, link in links.items()},
                history_token=inventory.retention.history_token,
                requested_blocks=inventory.retention.list_requested_blocks(),
                disk_failure=monitors.failure,
                unreadable_file_count=len(inventory.unreadable_files),
                storage=storage,
                has_queue=network.limiter.is_overloaded or upload_queue.estimate_delay() > 0,
                has_refused_callers=network.limiter.has_refused_callers,
                cleanup_failure=cleaner.failure,
                routes=prober.routes.copy(),
                blocked_sites=prober.list_blocked_sites(),
                certificate_problems=tuple(network.expiry_tracker.list_causes()),
                colocated_file_count=inventory.colocated_file_count,
                free_bytes=(site_storage.monitor if site_storage else disk_monitor).free_bytes,
                device_id=disk_monitor.device_id,
                unverified_file_count=len(inventory.unverified_files),
                is_full=site_storage.is_full if site_storage else receiver.is_full,
                missed_files=site_storage.inventory.take_missed_files() if site_storage else (),
            )

        while True:
            heartbeat, sent_at = build_heartbeat(), get_time()
            update = await _send_heartbeat(leader, heartbeat)
            if update and heartbeat.disk_failure is None:
                inventory.admitted_until = sent_at + update.admission_s
            if site_storage:
                site_storage.monitor.may_create_marker = update is not None and update.may_create_marker
                if update:
                    site_storage.generations.apply_update(update, sent_at)
            if update:
                network.set_keepalives(
                    REPORT_BUSY,
                    {leader.target: name},
                    interval_s + BUSY_REPORT_INTERVAL_S,
                    BUSY_REPORT_INTERVAL_S,
                )
                prober.apply_update(update)
                # A store that is out of service fails the callback too.
                prober.set_inbound_probes(update.has_open_campaign and heartbeat.disk_failure is None)
                for site in filter(links.__contains__, prober.list_delegated_sites()):
                    links[site].cancel_downloads(lambda _: True)  # Small replies can keep them alive.
                cleaner.apply_update(update)
                if update.blocks or update.superseded_campaigns:
                    for link in links.values():
                        link.cancel_downloads(inventory.retention.is_refused)
            await asyncio.sleep(interval_s)


async def _load_directory(monitor: StoreDiskMonitor, inventory: Inventory, receiver: FileReceiver) -> bool:
    """Return False after a disk error. A store that served a part of its files would deny the others."""
    try:
        await receiver.recover_directory()
        if isinstance(inventory, LocalInventory):
            await inventory.load_index()
    except OSError as error:
        monitor.load_failure = f"the disk {'is full' if is_disk_full(error) else 'fails'}: {error}"
        return False
    monitor.load_failure, monitor.has_index = None, not inventory.is_site_wide
    return True


async def _send_heartbeat(leader: LeaderClient, heartbeat: StoreHeartbeat) -> RetentionUpdate | None:
    try:
        return await leader.call(
            SEND_HEARTBEAT, heartbeat, timeout_s=HEARTBEAT_TIMEOUT_S, call_timeout_s=HEARTBEAT_CALL_TIMEOUT_S
        )
    except RpcError as error:
        if error.code == ErrorCode.REVOKED:
            raise NodeRefusedError(str(error)) from error
        logger.debug("the heartbeat failed: %s", error)
        return None
