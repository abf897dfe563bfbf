"""The parts of a split block move without their readers."""

import asyncio

import pytest

from skyledger.config.campaign import SyntheticExposures
from skyledger.plan import splitting
from skyledger.plan.phases import list_phases
from tests.simulation import settings
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.graphs import RELEASE
from tests.simulation.scripting import run_graph
from tests.simulation.settings import DEFAULT_STAGE_GRAPH, LYRA, build_small_plan

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def observe_deep_field(monkeypatch):
    exposures = SyntheticExposures(count=48, seed=0, ra=(11, 11.4), dec=(0.45, 0.9))
    monkeypatch.setattr(settings, "_describe_exposures", lambda *_: exposures)
    monkeypatch.setattr(splitting, "_MIN_PART_JOBS", 4)
    build_small_plan.cache_clear()
    yield
    build_small_plan.cache_clear()


@pytest.mark.parametrize("graph", [DEFAULT_STAGE_GRAPH, RELEASE], ids=["two stages", "release"])
def test_release_verifies_if_a_site_is_lost_after_parts_have_moved(graph):
    async def isolate_part_owner(cluster: SimulatedCluster) -> None:
        while not (owners := list_part_owners(cluster)):
            assert not cluster.campaign.is_stage_accepted(cluster.plan.graph.stages[-1].name)
            await asyncio.sleep(0.2)
        cluster.isolate_site(owners[0])
        await asyncio.sleep(8)
        cluster.heal_site(owners[0])

    def list_part_owners(cluster):
        """Return the sites that have a part without its shard."""
        records, graph = cluster.campaign.records, cluster.plan.graph
        return [
            records[block].owner
            for phase in list_phases(graph)
            for block in phase.part_blocks
            if records[graph.readers[block][0]].owner == LYRA != records[block].owner
            and not records[block].seal
        ]

    options = {"shares": (1, 0.001, 0.001), "pipeline": {"job_seconds": 2.0}}
    run_graph(graph, script=isolate_part_owner, liveness_timeout_s=400.0, **options)
