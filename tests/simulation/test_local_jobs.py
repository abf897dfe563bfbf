"""`jobs run` gives a patch job the inputs that a worker does."""

import hashlib

import pytest

from skyledger.client.lookup import JobRef, find_job
from skyledger.system.errors import SkyledgerError
from skyledger.worker.local_preparation import prepare_job
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.scripting import simulate_cluster, wait_until_blocked
from tests.simulation.settings import NORTHMOOR, build_shared_expander


@simulate_cluster(pipeline={"job_seconds": 0.1, "is_deterministic": True})
async def test_inputs_come_from_any_site_and_from_unsealed_blocks(cluster: SimulatedCluster) -> None:
    plan, expander = cluster.plan, build_shared_expander(cluster.plan)
    images = [(exposure_id, 0) for exposure_id in plan.exposures.ids.tolist()]
    failing_image = max(images, key=lambda image: plan.graph.job_counts[find_job(expander, image).block])
    cluster.pipeline.failing_jobs = {failing_image: "corrupt"}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    read_blocks = set()
    for block in range(plan.graph.shard_count):
        shard = expander.expand_shard(block)
        for job in range(plan.graph.job_counts[block]):
            rows = shard.images[shard.offsets[job] : shard.offsets[job + 1]]
            keys = [
                (plan.exposures.ids.item(shard.exposure_index[row]), shard.detector.item(row)) for row in rows
            ]
            source = cluster.operators[NORTHMOOR], CAMPAIGN
            preparation = prepare_job(expander, plan.pipeline, JobRef(block, job), NORTHMOOR, source)
            if failing_image in keys:
                with pytest.raises(SkyledgerError, match="an input of the job is not done"):
                    await preparation
            else:
                values = [image.read("image") for image in (await preparation)[0].inputs]
                assert values == [hashlib.md5(repr(key).encode()).digest() for key in keys]
                read_blocks.update(shard.block[rows].tolist())
    assert find_job(expander, failing_image).block in read_blocks
