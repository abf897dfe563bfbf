"""Commands at a site whose copy of the ledger is behind."""

import asyncio
from contextlib import AbstractContextManager
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.cli.control import cancel_confirmed_campaign
from skyledger.config.campaign import Policy
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.control import Cancel, DrainSite, Pause
from skyledger.protocol.ledger import CONFIRM_POSITION, LedgerDelta
from skyledger.registry.entries import Entry
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.ledger_link import COPY_TIMEOUT_S, LedgerLink
from skyledger.release.publish import publish_release
from skyledger.system.errors import InputError
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR


def delay_ledger_copy(site: str, delay_s: float) -> AbstractContextManager[object]:
    """Delay each `LedgerDelta` entry of `site`, as a congested link would."""
    commit_entry = LeaderContext.commit_entry

    async def commit_delayed_entry(
        context: LeaderContext, entry: Entry, version: int | None = None
    ) -> object:
        if context.site == site and isinstance(entry, LedgerDelta):
            await asyncio.sleep(delay_s)
        return await commit_entry(context, entry, version)

    return mock.patch.object(LeaderContext, "commit_entry", commit_delayed_entry)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.01})
async def test_an_operator_reads_each_acknowledged_command(cluster: SimulatedCluster) -> None:
    operator = cluster.operators[LYRA]
    with delay_ledger_copy(LYRA, 2 * COPY_TIMEOUT_S):
        await cluster.submit_campaign()
        assert (await operator.get_status()).campaign == CAMPAIGN
    await cluster.wait_for_acceptance()
    await asyncio.sleep(2 * COPY_TIMEOUT_S)
    with delay_ledger_copy(LYRA, 2 * COPY_TIMEOUT_S):
        assert await publish_release(operator) == (await operator.get_records()).release
        await operator.commit_action(None, DrainSite(LYRA))
        assert (await operator.get_status()).sites[LYRA].drain


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.01})
async def test_publishers_with_different_audit_logs_return_one_release(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(COPY_TIMEOUT_S)
    with delay_ledger_copy(NORTHMOOR, 4 * COPY_TIMEOUT_S):
        await cluster.operators[LYRA].commit_action(CAMPAIGN, Pause())
        release = await publish_release(cluster.operators[LYRA])
        assert await publish_release(cluster.operators[NORTHMOOR], CAMPAIGN) == release


@pytest.mark.slow
@simulate_cluster()
async def test_cancel_needs_confirmation_for_a_campaign_that_the_site_lacks(
    cluster: SimulatedCluster,
) -> None:
    operator = cluster.operators[NORTHMOOR]
    with delay_ledger_copy(NORTHMOOR, 1.5):
        await cluster.submit_campaign()
        with pytest.raises(InputError, match=f"confirm with --campaign {CAMPAIGN}"):
            await cancel_confirmed_campaign(operator, None, "", is_confirmed=False)
    assert not cluster.campaign.is_cancelled


@pytest.mark.slow
@simulate_cluster()
async def test_a_cut_off_site_cannot_confirm_a_pipeline_version(cluster: SimulatedCluster) -> None:
    pipeline = cluster.plan.pipeline
    await cluster.submit_campaign()
    await cluster.operators[NORTHMOOR].commit_action(CAMPAIGN, Pause())
    cluster.isolate_site(NORTHMOOR)
    await cluster.operators[LYRA].update_pipeline(CAMPAIGN, replace(pipeline, version="2"))
    await asyncio.sleep(2 * STALE_AFTER_S)
    with pytest.raises(RpcError, match="no ledger quorum"):
        await cluster.operators[NORTHMOOR].update_pipeline(CAMPAIGN, pipeline)


@pytest.mark.slow
@simulate_cluster()
async def test_a_stale_status_reflects_a_command_that_spans_an_outage(cluster: SimulatedCluster) -> None:
    """The site admits the command, freezes its view, and gets the decision before the next confirmation."""
    operator = cluster.operators[LYRA]
    await cluster.submit_campaign()
    await asyncio.sleep(STALE_AFTER_S)
    with delay_ledger_copy(LYRA, COPY_TIMEOUT_S):
        cancellation = asyncio.create_task(operator.commit_action(CAMPAIGN, Cancel()))
        await asyncio.sleep(COPY_TIMEOUT_S / 2)
        with mock.patch.object(LedgerLink, "is_fresh", False):
            await cancellation
            status = await operator.get_status()
    assert (status.stale, status.state) == (True, "cancelled")


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.01})
async def test_a_stale_status_reflects_a_repeated_publication(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(COPY_TIMEOUT_S)
    with delay_ledger_copy(NORTHMOOR, 2 * STALE_AFTER_S):
        await publish_release(cluster.operators[LYRA])
        await asyncio.sleep(STALE_AFTER_S / 4)
        cluster.isolate_site(NORTHMOOR)
        await asyncio.sleep(3 * STALE_AFTER_S)
    release = await publish_release(cluster.operators[NORTHMOOR], CAMPAIGN)
    status = await cluster.operators[NORTHMOOR].get_status()
    assert (status.stale, status.release) == (True, release.root_digest.hex())


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=60), worker_count=1, pipeline={"job_seconds": 0.8})
async def test_a_failover_keeps_a_frozen_view_that_is_older_than_the_copy(cluster: SimulatedCluster) -> None:
    async def get_frozen_accepted_count() -> int:
        cluster.isolate_site(NORTHMOOR)
        await asyncio.sleep(2 * STALE_AFTER_S)
        before = await operator.get_status()
        leader = cluster.find_leader(NORTHMOOR)
        leader.kill()
        after = await operator.get_status()
        leader.start()
        assert before.stale and after.stale
        assert after.accepted_job_count == before.accepted_job_count
        assert after.done_job_count == before.done_job_count
        return after.accepted_job_count

    operator = cluster.operators[NORTHMOOR]
    await cluster.submit_campaign()
    await asyncio.sleep(STALE_AFTER_S)
    cluster.isolate_site(NORTHMOOR)
    await asyncio.sleep(4 * STALE_AFTER_S)
    records = await operator.get_records()
    # The site receives ledger entries, but cannot confirm its copy.
    cluster.fabric.refusals.append(
        (lambda event: event.method is CONFIRM_POSITION and NORTHMOOR in event.source, ErrorCode.UNAVAILABLE)
    )
    cluster.heal_site(NORTHMOOR)
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while await operator.get_records() == records:
            await asyncio.sleep(0.1)
    assert (await operator.get_status()).stale
    frozen_count = await get_frozen_accepted_count()
    cluster.fabric.refusals.clear()
    cluster.heal_site(NORTHMOOR)
    await asyncio.sleep(2 * STALE_AFTER_S)
    fresh_count = (await operator.get_status()).accepted_job_count
    assert frozen_count < fresh_count <= await get_frozen_accepted_count()
