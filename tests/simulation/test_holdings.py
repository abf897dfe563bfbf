"""Repair, `status`, drains and publication agree on what a site must hold."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.control import Cancel, DrainSite, ResumeSite
from skyledger.protocol.files import FileKind
from skyledger.protocol.sites import OFFER_BLOCK
from skyledger.protocol.storage import SEND_HEARTBEAT, Availability
from skyledger.protocol.store import FETCH_RANGES, PUT_PIECES, READ_RANGES, REPAIR_PIECES
from skyledger.protocol.work import REPORT_WORK
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.repair import Repairer
from skyledger.registry.replica_checks import RepairResult
from tests.simulation import hosts
from tests.simulation.scripting import count_done_jobs, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, WESTHAVEN, Settings
from tests.simulation.test_operations import drain_site

SMALL_CLUSTER = {
    "policy": Policy(),
    "worker_count": 1,
    "exposure_count": 8,
    "pipeline": {"job_seconds": 0.05},
}


async def wait_for_status(cluster, site, predicate):
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while not predicate(await cluster.operators[site].get_status()):
            await asyncio.sleep(0.2)


def shows_repair(status, site):
    prefixes = f"{site} has yet to check and repair", f"{site} cannot repair its copies"
    has_problem = any(prefix in problem for problem in status.problems for prefix in prefixes)
    assert has_problem == bool(status.sites[site].repair_block_count)
    return has_problem


def delay_calls(cluster, *methods):
    cluster.fabric.refusals.append((lambda event: event.method in methods, ErrorCode.OVERLOADED))


def replace_disk(host):
    host.wipe_disk()
    host.start()


async def publish_campaign(cluster):
    await cluster.submit_campaign()
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(store_count=2, shares=ONLY_LYRA, **SMALL_CLUSTER | {"pipeline": {"job_seconds": 0.5}})
async def test_status_shows_the_repair_of_unaccepted_done_jobs(cluster):
    await start_campaign(cluster, 1)
    cluster.isolate_site(LYRA)
    cluster.list_hosts(LYRA, Role.WORKER)[0].kill()
    assert not any(record.seal for record in cluster.campaign.records.values())
    stores = cluster.list_hosts(LYRA, Role.STORE)
    packs = [file for file in stores[0].disk.list_intact_files() if file.kind == FileKind.INPUT]
    delay_calls(cluster, READ_RANGES, REPAIR_PIECES)
    stores[0].kill()
    for pack in packs:
        stores[0].disk.lose_file(pack)
    stores[0].start()
    await asyncio.sleep(7)
    assert shows_repair(await cluster.operators[LYRA].get_status(), LYRA)
    cluster.fabric.refusals.clear()
    await wait_for_status(cluster, LYRA, lambda status: not shows_repair(status, LYRA))
    assert any(map(stores[0].disk.has_intact_copy, packs))


@pytest.mark.slow
@pytest.mark.parametrize("replaced_disk_count", [1, 2])
def test_report_that_follows_a_repair_commits_only_with_all_copies(replaced_disk_count):
    @simulate_cluster(store_count=2, shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        delay_calls(cluster, REPORT_WORK)
        await cluster.submit_campaign()
        await cluster.wait_for_event(lambda event: event.method is REPORT_WORK)
        for host in cluster.list_hosts(LYRA, Role.STORE)[:replaced_disk_count]:
            await asyncio.sleep(2)
            replace_disk(host)
        await asyncio.sleep(3)
        cluster.fabric.refusals.clear()
        event = await cluster.wait_for_event(
            lambda event: event.method is REPORT_WORK and event.reply and event.reply.verdicts
        )
        packs = event.request.completions[0].packs
        assert {cluster.monitor.files.count_intact_copies(pack)[LYRA] for pack in packs} == {2}
        await cluster.wait_for_acceptance()

    run_test()


@pytest.mark.slow
@pytest.mark.parametrize("lost_kinds", [(FileKind.PUBLISHED,), (FileKind.DOCUMENT,)])
def test_drain_and_status_wait_for_a_repair_that_starts_with_a_new_leader(lost_kinds):
    @simulate_cluster(**SMALL_CLUSTER)
    async def run_test(cluster):
        def is_drained(status):
            return status.sites[NORTHMOOR].drain == "drained"

        await publish_campaign(cluster)
        operator = cluster.operators[NORTHMOOR]
        await operator.commit_action(None, DrainSite(NORTHMOOR), "")
        await wait_for_status(cluster, NORTHMOOR, is_drained)
        await operator.commit_action(None, ResumeSite(NORTHMOOR), "")
        delay_calls(cluster, FETCH_RANGES)
        for host in cluster.list_hosts(WESTHAVEN):
            host.kill()
            for file in host.disk.list_intact_files() if host.role == Role.STORE else ():
                if file.kind in lost_kinds:
                    host.disk.lose_file(file)
            host.start()
        await asyncio.sleep(5)
        await operator.commit_action(None, DrainSite(NORTHMOOR), "")
        await asyncio.sleep(2)
        status = await operator.get_status()
        assert not is_drained(status) and shows_repair(status, WESTHAVEN)
        cluster.fabric.refusals.clear()
        await wait_for_status(cluster, NORTHMOOR, is_drained)

    run_test()


@pytest.mark.slow
@simulate_cluster(**SMALL_CLUSTER)
async def test_holder_without_receipts_fetches_its_replicas(cluster):
    await publish_campaign(cluster)
    site = cluster.campaign.records[0].holders[1]
    groups = [host.node.registry_group for host in cluster.list_hosts(site, Role.REGISTRY)]
    await cluster.wait_until(lambda: len({group.applied_index for group in groups}) == 1, "no replica lags")
    for host in cluster.list_hosts(site, Role.REGISTRY):  # The invariants forbid a rollback of the disks.
        host.node.registry.latest_campaign.state.receipts.clear()
        host.node.registry.latest_campaign._undeclared_blocks.clear()
    cluster.wipe_stores(site)
    await cluster.wait_for_repairs()


@pytest.mark.slow
@pytest.mark.parametrize("kind", [FileKind.DOCUMENT, FileKind.PUBLISHED])
def test_file_deleted_from_site_storage_just_after_publication_is_restored(kind):
    @simulate_cluster(storage_sites=(LYRA,), shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        await publish_campaign(cluster)
        await asyncio.sleep(1)
        disk = cluster.filesystems[LYRA].disk
        disk.lose_file(file := next(file for file in disk.list_intact_files() if file.kind == kind))
        await cluster.wait_until(lambda: disk.has_intact_copy(file), "the file is restored")

    names = (
        f"skyledger.store.{name}_INTERVAL_S"
        for name in ("cleanup.LISTING", "cleanup.SWEEP", "scrub.SITE_PASS")
    )
    with mock.patch.dict("tests.simulation.settings.SMALL_CONSTANTS", dict.fromkeys(names, 20.0)):
        run_test()


@pytest.mark.slow
@pytest.mark.parametrize("kind", [FileKind.DOCUMENT, FileKind.MANIFEST, FileKind.PUBLISHED])
def test_file_deleted_from_site_storage_is_restored_once_a_read_has_missed_it(kind):
    @simulate_cluster(storage_sites=(LYRA,), shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        await publish_campaign(cluster)
        await asyncio.sleep(3)
        files = cluster.monitor.ledger.list_release_files(cluster.campaign)
        (disk := cluster.filesystems[LYRA].disk).lose_file(
            file := next(each for each in files if each.kind == kind)
        )
        await cluster.operators[LYRA].stores.read_ranges([(file, 0, 1)], sites=(WESTHAVEN, NORTHMOOR))
        await cluster.wait_until(lambda: disk.has_intact_copy(file), "the file is restored")

    with mock.patch.object(Auditor, "_check_site_storage", return_value=None):
        run_test()


@pytest.mark.slow
@simulate_cluster(**SMALL_CLUSTER)
async def test_ledger_lists_the_replicas_that_publication_has_made(cluster):
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    cluster.isolate_site(NORTHMOOR)
    await asyncio.sleep(3)
    await cluster.publish_release()
    assert all({LYRA, WESTHAVEN} <= set(record.holders) for record in cluster.campaign.records.values())
    assert (await cluster.operators[LYRA].get_status()).underreplicated_block_count == 0


@pytest.mark.slow
@pytest.mark.parametrize("old_roles", [(Role.REGISTRY, Role.STORE), (Role.STORE,)])
def test_added_stores_revoke_no_done_job_while_nodes_have_the_old_list(old_roles):
    old_nodes = [f"{LYRA}-store-0", f"{LYRA}-store-1"]
    old_nodes += [f"{LYRA}-registry-{index}" for index in range(3) if Role.REGISTRY in old_roles]

    def patch_entry_point(run_node):
        def run_with_old_list(name, config, *arguments):
            if name in old_nodes:
                site = replace(config.sites[LYRA], stores=config.sites[LYRA].stores[:2])
                config = replace(config, sites=config.sites | {LYRA: site})
            return run_node(name, config, *arguments)

        return mock.patch.object(hosts, run_node.__name__, run_with_old_list)

    @simulate_cluster(store_count=4, shares=ONLY_LYRA, policy=Policy(), worker_count=4)
    async def run_test(cluster):
        await start_campaign(cluster, 1)
        delay_calls(cluster, OFFER_BLOCK)  # No block is accepted.
        for is_full in (True, False):  # Workers then try the added stores.
            for name in old_nodes[:2]:
                cluster.hosts[name].disk.set_full(is_full)
            await asyncio.sleep(3)
        cluster.hosts[old_nodes[0]].kill()  # Starts an audit.
        cluster.hosts[old_nodes[0]].start()
        await asyncio.sleep(5)
        status = await cluster.operators[LYRA].get_status()
        assert count_done_jobs(cluster) and status.sites[LYRA].refused_job_count == 0
        assert "addresses in sites.lyra.stores" in str(status.problems)
        cluster.fabric.refusals.clear()
        while old_nodes:
            (host := cluster.hosts[old_nodes.pop()]).kill()
            host.start()
        await cluster.finish_campaign()
        await wait_for_status(cluster, LYRA, lambda status: not status.problems)

    with patch_entry_point(hosts.run_store), patch_entry_point(hosts.run_registry):
        run_test()


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, **SMALL_CLUSTER)
async def test_copies_on_a_store_that_the_leader_no_longer_hears_are_replaced(cluster):
    await publish_campaign(cluster)
    host = max(cluster.list_hosts(LYRA, Role.STORE), key=lambda host: len(host.disk.list_intact_files()))
    cluster.fabric.refusals.append(
        (lambda event: event.method is SEND_HEARTBEAT and event.source == host.name, ErrorCode.UNREACHABLE)
    )
    await asyncio.sleep(8)
    host.destroy()
    await cluster.wait_for_repairs()


@pytest.mark.slow
def test_copies_that_a_worker_had_to_put_on_one_host_are_repaired():
    config = Settings().build_cluster_config()
    config.sites[LYRA] = replace(config.sites[LYRA], stores=("a.invalid:1", "a.invalid:2", "b.invalid:1"))

    @simulate_cluster(shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        def is_refused(event):
            return event.method is PUT_PIECES and "worker" in event.source and event.target == last_store.name

        first_store, _, last_store = cluster.list_hosts(LYRA, Role.STORE)
        cluster.fabric.refusals.append((is_refused, ErrorCode.UNREACHABLE))
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        packs = [file for file in first_store.disk.list_intact_files() if file.kind == FileKind.INPUT]
        assert packs
        await cluster.wait_until(
            lambda: all(map(last_store.disk.has_intact_copy, packs)), "both hosts have them"
        )
        await wait_for_status(cluster, LYRA, lambda status: not status.problems)

    with mock.patch.object(Settings, "build_cluster_config", return_value=config):
        run_test()


@pytest.mark.slow
@pytest.mark.parametrize("has_old_stores", [False, True])
def test_report_of_a_worker_with_lower_pack_copies_commits_only_with_all_copies(has_old_stores):
    old_roles = {"worker", "store"} if has_old_stores else {"worker"}

    def patch_entry_point(role):
        run_node = getattr(hosts, f"run_{role}")

        def lower_pack_copies(value):
            if role not in old_roles or not isinstance(value, ClusterConfig):
                return value
            return replace(value, sites=value.sites | {LYRA: replace(value.sites[LYRA], pack_copies=2)})

        def run_with_old_config(*arguments, **options):
            return run_node(*map(lower_pack_copies, arguments), **options)

        return mock.patch.object(hosts, f"run_{role}", run_with_old_config)

    @simulate_cluster(store_count=5, shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        def count_copies(event):
            packs = event.request.completions[0].packs
            return {cluster.monitor.files.count_intact_copies(pack)[LYRA] for pack in packs}

        await cluster.submit_campaign()
        if has_old_stores:
            await asyncio.sleep(5)
            assert count_done_jobs(cluster) == 0
            old_roles.remove("store")
            for host in cluster.list_hosts(LYRA, Role.STORE):
                host.kill()
                host.start()
        for _ in range(2):  # The second report has the current `store_generation`.
            event = await cluster.wait_for_event(
                lambda event: event.method is REPORT_WORK and event.reply and event.reply.verdicts
            )
            assert min(count_copies(event)) >= 3
        await cluster.wait_for_acceptance()

    with patch_entry_point("worker"), patch_entry_point("store"):
        run_test()


@pytest.mark.slow
@pytest.mark.parametrize("kind", [FileKind.DOCUMENT, FileKind.PUBLISHED])
def test_drain_restores_files_deleted_from_the_storage_of_another_site(kind):
    @simulate_cluster(storage_sites=(LYRA,), shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        await publish_campaign(cluster)
        await asyncio.sleep(3)
        disk = cluster.filesystems[LYRA].disk
        file = next(file for file in disk.list_intact_files() if file.kind == kind)
        copy_counts = cluster.monitor.files.count_intact_copies(file)
        disk.lose_file(file)
        await drain_site(cluster, NORTHMOOR if copy_counts[NORTHMOOR] else WESTHAVEN)
        assert disk.has_intact_copy(file)

    with mock.patch.object(Auditor, "_check_site_storage", return_value=None):
        run_test()


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, **SMALL_CLUSTER)
async def test_drain_ignores_intermediates_that_another_site_cannot_repair(cluster):
    await publish_campaign(cluster)
    stores = cluster.list_hosts(LYRA, Role.STORE)
    with mock.patch.object(
        Repairer, "_repair_sealed_files", return_value=RepairResult(Availability.DEGRADED)
    ):
        stores[0].kill()
        stores[0].start()
        await wait_for_status(cluster, LYRA, lambda status: "cannot repair" in str(status.problems))
        await drain_site(cluster, cluster.campaign.records[0].holders[1])


@pytest.mark.slow
@simulate_cluster(**SMALL_CLUSTER | {"worker_count": 0})
async def test_lost_plan_of_a_cancelled_campaign_is_no_problem_and_prevents_no_drain(cluster):
    def has_loss(status):
        return "gone from every site" in str(status.problems)

    await cluster.submit_campaign()
    await asyncio.sleep(3)
    for host in cluster.list_hosts(role=Role.STORE):
        host.kill()
        for file in host.disk.list_intact_files():
            host.disk.lose_file(file)
        host.start()
    await wait_for_status(cluster, LYRA, has_loss)
    await cluster.operators[LYRA].commit_action(None, Cancel(), "")
    await asyncio.sleep(5)
    assert not has_loss(await cluster.operators[LYRA].get_status())
    await cluster.operators[LYRA].commit_action(None, DrainSite(LYRA), "")
    await wait_for_status(cluster, LYRA, lambda status: status.sites[LYRA].drain == "drained")
