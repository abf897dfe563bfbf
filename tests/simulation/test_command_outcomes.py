"""A refused command has no effect, and a successful one has the effect that it reports."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger import ExcludeJob
from skyledger.client.ancestors import read_ancestry
from skyledger.client.jobs import ExclusionCounts, JobsClient
from skyledger.client.outputs import find_output
from skyledger.client.supersession import commit_submission, save_done_work
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.control import COMMIT_ACTION, Cancel, Pause, PrepareSupersession, Prune, Resume
from skyledger.protocol.operator import PUBLISH_RELEASE, SUBMIT_CAMPAIGN
from skyledger.protocol.sites import CONFIRM_FILES
from skyledger.raft.core import RaftCore
from skyledger.release.candidate import load_release_root
from skyledger.release.publish import check_release, publish_release
from skyledger.release.waiting import publish_when_complete
from skyledger.store.client import StoreClient
from skyledger.system.errors import InputError, ReleaseRefusedError, SkyledgerError
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.scripting import count_done_jobs, simulate_cluster, wait_until_blocked
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN, build_shared_expander
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_successors import FAST, start_first_campaign

NO_FENCING = Policy(fence_after_s=3600)


def record_requests(cluster, method):
    requests = []

    def observe_event(event):
        if event.method is method:
            requests.append(event.request)

    cluster.fabric.observers.append(observe_event)
    return requests


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_delayed_copies_of_refused_requests_are_refused(cluster):
    client = cluster.operators[LYRA]
    requests = {method: record_requests(cluster, method) for method in (COMMIT_ACTION, SUBMIT_CAMPAIGN)}
    await cluster.submit_campaign()
    with pytest.raises(InputError, match="neither published"):
        await client.commit_action(CAMPAIGN, Prune())
    with pytest.raises(InputError, match="not yet published"):
        config = replace(cluster.settings.build_campaign_config("dr2"), reuse_from=CAMPAIGN)
        await client.submit_campaign(
            config, cluster.plan, await read_ancestry(client, config, supersedes=False)
        )
    await cluster.finish_campaign()
    for method, copies in requests.items():
        with pytest.raises(InputError, match="published"):
            await client.call_leader(method, copies[-1])
    assert [(item.name, item.is_pruned) for item in await client.list_campaigns()] == [(CAMPAIGN, False)]


@pytest.mark.slow
@mock.patch("skyledger.protocol.jobs.MAX_QUERY_BLOCKS", 1)
@simulate_cluster(worker_count=0)
async def test_refusal_after_a_committed_batch_has_exit_code_1(cluster):
    async def commit_and_cancel(*arguments):
        await commit_action(*arguments)
        await cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel())

    await cluster.submit_campaign()
    operator = cluster.operators[WESTHAVEN]
    client = await JobsClient.connect(operator, await operator.resolve_campaign(None))
    commit_action, operator.commit_action = operator.commit_action, commit_and_cancel
    for reason, message, expected_exit_code in (("", "reason is empty", 2), ("clouds", "is cancelled", 1)):
        with pytest.raises(SkyledgerError, match=message) as error:
            async with operator.report_partial_effect():
                await client.exclude_jobs({0: BitMap([0]), 1: BitMap([0])}, reason)
        assert error.value.exit_code == expected_exit_code


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_refused_supersession_keeps_a_concurrent_pause(cluster):
    await cluster.submit_campaign(site=WESTHAVEN)
    client = cluster.operators[LYRA]
    await asyncio.sleep(1)
    with pytest.raises(InputError):
        async with save_done_work(client, CAMPAIGN, None, print):
            await cluster.operators[WESTHAVEN].commit_action(CAMPAIGN, Pause())
            raise InputError("the submission is refused")
    assert cluster.campaign.is_paused
    assert client.change_count == 0


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_resume_after_the_count_of_done_jobs_refuses_the_supersession(cluster):
    async def resume_and_create(request):
        for action in (Resume(), Pause()):
            await cluster.operators[WESTHAVEN].commit_action(CAMPAIGN, action)
        await create_campaign(request)

    await cluster.submit_campaign()
    client, config = cluster.operators[LYRA], cluster.settings.build_campaign_config("dr2")
    ancestry = await read_ancestry(client, config, supersedes=True)
    request, contents = await client.build_submission(config, cluster.plan, ancestry)
    await client.upload_plan(request.spec.plan, contents)
    create_campaign = client.create_campaign
    with (
        mock.patch.object(client, "create_campaign", resume_and_create),
        pytest.raises(InputError, match="was resumed after"),
    ):
        await commit_submission(client, request, None, print)
    assert [item.state for item in await client.list_campaigns()] == ["paused"]
    assert await commit_submission(client, request, None, print) == 0
    assert (await client.get_status(CAMPAIGN)).state == "superseded"


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_timeout_during_a_publication_has_exit_code_1(cluster):
    client = cluster.operators[LYRA]
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    cluster.fabric.refusals.append((lambda event: event.method is CONFIRM_FILES, ErrorCode.EXPIRED))
    with pytest.raises(SkyledgerError, match="timeout of 3 s") as error:
        async with client.report_partial_effect():
            await publish_when_complete(client, CAMPAIGN, print, timeout_s=3)
    cluster.fabric.refusals.clear()
    await cluster.wait_until(lambda: cluster.campaign.release, "the request commits the release")
    assert error.value.exit_code == 1


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_refusal_has_exit_code_3_only_if_no_earlier_request_can_publish(cluster):
    async def get_exit_code(reason):
        with pytest.raises(SkyledgerError, match=reason) as error:
            async with client.report_partial_effect():
                await publish_release(client, CAMPAIGN)
        return error.value.exit_code

    client = cluster.operators[LYRA]
    await cluster.submit_campaign()
    cluster.find_leader(LYRA).kill()  # The client's next call goes to a dead node.
    assert await get_exit_code("not accepted") == 3
    failures = iter([True])
    cluster.fabric.refusals.append(
        (lambda event: event.method is PUBLISH_RELEASE and next(failures, False), ErrorCode.EXPIRED)
    )
    assert await get_exit_code("not accepted") == 1
    await client.commit_action(CAMPAIGN, Cancel())
    assert await get_exit_code("cancelled") == 3


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING, pipeline={"job_seconds": 1.0})
async def test_discard_limit_covers_the_unreported_jobs_of_a_cut_off_site(cluster):
    client = cluster.operators[LYRA]
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: count_done_jobs(cluster, NORTHMOOR), "northmoor has done a job")
    cluster.isolate_site(NORTHMOOR)
    with pytest.raises(InputError, match="northmoor is silent"):
        async with save_done_work(client, CAMPAIGN, None, print):
            pytest.fail("the loss was not confirmed")
    await client.commit_action(CAMPAIGN, Pause())
    async with save_done_work(client, CAMPAIGN, 1 << 40, print) as bound:
        lost_job_count = count_done_jobs(cluster) - cluster.campaign.count_accepted_jobs()
    assert 0 < lost_job_count <= bound.job_count
    with pytest.raises(InputError, match=f"--discard-done {bound.job_count}$"):
        async with save_done_work(client, CAMPAIGN, lost_job_count - 1, print):
            pytest.fail("the limit was exceeded")


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING, pipeline={"job_seconds": 1.0})
async def test_silent_site_refuses_a_supersession_before_its_pause(cluster):
    client = cluster.operators[LYRA]
    await cluster.submit_campaign()
    cluster.isolate_site(NORTHMOOR)
    await asyncio.sleep(STALE_AFTER_S + 1)
    actions = (await client.get_records(CAMPAIGN)).actions
    with pytest.raises(InputError, match="northmoor is silent"):
        async with save_done_work(client, CAMPAIGN, None, print):
            pytest.fail("the loss was not confirmed")
    assert (await client.get_records(CAMPAIGN)).actions == actions


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING, pipeline={"job_seconds": 500.0})
async def test_site_that_answers_without_receiving_the_pause_counts_as_silent(cluster):
    def drop_ledger_messages(core, message):
        is_ledger = len(core.state.peers) == len(cluster.list_hosts(role=Role.REGISTRY)) - 1
        if not (is_ledger and NORTHMOOR in message.sender + message.target):
            handle_message(core, message)

    client, handle_message = cluster.operators[LYRA], RaftCore.handle_message
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    with mock.patch.object(RaftCore, "handle_message", drop_ledger_messages):
        for _ in range(2):  # The second refusal precedes the pause.
            with pytest.raises(InputError, match="northmoor is silent"):
                async with save_done_work(client, CAMPAIGN, None, print):
                    pytest.fail("the loss was not confirmed")
        assert not (await client.get_status()).sites[NORTHMOOR].stale
    actions = [record.action for record in (await client.get_records(CAMPAIGN)).actions]
    assert actions.count(PrepareSupersession()) == 1
    async with save_done_work(client, CAMPAIGN, None, print) as bound:
        assert bound.job_count == 0


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_frozen_view_shows_another_sites_supersession(cluster):
    client, plan = cluster.operators[NORTHMOOR], build_variant_plan(cluster)
    await submit_plan(cluster, "a", plan)
    await asyncio.sleep(1)
    await submit_plan(cluster, "b", plan)
    await asyncio.sleep(3)
    cluster.isolate_site(NORTHMOOR)
    await asyncio.sleep(5)
    status = await client.get_status("a")
    assert (status.stale, status.state) == (True, "superseded")


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_waiting_publication_ends_when_its_campaign_is_superseded(cluster):
    client, plan = cluster.operators[LYRA], build_variant_plan(cluster)
    await submit_plan(cluster, "a", plan)
    await client.commit_action("a", Pause())
    publication = asyncio.create_task(publish_when_complete(client, None, print))
    await asyncio.sleep(1)
    await submit_plan(cluster, "b", plan)
    with pytest.raises(ReleaseRefusedError, match="superseded"):
        await publication


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_cut_off_site_does_not_guess_the_latest_campaign(cluster):
    client = cluster.operators[NORTHMOOR]
    await cluster.submit_campaign()
    release = await cluster.finish_campaign()
    await asyncio.sleep(STALE_AFTER_S)
    cluster.isolate_site(NORTHMOOR)
    await cluster.submit_campaign("dr2")
    publication = asyncio.create_task(publish_when_complete(client, None, print))
    for run_command in (publish_release, check_release):
        with pytest.raises(ReleaseRefusedError, match="pass --campaign"):
            await run_command(client)
    with pytest.raises(RpcError, match="no ledger quorum"):
        await load_release_root(client, None, None)
    with pytest.raises(RpcError, match="no ledger quorum"):
        await find_output(client, None, int(cluster.plan.patches[0]), "catalog")
    assert await publish_release(client, CAMPAIGN) == release
    cluster.heal_site(NORTHMOOR)
    with pytest.raises(ReleaseRefusedError, match="from dr1 to dr2"):
        await publication


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_repeated_pipeline_update_needs_a_current_copy_and_an_open_campaign(cluster):
    await cluster.submit_campaign()
    await asyncio.sleep(STALE_AFTER_S)
    cluster.isolate_site(NORTHMOOR)  # Its status is not yet marked as stale.
    with pytest.raises(RpcError, match="no ledger quorum"):
        await cluster.operators[NORTHMOOR].update_pipeline(CAMPAIGN, cluster.plan.pipeline)
    await cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel())
    with pytest.raises(InputError, match="is cancelled"):
        await cluster.operators[LYRA].update_pipeline(CAMPAIGN, cluster.plan.pipeline)


@pytest.mark.slow
@simulate_cluster(**FAST)
async def test_exclusion_during_a_match_holds_and_the_other_results_are_reused(cluster):
    match_block, excluded_blocks = StoreClient.match_block, []

    async def match_and_exclude(stores, request, shard):
        completions = await match_block(stores, request, shard)
        if not excluded_blocks and plan.graph.is_shard(request.block):
            excluded_blocks.append(request.block)
            client = await JobsClient.connect(cluster.operators[LYRA], "b")
            counts = await client.exclude_jobs({request.block: BitMap([0])}, "satellite")
            assert counts == ExclusionCounts(excluded_job_count=1)
        return completions

    plan = await start_first_campaign(cluster)
    with mock.patch.object(StoreClient, "match_block", match_and_exclude):
        await submit_plan(cluster, "b", plan, reuse_from="a")
        await cluster.wait_for_acceptance()
    await cluster.publish_release()
    status = await cluster.operators[LYRA].get_status()
    assert (status.excluded_job_count, status.reused_job_count) == (1, status.total_job_count - 1)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_request_covers_a_job_that_only_the_pipeline_has_excluded(cluster):
    def exclude_job(key):
        if key == excluded_image:
            raise ExcludeJob("clouds")

    block = max(
        range(cluster.plan.graph.shard_count, cluster.plan.graph.block_count),
        key=cluster.plan.graph.job_counts.__getitem__,
    )
    images = build_shared_expander(cluster.plan).expand_image_block(block)
    exposure_ids = cluster.plan.exposures.ids[images.exposure_index].tolist()
    excluded_image, failed_image, *_ = zip(exposure_ids, images.detector.tolist(), strict=True)
    cluster.pipeline.on_start, cluster.pipeline.failing_jobs = exclude_job, {failed_image: "no WCS"}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    client = await JobsClient.connect(cluster.operators[LYRA], CAMPAIGN)
    counts = await client.exclude_jobs({block: BitMap([0])}, "trailed")
    assert counts == ExclusionCounts(already_excluded_job_count=1)
    assert cluster.campaign.actions[-1].reason == "trailed"
