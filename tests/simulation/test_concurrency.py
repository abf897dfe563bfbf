"""R26: what happens to one open campaign changes nothing in another."""

import asyncio
import contextlib
from dataclasses import replace

import pytest

from skyledger.config.campaign import Policy
from skyledger.protocol import control
from skyledger.system.errors import InputError
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.graphs import BARRIER
from tests.simulation.scripting import simulate_cluster, start_campaign, wait_until_blocked
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.site_changes import rebuild_site
from tests.simulation.successors import build_variant_plan, submit_plan

pytestmark = pytest.mark.slow

OTHER = "other"
SMALL_CLUSTER = {"worker_count": 1, "slot_count": 8, "store_count": 2, "exposure_count": 8}


async def submit_other_campaign(cluster: SimulatedCluster, **settings: object) -> None:
    """It has the main campaign's blocks and jobs."""
    graph = replace(cluster.settings.stage_graph, label=OTHER)
    cluster.concurrent_settings[OTHER] = replace(cluster.settings, stage_graph=graph, **settings)
    cluster.has_one_plan = False
    await cluster.submit_campaign(OTHER)


@simulate_cluster(stage_graph=BARRIER, **SMALL_CLUSTER)
async def test_campaign_is_accepted_beside_a_paused_one_and_survives_its_cancellation(cluster):
    await start_campaign(cluster, done_job_count=4)
    await submit_other_campaign(cluster)
    await cluster.operators[LYRA].commit_action(OTHER, control.Pause())
    await cluster.wait_for_acceptance()
    assert not cluster.get_campaign(OTHER).is_complete
    await cluster.operators[LYRA].commit_action(OTHER, control.Cancel())
    await cluster.finish_campaign()
    await cluster.verify_release()


@simulate_cluster(
    stage_graph=BARRIER,
    policy=Policy(fence_after_s=1.0, reassign="on_demand"),
    pipeline={"job_seconds": 1.5},
    shares=(1, 1, 6),
    **SMALL_CLUSTER,
)
async def test_rebuild_revokes_the_sites_blocks_in_every_open_campaign(cluster):
    await cluster.submit_campaign()
    await submit_other_campaign(cluster)
    for site in (LYRA, WESTHAVEN):  # Otherwise they may take every block before the rebuild.
        await cluster.operators[site].set_site_pause(is_paused=True)
    cluster.destroy_site(NORTHMOOR)
    await rebuild_site(cluster, NORTHMOOR)
    for campaign in map(cluster.get_campaign, (CAMPAIGN, OTHER)):
        assert any(item.owner == NORTHMOOR and item.epoch == 2 for item in campaign.records.values())
    for site in (LYRA, WESTHAVEN):
        await cluster.operators[site].set_site_pause(is_paused=False)
    await cluster.wait_until(lambda: cluster.get_campaign(OTHER).is_complete, f"{OTHER} is accepted")
    await cluster.publish_release(name=OTHER)
    await cluster.finish_campaign()
    cluster.check_results(OTHER)


@simulate_cluster(shares=(1,), pipeline={"job_seconds": 0.05}, slot_count=8, worker_count=1)
async def test_source_of_an_older_open_campaign_is_not_pruned_and_gets_no_second_descendant(cluster):
    plan, client = build_variant_plan(cluster), cluster.operators[LYRA]
    await submit_plan(cluster, "source", plan)
    await cluster.finish_campaign()
    await client.set_site_pause(is_paused=True)
    await submit_plan(cluster, "successor", build_variant_plan(cluster, patch_code="b"), reuse_from="source")
    await client.submit_campaign(cluster.settings.build_campaign_config(OTHER), plan)
    with contextlib.suppress(InputError):
        await client.commit_action("source", control.Prune())
    with contextlib.suppress(InputError):
        await submit_plan(cluster, "sibling", plan, supersedes=False, reuse_from="source")
    await asyncio.sleep(0)  # A violation ends the simulation here.
    assert list(cluster.monitor.ledger.facts) == ["source", "successor", OTHER]
    assert not cluster.get_campaign("source").is_pruned


@simulate_cluster(stage_graph=BARRIER, policy=Policy(max_attempts=1), **SMALL_CLUSTER)
async def test_policy_of_one_campaign_excludes_no_job_of_another(cluster):
    def fail_first_job(key):
        cluster.pipeline.failing_jobs = cluster.pipeline.failing_jobs or {key: "bad frame"}

    cluster.pipeline.on_start = fail_first_job
    await cluster.submit_campaign()
    policy = Policy(max_attempts=1, on_exhausted="exclude", exclude_after_s=1.0, max_excluded_fraction=0.5)
    await submit_other_campaign(cluster, policy=policy, share=0.01)
    await cluster.wait_until(lambda: cluster.get_campaign(OTHER).is_complete, f"{OTHER} is accepted")
    await cluster.publish_release(name=OTHER)
    await wait_until_blocked(cluster)
    cluster.check_results(OTHER)  # The policy may have excluded only the failing job.
    main, other = [await cluster.operators[LYRA].get_status(name) for name in (CAMPAIGN, OTHER)]
    assert (main.excluded_job_count, other.state) == (0, "published") and other.excluded_job_count > 0
