"""Pausing, cancelling, draining and fencing."""

import asyncio

import pytest
from pyroaring import BitMap

from skyledger.client.jobs import JobsClient
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.protocol.control import Cancel, DrainSite, ExcludeJobs, FenceSite, JobSet, ResumeSite
from skyledger.protocol.operator import PREVIEW_FENCE
from skyledger.protocol.records import MoveReason
from skyledger.release.publish import publish_release
from skyledger.system.errors import InputError, ReleaseRefusedError
from tests.simulation.cluster import CAMPAIGN, POLL_INTERVAL_S, SimulatedCluster
from tests.simulation.invariants.outcome import check_accepted_manifests
from tests.simulation.scripting import count_done_jobs, list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, WESTHAVEN

NO_AUTOMATIC_FENCE = Policy(fence_after_s=3600)


async def drain_site(cluster: SimulatedCluster, site: str) -> None:
    await cluster.operators[site].commit_action(None, DrainSite(site))
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while (await cluster.operators[site].get_status()).sites[site].drain != "drained":
            await asyncio.sleep(POLL_INTERVAL_S)


@pytest.mark.slow
@simulate_cluster(policy=NO_AUTOMATIC_FENCE, pipeline={"job_seconds": 0.3})
async def test_a_drain_repeats_no_job_and_frees_the_site(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: count_done_jobs(cluster, LYRA), "lyra has done a job")
    await drain_site(cluster, LYRA)
    assert count_done_jobs(cluster, LYRA) > 0 and MoveReason.DRAIN in list_move_reasons(cluster)
    cluster.destroy_site(LYRA)
    await cluster.finish_campaign()
    assert set(cluster.pipeline.start_counts.values()) == {1}
    await cluster.submit_campaign("dr2", WESTHAVEN)
    assert {record.owner for record in cluster.campaign.records.values()} == {WESTHAVEN, NORTHMOOR}


@pytest.mark.slow
@simulate_cluster(shares=(1, 0, 0))
async def test_a_drained_site_gets_no_block_even_if_it_has_the_only_share(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await drain_site(cluster, LYRA)
    cluster.destroy_site(LYRA)
    await cluster.submit_campaign("dr2", WESTHAVEN)
    assert {record.owner for record in cluster.campaign.records.values()} == {WESTHAVEN, NORTHMOOR}
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(shares=(1, 0, 0), policy=NO_AUTOMATIC_FENCE)
async def test_a_silent_site_does_not_replace_a_drained_one(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await drain_site(cluster, LYRA)
    cluster.destroy_site(NORTHMOOR)
    while not (await cluster.operators[WESTHAVEN].get_status()).sites[NORTHMOOR].stale:
        await asyncio.sleep(POLL_INTERVAL_S)
    await cluster.submit_campaign("dr2", WESTHAVEN)
    assert {record.owner for record in cluster.campaign.records.values()} == {WESTHAVEN}
    await cluster.wait_for_acceptance()  # Its copies would need a second site in service.


@pytest.mark.slow
@pytest.mark.parametrize("remedy", ["worker", "fence"])
def test_a_drain_without_workers_waits_for_a_worker_or_a_fence(remedy: str) -> None:
    @simulate_cluster(policy=Policy(fence_after_s=15), pipeline={"job_seconds": 1})
    async def run_script(cluster: SimulatedCluster) -> None:
        operator = cluster.operators[LYRA]
        await cluster.submit_campaign()
        await cluster.wait_until(lambda: count_done_jobs(cluster, LYRA), "lyra has done a job")
        await operator.commit_action(None, DrainSite(LYRA))
        for host in cluster.list_hosts(LYRA, Role.WORKER):
            host.drain.set()  # The worker reports its running jobs, and exits.
        await asyncio.sleep(70)  # The stall timeout is 30 s.
        assert set(cluster.pipeline.start_counts.values()) == {1}
        status = await cluster.operators[WESTHAVEN].get_status()
        for texts in (status.problems, status.sites[LYRA].drain_blockers):
            assert any("worker" in text and "`skyledger site fence lyra`" in text for text in texts)
        expected_count = 0
        if remedy == "worker":
            cluster.add_worker(LYRA, 2)
        else:
            expected_count = (await operator.call_leader(PREVIEW_FENCE, FenceSite(LYRA))).lost_job_count
            assert expected_count
            await operator.commit_action(None, FenceSite(LYRA))
        await drain_site(cluster, LYRA)
        await cluster.finish_campaign()
        assert sum(count - 1 for count in cluster.pipeline.start_counts.values()) == expected_count

    run_script()


@pytest.mark.slow
@simulate_cluster(
    policy=NO_AUTOMATIC_FENCE,
    pipeline={"job_seconds": 0.3},
    site_sets=((NORTHMOOR,), (NORTHMOOR, LYRA), (NORTHMOOR, WESTHAVEN)),
    shares=(1, 1, 6),
)
async def test_an_operators_fence_lasts_until_the_site_is_resumed(cluster: SimulatedCluster) -> None:
    operator = cluster.operators[LYRA]
    await start_campaign(cluster)
    cluster.isolate_site(NORTHMOOR)
    before = await operator.get_status()
    cost = await operator.call_leader(PREVIEW_FENCE, FenceSite(NORTHMOOR))
    await operator.commit_action(None, FenceSite(NORTHMOOR))
    await asyncio.sleep(2)
    cluster.heal_site(NORTHMOOR)
    status = await operator.get_status()
    # A rebalancing that northmoor proposed before its isolation can commit after the preview.
    rebalanced_job_count = status.rebalanced_job_count - before.rebalanced_job_count
    assert status.reassigned_job_count >= cost.moved_job_count - rebalanced_job_count > 0
    (problem,) = [item for item in status.problems if "short of copies" not in item]
    assert "wait for northmoor: no site in service can read their raw images" in problem
    await asyncio.sleep(4)
    site = (await operator.get_status()).sites[NORTHMOOR]
    assert site.fenced and not site.stale and not cluster.campaign.is_complete
    await operator.commit_action(None, ResumeSite(NORTHMOOR))
    await cluster.wait_for_acceptance()


@pytest.mark.slow
@simulate_cluster(policy=NO_AUTOMATIC_FENCE, pipeline={"job_seconds": 0.1})
async def test_a_cancellation_deletes_only_that_campaigns_files(cluster: SimulatedCluster) -> None:
    operator = cluster.operators[LYRA]
    await cluster.submit_campaign()
    first_release = await cluster.finish_campaign()
    with pytest.raises(InputError, match="is published"):
        await operator.commit_action(CAMPAIGN, Cancel())
    await cluster.submit_campaign("dr2")
    await cluster.wait_until(lambda: cluster.campaign.count_accepted_jobs(), "a block is accepted")
    await operator.commit_action("dr2", Cancel())
    with pytest.raises(ReleaseRefusedError, match="is cancelled") as refusal:
        await publish_release(operator, "dr2")
    assert refusal.value.is_permanent
    await cluster.submit_campaign("dr3")
    await cluster.finish_campaign()
    files = cluster.monitor.files
    remaining = [
        file for file in files.containers if file.campaign == "dr2" and files.list_intact_stores(file)
    ]
    records = {
        use.record
        for site in SITES
        for use in cluster.find_leader(site).node.registry.campaigns["dr2"].state.software.uses
    }
    assert set(remaining) == {cluster.monitor.ledger.facts["dr2"].spec.plan, *records}
    assert await publish_release(operator, CAMPAIGN) == first_release
    check_accepted_manifests(files, cluster.monitor.ledger.facts[CAMPAIGN], cluster.plan)


@pytest.mark.slow
@simulate_cluster(store_count=2)
async def test_a_cancelled_campaigns_plan_gets_its_missing_copy(cluster: SimulatedCluster) -> None:
    disk = cluster.list_hosts(NORTHMOOR, Role.STORE)[0].disk
    await asyncio.sleep(5)  # The first audit of the stores would also copy the plan.
    disk.set_full()
    await cluster.submit_campaign()
    await cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel())
    await cluster.submit_campaign("dr2")
    await asyncio.sleep(2)
    disk.set_full(False)
    cluster.destroy_site(WESTHAVEN)
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(site_sets=((NORTHMOOR,), SITES, SITES))
async def test_excluded_jobs_need_no_site_that_can_read_their_images(cluster: SimulatedCluster) -> None:
    operator, graph = cluster.operators[LYRA], cluster.plan.graph
    blocks = [block for block in range(graph.block_count) if not graph.can_run(block, LYRA)]
    await cluster.submit_campaign()
    cluster.destroy_site(NORTHMOOR)

    async def exclude_jobs_from(first_job: int) -> None:
        jobs = {block: BitMap(range(first_job, graph.job_counts[block])) for block in blocks}
        job_sets = [JobSet(block, jobs[block].serialize()) for block in blocks if jobs[block]]
        await operator.commit_action(CAMPAIGN, ExcludeJobs(job_sets), "raw file lost")

    await exclude_jobs_from(1)
    await asyncio.sleep(8)
    assert {cluster.campaign.records[block].owner for block in blocks} == {NORTHMOOR}
    assert any(f"the {len(blocks)} image job(s)" in text for text in (await operator.get_status()).problems)
    await exclude_jobs_from(0)
    await cluster.wait_for_acceptance()
    for block in blocks:
        assert cluster.campaign.records[block].seal.excluded_job_count == graph.job_counts[block]


@pytest.mark.slow
@simulate_cluster(
    site_sets=((NORTHMOOR,), SITES, SITES), worker_count=1, slot_count=1, pipeline={"job_seconds": 1.0}
)
async def test_done_jobs_of_a_fenced_site_that_answers_can_be_excluded(cluster: SimulatedCluster) -> None:
    operator, graph = cluster.operators[LYRA], cluster.plan.graph
    jobs = {
        block: BitMap(range(graph.job_counts[block]))
        for block in range(graph.block_count)
        if not graph.can_run(block, LYRA)
    }
    await cluster.submit_campaign()

    def has_partial_block() -> bool:
        progress = cluster.find_leader(NORTHMOOR).node.registry.latest_campaign.progress
        return any(0 < len(progress[block].done) < len(jobs[block]) for block in jobs.keys() & progress)

    await cluster.wait_until(lambda: count_done_jobs(cluster, NORTHMOOR) and has_partial_block(), "it starts")
    cluster.list_hosts(NORTHMOOR, Role.WORKER)[0].kill()
    await operator.commit_action(None, FenceSite(NORTHMOOR))
    cluster.pipeline.job_seconds = 0.1
    await asyncio.sleep(3)
    assert has_partial_block()
    jobs = {block: jobs[block] for block in jobs if not cluster.campaign.get_manifest(block)}
    counts = await (await JobsClient.connect(operator, None)).exclude_jobs(jobs, "raw archive lost")
    assert counts.excluded_job_count == sum(map(len, jobs.values()))
    await cluster.wait_for_acceptance()
