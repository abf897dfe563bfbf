"""A stage with `repeats` has the first instance's exclusions, although no request names its jobs."""

import json

import pytest
from pyroaring import BitMap

from skyledger.protocol.control import ExcludeJobs, FenceSite, JobSet
from skyledger.protocol.reuse import ADOPT_BLOCK
from skyledger.release.exclusions import ExclusionEncoder
from skyledger.release.operations import build_operations
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.graphs import REPEATS
from tests.simulation.scripting import run_graph, simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, SITES

pytestmark = pytest.mark.slow

SLOW_FIRST_INSTANCE = {"job_seconds": 0.1, "stage_seconds": {"calibrate": 1.0}}


@simulate_cluster(stage_graph=REPEATS, site_sets=((NORTHMOOR,), *[SITES] * 5), pipeline=SLOW_FIRST_INSTANCE)
async def test_second_instance_of_excluded_images_leaves_a_lost_site(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    cluster.destroy_site(NORTHMOOR)
    graph, operator = cluster.plan.graph, cluster.operators[LYRA]
    job_sets = [
        JobSet(block, BitMap(range(graph.job_counts[block])).serialize())
        for block in graph.stage_blocks["calibrate"]
        if not graph.can_run(block, LYRA)
    ]
    await operator.commit_action(None, FenceSite(NORTHMOOR))
    await operator.commit_action(None, ExcludeJobs(job_sets), "the raw images are lost")
    await cluster.finish_campaign()


def test_inherited_exclusion_names_the_operator_from_version_6() -> None:
    async def check_authors(cluster: SimulatedCluster) -> None:
        graph, operator = cluster.plan.graph, cluster.operators[LYRA]
        jobs = JobSet(graph.stage_blocks["calibrate"][0], BitMap([0]).serialize())
        await operator.commit_action(None, ExcludeJobs([jobs]), "satellite trail")
        await cluster.wait_for_acceptance()
        operations = build_operations(await operator.get_records(cluster.campaign.spec.name))
        block = graph.stage_blocks["pixels"][0]
        manifest = cluster.monitor.files.get_manifest(cluster.campaign.get_manifest(block))
        for version, author in ((5, "pipeline"), (6, "operator")):  # An earlier export must still verify.
            line = ExclusionEncoder(operations, graph, version).encode_lines(manifest, graph.get_stage(block))
            assert json.loads(line)["excluded_by"] == author

    run_graph(REPEATS, 3, check_authors, pipeline=SLOW_FIRST_INSTANCE)


def test_inherited_exclusions_arrive_in_bounded_replies(monkeypatch) -> None:
    async def exclude_block(cluster: SimulatedCluster) -> None:
        cluster.fabric.observers.append(events.append)
        graph = cluster.plan.graph
        block = max(graph.stage_blocks["calibrate"], key=graph.job_counts.__getitem__)
        assert graph.job_counts[block] > 2
        jobs = JobSet(block, BitMap(range(graph.job_counts[block])).serialize())
        await cluster.operators[LYRA].commit_action(None, ExcludeJobs([jobs]), "the shutter was stuck")

    events = []
    monkeypatch.setattr("skyledger.reuse.values.MAX_BATCH_JOBS", 1)
    monkeypatch.setattr("skyledger.reuse.values.MAX_REPLY_BATCHES", 1)
    cluster = run_graph(REPEATS, 1, exclude_block, pipeline=SLOW_FIRST_INSTANCE)
    replies = [event.reply for event in events if event.method is ADOPT_BLOCK and event.reply]
    assert max(len(reply.completions) for reply in replies) == 1
    assert cluster.pipeline.count_starts("pixels") == 0
