"""Processes that are suspended together with their monotonic clocks, also across a restore (R22)."""

import asyncio
import copy
import logging
import math
from collections import Counter
from collections.abc import Sequence
from random import Random

from skyledger.config.cluster import Role
from skyledger.protocol.control import Cancel, Prune
from skyledger.protocol.storage import CONFIRM_HISTORY
from skyledger.system.clock import get_time
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.faults import FaultInjector
from tests.simulation.hosts import Host
from tests.simulation.network import NetworkEvent
from tests.simulation.settings import LYRA

logger = logging.getLogger(__name__)

RESTORE_PROBABILITY = 0.25
RESTORED_CAMPAIGN = "restored"
RESTORE_DURATION_S = 3.0  # No reply of the undone history is in flight after this time.
MAX_DELETION_S = 0.5


async def inject_suspensions(cluster: SimulatedCluster, window_s: float) -> None:
    async def suspend_node(host: Host, duration_s: float) -> None:
        if process := host.process:
            cluster.monitor.event_counts["suspension"] += 1
            process.suspend()
            await asyncio.sleep(duration_s)
            process.resume()

    injector = FaultInjector(cluster, random := Random(f"suspensions-{cluster.settings.seed}"))
    await asyncio.gather(
        *(injector.inject_fault(suspend_node, window_s) for _ in range(random.choice((0, 1, 1, 3))))
    )


def _copy_containers(value: object) -> object:
    """The checkers' other values are immutable, or must be shared, as the counters of events are."""
    if isinstance(value, Counter) or not isinstance(value, dict | list | set):
        return value
    result = copy.copy(value)
    if isinstance(value, dict):
        result.update({key: _copy_containers(item) for key, item in value.items()})
    return result


class Backup:
    """Every disk at one instant, and what the invariants' checkers knew then."""

    def __init__(self, cluster: SimulatedCluster) -> None:
        monitor = cluster.monitor
        self._cluster = cluster
        machines = (*cluster.hosts.values(), *cluster.filesystems.values())
        self._disks = {machine.disk: machine.disk.copy() for machine in machines}
        checkers = (monitor.ledger, monitor.registry, monitor.registry.schemas, monitor.spool, monitor.view)
        groups = (monitor.ledger_group, *monitor.registry_groups.values())
        self._states = [
            (each, _copy_containers(vars(each))) for each in (*checkers, monitor.control, *groups)
        ]

    async def restore_cluster(self, suspended_stores: Sequence[Host]) -> None:
        """Roll back everything but `suspended_stores`, which the operator has overlooked."""
        hosts = [host for host in self._cluster.list_hosts() if host not in suspended_stores]
        for host in hosts:
            host.kill(reboot=True)
        await asyncio.sleep(RESTORE_DURATION_S)
        for disk, snapshot in self._disks.items():
            if all(disk is not host.disk for host in suspended_stores):
                disk.restore(snapshot)
        for checker, state in self._states:
            vars(checker).update(state)
        self._cluster.monitor.event_counts["cluster restore"] += 1
        for host in hosts:
            host.start()


async def suspend_stores(cluster: SimulatedCluster, stores: Sequence[Host]) -> None:
    """Suspend each store between two batches of deletions. No restore can recall a confirmed batch."""
    confirmed_at = dict.fromkeys(cluster.hosts, -math.inf)

    def record_confirmation(event: NetworkEvent) -> None:
        if event.method is CONFIRM_HISTORY:
            confirmed_at[event.source] = get_time()

    cluster.fabric.observers.append(record_confirmation)
    for host in stores:
        while True:
            await asyncio.sleep(MAX_DELETION_S)
            host.process.suspend()
            await asyncio.sleep(MAX_DELETION_S / 5)  # A request may be in flight.
            if get_time() - confirmed_at[host.name] > MAX_DELETION_S:
                break
            host.process.resume()
    cluster.fabric.observers.remove(record_confirmation)


async def run_random_restore(cluster: SimulatedCluster) -> None:
    """In some seeds, run a further campaign twice: before and after the restore of a backup."""
    random = Random(f"restore-{cluster.settings.seed}")
    if random.random() >= RESTORE_PROBABILITY or cluster.lost_sites:
        return
    await cluster.submit_campaign(RESTORED_CAMPAIGN)
    await asyncio.sleep(random.uniform(0, 3))
    backup, ending = Backup(cluster), random.choice(("running", "cancelled", "accepted", "pruned"))
    logger.info("took a backup; the undone history will end with the campaign %s", ending)
    if ending == "cancelled":
        await cluster.operators[LYRA].commit_action(RESTORED_CAMPAIGN, Cancel())
    elif ending != "running":
        await cluster.wait_for_acceptance()
    if ending == "pruned":
        await cluster.publish_release()
        await cluster.operators[LYRA].commit_action(RESTORED_CAMPAIGN, Prune())
    await asyncio.sleep(random.uniform(0, 5))
    sites = random.sample(cluster.settings.sites, random.randint(1, 3))
    stores = [random.choice(cluster.list_hosts(site, Role.STORE)) for site in sites]
    await suspend_stores(cluster, stores)
    logger.info("restoring the backup while %s are suspended", [host.name for host in stores])
    await backup.restore_cluster(stores)

    async def resume_store(host: Host) -> None:
        await asyncio.sleep(random.choice((0.0, 3.0, 10.0, 25.0)))
        if leader := random.random() < 0.5 and cluster.find_leader(host.site):
            leader.kill()
            await asyncio.sleep(2)
            leader.start()
        host.process.resume()

    await asyncio.gather(*map(resume_store, stores))
    await cluster.finish_campaign()
