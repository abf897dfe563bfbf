"""R22: a command gives up a site only on evidence that it has stopped, and that others have its files."""

import asyncio
import contextlib
from unittest import mock

import pytest

from skyledger.client.sites import SiteChanger, wait_until_drained
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.control import DrainSite, FenceSite
from skyledger.protocol.deployment import DESCRIBE_NODE, GET_FORMATION_REPORT
from skyledger.protocol.files import FileKind
from skyledger.protocol.store import FETCH_RANGES
from skyledger.registry.leader.auditing import Auditor
from skyledger.system.errors import InputError, SkyledgerError
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import FURTHER_SITES, LYRA, NORTHMOOR, WESTHAVEN
from tests.simulation.site_changes import open_changer, rebuild_site, set_incarnation, wait_until_in_service
from tests.simulation.test_holdings import SMALL_CLUSTER, delay_calls, publish_campaign
from tests.simulation.test_site_changes import FOUR_SHARES

EASTGATE = FURTHER_SITES[0]
COMMAND_TIMEOUT_S = 45.0

pytestmark = pytest.mark.slow


def count_other_holders(cluster):
    """Return, by release file of Eastgate, the number of other sites that have an intact copy."""
    files = cluster.monitor.ledger.list_release_files(cluster.campaign)
    copies = {file: +cluster.monitor.files.count_intact_copies(file) for file in files}
    return {file: len(sites) - 1 for file, sites in copies.items() if EASTGATE in sites}


def delete_outputs(cluster, site):
    """Delete the published outputs that `site` shares with Eastgate, without its knowledge."""
    disks = [cluster.filesystems.get(site, host).disk for host in cluster.list_hosts(site, Role.STORE)]
    for file in count_other_holders(cluster):
        for disk in disks:
            if file.kind == FileKind.PUBLISHED and disk.has_intact_copy(file):
                disk.lose_file(file)


async def purge_storage(cluster, site):
    delete_outputs(cluster, site)


async def replace_disks(cluster, site):
    """The site's checks neither fail nor finish, as behind a slow link."""

    async def repair_slowly(*arguments):
        while cluster.fabric.refusals:
            await asyncio.sleep(0.5)
        return await repair_block(*arguments)

    repairer = cluster.find_leader(site).node._registry_server._services.campaigns.repairer
    repair_block, repairer.repair_block = repairer.repair_block, repair_slowly
    cluster.wipe_stores(site)
    await asyncio.sleep(4)


async def stop_site_and_lose_files(cluster, site):
    for host in cluster.list_hosts(site):
        host.kill()
    delete_outputs(cluster, site)


async def drain_eastgate(cluster):
    await cluster.operators[EASTGATE].commit_action(None, DrainSite(EASTGATE))
    await wait_until_drained(cluster.operators[EASTGATE], print)


async def fence_eastgate(cluster):
    await cluster.operators[LYRA].commit_action(None, FenceSite(EASTGATE))
    await cluster.wait_until(lambda: min(count_other_holders(cluster).values()) >= 2, "others have copies")
    await asyncio.sleep(7)  # The ledger then lists them.


async def stop_eastgate(cluster):
    for host in cluster.list_hosts(EASTGATE):
        host.kill()


@pytest.mark.parametrize("lose_files", [purge_storage, replace_disks, stop_site_and_lose_files])
@pytest.mark.parametrize("prepare_site", [stop_eastgate, fence_eastgate, drain_eastgate])
def test_site_is_given_up_only_while_other_sites_have_its_files(prepare_site, lose_files):
    """Another holder loses files, and cannot fetch them. Eastgate's disks could then be deleted."""
    is_rebuild = prepare_site is stop_eastgate
    replica_count = 1 if is_rebuild else 2
    storage_sites = (WESTHAVEN, NORTHMOOR) if lose_files is purge_storage else ()

    async def change_site(cluster):
        changer = SiteChanger(cluster.operators[LYRA], EASTGATE)
        with contextlib.suppress(SkyledgerError, TimeoutError):
            async with asyncio.timeout(COMMAND_TIMEOUT_S):
                return await (changer.rebuild_site() if is_rebuild else changer.retire_site())

    @simulate_cluster(shares=FOUR_SHARES, storage_sites=storage_sites, **SMALL_CLUSTER)
    async def run_test(cluster):
        await publish_campaign(cluster)
        await prepare_site(cluster)
        records = cluster.campaign.records.values()
        shared_holders = [
            record.holders
            for record in records
            if EASTGATE in record.holders
            and record.seal.published_bytes
            and len(record.holders) == replica_count + 1
        ]
        site = max((WESTHAVEN, NORTHMOOR), key=lambda site: sum(site in each for each in shared_holders))
        delay_calls(cluster, FETCH_RANGES)
        await lose_files(cluster, site)
        assert min(count_other_holders(cluster).values()) < replica_count
        assert await change_site(cluster) is None

        cluster.fabric.refusals.clear()
        for host in cluster.list_hosts():
            if not host.process:
                host.start()
        await cluster.wait_until(
            lambda: min(count_other_holders(cluster).values()) >= replica_count, "the files are restored"
        )
        await asyncio.sleep(7)
        await stop_eastgate(cluster)
        assert await change_site(cluster)

    # The commands, and not a periodic check, must find the losses. `status` may not know them.
    with (
        mock.patch.object(Auditor, "_check_site_storage", return_value=None),
        mock.patch("tests.simulation.invariants.replicas.ReplicaChecker.check_status"),
    ):
        run_test()


@pytest.mark.parametrize("stopped_count", [2, 3])
def test_command_for_a_later_incarnation_is_no_repetition_without_its_registry(stopped_count):
    @simulate_cluster(shares=FOUR_SHARES, worker_count=0)
    async def run_test(cluster):
        await cluster.wait_for_repairs()
        cluster.destroy_site(EASTGATE)
        await rebuild_site(cluster, EASTGATE)
        await wait_until_in_service(cluster, EASTGATE)
        changer = open_changer(cluster, EASTGATE)
        assert await changer.add_site() == (1, False)
        for host in cluster.list_hosts(EASTGATE, Role.REGISTRY)[:stopped_count]:
            host.kill()
        with pytest.raises(InputError, match="is a member already"):
            await changer.add_site()
        if stopped_count == 2:
            with pytest.raises(InputError, match="still runs as incarnation 1 on eastgate-registry-2"):
                await changer.rebuild_site()

    run_test()


@simulate_cluster(worker_count=0)
async def test_site_that_only_other_sites_hear_is_not_rebuilt(cluster):
    await cluster.wait_for_repairs()
    cluster.fabric.refusals.append(
        (lambda event: event.method is GET_FORMATION_REPORT, ErrorCode.UNREACHABLE)
    )
    with pytest.raises(InputError, match="still runs as incarnation 0 and reports to"):
        await open_changer(cluster, NORTHMOOR).rebuild_site()


@simulate_cluster(shares=FOUR_SHARES, pipeline={"job_seconds": 5.0})
async def test_silent_founding_site_cannot_be_added(cluster):
    await start_campaign(cluster, 1)
    assert not any(EASTGATE in record.holders for record in cluster.campaign.records.values())
    cluster.isolate_site(EASTGATE)
    with pytest.raises(InputError, match="is a member already, because"):
        await open_changer(cluster, EASTGATE).add_site()


@simulate_cluster(shares=FOUR_SHARES, worker_count=0)
async def test_new_sites_own_operator_names_the_nodes_that_refuse_it(cluster):
    cluster.destroy_site(EASTGATE)
    set_incarnation(cluster.config, EASTGATE, 1)
    cluster.fabric.refusals.append((lambda event: event.method is DESCRIBE_NODE, ErrorCode.UNREACHABLE))
    with pytest.raises(InputError, match="another cluster file, such as lyra-"):
        await SiteChanger(cluster.operators[EASTGATE], EASTGATE).add_site()
    assert await open_changer(cluster, EASTGATE).add_site() == (1, True)


@simulate_cluster(shares=FOUR_SHARES, worker_count=0)
async def test_document_that_is_gone_from_every_site_prevents_no_drain(cluster):
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    for host in cluster.list_hosts(role=Role.STORE):
        if host.disk.has_intact_copy(plan := cluster.campaign.spec.plan):
            host.disk.lose_file(plan)
    await cluster.operators[EASTGATE].commit_action(None, DrainSite(EASTGATE))
    await asyncio.sleep(20)
    status = await cluster.operators[LYRA].get_status()
    assert "gone from every site" in str(status.problems)
    assert "documents" not in str(status.sites[EASTGATE].drain_blockers)


@simulate_cluster(**SMALL_CLUSTER)
async def test_lost_site_is_rebuilt_by_its_own_operator(cluster):
    await publish_campaign(cluster)
    cluster.destroy_site(NORTHMOOR)
    assert await SiteChanger(cluster.operators[NORTHMOOR], NORTHMOOR).rebuild_site() == (1, True)
