"""`status` names the nodes that have exited with a diverged log (R12.9)."""

import asyncio
import re
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN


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
