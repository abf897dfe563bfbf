"""Summaries and traces of a graph's release, on the cluster."""

import pytest

from skyledger.config.campaign import Policy
from skyledger.release.trace.source import Page
from skyledger.release.trace.tracer import connect_tracer
from skyledger.release.verify_cluster import verify_stored_release
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.graphs import REPEATS
from tests.simulation.scripting import run_graph, wait_for_stage_start
from tests.simulation.settings import LYRA, NORTHMOOR
from tests.simulation.test_repeats import ONLY_PIXELS


@pytest.mark.slow
def test_release_counts_and_traces_the_jobs_that_ran_again() -> None:
    async def check_release(cluster: SimulatedCluster) -> None:
        await wait_for_stage_start(cluster, "fit")
        cluster.wipe_stores(NORTHMOOR)
        await cluster.finish_campaign()
        summary = (await verify_stored_release(cluster.operators[LYRA]))[0].summary
        tracer = await connect_tracer(cluster.operators[LYRA])
        trace = await tracer.trace_patch(int(cluster.plan.patches[0]), Page())
        stages = {stage.name: stage for stage in trace.stages}
        assert list(stages) == ["measure", "coadd", "pixels", "fit", "summarize", "calibrate"]
        assert {job.state for job in trace.list_jobs()} == {"accepted"}
        assert [job.inputs for job in stages["pixels"].jobs] == [
            {"calibrate": [index]} for index in range(stages["calibrate"].job_count)
        ]
        rerun_count = 0
        for exposure_id in cluster.plan.exposures.ids.tolist():
            stages = {
                stage.name: stage for stage in (await tracer.trace_exposure(exposure_id, None, Page())).stages
            }
            rerun_count += sum("reused_from" not in (job.result or {}) for job in stages["pixels"].jobs)
        assert summary and (summary.rerun_job_counts, summary.reused_job_count) == (
            {"pixels": rerun_count},
            0,
        )
        assert 0 < rerun_count < cluster.plan.graph.stage_job_counts["pixels"]

    pipeline = {"job_seconds": 0.1, "stage_seconds": {"fit": 3.0}}
    run_graph(REPEATS, 3, check_release, pipeline=pipeline, policy=Policy(keep_intermediates=False))


@pytest.mark.slow
def test_release_verifies_if_only_the_second_instance_is_read() -> None:
    assert run_graph(ONLY_PIXELS).campaign.release
