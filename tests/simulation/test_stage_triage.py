"""The `jobs` commands and `pipeline update` in a pipeline of seven stages."""

import io

import pytest
from msgspec.structs import replace

from skyledger.cli.jobs_output import format_explanations
from skyledger.client.explanations import explain_named_jobs
from skyledger.client.jobs import JobsClient
from skyledger.client.lookup import JobName, JobRef
from skyledger.client.outputs import copy_output, find_output
from skyledger.pipeline.loader import CallStyle, FunctionStage, Pipeline
from skyledger.system.errors import InputError
from skyledger.worker.local_run import ClusterInputs, run_job
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.graphs import RELEASE
from tests.simulation.scripting import run_graph, wait_until_blocked
from tests.simulation.settings import LYRA, build_shared_expander

pytestmark = pytest.mark.slow


def test_failed_fit_is_explained_and_an_update_finishes_the_campaign() -> None:
    async def repair_fit(cluster: SimulatedCluster) -> None:
        cluster.pipeline.failing_jobs[("fit",)] = "singular matrix"
        await wait_until_blocked(cluster)
        client, expander = (
            await JobsClient.connect(cluster.operators[LYRA], None),
            build_shared_expander(cluster.plan),
        )
        name = JobName(exposure_id=cluster.plan.exposures.ids.item(0))
        jobs = await explain_named_jobs(client, expander, name)
        assert {item.stage: item.state for item in jobs} == {
            "calibrate": "accepted",
            "summarize": "accepted",
            "reprocess": "waiting",
        }
        *_, job_line, input_line = format_explanations({"subject": "exposure 0", "jobs": jobs})
        assert job_line.startswith("reprocess exposure 0 detector")
        assert "1 fit job(s): exhausted" in input_line and "singular matrix" in input_line
        jobs = await explain_named_jobs(client, expander, JobName(patch=cluster.plan.patches.item(0)))
        assert list(dict.fromkeys(item.stage for item in jobs)) == ["coadd", "measure", "force"]
        assert jobs[0].band and {item.stage for item in jobs[-1].waits_for} == {"reprocess", "measure"}

        del cluster.pipeline.failing_jobs[("fit",)]
        await client.client.update_pipeline(
            CAMPAIGN, replace(cluster.plan.pipeline, version="2"), "regularized"
        )

    assert run_graph(RELEASE, 3, repair_fit).campaign.release is not None


def test_job_of_each_stage_runs_locally_on_the_outputs_that_get_returns() -> None:
    async def run_jobs(cluster: SimulatedCluster) -> None:
        def read_inputs(job):
            values.update({name: [(item, item.read()) for item in job.inputs[name]] for name in spec.inputs})

        await cluster.wait_for_acceptance()
        plan, operator = cluster.plan, cluster.operators[LYRA]
        for stage in plan.graph.stages[1:]:
            spec, values = plan.pipeline.stages[stage.name], {}
            pipeline = Pipeline(
                plan.pipeline, {stage.name: FunctionStage(spec, read_inputs, CallStyle.SYNC)}, None
            )
            job = JobRef(plan.graph.stage_blocks[stage.name][0], 0)
            await run_job(build_shared_expander(plan), pipeline, job, LYRA, ClusterInputs(operator, CAMPAIGN))
            for name, source, output in plan.pipeline.list_inputs(stage.name):
                (item, value), file = values[name][-1], io.BytesIO()
                keys = {
                    key: getattr(item, key) for key in plan.pipeline.get_stage(source).dimension.key_columns
                }
                await copy_output(
                    operator, await find_output(operator, None, JobName(source, **keys), output), file
                )
                assert file.getvalue() == value != b""
        patch = JobName(patch=plan.patches.item(0))
        assert (await find_output(operator, None, patch, "forced_source")).state == "accepted"
        with pytest.raises(InputError, match="pass --stage, since calibrate and reprocess"):
            await find_output(operator, None, (plan.exposures.ids.item(0), 0), "image")

    run_graph(RELEASE, 3, run_jobs)
