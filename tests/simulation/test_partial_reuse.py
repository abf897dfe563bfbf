"""Successors that reuse only a part of a plan or of a block."""

import asyncio
import dataclasses
import hashlib
from unittest import mock

import numpy as np
import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.formats.manifest import read_output_locations
from skyledger.plan.builder import assemble_plan
from skyledger.protocol.files import FileKind
from skyledger.registry.checkpoints import CheckpointPlanner
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA, SKY
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_successors import FAST, run_campaign, start_first_campaign


@pytest.mark.slow
@simulate_cluster(**FAST, plan_seed=6, exposure_count=8)
async def test_unchanged_images_are_reused_if_a_dropped_exposure_removes_a_shard(cluster):
    def build_plan_without(omitted_index, base_shards=None):
        exposures = base.exposures.select_rows(np.delete(np.arange(base.exposure_count), omitted_index))
        return assemble_plan(exposures, base.camera, SKY, pipeline, base_shards)

    base, pipeline = cluster.plan, build_variant_plan(cluster).pipeline
    added_index, dropped_index = 4, 7
    await submit_plan(cluster, "a", source := build_plan_without(added_index))
    await cluster.wait_for_acceptance()
    await asyncio.sleep(2)
    cluster.pipeline.start_counts.clear()
    await submit_plan(cluster, "b", build_plan_without(dropped_index, source.shards), reuse_from="a")
    await cluster.wait_for_acceptance()
    processed_exposure_ids = {key[0] for key in cluster.pipeline.start_counts if len(key) == 2}
    assert processed_exposure_ids == {base.exposures.ids.item(added_index)}


@pytest.mark.slow
@simulate_cluster(
    worker_count=0, shares=ONLY_LYRA, exposure_count=96, policy=Policy(), pipeline={"job_seconds": 0.02}
)
async def test_partly_reused_blocks_stop_at_max_unaccepted_jobs(cluster):
    cluster.add_worker(LYRA, 1)
    plan = dataclasses.replace(cluster.plan, pipeline=build_variant_plan(cluster).pipeline)
    await submit_plan(cluster, "a", plan)
    await cluster.wait_for_acceptance()

    is_changed = np.arange(plan.exposure_count) % 4 > 0
    exposures = dataclasses.replace(plan.exposures, mjd=np.where(is_changed, 1.0, plan.exposures.mjd))
    changed_image_count = is_changed.sum() * plan.camera.detector_count
    policy = replace(cluster.settings.policy, max_unaccepted_jobs=1)
    cluster.pipeline.start_counts.clear()
    cluster.pipeline.job_seconds = 0.2
    with mock.patch.object(CheckpointPlanner, "select_checkpoint", return_value=[]):
        await submit_plan(
            cluster, "b", dataclasses.replace(plan, exposures=exposures), reuse_from="a", policy=policy
        )
        await asyncio.sleep(60)
        assert 0 < len(cluster.pipeline.start_counts) < changed_image_count / 2


@pytest.mark.slow
@simulate_cluster(**FAST, max_joined_bytes=1 << 16)
async def test_copy_of_a_joined_pack_has_every_reused_output(cluster):
    plan = await start_first_campaign(cluster)
    exposures = plan.exposures.select_rows(np.arange(0, plan.exposure_count, 2))
    successor = assemble_plan(exposures, plan.camera, SKY, plan.pipeline, plan.shards)
    assert not {key for key in await run_campaign(cluster, "b", successor, reuse_from="a") if len(key) == 2}

    files, packs = cluster.monitor.files, set()
    for block in successor.graph.stage_blocks["image"]:
        manifest = files.get_contents(cluster.campaign.records[block].seal.manifest)
        locations = read_output_locations(manifest, ["image", "mask"])
        for name, columns in locations.outputs.items():
            for job, digest in enumerate(columns.sha256):
                pack, offset, size = locations.get_range(name, job)
                value = files.get_contents(pack)[offset : offset + size]
                assert hashlib.sha256(value).digest() == digest.tobytes()
                packs.add((name, pack.campaign, pack.kind))
    assert ("mask", "b", FileKind.INPUT) in packs
