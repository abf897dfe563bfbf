"""How often, and in how many round trips, a verification reads the manifests."""

import asyncio
from unittest import mock

import pytest

from skyledger.plan import job_inputs
from skyledger.plan.exposure_images import locate_exposure_images
from skyledger.release.publish import publish_release
from skyledger.release.sources import StoreSource
from skyledger.release.verification import assignment
from skyledger.release.verify_cluster import verify_stored_release
from tests.plan.stage_plans import build_stage_plan
from tests.release.stage_campaigns import build_stage_campaign

WIDE_SURVEY = """
exposures.synthetic = { count = 40, seed = 2, ra = [10, 16], dec = [-3, 3] }
sky = { patch_order = 6, shard_order = 5 }
"""


@pytest.mark.parametrize("max_digest_count", [1, 4000, assignment.MAX_GROUP_DIGESTS])
def test_every_block_is_in_one_task_whose_exposures_have_a_bounded_input(monkeypatch, max_digest_count):
    monkeypatch.setattr(assignment, "MAX_GROUP_DIGESTS", max_digest_count)
    plan = build_stage_plan(survey=WIDE_SURVEY)
    graph = plan.graph
    tasks = assignment.assign_blocks(plan, list(range(graph.block_count)))
    assert sorted(block for blocks in tasks.values() for block in blocks) == list(range(graph.block_count))

    def count_digests(blocks):
        inputs = set().union(*(graph.all_inputs[block] for block in blocks))
        return sum(graph.job_counts[block] for block in inputs)

    groups = [set(blocks).intersection(graph.stage_blocks["summarize"]) for blocks in tasks.values()]
    for group in filter(None, groups):
        largest_count = max(count_digests([block]) for block in group)
        assert count_digests(group) <= max(max_digest_count, assignment.MAX_GROUP_GROWTH * largest_count)
    assert (sum(map(bool, groups)) == 1) == (max_digest_count >= graph.stage_job_counts["calibrate"])


def test_task_reads_the_manifests_of_all_stages_at_once():
    campaign = build_stage_campaign().copy_campaign()
    read_manifest, pending_stages, stage_counts = StoreSource.read_manifest, {}, []

    async def read_after_delay(source, block):
        stages = pending_stages.setdefault(source, [])
        stages.append(name := campaign.plan.graph.get_stage_name(block))
        stage_counts.append(len(set(stages)))
        await asyncio.sleep(0)
        stages.remove(name)
        return await read_manifest(source, block)

    async def verify():
        await publish_release(campaign)
        with mock.patch.object(StoreSource, "read_manifest", read_after_delay):
            return (await verify_stored_release(campaign))[0]

    assert asyncio.run(verify()).problems == []
    assert max(stage_counts) >= 6


def test_exposure_inputs_are_located_once_even_if_no_cache_holds_them(monkeypatch):
    campaign = build_stage_campaign()
    asyncio.run(publish_release(campaign))
    monkeypatch.setattr("skyledger.plan.expansion._MAX_CACHED_INPUTS", 1)
    with mock.patch.object(job_inputs, "locate_exposure_images", wraps=locate_exposure_images) as locate:
        assert asyncio.run(verify_stored_release(campaign))[0].problems == []
    assert len(campaign.plan.graph.stage_blocks["summarize"]) > locate.call_count == 1
