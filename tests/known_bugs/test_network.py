"""Open bugs of the links between sites."""

import asyncio
import itertools

import pytest
from skyledger.config.campaign import Policy
from skyledger.protocol.problems import ProblemKind
from tests.handoff.test_caps import set_cap
from tests.handoff.test_transfer import put_blocks, time_transfer
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, SITES, Settings
from tests.store.harness import simulate_test, start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="2.18: a saturated link costs the ledger's quorum")
def test_saturated_links_cause_no_outage():
    async def run_script(cluster):
        await asyncio.sleep(5)
        await cluster.submit_campaign()
        for pair in itertools.combinations(SITES, 2):
            cluster.fabric.set_bandwidth(*pair, 62_500)  # 0.5 Mbit/s.
        for _ in range(120):
            await asyncio.sleep(1)
            status = await cluster.operators[LYRA].get_status()
            assert not any(problem.kind == ProblemKind.NO_QUORUM for problem in status.problem_details)

    run_cluster(
        run_script,
        Settings(exposure_count=192, slot_count=8, policy=Policy(), pipeline={"image_bytes": 48_000}),
    )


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
