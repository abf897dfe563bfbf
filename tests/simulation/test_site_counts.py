"""R25: clusters of 1 to 16 sites, of which three or one vote in the ledger."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.ledger.state import Ledger
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.records import MoveReason
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import FURTHER_SITES, LYRA, NORTHMOOR, SITES, WESTHAVEN

EASTGATE, SOUTHFIELD = FURTHER_SITES[:2]

pytestmark = pytest.mark.slow


def list_fenced_sites(cluster) -> set[str]:
    commands = (proposal.command for proposal, _ in cluster.monitor.ledger.decisions)
    return {each.previous_owner for each in commands if getattr(each, "reason", None) == MoveReason.FENCE}


@simulate_cluster(shares=(1,))
async def test_lone_site_publishes_without_receipts_through_a_failover(cluster):
    await start_campaign(cluster)
    (leader := cluster.find_leader(LYRA)).lose_power()
    await asyncio.sleep(3)
    leader.start()
    await cluster.finish_campaign()
    assert {record.holders for record in cluster.campaign.records.values()} == {(LYRA,)}
    await asyncio.sleep(40)
    assert (await cluster.operators[LYRA].get_status()).problems == []


@simulate_cluster(shares=(1,), policy=Policy(checkpoint_interval_s=5.0), pipeline={"job_seconds": 0.01})
async def test_lone_site_accepts_a_backlog_of_several_checkpoints(cluster):
    with mock.patch("skyledger.registry.checkpoints.MAX_TARGET_BLOCKS", 1):
        await cluster.submit_campaign()
        await cluster.wait_until(lambda: cluster.campaign.count_accepted_jobs(), "a block is accepted")
        async with asyncio.timeout(120):
            while not cluster.campaign.is_complete:
                await asyncio.sleep(1)


@simulate_cluster(shares=(1, 1))
async def test_two_sites_hold_every_block_at_both(cluster):
    await cluster.submit_campaign(site=WESTHAVEN)
    await cluster.finish_campaign()
    assert all(len(record.holders) == 2 for record in cluster.campaign.records.values())


@simulate_cluster(shares=(1,) * 8, store_count=2, worker_count=1, exposure_count=48)
async def test_eight_sites_publish(cluster):
    await cluster.submit_campaign(site=FURTHER_SITES[4])
    await cluster.wait_for_acceptance()
    await cluster.publish_release(FURTHER_SITES[3])
    assert len({record.owner for record in cluster.campaign.records.values()}) > 4


@simulate_cluster(shares=(1, 1, 1, 3), pipeline={"job_seconds": 1.0})
async def test_site_without_a_vote_works_while_the_ledger_leader_is_destroyed(cluster):
    await start_campaign(cluster)
    hosts = (host for site in SITES for host in cluster.list_hosts(site, Role.REGISTRY))
    lost_site = next(host.site for host in hosts if host.node.ledger_group.is_leader)
    cluster.destroy_site(lost_site)
    await cluster.finish_campaign()
    assert all(host.node.ledger_group is None for host in cluster.list_hosts(EASTGATE, Role.REGISTRY))
    assert list_fenced_sites(cluster) <= {lost_site}
    assert any(record.owner == EASTGATE for record in cluster.campaign.records.values())


@simulate_cluster(shares=(1, 1, 1, 1, 1), pipeline={"job_seconds": 3.0})
async def test_three_dark_sites_of_five_stop_nothing_and_fence_nobody_on_return(cluster):
    await start_campaign(cluster, 2)
    dark_sites = (NORTHMOOR, EASTGATE, SOUTHFIELD)
    for site in dark_sites:
        for other_site in (LYRA, WESTHAVEN):
            cluster.fabric.cut_link(site, other_site)
    await cluster.wait_until(lambda: len(cluster.monitor.control.modes.silent) == 3, "all are fenced")
    assert set(cluster.monitor.control.modes.silent) == set(dark_sites)
    await asyncio.sleep(10)
    for site in dark_sites:
        for other_site in (LYRA, WESTHAVEN):
            cluster.fabric.heal_link(site, other_site)
    await cluster.finish_campaign()
    assert list_fenced_sites(cluster) == set(dark_sites)


@simulate_cluster(shares=(1,) * 6, exposure_count=48)
async def test_one_site_copies_each_block_of_a_lost_site(cluster):
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    holder_counts = {block: len(record.holders) for block, record in cluster.campaign.records.items()}
    cluster.destroy_site(EASTGATE)
    await cluster.wait_for_repairs()
    await asyncio.sleep(10)
    added_counts = {
        len(record.holders) - holder_counts[block] for block, record in cluster.campaign.records.items()
    }
    assert added_counts == {0, 1}


@simulate_cluster(shares=(1, 1, 1, 1), pipeline={"job_seconds": 2.0})
async def test_copy_from_another_history_gets_no_quorum_and_is_reported(cluster):
    await start_campaign(cluster)
    get_position = Ledger.position.fget

    def get_diverged_position(ledger):
        is_copy = any(
            host.node.registry.ledger is ledger for host in cluster.list_hosts(EASTGATE, Role.REGISTRY)
        )
        return replace(get_position(ledger), leader_token=1) if is_copy else get_position(ledger)

    with mock.patch.object(Ledger, "position", property(get_diverged_position)):
        await asyncio.sleep(2)
        sequence = cluster.find_leader(EASTGATE).node.registry.ledger.sequence
        await asyncio.sleep(35)
        assert list_fenced_sites(cluster) == {EASTGATE}
        status = await cluster.operators[EASTGATE].get_status()
        assert status.stale and ProblemKind.DIVERGED_LOG in {item.kind for item in status.problem_details}
        assert cluster.find_leader(EASTGATE).node.registry.ledger.sequence == sequence
