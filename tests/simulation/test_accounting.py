"""Excluded jobs and dropped rows are counted, and commands and the audit log report their real effects."""

import asyncio
import math
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.jobs import ExclusionCounts, JobsClient
from skyledger.client.lookup import find_image_jobs
from skyledger.config.campaign import Policy
from skyledger.ledger.audit_log import build_audit_log
from skyledger.release.publish import check_release, publish_release
from skyledger.system.errors import InputError, ReleaseRefusedError
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.scripting import count_done_jobs, simulate_cluster, wait_until_blocked
from tests.simulation.settings import LYRA, NORTHMOOR, build_shared_expander


def select_image_job(cluster, exposure_id, detector):
    ((block, job),) = find_image_jobs(build_shared_expander(cluster.plan), exposure_id, detector)
    return {block: BitMap([job])}


async def list_exclusions(cluster):
    entries = build_audit_log(await cluster.operators[LYRA].get_records(), LYRA)
    return [entry.details for entry in entries if entry.action == "exclude"]


@pytest.mark.slow
@mock.patch("skyledger.ledger.results.MIN_EMPTIED_PATCHES", 2)
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_catalog_in_radians_is_reported_early_and_refused(cluster: SimulatedCluster) -> None:
    operator = cluster.operators[LYRA]
    cluster.pipeline.build_columns = lambda job: {"ra": [math.radians(job.ra)]}
    cluster.pipeline.failing_jobs = {(1, 0): "truncated raw file"}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    status = await operator.get_status()
    assert 0 < status.dropped_row_count < cluster.plan.graph.patch_job_count
    assert any("radians" in problem for problem in status.problems)

    await (await JobsClient.connect(operator, None)).exclude_jobs(
        select_image_job(cluster, 1, 0), "truncated"
    )
    await cluster.wait_for_acceptance()
    for operation in (check_release, publish_release):
        with pytest.raises(ReleaseRefusedError, match="radians") as refusal:
            await operation(operator)
        assert refusal.value.is_permanent
    status = await operator.get_status()
    assert (status.state, status.catalog_row_count, status.excluded_job_count) == ("blocked", 0, 1)
    assert status.dropped_row_count == cluster.plan.graph.patch_job_count


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_done_job_is_neither_excluded_nor_logged(cluster: SimulatedCluster) -> None:
    cluster.pipeline.failing_jobs = {(1, 0): "truncated raw file"}
    cluster.pipeline.failing_jobs |= {(patch,): "no memory" for patch in cluster.plan.patches.tolist()}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    counts = await client.exclude_jobs(select_image_job(cluster, 1, 1), "too late")
    assert (counts, await list_exclusions(cluster)) == (ExclusionCounts(done_job_count=1), [])
    failed = select_image_job(cluster, 1, 0)
    assert await client.exclude_jobs(failed, "truncated") == ExclusionCounts(excluded_job_count=1)
    await asyncio.sleep(3)
    assert await client.exclude_jobs(failed, "again") == ExclusionCounts(already_excluded_job_count=1)
    assert [(await each.get_status()).excluded_job_count for each in cluster.operators.values()] == [1, 1, 1]
    assert len(await list_exclusions(cluster)) == 1


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 1.0})
async def test_exclusion_that_loses_to_a_completion_is_reported(cluster: SimulatedCluster) -> None:
    async def commit_late(*arguments):
        await cluster.wait_for_acceptance()
        await commit_action(*arguments)

    await cluster.submit_campaign()
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    commit_action, client.client.commit_action = client.client.commit_action, commit_late
    for _ in range(2):
        assert await client.exclude_jobs({0: BitMap([0])}, "bright star") == ExclusionCounts(done_job_count=1)
    assert await list_exclusions(cluster) == [{"job_count": 0, "unaffected_job_count": 1}]


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=3600), pipeline={"job_seconds": 0.5})
async def test_exclusion_at_a_silent_site_is_unconfirmed(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: count_done_jobs(cluster, NORTHMOOR), "northmoor has done a job")
    cluster.isolate_site(NORTHMOOR)
    progress = cluster.monitor.machines[cluster.find_leader(NORTHMOOR).name].latest_campaign.progress
    jobs = next({block: item.done[:1]} for block, item in progress.items() if item.done)
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    assert await client.exclude_jobs(jobs, "trailed") == ExclusionCounts(unconfirmed_job_count=1)
    assert await list_exclusions(cluster) == [{"job_count": 1, "unconfirmed_job_count": 1}]
    cluster.heal_site(NORTHMOOR)
    await cluster.finish_campaign()
    assert await list_exclusions(cluster) == [{"job_count": 0, "unaffected_job_count": 1}]


@pytest.mark.slow
@simulate_cluster()
async def test_repeated_submission_with_other_shares_is_refused(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    config = cluster.settings.build_campaign_config(CAMPAIGN)
    config = replace(config, shares=config.shares | {LYRA: 99.0})
    with pytest.raises(InputError, match="other shares"):
        await cluster.operators[LYRA].submit_campaign(config, cluster.plan)
