"""R13 in whole clusters: directories of another cluster, and a site that is restored from a backup."""

import asyncio

import pytest

from skyledger.config.cluster import Role
from skyledger.testbed.foreign import FOREIGN_TERM, write_foreign_directory
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, Settings


def start_on_foreign_disk(cluster, host):
    host.wipe_disk()
    write_foreign_directory(host.disk, cluster.config, host.name)
    host.has_foreign_disk = True
    host.start()


def read_files(host):
    return {path: host.disk.read_file(path) for path in host.disk.list_files()}


@pytest.mark.slow
@simulate_cluster()
async def test_foreign_nodes_exit_without_a_write(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    hosts = [cluster.hosts["lyra-registry-0"], cluster.hosts["lyra-store-0"]]
    for host in hosts:
        start_on_foreign_disk(cluster, host)
    expected_files = list(map(read_files, hosts))
    await cluster.wait_for_acceptance()
    assert [host.process for host in hosts] == [None, None]
    assert list(map(read_files, hosts)) == expected_files


@pytest.mark.slow
@pytest.mark.parametrize("node_count", [1, 2])
def test_foreign_node_that_starts_in_isolation_raises_no_term(node_count):
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        hosts = cluster.list_hosts(role=Role.REGISTRY)
        for host in hosts[:node_count]:
            cluster.fabric.isolate_node(host.name)
            start_on_foreign_disk(cluster, host)
        await cluster.wait_until(lambda: hosts[0].node and hosts[0].node.ledger_group.term, "Raft starts")
        assert hosts[0].node.ledger_group.term == FOREIGN_TERM
        cluster.fabric.heal_all()
        await cluster.wait_until(lambda: not any(host.process for host in hosts[:node_count]), "they exit")
        for host in hosts[node_count:]:
            assert max(host.node.ledger_group.term, host.node.registry_group.term) < FOREIGN_TERM

    run_cluster(run_script, Settings())


@pytest.mark.slow
@simulate_cluster()
async def test_site_that_is_restored_to_a_lower_term_is_heard(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(8)
    reporter = cluster.find_leader(NORTHMOOR).node._registry_server._services.reporter
    reporter._versions = iter(range(10**6, 10**7))
    await asyncio.sleep(2)
    reporter._versions = iter(range(10**6))  # The invariants forbid the rollback of a whole site's disks.
    await asyncio.sleep(4)
    for _ in range(20):
        assert not (await cluster.operators[LYRA].get_status()).sites[NORTHMOOR].stale
        await asyncio.sleep(0.3)
