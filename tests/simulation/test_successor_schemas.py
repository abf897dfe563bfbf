"""R17.5: a successor inherits only the catalog schema of leaves that it can reuse."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.config.reuse import RerunConfig
from skyledger.protocol.control import PrepareSupersession, UpdatePipeline
from skyledger.protocol.records import MoveReason
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.reusing import Reuser
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, WESTHAVEN
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_successors import (
    FAST,
    list_exposure_images,
    list_patch_inputs,
    run_campaign,
    start_first_campaign,
)


def add_catalog_column(cluster: SimulatedCluster) -> None:
    cluster.pipeline.build_columns = lambda job: {"flux": [1.0]}


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_reverted_code_inherits_the_schema_of_its_own_leaves(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    await run_campaign(cluster, "b", build_variant_plan(cluster, patch_code="b"), reuse_from="a")
    assert await run_campaign(cluster, "c", plan, reuse_from="b") == set()
    campaigns = cluster.find_leader(LYRA).node.registry.ledger.campaigns
    assert campaigns["c"].catalog_schema == campaigns["a"].catalog_schema != campaigns["b"].catalog_schema


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_update_that_made_no_leaf_does_not_pass_on_the_schema(cluster: SimulatedCluster) -> None:
    await start_first_campaign(cluster)
    add_catalog_column(cluster)
    plan = build_variant_plan(cluster, patch_code="b")
    await cluster.operators[LYRA].commit_action("a", UpdatePipeline(replace(plan.pipeline, version="2")))
    assert await run_campaign(cluster, "b", plan, reuse_from="a") == list_patch_inputs(plan).keys()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_rerun_of_every_leaf_can_change_the_schema(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    jobs = await run_campaign(cluster, "b", plan, reuse_from="a", rerun=RerunConfig(stage="patch"))
    assert jobs == list_patch_inputs(plan).keys()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_new_environment_can_change_the_schema(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    cluster.pipeline.describe_environment = lambda _, stage_name: (
        "new" if stage_name == "patch" else "initial"
    )
    await submit_plan(cluster, "b", plan, reuse_from="a")
    await cluster.wait_for_acceptance()
    campaigns = cluster.find_leader(LYRA).node.registry.ledger.campaigns
    assert campaigns["b"].catalog_schema not in (None, campaigns["a"].catalog_schema)


@pytest.mark.slow
@simulate_cluster(**FAST | {"slot_count": 1, "pipeline": {"job_seconds": 0.3}}, shares=ONLY_LYRA)
async def test_max_unaccepted_jobs_does_not_delay_a_new_schema(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    cluster.pipeline.describe_environment = lambda *_: "new"
    await submit_plan(cluster, "b", plan, reuse_from="a", policy=Policy(max_unaccepted_jobs=1))
    await cluster.wait_for_acceptance()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_reused_leaf_fixes_the_schema_without_a_sealed_block(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    with mock.patch.object(SiteCampaign, "find_sealed_schema", return_value=None):
        assert await run_campaign(cluster, "b", plan, reuse_from="a") == set()


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_shard_of_new_leaves_does_not_displace_the_inherited_schema(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    cluster.monitor.allowed_moves.add(MoveReason.SCHEMA)
    match_block, may_match = Reuser._match_block, asyncio.Event()

    async def delay_match(reuser, campaign, request):
        if campaign.site == LYRA and campaign.graph.is_shard(request.block):
            await may_match.wait()
        await match_block(reuser, campaign, request)

    with mock.patch.object(Reuser, "_match_block", delay_match):
        rule = RerunConfig(stage="patch", site=(NORTHMOOR, WESTHAVEN))
        await submit_plan(cluster, "b", plan, reuse_from="a", rerun=rule)
        await asyncio.sleep(10)
        assert cluster.find_leader(WESTHAVEN).node.registry.latest_campaign.find_sealed_schema()
        may_match.set()
        campaigns = cluster.find_leader(LYRA).node.registry.ledger.campaigns
        await cluster.wait_until(lambda: campaigns["b"].catalog_schema, "the schema is fixed")
    assert campaigns["b"].catalog_schema == campaigns["a"].catalog_schema


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_failed_image_does_not_delay_a_new_schema(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    cluster.pipeline.describe_environment = lambda *_: "new"
    cluster.pipeline.failing_jobs = dict.fromkeys(list_exposure_images(plan), "no flat")
    await submit_plan(cluster, "b", plan, reuse_from="a")
    async with asyncio.timeout(30):
        while (await cluster.operators[LYRA].get_status()).state != "blocked":
            await asyncio.sleep(1)
    assert cluster.campaign.catalog_schema


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_supersession_ends_the_wait_for_an_inherited_schema(cluster: SimulatedCluster) -> None:
    plan = await start_first_campaign(cluster)
    add_catalog_column(cluster)
    with mock.patch.object(Reuser, "may_inherit_schema", return_value=True):
        await submit_plan(cluster, "b", plan, reuse_from="a", rerun=RerunConfig(stage="patch"))
        await asyncio.sleep(10)
        assert cluster.campaign.catalog_schema is None
        await cluster.operators[LYRA].commit_action("b", PrepareSupersession())
        await asyncio.sleep(10)
    assert cluster.campaign.is_complete
