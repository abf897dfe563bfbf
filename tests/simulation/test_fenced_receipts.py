"""R6: the receipt of a site that is fenced before its checkpoint applies counts for nothing."""

import asyncio
from unittest import mock

import pytest

from skyledger.protocol.control import FenceSite, ResumeSite
from skyledger.protocol.ledger import Checkpoint
from skyledger.registry.leader.ledger_link import LedgerLink
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, WESTHAVEN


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
