"""`cluster check` passes only a cluster whose quorums and copies it has established."""

import asyncio

import pytest

from skyledger.config.cluster import Role
from skyledger.deploy.health import check_members, check_sites
from skyledger.node.stamp import build_stamp, write_stamp
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR

pytestmark = pytest.mark.slow


async def find_problems(cluster):
    network = cluster.operators[LYRA]._network
    findings = await check_members(cluster.config, network, list(cluster.config.nodes))
    return findings or await check_sites(cluster.config, network)


async def wait_for_success(cluster):
    async with asyncio.timeout(60):
        while await find_problems(cluster):
            await asyncio.sleep(1)


@simulate_cluster(worker_count=0)
async def test_site_without_a_majority_of_its_registry_disks_fails(cluster):
    await wait_for_success(cluster)
    hosts = cluster.list_hosts(NORTHMOOR, Role.REGISTRY)
    for host in hosts[:2]:
        host.wipe_disk()
        host.start()
    await asyncio.sleep(30)
    names = {name for name, problem in await find_problems(cluster) if "registry has no leader" in problem}
    assert names == {host.name for host in hosts}


@simulate_cluster(worker_count=0)
async def test_store_of_another_cluster_fails(cluster):
    await wait_for_success(cluster)
    host = cluster.list_hosts(NORTHMOOR, Role.STORE)[0]
    for each in cluster.list_hosts(role=Role.REGISTRY):  # Otherwise the store would exit.
        each.kill()
    host.kill()
    write_stamp(host.disk, build_stamp(cluster.config, host.name, "other"))
    host.start()
    await asyncio.sleep(10)
    assert [name for name, problem in await find_problems(cluster) if "cluster other" in problem] == [
        host.name
    ]


@simulate_cluster()
async def test_site_whose_stores_are_being_refilled_fails(cluster):
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await wait_for_success(cluster)
    hosts = cluster.list_hosts(NORTHMOOR, Role.STORE)
    for host in hosts:
        host.wipe_disk()
        host.start()
    problems = []
    async with asyncio.timeout(60):
        while findings := await find_problems(cluster):
            problems += [problem for _, problem in findings]
            await asyncio.sleep(0.1)
    assert any("short of copies" in problem for problem in problems)
