"""R12.11: a registry grows from three nodes to five during a campaign."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.deploy.health import check_members, check_sites
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.hosts import Host, RegistryHost
from tests.simulation.invariants.files import RegistryDisk
from tests.simulation.invariants.spool import _format_path
from tests.simulation.scripting import count_done_jobs, start_campaign
from tests.simulation.settings import FURTHER_SITES, LYRA, ONLY_LYRA, Settings
from tests.simulation.test_site_changes import record_exits
from tests.simulation.test_spool import finish_without_loss, list_spool, spool_without_sealing

pytestmark = pytest.mark.slow


class Resizing:
    """All processes share one `ClusterConfig`, from which a node reads its membership at its start."""

    def __init__(self, cluster: SimulatedCluster, site: str) -> None:
        self.old_hosts = cluster.list_hosts(site, Role.REGISTRY)
        self.new_hosts: list[RegistryHost] = []
        self._cluster = cluster
        self._site = site
        self._old_config = cluster.config.sites[site]

    def set_resized(self, is_resized: bool) -> None:
        config, added = self._cluster.config, tuple(f"added{index}.invalid:1" for index in range(2))
        config.sites[self._site] = self._old_config
        if is_resized:
            registry = self._old_config.registry + added
            config.sites[self._site] = replace(self._old_config, registry=registry, initial_registry_count=3)
        nodes = config.nodes
        del config.__dict__["nodes"]
        if not is_resized:  # Running processes may still call the added nodes.
            config.__dict__["nodes"] = _HiddenNodes(config.nodes, nodes)

    def add_hosts(self) -> None:
        cluster, monitor = self._cluster, self._cluster.monitor
        for name in cluster.config.list_nodes(self._site, Role.REGISTRY)[3:]:
            monitor.registry_disks[name] = RegistryDisk()
            host = cluster.hosts[name] = RegistryHost(name, cluster.fabric, monitor, Random(name))
            host.wipe_disk()
            self.new_hosts.append(host)
        checker = monitor.registry_groups[self._site]
        disks = {host.name: host.disk for host in self.old_hosts + self.new_hosts}
        vars(checker).update(_disks=disks, _node_counts={self._site: len(disks)})

    async def restart_other_sites(self) -> None:
        for host in self._cluster.list_hosts(role=Role.REGISTRY):
            if host.site != self._site:
                restart_host(host)
                await asyncio.sleep(0.5)
        for operator in self._cluster.operators.values():
            operator.__init__(operator.network, self._cluster.config)


class _HiddenNodes(dict):
    def __init__(self, nodes, hidden_nodes) -> None:
        super().__init__(nodes)
        self._hidden_nodes = hidden_nodes

    def __missing__(self, name):
        return self._hidden_nodes[name]


def restart_host(host: Host) -> None:
    host.kill()
    host.start()


async def grow_registry(cluster: SimulatedCluster, site: str, random: Random) -> Resizing:
    """Every machine loses power at a random time of the first start."""
    resizing = Resizing(cluster, site)
    resizing.set_resized(True)
    await resizing.restart_other_sites()
    for host in cluster.list_hosts(site):
        host.kill()
    resizing.add_hosts()

    async def start_host(host: Host) -> None:
        await asyncio.sleep(random.uniform(0, 1))
        host.start()
        await asyncio.sleep(random.uniform(0, 2))
        host.lose_power()
        host.start()

    await asyncio.gather(*map(start_host, cluster.list_hosts(site)))
    await cluster.wait_until(
        lambda: all(host.is_voter for host in resizing.old_hosts + resizing.new_hosts), "all five vote"
    )
    return resizing


def build_settings(seed: int = 0, **options) -> Settings:
    policy = replace(Settings().policy, fence_after_s=600.0)
    return Settings(seed, liveness_timeout_s=60.0, policy=policy, pipeline={"job_seconds": 1.0}, **options)


@pytest.mark.parametrize(("seed", "site_count", "site"), [(0, 3, LYRA), (1, 4, FURTHER_SITES[0])])
def test_grown_registry_keeps_its_done_jobs_and_works_without_two_old_nodes(seed, site_count, site):
    async def run_script(cluster):
        await start_campaign(cluster, 30)
        done_count = count_done_jobs(cluster, site)
        resizing = await grow_registry(cluster, site, Random(seed))
        network = cluster.operators[site].network
        await asyncio.sleep(5)
        assert not await check_members(cluster.config, network, list(cluster.config.nodes))
        assert not await check_sites(cluster.config, network)
        for host in resizing.old_hosts[:2]:
            host.kill()
        await asyncio.sleep(3)
        while cluster.find_leader(site) not in resizing.new_hosts:  # It has no replica of the ledger.
            restart_host(resizing.old_hosts[2])
            await asyncio.sleep(3)
        await cluster.wait_for_acceptance()
        assert 0 < done_count <= count_done_jobs(cluster, site)
        await cluster.publish_release(site)
        for host in resizing.old_hosts[:2]:
            host.wipe_disk()
            host.start()
        await cluster.finish_campaign()
        await cluster.verify_release(site)

    run_cluster(run_script, build_settings(seed, shares=(1,) * site_count, max_logged_row_bytes=0))


def test_rows_from_before_the_growth_survive_the_loss_of_any_two_disks():
    async def run_script(cluster):
        await spool_without_sealing(cluster)
        completions = cluster.monitor.spool.needed_completions
        paths = [_format_path(each) for each in completions if min(each.spooled.holders).startswith(LYRA)]
        resizing = await grow_registry(cluster, LYRA, Random(0))
        hosts = resizing.old_hosts + resizing.new_hosts
        assert min(sum(path in list_spool(host) for host in hosts) for path in paths) >= 3
        lost_hosts = sorted(resizing.old_hosts, key=lambda host: len(list_spool(host)))[1:]
        for host in lost_hosts:
            host.wipe_disk()
        for host in lost_hosts:
            host.start()
        await finish_without_loss(cluster)

    run_cluster(run_script, build_settings(shares=ONLY_LYRA, max_logged_row_bytes=0))


def test_generations_share_no_quorum_and_the_old_file_undoes_an_unfinished_resize():
    async def run_script(cluster):
        await start_campaign(cluster)
        resizing = Resizing(cluster, LYRA)
        first, second, _ = resizing.old_hosts
        resizing.set_resized(True)
        for host in (first, second):
            restart_host(host)
        await asyncio.sleep(10)
        assert cluster.find_leader(LYRA) is None
        resizing.set_resized(False)
        for host in (first, second):
            restart_host(host)
        await cluster.finish_campaign()

    run_cluster(run_script, build_settings())


def test_node_refuses_the_old_file_once_a_new_node_has_joined():
    async def run_script(cluster):
        await cluster.wait_for_repairs()
        resizing = await grow_registry(cluster, LYRA, Random(0))
        resizing.set_resized(False)
        with record_exits(LYRA, errors := {}):
            restart_host(host := resizing.old_hosts[0])
            await cluster.wait_until(lambda: errors, "the node exits")
        assert "has gained lyra-registry-3, lyra-registry-4, and cannot shrink" in errors[host.name]

    run_cluster(run_script, build_settings())
