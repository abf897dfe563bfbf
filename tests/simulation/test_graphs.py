"""Graphs of stages, with and without faults at their barriers (R23, R24)."""

import asyncio

import pytest
from pyroaring import BitMap

from skyledger.config.campaign import Policy
from skyledger.protocol.control import ApproveStage, ExcludeJobs, JobSet
from skyledger.system.errors import InputError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.graphs import APPROVAL, BARRIER, CHAIN, GRAPHS, RELEASE, REPEATS, TEMPLATES
from tests.simulation.invariants.violations import check_rule
from tests.simulation.scripting import get_stage_owner, run_graph, wait_for_stage_start
from tests.simulation.settings import LYRA, NORTHMOOR

pytestmark = pytest.mark.slow

SLOW_FIT = {"job_seconds": 0.1, "stage_seconds": {"fit": 3.0}}


@pytest.mark.parametrize("name", GRAPHS)
def test_graph_publishes_and_verifies(name: str) -> None:
    cluster = run_graph(GRAPHS[name], site_count=4 if name == "release" else 3)
    assert cluster.campaign.release is not None


@pytest.mark.parametrize("reassign", ["all", "on_demand"])
def test_loss_of_the_fits_site_revokes_nothing_before_the_barrier(reassign: str) -> None:
    async def destroy_owner(cluster: SimulatedCluster) -> None:
        await wait_for_stage_start(cluster, "fit")
        cluster.destroy_site(get_stage_owner(cluster, "fit"))
        start_count = cluster.pipeline.count_starts("calibrate")
        await cluster.wait_for_acceptance()
        assert cluster.pipeline.count_starts("calibrate") == start_count

    policy = Policy(fence_after_s=3.0, reassign=reassign, keep_intermediates=False)
    cluster = run_graph(RELEASE, 4, destroy_owner, pipeline=SLOW_FIT, policy=policy)
    assert get_stage_owner(cluster, "fit") in cluster.surviving_sites


def test_fit_that_was_sealed_at_a_cut_off_site_is_never_read() -> None:
    async def isolate_owner(cluster: SimulatedCluster) -> None:
        await wait_for_stage_start(cluster, "fit")
        cluster.isolate_site(site := get_stage_owner(cluster, "fit"))
        await cluster.wait_for_stage("fit")
        cluster.heal_site(site)

    cluster = run_graph(BARRIER, 3, isolate_owner, pipeline=SLOW_FIT)
    assert sum(attempt.key == ("fit",) for attempt in cluster.pipeline.attempts.values()) >= 2


def test_site_takes_every_block_that_it_transitively_waits_for() -> None:
    async def destroy_site(cluster: SimulatedCluster) -> None:
        cluster.destroy_site(NORTHMOOR)

    cluster = run_graph(RELEASE, 3, destroy_site, policy=Policy(fence_after_s=3.0, reassign="on_demand"))
    assert cluster.campaign.release is not None


def test_job_waits_for_its_own_inputs_and_not_for_the_phase() -> None:
    async def delay_one_image(cluster: SimulatedCluster) -> None:
        exposure_id = cluster.plan.exposures.ids.item(cluster.plan.exposures.ra.argmax())
        cluster.pipeline.failing_jobs[key := ("calibrate", exposure_id, 0)] = "no flat"
        await wait_for_stage_start(cluster, "measure")
        check_rule("R23.3", not cluster.campaign.is_stage_accepted("calibrate"), "the phase was complete")
        del cluster.pipeline.failing_jobs[key]

    run_graph(TEMPLATES, 3, delay_one_image, policy=Policy(max_attempts=100), worker_count=3)


@pytest.mark.parametrize(
    "graph",
    [CHAIN, RELEASE, TEMPLATES, REPEATS],
    ids=["chain", "release", "templates", "repeats"],
)
def test_job_without_a_remaining_input_is_excluded(graph) -> None:
    policy = Policy(max_excluded_fraction=1.0)
    cluster = run_graph(graph, policy=policy, pipeline={"job_seconds": 0.1, "exclusion_rate": 0.5})
    assert cluster.pipeline.count_starts("coadd") < cluster.plan.graph.stage_job_counts["coadd"]


def test_survey_job_cannot_be_excluded() -> None:
    async def exclude_fit(cluster: SimulatedCluster) -> None:
        job_set = JobSet(cluster.plan.graph.stage_blocks["fit"][0], BitMap([0]).serialize())
        with pytest.raises(InputError, match="survey"):
            await cluster.operators[LYRA].commit_action(None, ExcludeJobs([job_set]), "no fit")

    run_graph(BARRIER, 3, exclude_fit)


def test_readers_wait_for_the_approval_of_an_accepted_result() -> None:
    async def delay_approval(cluster: SimulatedCluster) -> None:
        with pytest.raises(InputError):
            await cluster.operators[LYRA].commit_action(None, ApproveStage("fit"))
        await cluster.wait_for_stage("fit")
        await asyncio.sleep(20)
        assert cluster.pipeline.count_starts("reprocess") == 0

    run_graph(APPROVAL, 3, delay_approval)


def test_repeated_stage_runs_no_job_without_a_fault() -> None:
    cluster = run_graph(REPEATS, policy=Policy(keep_intermediates=False))
    assert cluster.pipeline.count_starts("pixels") == 0


def test_repeated_stage_runs_the_jobs_of_a_lost_site_again() -> None:
    async def destroy_site(cluster: SimulatedCluster) -> None:
        await wait_for_stage_start(cluster, "fit")
        cluster.destroy_site(NORTHMOOR)

    policy = Policy(fence_after_s=3.0, reassign="all", keep_intermediates=False)
    cluster = run_graph(REPEATS, 3, destroy_site, pipeline=SLOW_FIT, policy=policy)
    assert 0 < cluster.pipeline.count_starts("pixels") < cluster.plan.graph.stage_job_counts["pixels"]
