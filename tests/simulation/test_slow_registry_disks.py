"""R15: a site whose registry commits slowly is slow, and still has a ledger quorum."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.protocol.control import Pause, SetShare
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, WESTHAVEN
from tests.simulation.test_stale_commands import delay_ledger_copy

COMMIT_S = 2.0


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=600), pipeline={"job_seconds": 1.0})
async def test_site_with_slow_commits_has_results_accepted_while_the_ledger_keeps_changing(cluster):
    async def change_ledger():
        while True:
            await cluster.operators[WESTHAVEN].commit_action(CAMPAIGN, SetShare(1.0))
            await asyncio.sleep(0.3)

    await cluster.submit_campaign()
    with delay_ledger_copy(LYRA, COMMIT_S):
        task = asyncio.create_task(change_ledger())
        await asyncio.sleep(3 * COMMIT_S)
        for _ in range(20):
            assert not (await cluster.operators[LYRA].get_status()).stale
            await asyncio.sleep(0.5)
        await cluster.wait_for_acceptance()
        await cluster.operators[LYRA].confirm_ledger()
        await cluster.operators[LYRA].commit_action(CAMPAIGN, Pause())
        task.cancel()
        cluster.isolate_site(LYRA)
        await asyncio.sleep(2.5)
        assert (await cluster.operators[LYRA].get_status()).stale
