"""An operator's steps to add, rebuild and retire a simulated site (R25)."""

from collections.abc import Mapping

from msgspec.structs import replace

from skyledger.client.sites import SiteChanger
from skyledger.config.cluster import ClusterConfig, Role
from skyledger.node.registry import REGISTRY_GROUP
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.hosts import Host
from tests.simulation.invariants.consensus import GroupChecker


def open_changer(cluster: SimulatedCluster, site: str) -> SiteChanger:
    return SiteChanger(
        cluster.operators[next(each for each in cluster.surviving_sites if each != site)], site
    )


def set_incarnation(config: ClusterConfig, site: str, incarnation: int) -> None:
    config.sites[site] = replace(config.sites[site], incarnation=incarnation)


async def rebuild_site(cluster: SimulatedCluster, site: str) -> None:
    """Call after `destroy_site`. The new machines have started on return."""
    if cluster.monitor.ledger.facts:
        await cluster.wait_until(
            lambda: site in cluster.monitor.control.modes.all_fenced, f"{site} is fenced"
        )
    start_incarnation(cluster, site, (await open_changer(cluster, site).rebuild_site()).incarnation)


def start_incarnation(
    cluster: SimulatedCluster, site: str, incarnation: int, backups: Mapping[Host, SimulatedDisk] = {}
) -> None:
    """Start the destroyed `site` on empty disks, or on `backups`. The checkers forget its earlier log."""
    monitor, nodes = cluster.monitor, cluster.config.list_nodes(site, Role.REGISTRY)
    set_incarnation(cluster.config, site, incarnation)
    disks = {node: monitor.registry_disks[node] for node in nodes}
    monitor.registry_groups[site] = GroupChecker(REGISTRY_GROUP, disks)
    monitor.view.forget_observer(site)
    monitor.view.silent_since.pop(site, None)
    cluster.surviving_sites.append(site)
    cluster.operators[site].network.validator.update_hello(cluster_id=None)
    for host in cluster.list_hosts(site):
        host.is_destroyed = False
        if host in backups:
            host.disk.restore(backups[host])
        host.start()


async def wait_until_in_service(cluster: SimulatedCluster, site: str) -> None:
    def is_in_service() -> bool:
        modes, hosts = cluster.monitor.control.modes, cluster.list_hosts(site, Role.REGISTRY)
        return site not in modes.all_fenced and all(host.is_voter for host in hosts)

    await cluster.wait_until(is_in_service, f"{site} is in service")
