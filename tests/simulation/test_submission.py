"""R18.2 and R18.5 on whole clusters: what `submit` refuses, carries over and saves."""

import asyncio
import dataclasses

import pytest
from msgspec.structs import replace

from skyledger.client.ancestors import read_ancestry
from skyledger.client.supersession import save_done_work
from skyledger.config.reuse import RerunConfig
from skyledger.protocol.control import Cancel, Pause, Resume
from skyledger.system.errors import InputError
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.pipeline import PIPELINE
from tests.simulation.scripting import simulate_cluster, wait_until_blocked
from tests.simulation.settings import LYRA
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_successors import (
    EXPOSURE,
    FAST,
    add_readers,
    check_release,
    describe_exclusion,
    list_exposure_images,
    list_patch_inputs,
    run_campaign,
    run_with_action,
    start_first_campaign,
)


def build_versioned_plan(cluster, version, **digests):
    plan = build_variant_plan(cluster, **digests)
    return dataclasses.replace(plan, pipeline=replace(plan.pipeline, version=version, code_digest_version=3))


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_new_version_needs_a_decision_for_each_reusable_stage(cluster):
    await run_campaign(cluster, "a", build_versioned_plan(cluster, "1"))
    plan = build_versioned_plan(cluster, "2")
    partial_rule = RerunConfig(exposure=plan.exposures.ids.item(EXPOSURE))
    with pytest.raises(InputError, match=r'(?s)\["1"\] in \[pipeline.image\].*\["1"\] in \[pipeline.patch\]'):
        await submit_plan(cluster, "b", plan, reuse_from="a", rerun=partial_rule)
    keys = {
        "reuse_from": "a",
        "pipeline": replace(PIPELINE, image=replace(PIPELINE.image, reuse_versions=("1",))),
    }
    with pytest.raises(InputError, match=r'^pipeline\.patch: version = "2"'):
        await submit_plan(cluster, "b", plan, **keys)
    jobs = await run_campaign(cluster, "b", plan, **keys, rerun=RerunConfig(stage="patch", version="1"))
    assert jobs == list_patch_inputs(plan).keys()
    await cluster.publish_release()
    await check_release(cluster, "b")
    plan = build_versioned_plan(cluster, "3", image_code="b")
    assert len(await run_campaign(cluster, "c", plan, reuse_from="b")) == sum(plan.graph.job_counts)
    assert await run_campaign(cluster, "d", plan, reuse_from="c") == set()


@pytest.mark.slow
@pytest.mark.parametrize("ending", ["superseded", "published", "cancelled"])
def test_rejected_result_returns_through_no_earlier_relative(ending):
    @simulate_cluster(**FAST)
    async def run_script(cluster):
        plan = await start_first_campaign(cluster)
        await run_campaign(cluster, "sibling", plan, reuse_from="a")
        rule = RerunConfig(exposure=plan.exposures.ids.item(EXPOSURE))
        await run_campaign(cluster, "b", plan, reuse_from="a", rerun=rule)
        if ending == "published":
            await cluster.publish_release()
        elif ending == "cancelled":
            await cluster.operators[LYRA].commit_action("b", Cancel())
        jobs = await run_campaign(cluster, "c", plan, reuse_from="sibling")
        assert jobs == add_readers(plan, list_exposure_images(plan))
        assert await run_campaign(cluster, "d", plan, reuse_from="c") == set()
        assert await run_campaign(cluster, "e", plan, reuse_from="a", ignore_reruns_of=("b",)) == set()
        assert await run_campaign(cluster, "f", plan, reuse_from="e") == jobs

    run_script()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_exclusion_of_a_changed_exposure_needs_a_decision(cluster):
    plan = build_variant_plan(cluster)
    exposure_id, images = plan.exposures.ids.item(EXPOSURE), list_exposure_images(plan)
    other_image = (plan.exposures.ids.item(0), 0)
    await run_with_action(cluster, "a", plan, describe_exclusion(plan, {*images, other_image}))
    mjd = plan.exposures.mjd.copy()
    mjd[EXPOSURE] = 1.0
    changed = dataclasses.replace(plan, exposures=dataclasses.replace(plan.exposures, mjd=mjd))
    for successor, keys in ((changed, {}), (plan, {"rerun": RerunConfig(exposure=exposure_id)})):
        with pytest.raises(InputError, match=f"(?s)^keep_exclusions.* exposure {exposure_id}: 'clouds'$"):
            await submit_plan(cluster, "b", successor, reuse_from="a", **keys)
    await run_campaign(cluster, "b", changed, reuse_from="a", keep_exclusions=True)
    assert (await cluster.operators[LYRA].get_status()).excluded_job_count == len(images) + 1
    await run_campaign(cluster, "c", plan, reuse_from="b", keep_exclusions="unchanged")
    rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
    assert {key for key, row in rows.items() if row["exclusion_reason"]} == {other_image}


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_supersession_saves_finished_blocks_and_counts_the_other_done_jobs(cluster):
    client, plan = cluster.operators[LYRA], build_variant_plan(cluster)
    images = {max(list_patch_inputs(plan).values(), key=len)[0]}
    cluster.pipeline.failing_jobs = dict.fromkeys(images, "division by zero")
    await submit_plan(cluster, "a", plan, shares={LYRA: 1})
    await wait_until_blocked(cluster)
    blocks = [job_set.block for job_set in describe_exclusion(plan, images).jobs]
    lost_job_count = sum(plan.graph.job_counts[block] for block in blocks) - len(images)
    await client.commit_action("a", Pause())  # An ordinary pause must copy no further block.
    await asyncio.sleep(5)
    status = await client.get_status()
    assert status.done_job_count - status.accepted_job_count > lost_job_count > 0
    for limit, is_paused in ((None, True), (lost_job_count - 1, False)):
        with pytest.raises(InputError, match=f"--discard-done {lost_job_count}$"):
            async with save_done_work(client, "a", limit, print):
                pytest.fail("the loss was not confirmed")
        assert ((await client.get_status()).state == "paused") == is_paused
        assert not cluster.find_leader(LYRA).node.registry.ledger.campaigns["a"].awaits_supersession
        await client.commit_action("a", Resume())
    cluster.pipeline.failing_jobs = {}
    async with save_done_work(client, "a", lost_job_count, print) as bound:
        jobs = await run_campaign(cluster, "b", plan, reuse_from="a")
    assert bound.job_count == lost_job_count == sum(len(key) == 2 for key in jobs - images)


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_rejection_during_a_submission_refuses_it(cluster):
    plan, client = await start_first_campaign(cluster), cluster.operators[LYRA]
    config = replace(cluster.settings.build_campaign_config("c"), reuse_from="a")
    ancestry = await read_ancestry(client, config, supersedes=True)
    await submit_plan(cluster, "b", plan, reuse_from="a", rerun=RerunConfig(stage="patch"))
    await client.commit_action("b", Cancel())
    with pytest.raises(InputError, match="another campaign was created"):
        await client.submit_campaign(config, plan, ancestry)
    assert await run_campaign(cluster, "c", plan, reuse_from="a") == list_patch_inputs(plan).keys()
