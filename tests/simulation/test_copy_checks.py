"""A copy counts only once it is checked: for `status`, for a done job, and for a lone site's acceptance."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.deploy.health import check_sites
from skyledger.protocol.control import DrainSite
from skyledger.protocol.files import FileKind
from skyledger.protocol.records import MoveReason
from skyledger.protocol.store import SEAL_BLOCK
from skyledger.protocol.work import REPORT_WORK
from skyledger.store import scrub
from tests.simulation import hosts
from tests.simulation.scripting import list_move_reasons, simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, Settings
from tests.simulation.test_holdings import SMALL_CLUSTER, delay_calls, publish_campaign, wait_for_status

pytestmark = pytest.mark.slow


def build_two_host_config():
    config = Settings().build_cluster_config()
    config.sites[LYRA] = replace(config.sites[LYRA], stores=("a.invalid:1", "a.invalid:2", "b.invalid:1"))
    return config


def test_restarted_stores_are_reported_and_confirm_nothing_until_they_have_reread_their_files():
    async def read_slowly(*arguments):
        while is_slow:
            await asyncio.sleep(0.5)
        return await read_batch(*arguments)

    @simulate_cluster(store_count=2, shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        nonlocal is_slow
        await publish_campaign(cluster)
        stores, is_slow = cluster.list_hosts(LYRA, Role.STORE), True
        pack = next(file for file in stores[0].disk.list_intact_files() if file.kind == FileKind.INPUT)
        for store in stores:
            store.kill()
        path = stores[0].disk.paths[pack]
        stores[0].disk.flip_bytes(path, len(stores[0].disk.read_file(path)) - 1)
        for store in stores:
            store.start()
        await cluster.operators[NORTHMOOR].commit_action(None, DrainSite(NORTHMOOR))
        await asyncio.sleep(15)
        assert "left to reread" in str(await check_sites(cluster.config, cluster.operators[LYRA].network))
        assert (await cluster.operators[LYRA].get_status()).sites[NORTHMOOR].drain == "draining"
        is_slow = False
        await wait_for_status(cluster, LYRA, lambda status: "short of copies" not in str(status.problems))
        assert stores[0].disk.has_intact_copy(pack)
        await wait_for_status(cluster, LYRA, lambda status: status.sites[NORTHMOOR].drain == "drained")

    is_slow, read_batch = False, scrub._read_batch
    with mock.patch("skyledger.node.store.run_scrub"), mock.patch.object(scrub, "_read_batch", read_slowly):
        run_test()


def test_report_of_a_worker_that_knows_one_host_commits_only_with_copies_on_two():
    def remove_last_store(value):
        if not isinstance(value, ClusterConfig):
            return value
        site = replace(value.sites[LYRA], stores=value.sites[LYRA].stores[:2])
        return replace(value, sites=value.sites | {LYRA: site})

    def run_old_worker(*arguments, **options):
        return run_worker(*map(remove_last_store, arguments), **options)

    @simulate_cluster(shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        await asyncio.sleep(5)  # The first audit ends.
        await cluster.submit_campaign()
        for _ in range(2):  # The second report has the current `store_generation`.
            event = await cluster.wait_for_event(
                lambda event: event.method is REPORT_WORK and event.reply and event.reply.verdicts
            )
            last_store = cluster.list_hosts(LYRA, Role.STORE)[-1]
            assert all(map(last_store.disk.has_intact_copy, event.request.completions[0].packs))

    run_worker = hosts.run_worker
    with (
        mock.patch.object(Settings, "build_cluster_config", return_value=build_two_host_config()),
        mock.patch.object(hosts, "run_worker", run_old_worker),
    ):
        run_test()


def test_copies_on_one_host_are_reported_while_the_other_host_is_full():
    @simulate_cluster(shares=ONLY_LYRA, **SMALL_CLUSTER)
    async def run_test(cluster):
        (disk := cluster.list_hosts(LYRA, Role.STORE)[-1].disk).set_full()
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        await wait_for_status(cluster, LYRA, lambda status: "two copies on one host" in str(status.problems))
        disk.set_full(False)
        await wait_for_status(cluster, LYRA, lambda status: not status.problems)

    with mock.patch.object(Settings, "build_cluster_config", return_value=build_two_host_config()):
        run_test()


@simulate_cluster(shares=(1,), **SMALL_CLUSTER)
async def test_lone_site_recomputes_a_block_whose_packs_are_lost_before_its_seal(cluster):
    delay_calls(cluster, SEAL_BLOCK)
    await cluster.submit_campaign()
    await cluster.wait_for_event(lambda event: event.method is SEAL_BLOCK)
    cluster.lost_sites.append(LYRA)
    cluster.monitor.allowed_moves.add(MoveReason.LOSS)
    for store in cluster.list_hosts(LYRA, Role.STORE):
        for file in store.disk.list_intact_files():
            if file.kind == FileKind.INPUT:
                store.disk.lose_file(file)
    cluster.fabric.refusals.clear()
    await cluster.finish_campaign()
    assert MoveReason.LOSS in list_move_reasons(cluster)
