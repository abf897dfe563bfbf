"""An exception in one of a leader's services is reported, and stops neither Raft nor the campaign."""

import asyncio
from unittest import mock

import pytest

from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.scripting import start_campaign
from tests.simulation.settings import LYRA, Settings


@pytest.mark.slow
@pytest.mark.parametrize(
    "target", ["scheduling.scheduler.Scheduler.observe_entry", "scheduling.scheduler.Scheduler.grant_leases"]
)
def test_an_exception_shows_as_a_problem(target: str) -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        group = cluster.find_leader(LYRA).node.registry_group
        term = group.term
        with (
            mock.patch(f"skyledger.registry.{target}", side_effect=KeyError("planted")),
            mock.patch("skyledger.registry.leader.errors.asyncio"),  # The loop's handler would end the run.
        ):
            await asyncio.sleep(3)
            status = await cluster.operators[LYRA].get_status()
        assert any("KeyError('planted') on lyra-registry" in problem for problem in status.problems)
        await cluster.wait_for_acceptance()
        assert (group.is_leader, group.term) == (True, term)

    run_cluster(run_script, Settings(liveness_timeout_s=30.0))
