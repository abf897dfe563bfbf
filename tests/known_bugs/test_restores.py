"""Open bugs of restores from a backup."""

import asyncio

import pytest
from skyledger.config.cluster import Role
from skyledger.raft.nonces import get_incarnation
from tests.raft.test_divergence import restore_site_beside_lagging_site
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=AssertionError, reason="an unmarked restore looks like a reboot of the site")
def test_site_that_is_restored_without_the_runbook_elects_no_leader_with_a_lagging_site():
    cluster, _ = restore_site_beside_lagging_site(is_marked=False)
    assert not any(node.core.leader for node in cluster.nodes)


@pytest.mark.slow
@pytest.mark.xfail(raises=AssertionError, reason="an unmarked backup looks like the replaced machine's disk")
@simulate_cluster(worker_count=0)
async def test_replacements_that_start_on_unmarked_backups_exclude_the_old_machines(cluster):
    await asyncio.sleep(5)
    hosts = cluster.list_hosts(LYRA, Role.REGISTRY)
    for host in hosts:
        cluster.config.incarnations[host.name] = 1
        host.kill(reboot=True)
        host.start()
    await asyncio.sleep(5)
    assert {get_incarnation(host.node.ledger_group.nonce) for host in hosts} == {1}
