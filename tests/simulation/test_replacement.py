"""A replaced machine boots with its old cluster file (R12.6)."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.node.store import run_store
from skyledger.system.errors import find_first_error
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA


@simulate_cluster()
async def test_a_replaced_store_exits(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    host, old_config = cluster.list_hosts(LYRA, Role.STORE)[0], replace(cluster.config, incarnations={})
    host.wipe_disk()
    cluster.config.incarnations[host.name] = 1
    host.start()
    await asyncio.sleep(2)
    network = cluster.connect_client(LYRA, Role.STORE)
    with pytest.raises(ExceptionGroup) as errors:
        await asyncio.wait_for(run_store(host.name, old_config, network, SimulatedDisk(), Random(0)), 5)
    assert "was replaced by incarnation 1" in str(find_first_error(errors.value))
    await cluster.finish_campaign()
