"""R25: a registry works alike whether or not its leader has a replica of the ledger."""

import asyncio
from random import Random

import pytest

from skyledger.client.polling import LedgerFollower
from skyledger.client.sites import SiteChanger
from skyledger.client.upgrade import commit_cluster_version
from skyledger.config.cluster import Role
from skyledger.deploy.backup.restoration import mark_as_restored
from skyledger.deploy.health import check_members, check_sites
from skyledger.protocol import control
from skyledger.protocol.operator import PREVIEW_FENCE
from skyledger.system.version import get_max_cluster_version
from tests.simulation.cluster import CAMPAIGN, run_cluster
from tests.simulation.settings import FURTHER_SITES, LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.test_operations import drain_site
from tests.simulation.test_resizing import build_settings, grow_registry

pytestmark = pytest.mark.slow

EASTGATE = FURTHER_SITES[0]


async def move_leadership(cluster, host, group_name="registry_group"):
    group = getattr(host.node, group_name)
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while not group.is_leader:
            await asyncio.sleep(1)
            await group.take_leadership(group.term)
            await asyncio.sleep(2)


async def start_grown_sites(cluster, sites):
    """Return the registry hosts of each site. The last two are the added ones."""
    await cluster.wait_for_repairs()
    for site in sites:
        await grow_registry(cluster, site, Random(0))
    await cluster.wait_for_repairs()
    return [cluster.list_hosts(site, Role.REGISTRY) for site in sites]


@pytest.mark.parametrize("leader_index", [0, 3], ids=["initial_node", "added_node"])
@pytest.mark.parametrize(("site", "ledger_site"), [(LYRA, LYRA), (LYRA, WESTHAVEN), (EASTGATE, WESTHAVEN)])
def test_every_command_works_under_each_kind_of_leader(site, ledger_site, leader_index):
    async def run_script(cluster):
        (hosts,) = await start_grown_sites(cluster, [site])
        await move_leadership(cluster, cluster.list_hosts(ledger_site, Role.REGISTRY)[1], "ledger_group")
        await move_leadership(cluster, hosts[leader_index])
        operator, config = cluster.operators[site], cluster.config
        await operator.submit_campaign(cluster.settings.build_campaign_config(CAMPAIGN), cluster.plan)
        for action in (control.Pause(), control.SetShare(2.0), control.Resume()):
            await operator.commit_action(CAMPAIGN, action)
        for is_paused in (True, False):
            await operator.set_site_pause(is_paused=is_paused)
        await operator.call_leader(PREVIEW_FENCE, control.FenceSite(NORTHMOOR))
        await cluster.wait_for_acceptance()
        release = await cluster.publish_release(site)
        await cluster.verify_release(site)
        for action in (control.DrainSite(site), control.FenceSite(NORTHMOOR)):
            await operator.commit_action(None, action)
            await operator.commit_action(None, control.ResumeSite(action.site))
        assert not (await SiteChanger(operator, NORTHMOOR).read_modes()).fenced
        assert await commit_cluster_version(operator.network, config) == get_max_cluster_version()
        await (follower := LedgerFollower(operator)).update_ledger(site)
        assert follower.ledger.campaigns[CAMPAIGN].header.release == release
        await cluster.finish_campaign()
        await asyncio.sleep(5)
        assert not await check_members(config, operator.network, list(config.nodes))
        assert not await check_sites(config, operator.network)
        assert cluster.find_leader(site) is hosts[leader_index]

    run_cluster(run_script, build_settings(shares=(1,) * (4 if site == EASTGATE else 3)))


def test_added_leaders_find_the_ledger_after_the_site_of_its_leader_is_destroyed():
    async def run_script(cluster):
        for hosts in await start_grown_sites(cluster, [LYRA, NORTHMOOR]):
            await move_leadership(cluster, hosts[3])
        await move_leadership(cluster, cluster.list_hosts(WESTHAVEN, Role.REGISTRY)[0], "ledger_group")
        await move_leadership(cluster, cluster.list_hosts(WESTHAVEN, Role.REGISTRY)[0])
        await cluster.submit_campaign()
        cluster.destroy_site(WESTHAVEN)
        await asyncio.sleep(8)
        for site in (LYRA, NORTHMOOR):
            assert not (await cluster.operators[site].get_status()).stale
        await cluster.operators[LYRA].commit_action(None, control.FenceSite(WESTHAVEN))
        await cluster.finish_campaign()

    run_cluster(run_script, build_settings())


def test_restored_site_rejoins_without_one_of_its_initial_nodes():
    async def run_script(cluster):
        (hosts,) = await start_grown_sites(cluster, [LYRA])
        await move_leadership(cluster, cluster.list_hosts(WESTHAVEN, Role.REGISTRY)[0], "ledger_group")
        await cluster.submit_campaign()
        for index, host in enumerate(hosts):
            host.kill()
            mark_as_restored(host.disk, 0, rolls_back_ledger=index >= 3)
        for host in hosts[1:]:
            host.start()
        await cluster.wait_for_acceptance()

    run_cluster(run_script, build_settings())


def test_drain_waits_while_another_site_works_without_its_vote():
    async def run_script(cluster):
        (hosts,) = await start_grown_sites(cluster, [WESTHAVEN])
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        for host in hosts[:2]:
            host.kill()
        await cluster.operators[LYRA].commit_action(None, control.DrainSite(LYRA))
        await asyncio.sleep(20)
        (blocker,) = (await cluster.operators[LYRA].get_status()).sites[LYRA].drain_blockers
        assert "has no vote in the ledger without westhaven-registry-0, westhaven-registry-1" in blocker
        hosts[0].start()
        await drain_site(cluster, LYRA)
        cluster.destroy_site(LYRA)
        await asyncio.sleep(8)
        assert not (await cluster.operators[NORTHMOOR].get_status()).stale

    run_cluster(run_script, build_settings())


def test_shared_fault_moves_no_leadership_to_an_added_node_or_the_ledgers_leader():
    async def run_script(cluster):
        (hosts,) = await start_grown_sites(cluster, [LYRA])
        await move_leadership(cluster, hosts[1], "ledger_group")
        await move_leadership(cluster, hosts[0])
        cluster.fabric.nodes_without_new_connections.update(cluster.config.list_registry_nodes([LYRA]))
        await asyncio.sleep(25)
        assert cluster.find_leader(LYRA) is hosts[0]

    run_cluster(run_script, build_settings(worker_count=0))
