"""Random overlapping faults. Each is undone after its duration, and data loss stays within the budget."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Sequence
from random import Random

from skyledger.config.cluster import Role
from skyledger.net.limiter import MAX_ADMITTED_BYTES
from skyledger.net.rpc import TrafficClass
from skyledger.protocol import ledger, sites, spool, store, work
from skyledger.testbed.foreign import write_foreign_directory
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.hosts import Host
from tests.simulation.loop import get_current_process
from tests.simulation.network import Cut
from tests.simulation.overload import SLOWDOWN_SCALES, Bottleneck, limit_capacity
from tests.simulation.pipeline import JobKey

logger = logging.getLogger(__name__)

Fault = Callable[[Host, float], Awaitable[None]]  # Takes the target and a duration in seconds.

DURATIONS_S = (0.01, 0.3, 1.0, 2.5, 5.0, 8.0)
LONG_FAULT_PROBABILITY = 0.04  # Of a seed whose faults outlast the timeouts of proposals and transfers.
LONG_FAULT_SCALE = 7.0
TRIGGER_TIMEOUT_S = 2.0
NODE_SLOWDOWNS = (10, 50, 300)
CRASH_DURATION_SCALE = 3  # A job crashes again only after the leader's timeout for the previous worker.
NODE_CUT_DURATION_SCALE = 3  # A leader hands over after about 8 s.
MAX_CRASH_COUNT = 4  # Enough for the losses to use one attempt.
# A fault at the instant of one of these calls hits intervals that a random time almost never does.
TRIGGER_METHODS = (
    store.PUT_PIECES,
    store.SEAL_BLOCK,
    store.ENSURE_BLOCK_REPLICAS,
    work.REPORT_WORK,
    sites.OFFER_BLOCK,
    sites.CONFIRM_FILES,
    ledger.PROPOSE_COMMAND,
)
SPOOL_METHODS = (spool.SPOOL_ROWS, spool.SPOOL_ROWS, spool.READ_SPOOL)


class DamageBudget:
    """Between repairs, at most f registry nodes of a site lose data, and no file loses its last copy."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        self.undetected_hosts: list[Host] = []  # Registry nodes that still run on a corrupt disk.
        self.replaced_hosts: set[Host] = set()  # A fault swaps their disks until it ends.
        self._cluster = cluster
        self._damaged_hosts: set[Host] = set()

    def reserve_damage(self, host: Host) -> bool:
        """Return whether `host` may lose fsynced data now."""
        peers = [peer for peer in self._cluster.list_hosts(host.site, host.role) if peer is not host]
        damaged = [peer for peer in peers if peer in self._damaged_hosts]
        if host in self.replaced_hosts or self.replaced_hosts.intersection(peers):
            return False
        if host.role == Role.REGISTRY:
            unrepaired = [
                peer
                for peer in damaged
                if peer in self.undetected_hosts or not peer.is_voter or peer.disk.has_corrupt_spool()
            ]
            if len(unrepaired) >= len(peers) // 2:
                return False
        elif host.role == Role.STORE and damaged:
            for file in host.disk.list_intact_files():
                if not any(
                    peer.disk.has_intact_copy(file) and peer.disk.is_durable(peer.disk.paths[file])
                    for peer in peers
                ):
                    return False
        self._damaged_hosts.add(host)
        return True


class FaultInjector:
    def __init__(self, cluster: SimulatedCluster, random: Random) -> None:
        self._duration_scale = LONG_FAULT_SCALE if random.random() < LONG_FAULT_PROBABILITY else 1.0
        self._duration_scale = cluster.settings.fault_duration_scale or self._duration_scale
        self._cluster = cluster
        self._fabric = cluster.fabric
        self._random = random
        self._budget = DamageBudget(cluster)
        self._weights: dict[Fault, float] = {
            self.kill_node: 4,
            self.cut_node_power: 3,
            self.kill_site: 1,
            self.cut_site_power: 1,
            self.cut_all_power: 0.7,
            self.pause_node: 3,
            self.wipe_disk: 3,
            self.roll_back_disk: 3,
            self.replace_machine: 2,
            self.install_foreign_disk: 2,
            self.corrupt_disk: 3,
            self.fill_disk: 2,
            self.fill_site_disks: 1,
            self.hang_disk: 3,
            self.hang_site_stores: 0.7,
            self.isolate_node: 2,
            self.isolate_site: 4,
            self.cut_link: 2,
            self.limit_link: 2,
            self.reset_connections: 1,
            self.drop_messages: 1,
            self.add_worker: 1.5,
            self.remove_workers: 1,
            self.crash_function: 1.5,
        }
        if cluster.filesystems:
            self._weights |= {
                self.fail_storage: 5,
                self.unmount_storage: 5,
                self.fill_storage: 3,
                self.hang_storage: 2,
                self.misread_storage: 3,
                self.mount_old_storage: 3,
            }
        if cluster.settings.has_finite_capacity:
            self._weights |= {self.overload_node: 4, self.overload_site: 8, self.fill_queues: 10}

    def omit_data_loss(self) -> None:
        """A site that has yet to form has no fault budget."""
        for fault in (
            self.wipe_disk,
            self.roll_back_disk,
            self.replace_machine,
            self.install_foreign_disk,
            self.corrupt_disk,
        ):
            del self._weights[fault]

    def omit_links(self) -> None:
        """For a lone site."""
        for fault in (self.isolate_site, self.cut_link, self.limit_link):
            del self._weights[fault]

    async def inject_faults(self, fault_count: int, window_s: float) -> None:
        """Start `fault_count` faults within about `window_s`, and return once all are undone."""
        async with asyncio.TaskGroup() as tasks:
            for fault in self._random.choices(
                list(self._weights), list(self._weights.values()), k=fault_count
            ):
                tasks.create_task(self.inject_fault(fault, window_s))

    async def inject_fault(self, fault: Fault, window_s: float, host: Host | None = None) -> None:
        await asyncio.sleep(self._random.uniform(0, window_s))
        while host is None:
            target = await self._choose_target()
            host = target if target.site in self._cluster.settings.sites else None
        duration_s = self._random.choice(DURATIONS_S) * self._random.uniform(0.7, 1.3) * self._duration_scale
        logger.info("fault %s on %s for %.2f s", fault.__name__, host.name, duration_s)
        await fault(host, duration_s)
        logger.info("fault %s on %s ended", fault.__name__, host.name)

    async def inject_voter_fault(self, site: str, window_s: float) -> None:
        """`site` only votes, so no other fault targets it."""
        faults = (
            *(self.kill_node, self.kill_site, self.cut_site_power, self.pause_node, self.isolate_node),
            *(self.wipe_disk, self.roll_back_disk, self.corrupt_disk, self.fill_site_disks, self.hang_disk),
        )
        host = self._random.choice(self._cluster.list_hosts(site))
        await self.inject_fault(self._random.choice(faults), window_s, host)

    async def crash_minority(self, site: str, window_s: float) -> None:
        await asyncio.sleep(self._random.uniform(0, window_s))
        hosts = self._choose_minority(site)
        stop = self._random.choice((self._kill_host, Host.lose_power, Host.wipe_disk))
        logger.info("fault %s on %s", stop.__name__, [host.name for host in hosts])
        await self._restart_hosts(hosts, stop, self._random.choice(DURATIONS_S))

    async def destroy_minority(self, site: str, window_s: float) -> None:
        await asyncio.sleep(self._random.uniform(0, window_s))
        for host in self._choose_minority(site):
            logger.info("fault destroy on %s", host.name)
            host.destroy()
            if self._random.random() < 0.5:
                self._fabric.isolate_node(host.name)

    async def destroy_link(self, host: Host, _duration_s: float) -> None:
        self._fabric.cut_link(host.site, self._choose_other_site(host), one_way=self._random.random() < 0.5)

    async def destroy_site(self, host: Host, _duration_s: float) -> None:
        self._cluster.destroy_site(host.site)
        if self._random.random() < 0.5:  # Its addresses time out instead of refusing connections.
            self._cluster.isolate_site(host.site)

    async def wipe_site_stores(self, host: Host, _duration_s: float) -> None:
        self._cluster.wipe_stores(host.site)

    async def kill_node(self, host: Host, duration_s: float) -> None:
        await self._restart_hosts([host], self._kill_host, duration_s)

    async def kill_site(self, host: Host, duration_s: float) -> None:
        hosts = self._cluster.list_hosts(host.site)
        await self._restart_hosts(hosts, lambda target: target.kill(reboot=True), duration_s)

    async def cut_node_power(self, host: Host, duration_s: float) -> None:
        await self._restart_hosts([host], Host.lose_power, duration_s)

    async def cut_site_power(self, host: Host, duration_s: float) -> None:
        await self._restart_hosts(self._cluster.list_hosts(host.site), Host.lose_power, duration_s)

    async def cut_all_power(self, _host: Host, duration_s: float) -> None:
        await self._restart_hosts(self._cluster.list_hosts(), Host.lose_power, duration_s)

    async def pause_node(self, host: Host, duration_s: float) -> None:
        if process := host.process:
            process.pause()
            await asyncio.sleep(duration_s)
            process.resume()

    async def wipe_disk(self, host: Host, duration_s: float) -> None:
        if self._budget.reserve_damage(host):
            await self._restart_hosts([host], Host.wipe_disk, duration_s)

    async def roll_back_disk(self, host: Host, duration_s: float) -> None:
        snapshot, incarnation = host.disk.copy(), self._cluster.config.get_incarnation(host.name)
        if host in self._budget.replaced_hosts:
            return
        await asyncio.sleep(duration_s)
        is_same_machine = incarnation == self._cluster.config.get_incarnation(host.name)
        if is_same_machine and not host.is_destroyed and self._budget.reserve_damage(host):
            self._kill_host(host)
            host.disk.restore(snapshot)
            host.start()

    async def replace_machine(self, host: Host, duration_s: float) -> None:
        """A blank machine takes the node's name. The old one later boots at its address for a while."""
        if host.role == Role.WORKER or host.is_destroyed or not self._budget.reserve_damage(host):
            return
        incarnations, incarnation = (
            self._cluster.config.incarnations,
            self._cluster.config.get_incarnation(host.name),
        )

        def swap_machine(disk: SimulatedDisk, *, is_replaced: bool) -> SimulatedDisk:
            host.kill(reboot=True)
            previous_disk = host.disk.copy()
            if not host.is_destroyed:
                host.disk.restore(disk)
            host.is_replaced_machine = is_replaced
            incarnations[host.name] = incarnation if is_replaced else incarnation + 1
            host.start()
            return previous_disk

        self._budget.replaced_hosts.add(host)
        old_disk = swap_machine(SimulatedDisk(), is_replaced=False)
        await asyncio.sleep(duration_s)
        new_disk = swap_machine(old_disk, is_replaced=True)
        await asyncio.sleep(duration_s / 2)
        swap_machine(new_disk, is_replaced=False)
        self._budget.replaced_hosts.remove(host)

    async def install_foreign_disk(self, host: Host, duration_s: float) -> None:
        """The node starts on another cluster's directory, until an operator empties that."""
        if host.role == Role.WORKER or host.is_destroyed or not self._budget.reserve_damage(host):
            return
        self._budget.replaced_hosts.add(host)
        host.wipe_disk()
        write_foreign_directory(disk := SimulatedDisk(), self._cluster.config, host.name)
        host.disk.restore(disk)  # The host's own disk may be full.
        host.has_foreign_disk = True
        host.start()
        await asyncio.sleep(duration_s)
        host.wipe_disk()
        host.has_foreign_disk = False
        host.start()
        self._budget.replaced_hosts.remove(host)

    async def corrupt_disk(self, host: Host, duration_s: float) -> None:
        paths = [path for path in host.disk.list_files() if host.disk.read_file(path)]
        if not paths or not self._budget.reserve_damage(host):
            return
        for path in self._random.sample(paths, self._random.randint(1, min(len(paths), 6))):
            host.disk.flip_bytes(path, self._random.randrange(len(host.disk.read_file(path))))
        if host.role == Role.REGISTRY:  # Only a start rereads the whole log.
            self._budget.undetected_hosts.append(host)
            await asyncio.sleep(duration_s)
            self._kill_host(host)
            self._budget.undetected_hosts.remove(host)
            host.start()

    async def fill_disk(self, host: Host, duration_s: float) -> None:
        host.disk.set_full(free_bytes=self._random.choice((0, 100, 3000)))
        await asyncio.sleep(duration_s)
        host.disk.set_full(False)

    async def fill_site_disks(self, host: Host, duration_s: float) -> None:
        hosts = self._cluster.list_hosts(host.site, host.role)
        await asyncio.gather(*(self.fill_disk(target, duration_s) for target in hosts))

    async def hang_disk(self, host: Host, duration_s: float) -> None:
        if host.role != Role.WORKER:
            with host.hang_disk():
                await asyncio.sleep(1.5 * duration_s)

    async def hang_site_stores(self, host: Host, duration_s: float) -> None:
        hosts = self._cluster.list_hosts(host.site, Role.STORE)
        await asyncio.gather(*(self.hang_disk(target, duration_s) for target in hosts))

    async def overload_node(self, host: Host, duration_s: float) -> None:
        self._fabric.slowdowns[host.name] = self._random.choice(NODE_SLOWDOWNS)
        await asyncio.sleep(duration_s)
        self._fabric.slowdowns.pop(host.name, None)

    async def overload_site(self, host: Host, duration_s: float) -> None:
        """Shrink one resource until it serves about 0.5 to 5 jobs/s."""
        disks = Bottleneck.STORAGE if host.site in self._cluster.filesystems else Bottleneck.DISKS
        bottleneck = self._random.choice((Bottleneck.STORES, Bottleneck.LEADER, disks))
        slowdown = SLOWDOWN_SCALES[bottleneck] / self._random.choice((2, 6, 20))
        logger.info("%s slows down by a factor of %.0f", bottleneck, slowdown)
        limit_capacity(self._cluster, bottleneck, host.site, slowdown)
        await asyncio.sleep(1.5 * duration_s)
        limit_capacity(self._cluster, bottleneck, host.site, 1.0)

    async def fill_queues(self, host: Host, duration_s: float) -> None:
        """Make stores answer OVERLOADED, which the small campaign's own load never does."""
        random, classes = self._random, [each for each in TrafficClass if each is not TrafficClass.CONTROL]
        remote_sites = [None if site == host.site else site for site in self._cluster.settings.sites]
        probability = random.choice((0.3, 1.0))
        with contextlib.ExitStack() as releases:
            stores = self._cluster.list_hosts(host.site, Role.STORE)
            for target, traffic_class, site in itertools.product(stores, classes, remote_sites):
                if random.random() < probability:
                    queue = target.network.limiter.get_queue(traffic_class, site)
                    releases.callback(queue.release_permits, queue.reserve_permits(MAX_ADMITTED_BYTES, 1))
            await asyncio.sleep(1.5 * duration_s)

    async def fail_storage(self, host: Host, duration_s: float) -> None:
        """Some or all calls fail, and then the file server loses power."""
        filesystem = self._cluster.filesystems[self._choose_storage_site(host)]
        filesystem.failure_probabilities.append(probability := self._random.choice((0.02, 0.1, 1.0)))
        await asyncio.sleep(duration_s)
        filesystem.failure_probabilities.remove(probability)
        filesystem.disk.lose_power(self._random)

    async def unmount_storage(self, host: Host, duration_s: float) -> None:
        site = self._choose_storage_site(host)
        probability = self._random.choice((0.4, 1.0))
        names = [each.name for each in self._cluster.list_hosts(site) if self._random.random() < probability]
        self._cluster.filesystems[site].unmount_counts.update(names)
        await asyncio.sleep(duration_s)
        self._cluster.filesystems[site].unmount_counts.subtract(names)

    async def misread_storage(self, host: Host, duration_s: float) -> None:
        """Always use a site's first store, because two faulty hosts can prove a loss (R16.4)."""
        site = self._choose_storage_site(host)
        counts, name = self._cluster.filesystems[site].misread_counts, f"{site}-store-0"
        counts[name] += 1
        await asyncio.sleep(duration_s)
        counts[name] -= 1

    async def mount_old_storage(self, host: Host, duration_s: float) -> None:
        site = self._choose_storage_site(host)
        filesystem, workers = self._cluster.filesystems[site], self._cluster.list_hosts(site, Role.WORKER)
        names = [worker.name for worker in workers if self._random.random() < 0.6]
        filesystem.old_copies |= dict.fromkeys(names, filesystem.disk.copy())
        await asyncio.sleep(duration_s)
        for name in names:
            filesystem.old_copies.pop(name, None)

    async def fill_storage(self, host: Host, duration_s: float) -> None:
        await self.fill_disk(self._cluster.filesystems[self._choose_storage_site(host)], duration_s)

    async def hang_storage(self, host: Host, duration_s: float) -> None:
        with contextlib.ExitStack() as hangs:
            for target in self._cluster.list_hosts(self._choose_storage_site(host)):
                if target.role != Role.REGISTRY:
                    hangs.enter_context(target.hang_disk())
            await asyncio.sleep(1.5 * duration_s)

    def _choose_storage_site(self, host: Host) -> str:
        sites = self._cluster.settings.storage_sites
        return host.site if host.site in sites else self._random.choice(sites)

    async def isolate_node(self, host: Host, duration_s: float) -> None:
        self._fabric.isolate_node(host.name)
        await asyncio.sleep(duration_s)
        self._fabric.heal_node(host.name)

    async def isolate_site(self, host: Host, duration_s: float) -> None:
        self._cluster.isolate_site(host.site)
        await asyncio.sleep(duration_s / 2 + self._cluster.settings.policy.fence_after_s)
        self._cluster.heal_site(host.site)

    async def cut_link(self, host: Host, duration_s: float) -> None:
        peer = self._choose_other_site(host)
        self._fabric.cut_link(host.site, peer, one_way=self._random.random() < 0.5)
        await asyncio.sleep(duration_s)
        self._fabric.heal_link(host.site, peer)

    async def cut_node_links(self, host: Host, duration_s: float) -> None:
        """Cut one link, or those to one role or all roles, inside or outside the site."""
        random, cluster = self._random, self._cluster
        host = random.choice((host, cluster.find_leader(host.site) or host))
        is_local, role = random.random() < 0.6, random.choice((Role.REGISTRY, Role.STORE, None))
        others = [each for each in cluster.list_hosts(role=role) if each is not host]
        names = [each.name for each in others if (each.site == host.site) == is_local]
        names = random.choice((names, [random.choice(names)]))
        cut, is_inbound = random.choice(list(Cut)), random.random() < 0.5
        for name in names:
            self._fabric.cut_node_link(*((name, host.name) if is_inbound else (host.name, name)), cut)
        await asyncio.sleep(NODE_CUT_DURATION_SCALE * min(duration_s, max(DURATIONS_S)))
        for name in names:
            self._fabric.heal_node_link(host.name, name)

    async def limit_link(self, host: Host, duration_s: float) -> None:
        peer = self._choose_other_site(host)
        self._fabric.set_bandwidth(host.site, peer, self._random.choice((2e4, 1e5, 1e6)))
        await asyncio.sleep(duration_s)
        self._fabric.set_bandwidth(host.site, peer, math.inf)

    async def reset_connections(self, host: Host, duration_s: float) -> None:
        name = self._random.choice((host.name, None))
        for _ in range(4):
            self._fabric.reset_connections(name)
            await asyncio.sleep(duration_s / 4)

    async def drop_messages(self, _host: Host, duration_s: float) -> None:
        self._fabric.loss_probability = self._random.choice((0.01, 0.05, 0.2))
        await asyncio.sleep(duration_s)
        self._fabric.loss_probability = 0.0

    async def add_worker(self, host: Host, duration_s: float) -> None:
        if not host.is_destroyed:
            worker = self._cluster.add_worker(host.site, self._random.choice((1, 8)))
            await asyncio.sleep(duration_s)
            worker.destroy()

    async def remove_workers(self, host: Host, duration_s: float) -> None:
        await self._restart_hosts(
            self._cluster.list_hosts(host.site, Role.WORKER), Host.kill, 1.5 * duration_s
        )

    async def crash_function(self, _host: Host, duration_s: float) -> None:
        """The next job that starts ends each worker that runs it. A supervisor restarts the worker."""
        behavior, crashing_jobs = self._cluster.pipeline, []
        crashed_hosts = asyncio.Queue[Host]()

        def crash_worker(key: JobKey) -> None:
            crashing_jobs.append(key)
            if key == crashing_jobs[0]:
                crashed_hosts.put_nowait(self._cluster.hosts[get_current_process().name])

        behavior.crash_hooks.append(crash_worker)
        async with asyncio.TaskGroup() as restarts:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(CRASH_DURATION_SCALE * duration_s):
                    for _ in range(MAX_CRASH_COUNT):
                        restarts.create_task(self._restart_hosts([await crashed_hosts.get()], Host.kill, 0.2))
            behavior.crash_hooks.remove(crash_worker)

    async def _restart_hosts(
        self, hosts: Sequence[Host], stop: Callable[[Host], None], delay_s: float
    ) -> None:
        for host in hosts:
            stop(host)
        await asyncio.sleep(delay_s)
        for host in self._random.sample(hosts, len(hosts)):
            host.start()
            await asyncio.sleep(self._random.uniform(0, 0.05))

    def _kill_host(self, host: Host) -> None:
        host.kill(reboot=self._random.random() < 0.5)

    def _choose_minority(self, site: str) -> list[Host]:
        """Return f registry nodes, the leader first, and one store."""
        nodes, leader = self._cluster.list_hosts(site, Role.REGISTRY), self._cluster.find_leader(site)
        self._random.shuffle(nodes)
        nodes.sort(key=lambda host: host is not leader)
        return [*nodes[: len(nodes) // 2], self._random.choice(self._cluster.list_hosts(site, Role.STORE))]

    def _choose_other_site(self, host: Host) -> str:
        return self._random.choice([site for site in self._cluster.settings.sites if site != host.site])

    async def _choose_target(self) -> Host:
        cluster, random = self._cluster, self._random
        if random.random() < 0.4:
            methods = TRIGGER_METHODS + SPOOL_METHODS * (cluster.settings.max_logged_row_bytes == 0)
            method, kind = random.choice(methods), random.choice(("request", "reply"))
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TRIGGER_TIMEOUT_S):
                    event = await cluster.wait_for_event(
                        lambda item: item.method is method and item.kind == kind
                    )
                return cluster.hosts.get(
                    random.choice((event.source, event.target)), cluster.hosts[event.target]
                )
        site = random.choice(cluster.surviving_sites)
        role = random.choice((Role.REGISTRY, Role.REGISTRY, Role.STORE, Role.STORE, Role.WORKER))
        leader = cluster.find_leader(site) if role == Role.REGISTRY and random.random() < 0.4 else None
        return leader or random.choice(cluster.list_hosts(site, role))
