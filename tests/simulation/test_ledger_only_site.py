"""R25: two sites store and work, and a third only votes."""

import asyncio

import pytest
from msgspec.structs import replace

from skyledger.client.sites import SiteChanger
from skyledger.deploy.health import check_members
from skyledger.node.registry import REGISTRY_GROUP
from skyledger.protocol.control import DrainSite, FenceSite
from tests.simulation.invariants.consensus import GroupChecker
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.site_changes import rebuild_site, wait_until_in_service

pytestmark = pytest.mark.slow

simulate_two_sites = simulate_cluster(
    shares=(1, 1), ledger_only_site=NORTHMOOR, pipeline={"job_seconds": 0.5}
)


@simulate_two_sites
async def test_release_survives_the_loss_of_each_storing_site_in_turn(cluster):
    await start_campaign(cluster, 60)
    for site, other in ((LYRA, WESTHAVEN), (WESTHAVEN, LYRA)):
        cluster.destroy_site(site)
        await asyncio.sleep(5)
        assert not (await cluster.operators[other].get_status()).stale
        await cluster.operators[other].commit_action(None, FenceSite(site))
        await rebuild_site(cluster, site)
        await wait_until_in_service(cluster, site)
        await cluster.finish_campaign()
    await cluster.verify_release()


@simulate_two_sites
async def test_lost_voter_is_reported_and_votes_again_after_a_rebuild(cluster):
    await start_campaign(cluster)
    hosts, operator = cluster.list_hosts(NORTHMOOR), cluster.operators[LYRA]
    for host in hosts:
        host.wipe_disk()
    await asyncio.sleep(35)
    assert cluster.campaign.is_complete
    problems = (await operator.get_status()).problems
    assert sum("northmoor-registry-0" in text and "no response" in text for text in problems) == 1

    assert await SiteChanger(operator, NORTHMOOR).rebuild_site() == (1, True)
    voters = cluster.config.ledger_only_sites
    voters[NORTHMOOR] = replace(voters[NORTHMOOR], incarnation=1)
    disks = {host.name: host.disk for host in hosts}
    cluster.monitor.registry_groups[NORTHMOOR] = GroupChecker(REGISTRY_GROUP, disks)
    for host in hosts:
        host.start()
    await cluster.finish_campaign()
    await asyncio.sleep(5)
    assert not await check_members(cluster.config, operator.network, list(cluster.config.nodes))
    assert not (await operator.get_status()).problems
    cluster.destroy_site(WESTHAVEN)
    await asyncio.sleep(10)
    assert not (await operator.get_status()).stale


@simulate_cluster(shares=(1, 0), ledger_only_site=NORTHMOOR, worker_count=0)
async def test_site_without_blocks_is_not_drained_while_the_ledger_needs_it(cluster):
    await cluster.submit_campaign()
    for host in cluster.list_hosts(NORTHMOOR):
        host.kill()
    await asyncio.sleep(5)
    await cluster.operators[WESTHAVEN].commit_action(None, DrainSite(WESTHAVEN))
    await asyncio.sleep(10)
    assert (await cluster.operators[WESTHAVEN].get_status()).sites[WESTHAVEN].drain == "draining"
