"""R25: sites are rebuilt, added and retired during a campaign."""

import asyncio
from unittest import mock

import pytest

from skyledger.client.sites import SiteChanger
from skyledger.config.cluster import Role
from skyledger.deploy.health import check_sites
from skyledger.node import formation
from skyledger.node.registry import LEDGER_GROUP
from skyledger.protocol.control import FenceSite, RebuildSite
from skyledger.protocol.ledger import ChangeSite, FormSite
from skyledger.raft.driver import Driver
from skyledger.system.errors import InputError, find_first_error
from tests.simulation.cluster import CAMPAIGN
from tests.simulation.hosts import Host
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import FURTHER_SITES, LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.site_changes import (
    open_changer,
    rebuild_site,
    set_incarnation,
    start_incarnation,
    wait_until_in_service,
)
from tests.simulation.suspensions import Backup

EASTGATE = FURTHER_SITES[0]
FOUR_SHARES = (1, 1, 1, 1)

pytestmark = pytest.mark.slow


def count_commands(cluster, command_type) -> int:
    decisions = cluster.monitor.ledger.decisions
    return sum(isinstance(item.command, command_type) and not result.refusal for item, result in decisions)


def record_exits(site: str, errors: dict[str, str]):
    """Let the nodes of `site` exit, which otherwise fails a simulation."""
    report_exit = Host._report_exit

    def record_exit(host, process, task):
        if host.site != site or process.is_killed:
            return report_exit(host, process, task)
        errors[host.name] = str(find_first_error(task.exception()))
        return host.kill()

    return mock.patch.object(Host, "_report_exit", record_exit)


@pytest.mark.parametrize("storage_sites", [(), (NORTHMOOR,)])
def test_release_survives_a_loss_a_rebuild_and_another_loss(storage_sites):
    @simulate_cluster(pipeline={"job_seconds": 1.0}, storage_sites=storage_sites)
    async def run_script(cluster):
        await start_campaign(cluster, 30)
        cluster.destroy_site(NORTHMOOR)
        await rebuild_site(cluster, NORTHMOOR)
        await wait_until_in_service(cluster, NORTHMOOR)
        await cluster.finish_campaign()
        cluster.destroy_site(LYRA)
        await cluster.wait_for_repairs()
        await rebuild_site(cluster, LYRA)
        await wait_until_in_service(cluster, LYRA)
        await cluster.submit_campaign("dr2")
        await cluster.finish_campaign()

    run_script()


@pytest.mark.parametrize(("site", "has_formed"), [(NORTHMOOR, False), (NORTHMOOR, True), (EASTGATE, True)])
def test_old_machines_return_and_change_nothing(site, has_formed):
    """They have their old cluster file, and come back before or after the new machines have run."""

    @simulate_cluster(shares=FOUR_SHARES, pipeline={"job_seconds": 2.0})
    async def run_script(cluster):
        await start_campaign(cluster, 30)
        hosts, names = cluster.list_hosts(site), cluster.config.list_nodes(site, Role.REGISTRY)
        for host in hosts:
            host.lose_power()
        old_disks, old_checker = (
            {host: host.disk.copy() for host in hosts},
            cluster.monitor.registry_groups[site],
        )
        cluster.destroy_site(site)
        await cluster.wait_until(lambda: site in cluster.monitor.control.modes.silent, "it is fenced")
        assert await open_changer(cluster, site).rebuild_site() == (1, True)
        if has_formed:
            start_incarnation(cluster, site, 1)
            await wait_until_in_service(cluster, site)
            cluster.destroy_site(site)
            await asyncio.sleep(3)

        decision_count = len(cluster.monitor.ledger.decisions)
        start_incarnation(cluster, site, 0, old_disks)
        cluster.monitor.registry_groups[site] = old_checker
        with record_exits(site, errors := {}):
            await cluster.wait_until(lambda: errors.keys() >= set(names), "the old nodes exit")
        assert all("was replaced by incarnation" in errors[name] for name in names)
        decisions = cluster.monitor.ledger.decisions[decision_count:]
        assert all(result.refusal for proposal, result in decisions if proposal.site == site)
        cluster.destroy_site(site)
        await cluster.finish_campaign()

    run_script()


@simulate_cluster(pipeline={"job_seconds": 1.0})
async def test_rebuild_is_refused_while_the_site_runs_and_is_repeatable(cluster):
    await start_campaign(cluster)
    changer = open_changer(cluster, NORTHMOOR)
    with pytest.raises(InputError, match="still runs as incarnation 0"):
        await changer.rebuild_site()
    cluster.destroy_site(NORTHMOOR)
    await cluster.operators[LYRA].commit_action(CAMPAIGN, FenceSite(NORTHMOOR))
    assert await SiteChanger(cluster.operators[LYRA], NORTHMOOR, is_dry_run=True).rebuild_site() == (1, True)
    assert not count_commands(cluster, ChangeSite)
    assert await changer.rebuild_site() == (1, True)
    assert await changer.rebuild_site() == (1, False)
    start_incarnation(cluster, NORTHMOOR, 1)
    await wait_until_in_service(cluster, NORTHMOOR)
    assert await changer.rebuild_site() == (1, False)
    await cluster.finish_campaign()
    assert count_commands(cluster, ChangeSite) == 1


@simulate_cluster(shares=FOUR_SHARES)
async def test_incarnation_forms_once_through_power_losses(cluster):
    await cluster.wait_for_repairs()
    cluster.destroy_site(EASTGATE)
    hosts = cluster.list_hosts(EASTGATE, Role.REGISTRY)
    await rebuild_site(cluster, EASTGATE)
    for step in range(1, 13):
        await asyncio.sleep(0.11 * step)
        hosts[step % 3].lose_power()
        hosts[step % 3].start()
    await wait_until_in_service(cluster, EASTGATE)
    for host in hosts:
        host.wipe_disk()
    commit_count = count_commands(cluster, FormSite)
    with mock.patch.object(formation, "logger") as logger:
        for host in hosts:
            host.start()
        await asyncio.sleep(10)
    assert "has formed on other directories" in str(logger.info.call_args_list[-1])
    assert not any(host.node for host in hosts) and count_commands(cluster, FormSite) == commit_count
    cluster.destroy_site(EASTGATE)
    await rebuild_site(cluster, EASTGATE)
    await wait_until_in_service(cluster, EASTGATE)
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    assert cluster.monitor.control.modes.get_record(EASTGATE).incarnation == 2


@simulate_cluster(pipeline={"job_seconds": 2.0})
async def test_surviving_worker_joins_the_rebuilt_site(cluster):
    await start_campaign(cluster)
    workers = [cluster.hosts.pop(host.name) for host in cluster.list_hosts(NORTHMOOR, Role.WORKER)]
    cluster.destroy_site(NORTHMOOR)
    await rebuild_site(cluster, NORTHMOOR)
    await cluster.wait_until(
        lambda: all(host.network.validator.hello.site_incarnation == 1 for host in workers), "workers join"
    )
    await cluster.finish_campaign()


@simulate_cluster(shares=FOUR_SHARES, pipeline={"job_seconds": 3.0}, exposure_count=96)
async def test_added_site_takes_work_and_retires_without_a_short_block(cluster):
    cluster.destroy_site(EASTGATE)
    set_incarnation(cluster.config, EASTGATE, 1)
    await start_campaign(cluster)
    assert (await cluster.operators[LYRA].get_status()).sites[EASTGATE].membership == "absent"
    assert all(record.owner != EASTGATE for record in cluster.campaign.records.values())
    start_incarnation(cluster, EASTGATE, 1)
    await asyncio.sleep(3)
    assert not any(host.node for host in cluster.list_hosts(EASTGATE, Role.REGISTRY))
    assert await open_changer(cluster, EASTGATE).add_site() == (1, True)
    await cluster.wait_until(
        lambda: any(record.owner == EASTGATE and record.seal for record in cluster.campaign.records.values()),
        "it has an accepted block",
    )
    with pytest.raises(InputError, match="is in service"):
        await open_changer(cluster, EASTGATE).retire_site()
    with record_exits(EASTGATE, errors := {}):
        async with asyncio.timeout(60):
            assert await SiteChanger(cluster.operators[EASTGATE], EASTGATE).retire_site(print) == (1, True)
        await cluster.wait_until(lambda: len(errors) == 3, "its registry nodes exit")
    assert all("was retired" in error for error in errors.values()), errors
    cluster.destroy_site(EASTGATE)
    cluster.destroy_site(WESTHAVEN)
    await cluster.finish_campaign()
    assert await open_changer(cluster, EASTGATE).retire_site() == (1, False)
    assert (await cluster.operators[LYRA].get_status()).sites[EASTGATE].membership == "retired"


@simulate_cluster(shares=FOUR_SHARES)
async def test_counts_keep_a_lost_site_that_is_retired_and_leaves_the_cluster_file(cluster):
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    cluster.destroy_site(EASTGATE)
    with pytest.raises(InputError, match="can only be rebuilt"):
        await open_changer(cluster, NORTHMOOR).retire_site(print)
    await cluster.operators[LYRA].commit_action(CAMPAIGN, FenceSite(EASTGATE))
    await open_changer(cluster, EASTGATE).retire_site(print)
    for host in cluster.list_hosts():
        host.kill()
    del cluster.config.sites[EASTGATE]
    for host in cluster.list_hosts():
        host.start()
    await asyncio.sleep(10)
    status = await cluster.operators[LYRA].get_status()
    assert status.sites[EASTGATE].accepted_job_count and not status.problems
    assert not await check_sites(cluster.config, cluster.operators[LYRA].network)
    assert status.accepted_job_count == status.total_job_count == sum(cluster.plan.graph.job_counts)


@simulate_cluster(shares=(1, 0))
async def test_site_that_joins_a_lone_one_copies_its_blocks(cluster):
    cluster.destroy_site(WESTHAVEN)
    set_incarnation(cluster.config, WESTHAVEN, 1)
    cluster.monitor.files.site_count = 1
    with (
        mock.patch("skyledger.client.operator.REQUIRED_SITE_COUNT", 1),
        mock.patch("skyledger.registry.leader.publishing.REQUIRED_SITE_COUNT", 1),
    ):
        await cluster.submit_campaign()
    await cluster.finish_campaign()
    with pytest.raises(InputError, match="restore it from a backup"):
        await SiteChanger(cluster.operators[LYRA], LYRA)._commit_change(RebuildSite(LYRA, 1))
    start_incarnation(cluster, WESTHAVEN, (await open_changer(cluster, WESTHAVEN).add_site()).incarnation)
    cluster.monitor.files.site_count = 2
    await cluster.wait_for_repairs()
    await cluster.wait_until(
        lambda: all(len(record.holders) == 2 for record in cluster.campaign.records.values()), "both hold all"
    )


@pytest.mark.parametrize(("site", "keeps_entry"), [(NORTHMOOR, False), (NORTHMOOR, True), (EASTGATE, False)])
def test_site_exits_and_can_be_rebuilt_after_the_ledger_has_lost_its_formation(site, keeps_entry):
    """With `keeps_entry`, the ledger's backup is from between `site rebuild` and the site's first start."""

    @simulate_cluster(shares=FOUR_SHARES)
    async def run_script(cluster):
        await cluster.wait_for_repairs()
        cluster.destroy_site(site)
        backup = Backup(cluster)
        await open_changer(cluster, site).rebuild_site()
        backup = Backup(cluster) if keeps_entry else backup
        start_incarnation(cluster, site, 1)
        await wait_until_in_service(cluster, site)
        checker, registries = cluster.monitor.registry_groups[site], cluster.list_hosts(site, Role.REGISTRY)
        for host in registries:
            host.kill(reboot=True)
            if site == NORTHMOOR:  # A replica with the undone entries would exit by R12.9.
                host.disk.remove_directory(LEDGER_GROUP)
                host.disk.sync_directory("")
        later_disks = {host: host.disk.copy() for host in cluster.list_hosts(site)}
        cluster.destroy_site(site)
        await backup.restore_cluster([])
        await asyncio.sleep(5)

        start_incarnation(cluster, site, 1, later_disks)
        cluster.monitor.registry_groups[site] = checker
        # The site's copy of the ledger is from the undone history, which the checker has forgotten.
        with record_exits(site, errors := {}), mock.patch.object(cluster.monitor.registry, "check_entry"):
            await cluster.wait_until(lambda: len(errors) == len(registries), "the nodes exit")
        assert all(f"run `skyledger site rebuild {site}`" in error for error in errors.values()), errors
        cluster.destroy_site(site)
        if site == NORTHMOOR and not keeps_entry:
            problems = (await cluster.operators[LYRA].get_status()).problems
            assert sum(f"the ledger lacks incarnation 1 of {site}" in text for text in problems) == 1

        result = await open_changer(cluster, site).rebuild_site()
        assert result == ((1, False) if keeps_entry else (2, True))
        start_incarnation(cluster, site, result.incarnation)
        await wait_until_in_service(cluster, site)
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        assert any(record.owner == site for record in cluster.campaign.records.values())

    run_script()


@simulate_cluster(worker_count=0)
async def test_old_voters_exit_although_raft_messages_go_to_the_new_addresses(cluster):
    await cluster.wait_for_repairs()
    for host in (hosts := cluster.list_hosts(NORTHMOOR, Role.REGISTRY)):
        host.lose_power()
    await open_changer(cluster, NORTHMOOR).rebuild_site()
    with record_exits(NORTHMOOR, errors := {}), mock.patch.object(Driver, "_receive_message"):
        for host in hosts:
            host.start()
        await asyncio.sleep(40)
    assert [("was replaced by incarnation 1" in error) for error in errors.values()] == [True] * len(hosts)


@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_rebuild_is_refused_if_the_other_holder_has_lost_its_copies(cluster):
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    for host in (hosts := cluster.list_hosts(NORTHMOOR)):
        host.kill()
    cluster.wipe_stores(LYRA)
    await asyncio.sleep(20)
    records = cluster.campaign.records.values()
    count = sum(NORTHMOOR in record.holders and WESTHAVEN not in record.holders for record in records)
    changer = SiteChanger(cluster.operators[LYRA], NORTHMOOR, is_dry_run=True)
    with pytest.raises(InputError, match=f"--confirm-lost-blocks {count}$"):
        await changer.rebuild_site()
    assert await changer.rebuild_site(count) == (1, True)
    for host in hosts:
        host.start()
    await cluster.wait_for_repairs()
