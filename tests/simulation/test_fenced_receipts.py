"""R6: the receipt of a site that is fenced before its checkpoint applies counts for nothing."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.campaign import Policy
from skyledger.protocol.control import FenceSite, RebuildSite, ResumeSite
from skyledger.protocol.ledger import Checkpoint
from skyledger.registry.leader.ledger_link import LedgerLink
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.loop import SimulatedProcess
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, WESTHAVEN
from tests.simulation.site_changes import open_changer, start_incarnation, wait_until_in_service


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_checkpoint_that_follows_a_fence_gets_other_receipts(cluster):
    async def fence_and_propose(link, command):
        if isinstance(command, Checkpoint) and not fenced_sites:
            fenced_sites.append(command.blocks[0].receipt.site)
            await cluster.operators[LYRA].commit_action(CAMPAIGN, FenceSite(fenced_sites[0]))
        return await propose_command(link, command)

    fenced_sites, propose_command = [], LedgerLink.propose_command
    with mock.patch.object(LedgerLink, "propose_command", fence_and_propose):
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
    assert cluster.monitor.event_counts["refused Checkpoint"] == 1
    assert all(fenced_sites[0] not in record.holders[:2] for record in cluster.campaign.records.values())


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, pipeline={"job_seconds": 2.0})
async def test_status_names_the_fence_that_stops_acceptance_while_another_site_is_down(cluster):
    await cluster.submit_campaign()
    await cluster.operators[LYRA].commit_action(CAMPAIGN, FenceSite(NORTHMOOR))
    cluster.destroy_site(WESTHAVEN)
    await asyncio.sleep(20)
    for site in (LYRA, NORTHMOOR):
        status = await cluster.operators[site].get_status()
        assert not status.accepted_job_count and status.has_critical_problem()
        assert f"`skyledger site resume {NORTHMOOR}`" in status.problem_details[0].remedy
    await cluster.operators[LYRA].commit_action(CAMPAIGN, ResumeSite(NORTHMOOR))
    await cluster.wait_for_acceptance()


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, pipeline={"job_seconds": 0.1})
async def test_checkpoint_that_follows_a_rebuild_gets_other_receipts(cluster):
    async def rebuild_and_propose(link, command):
        if isinstance(command, Checkpoint):
            if not rebuilds:
                cluster.destroy_site(site := command.blocks[0].receipt.site)
                rebuilds.append(SimulatedProcess("operator").create_task(replace_site(site)))
            await asyncio.shield(rebuilds[0])
        return await propose_command(link, command)

    async def replace_site(site):
        await asyncio.sleep(3)
        start_incarnation(cluster, site, (await open_changer(cluster, site).rebuild_site()).incarnation)
        await wait_until_in_service(cluster, site)

    rebuilds, propose_command = [], LedgerLink.propose_command
    with mock.patch.object(LedgerLink, "propose_command", rebuild_and_propose):
        await cluster.submit_campaign()
        await cluster.finish_campaign()
    assert cluster.monitor.event_counts["refused Checkpoint"] >= 1


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=1.0, reassign="on_demand"), pipeline={"job_seconds": 1.5})
async def test_site_that_is_rebuilt_before_a_takeover_runs_its_blocks_again(cluster):
    await start_campaign(cluster)
    cluster.destroy_site(NORTHMOOR)
    await cluster.wait_until(lambda: NORTHMOOR in cluster.monitor.control.modes.all_fenced, "it is fenced")
    # A takeover would precede the end of the command's checks.
    await open_changer(cluster, NORTHMOOR)._commit_change(RebuildSite(NORTHMOOR, 1))
    start_incarnation(cluster, NORTHMOOR, 1)
    assert any(item.owner == NORTHMOOR and item.epoch == 2 for item in cluster.campaign.records.values())
    await cluster.finish_campaign()
