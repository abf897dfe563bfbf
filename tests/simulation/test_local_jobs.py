"""`jobs run` gives a patch job the inputs that a worker does."""

import hashlib

import pytest

from skyledger.client.lookup import JobRef, find_job
from skyledger.pipeline.loader import CallStyle, FunctionStage, Pipeline
from skyledger.system.errors import SkyledgerError
from skyledger.worker.local_run import ClusterInputs, run_job
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.scripting import simulate_cluster, wait_until_blocked
from tests.simulation.settings import NORTHMOOR, build_shared_expander


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1, "is_deterministic": True})
async def test_inputs_come_from_any_site_and_from_unsealed_blocks(cluster: SimulatedCluster) -> None:
    def read_inputs(job):
        values[:] = [image.read("image") for image in job.inputs]

    plan, expander = cluster.plan, build_shared_expander(cluster.plan)
    images = [(exposure_id, 0) for exposure_id in plan.exposures.ids.tolist()]
    failing_image = max(images, key=lambda image: plan.graph.job_counts[find_job(expander, image).block])
    cluster.pipeline.failing_jobs = {failing_image: "corrupt"}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    stage = FunctionStage(plan.pipeline.patch, read_inputs, CallStyle.SYNC)
    pipeline, read_blocks, values = Pipeline(plan.pipeline, {"patch": stage}, None), set(), []
    for block in range(plan.graph.shard_count):
        shard = expander.expand_shard(block)
        for job in range(plan.graph.job_counts[block]):
            rows = shard.images[shard.offsets[job] : shard.offsets[job + 1]]
            keys = [
                (plan.exposures.ids.item(shard.exposure_index[row]), shard.detector.item(row)) for row in rows
            ]
            source = ClusterInputs(cluster.operators[NORTHMOOR], CAMPAIGN)
            attempt = run_job(expander, pipeline, JobRef(block, job), NORTHMOOR, source)
            if failing_image in keys:
                with pytest.raises(SkyledgerError, match="an input of the job is not done"):
                    await attempt
            else:
                await attempt
                assert values == [hashlib.md5(repr(key).encode()).digest() for key in keys]
                read_blocks.update(shard.block[rows].tolist())
    assert find_job(expander, failing_image).block in read_blocks
