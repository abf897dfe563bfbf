"""Every pack that an unpruned campaign names has a site that repairs it."""

import asyncio
from itertools import pairwise

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.control import FenceSite, Prune, ResumeSite
from skyledger.protocol.files import FileKind
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import FURTHER_SITES, LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.site_changes import open_changer, rebuild_site, wait_until_in_service
from tests.simulation.successors import submit_plan
from tests.simulation.test_operations import drain_site
from tests.simulation.test_successors import FAST, list_patch_inputs, run_campaign, start_first_campaign


@pytest.mark.slow
@pytest.mark.parametrize("names", ["ab", "abc"])
def test_writer_repairs_reused_packs_of_a_pruned_campaign(names: str) -> None:
    @simulate_cluster(**FAST)
    async def run_script(cluster: SimulatedCluster) -> None:
        plan = await start_first_campaign(cluster)
        await cluster.publish_release()
        await drain_site(cluster, NORTHMOOR)
        for source, name in pairwise(names):
            await submit_plan(cluster, name, plan, reuse_from=source)
            await cluster.wait_for_acceptance()
            await cluster.publish_release()
        await cluster.operators[NORTHMOOR].commit_action(None, ResumeSite(NORTHMOOR))
        for name in names[:-1]:
            await cluster.operators[LYRA].commit_action(name, Prune())
        await asyncio.sleep(10)
        stores = cluster.list_hosts(NORTHMOOR, Role.STORE)
        packs = [file for file in stores[0].disk.list_intact_files() if file.kind == FileKind.INTERMEDIATE]
        assert {pack.campaign for pack in packs} == {"a"}
        for store in stores:
            store.wipe_disk()
            store.start()
            await asyncio.sleep(10)
            assert [pack for pack in packs if not store.disk.has_intact_copy(pack)] == []

    run_script()


@pytest.mark.slow
@simulate_cluster(**FAST | {"store_count": 3})
async def test_repair_with_a_stopped_store_skips_intermediates_of_other_sites(cluster):
    plan = await start_first_campaign(cluster)
    await cluster.publish_release()
    await drain_site(cluster, NORTHMOOR)
    await submit_plan(cluster, "b", plan, reuse_from="a")
    await cluster.wait_for_acceptance()
    await cluster.publish_release()
    for site in (LYRA, WESTHAVEN):
        cluster.list_hosts(site, Role.STORE)[0].kill()
    await asyncio.sleep(25)
    status = await cluster.operators[LYRA].get_status()
    assert [site.repair_block_count for site in status.sites.values()] == [0, 0, 0]


@pytest.mark.slow
@pytest.mark.parametrize("is_retired", [True, False], ids=["retired", "rebuilt"])
def test_successor_recomputes_the_unpublished_outputs_of_a_lost_site(is_retired: bool) -> None:
    @simulate_cluster(**FAST, shares=(1, 1, 1, 1))
    async def run_script(cluster: SimulatedCluster) -> None:
        plan, site = await start_first_campaign(cluster), FURTHER_SITES[0]
        await cluster.publish_release()
        rows = read_accepted_rows(cluster.monitor.files, cluster.campaign)
        cluster.destroy_site(site)
        await cluster.operators[LYRA].commit_action("a", FenceSite(site))
        await cluster.wait_for_repairs()
        if is_retired:
            await open_changer(cluster, site).retire_site(print)
        else:
            await rebuild_site(cluster, site)
            await wait_until_in_service(cluster, site)
        await cluster.wait_for_repairs()
        lost_jobs = {key for key, row in rows.items() if row["site"] == site}
        assert lost_jobs & list_patch_inputs(plan).keys()
        assert await run_campaign(cluster, "b", plan, reuse_from="a") >= lost_jobs

    run_script()
