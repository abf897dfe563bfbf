"""A saturated link is not reported as an outage."""

import asyncio
import itertools

import pytest

from skyledger.config.campaign import Policy
from skyledger.protocol.problems import ProblemKind
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, SITES, Settings


@pytest.mark.slow
def test_saturated_link_is_slow_and_a_cut_link_is_down():
    async def run_script(cluster):
        await asyncio.sleep(5)
        await cluster.submit_campaign()
        for pair in itertools.combinations(SITES, 2):
            cluster.fabric.set_bandwidth(*pair, 6_000)  # The registries' own messages saturate it.
        routes, problems = set(), set()
        for _ in range(120):
            await asyncio.sleep(1)
            status = await cluster.operators[LYRA].get_status()
            routes.update(status.sites[LYRA].routes.values())
            problems.update(status.problems)
        assert routes == {"direct", "slow"}
        assert any("set `link_mbit_s`" in problem for problem in problems)
        cluster.isolate_site(LYRA)
        await asyncio.sleep(4)
        assert set((await cluster.operators[LYRA].get_status()).sites[LYRA].routes.values()) == {"down"}

    run_cluster(
        run_script,
        Settings(exposure_count=192, slot_count=8, policy=Policy(), pipeline={"image_bytes": 48_000}),
    )


@pytest.mark.slow
@pytest.mark.parametrize("has_finite_capacity", [False, True])
def test_saturated_links_cause_no_outage(has_finite_capacity):
    async def run_script(cluster):
        await asyncio.sleep(5)
        await cluster.submit_campaign()
        for pair in itertools.combinations(SITES, 2):
            cluster.fabric.set_bandwidth(*pair, 62_500)  # 0.5 Mbit/s.
        for _ in range(120):
            await asyncio.sleep(1)
            status = await cluster.operators[LYRA].get_status()
            assert not any(problem.kind == ProblemKind.NO_QUORUM for problem in status.problem_details)
            assert "down" not in status.sites[LYRA].routes.values()

    run_cluster(
        run_script,
        Settings(
            has_finite_capacity=has_finite_capacity,
            exposure_count=192,
            slot_count=8,
            policy=Policy(),
            pipeline={"image_bytes": 48_000},
        ),
    )
