"""Diverged logs and copies of the ledger change nothing, and `status` names them (R12.9, R25)."""

import asyncio
import re
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import RpcError
from skyledger.protocol.control import Pause
from skyledger.protocol.ledger import Rejoin
from skyledger.protocol.problems import ProblemKind
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.test_site_restore import restart_as_restored


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_status_at_every_site_names_the_nodes_that_one_peer_has_found_diverged(cluster):
    await asyncio.sleep(3)
    nodes, operator = cluster.config.list_nodes(WESTHAVEN, Role.REGISTRY), cluster.operators[WESTHAVEN]
    for node in nodes:
        cluster.hosts[node].kill()
    group = cluster.list_hosts(LYRA, Role.REGISTRY)[1].node.ledger_group
    expected = ".*".join(f"the log of {node} has diverged" for node in nodes)
    with mock.patch.object(group, "list_diverged_nodes", return_value=nodes):
        await asyncio.sleep(5)
        for site in (LYRA, NORTHMOOR):
            assert re.search(expected, str((await cluster.operators[site].get_status()).problems))
        with pytest.raises(RpcError, match=expected):
            async with operator.explain_outage():
                await operator.get_status(timeout_s=1)


def fork_copy(cluster, site):
    """Give the copies at `site` the position of an abandoned history."""
    get_position, hosts = Ledger.position.fget, cluster.list_hosts(site, Role.REGISTRY)

    def get_forked_position(ledger):
        is_copy = any(host.node and host.node.registry.ledger is ledger for host in hosts)
        return replace(get_position(ledger), leader_token=1) if is_copy else get_position(ledger)

    return mock.patch.object(Ledger, "position", property(get_forked_position))


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_voting_site_with_a_copy_of_another_history_neither_proposes_nor_copies(cluster):
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    node = cluster.find_leader(WESTHAVEN).node
    copy, link = node.registry.ledger, node._registry_server._services.controller._link
    sequence, decision_count = copy.sequence, len(cluster.monitor.ledger.decisions)
    with fork_copy(cluster, WESTHAVEN):
        with pytest.raises(RpcError, match="has diverged"):
            await link.propose_command(Rejoin())
        assert len(cluster.monitor.ledger.decisions) == decision_count
        await cluster.operators[LYRA].commit_action(CAMPAIGN, Pause())
        await asyncio.sleep(3)
        status = await cluster.operators[WESTHAVEN].get_status()
        assert status.stale and ProblemKind.DIVERGED_LOG in {item.kind for item in status.problem_details}
        assert copy.sequence == sequence


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=600), pipeline={"job_seconds": 30.0})
async def test_restored_site_with_a_copy_of_another_history_does_not_rejoin(cluster):
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    hosts = cluster.list_hosts(WESTHAVEN, Role.REGISTRY)
    with fork_copy(cluster, WESTHAVEN):
        restart_as_restored(hosts)
        await asyncio.sleep(15)
        assert all(host.is_voter and host.node._rejoin_monitor.is_rejoining for host in hosts)
        status = await cluster.operators[WESTHAVEN].get_status()
        assert ProblemKind.DIVERGED_LOG in {item.kind for item in status.problem_details}
