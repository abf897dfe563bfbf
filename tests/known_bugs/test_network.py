"""Open bugs of the links between sites."""

import pytest
from tests.handoff.test_caps import set_cap
from tests.handoff.test_transfer import put_blocks, time_transfer
from tests.simulation.settings import LYRA
from tests.store.harness import simulate_test, start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="2.22: two arbiters each grant the whole link_mbit_s")
@simulate_test
async def test_link_cap_holds_during_a_partition_inside_the_site():
    cluster = await start_cluster()
    set_cap(cluster.config, LYRA, 4)
    files = await put_blocks(cluster, 40, 5, 100_000)  # 40 s at the cap.
    arbiter, *other_stores = cluster.list_stores(LYRA)
    for store in other_stores:
        cluster.fabric.cut_node_link(arbiter, store)
    assert await time_transfer(cluster, files) > 40 - 2.5  # The documented burst is 2.5 s.
