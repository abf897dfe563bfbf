"""R16: a fault of a site's storage is a named problem, and costs time but no result."""

import asyncio
import contextlib
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.blobs.filesystem import TEMPORARY_LIFETIME_S
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.node.store import run_store
from skyledger.protocol.files import FileKind, describe_document
from skyledger.protocol.records import MoveReason
from skyledger.protocol.storage import Availability
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.store.client import StoreClient
from skyledger.store.site_inventory import SiteInventory
from skyledger.system.buffers import SplitBuffer
from skyledger.system.errors import NodeRefusedError, unwrap_exception_groups
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster, run_cluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import START_TIMESTAMP
from tests.simulation.mount import LOOKUP_CACHE_S
from tests.simulation.scripting import count_done_jobs, list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, ONLY_LYRA, SITES, WESTHAVEN, Settings
from tests.simulation.test_stalls import SHORT_JOBS, finish_without_problems, wait_for_problem
from tests.store.harness import LOCAL, make_file

AT_LYRA = {"storage_sites": (LYRA,), "pipeline": SHORT_JOBS}


@contextlib.contextmanager
def inject_fault(cluster: SimulatedCluster, fault: str):
    filesystem = cluster.filesystems[LYRA]
    hosts = [host for host in cluster.list_hosts(LYRA) if host.role != Role.REGISTRY]
    with contextlib.ExitStack() as stack:
        match fault:
            case "down":
                filesystem.failure_probabilities.append(1.0)
                stack.callback(filesystem.failure_probabilities.clear)
            case "unmounted":
                filesystem.unmount_counts.update(host.name for host in hosts)
                stack.callback(filesystem.unmount_counts.clear)
                for host in hosts:  # Only the registry then knows that the storage was ever used.
                    host.wipe_disk()
                    host.start()
            case "full":
                filesystem.disk.set_full()
                stack.callback(filesystem.disk.set_full, False)
            case "hung":
                for host in hosts:
                    stack.enter_context(host.hang_disk())
        yield


@pytest.mark.slow
@pytest.mark.parametrize(
    ("fault", "expected_problem"),
    [
        ("down", "file:///lyra is unavailable: Input/output error"),
        ("unmounted", "file:///lyra is unavailable: simulated/lyra/marker is missing"),
        ("full", "file:///lyra is not writable: No space left on device"),
        ("hung", "file:///lyra hangs"),
    ],
)
def test_outage_is_a_problem_and_voids_no_job(fault: str, expected_problem: str) -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster, 16)
        with inject_fault(cluster, fault):
            assert (done_job_count := count_done_jobs(cluster, LYRA))
            await wait_for_problem(cluster, expected_problem, site=WESTHAVEN)
            await asyncio.sleep(60 if fault == "down" else 12)
            assert count_done_jobs(cluster, LYRA) >= done_job_count
        await cluster.finish_campaign()
        assert set(list_move_reasons(cluster)) <= {MoveReason.REBALANCE}
        await asyncio.sleep(5)
        await finish_without_problems(cluster)

    policy = Policy(fence_after_s=3600)
    run_cluster(run_script, Settings(storage_sites=(LYRA,), policy=policy, liveness_timeout_s=60.0))


@pytest.mark.slow
@simulate_cluster(storage_sites=SITES, pipeline=SHORT_JOBS)
async def test_workers_bypass_the_stores_and_one_store_serves_a_site(cluster: SimulatedCluster) -> None:
    files = []

    def record_files(event) -> None:
        if (
            event.kind == "request"
            and "worker" in event.source
            and event.method.name in ("store.put", "store.read")
        ):
            files.extend(item.file for item in event.request)

    await start_campaign(cluster, 1)
    cluster.fabric.observers.append(record_files)
    for site in SITES:
        for host in cluster.list_hosts(site, Role.STORE)[1:]:
            host.destroy()
    await cluster.wait_for_acceptance()
    await cluster.publish_release()
    assert files == []
    await asyncio.sleep(6)
    assert not any(
        "short of copies" in text for text in (await cluster.operators[LYRA].get_status()).problems
    )


@pytest.mark.slow
@simulate_cluster(**AT_LYRA)
async def test_only_two_distant_answers_with_a_marker_prove_a_loss(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await asyncio.sleep(3)
    client, (file, _) = (
        StoreClient(cluster.connect_client(LYRA, Role.REGISTRY), cluster.config),
        make_file(9, block=99),
    )
    for fault in ("unmounted", "down"):
        with inject_fault(cluster, fault):
            for _ in range(3):
                assert await client.ensure_replicas([file], LOCAL) == [Availability.UNREACHABLE]
                await asyncio.sleep(LOOKUP_CACHE_S)
    await asyncio.sleep(20)  # The backoff of the callers.
    for expected in (Availability.UNREACHABLE, Availability.UNREACHABLE, Availability.LOST):
        assert await client.ensure_replicas([file], LOCAL) == [expected]
        await asyncio.sleep(0.6 * LOOKUP_CACHE_S)


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, **AT_LYRA)
async def test_corrupt_and_purged_files_of_a_release_are_restored(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    disk = cluster.filesystems[LYRA].disk
    pack = next(file for file in disk.list_intact_files() if file.kind == FileKind.PUBLISHED)
    for damage_pack in (lambda: disk.flip_bytes(disk.paths[pack], pack.size), lambda: disk.lose_file(pack)):
        await asyncio.sleep(10)  # Until audits have ended, and a sweep has counted the files.
        damage_pack()
        await cluster.wait_until(lambda: disk.has_intact_copy(pack), "the pack is restored")


@pytest.mark.slow
@simulate_cluster(**AT_LYRA)
async def test_split_pack_is_stored_like_a_joined_one(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await asyncio.sleep(5)
    pack, contents = make_file(200_000, epoch=cluster.campaign.records[1].epoch)
    client = StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config)
    await client.put_files(
        [(pack, SplitBuffer([contents[:70_001], contents[70_001:70_005], contents[70_005:]]))]
    )
    assert await client.read_file(pack) == contents


@pytest.mark.slow
@simulate_cluster(**AT_LYRA)
async def test_late_writes_and_abandoned_temporary_files_are_deleted(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await asyncio.sleep(5)
    disk, (pack, contents) = (
        cluster.filesystems[LYRA].disk,
        make_file(9, epoch=cluster.campaign.records[1].epoch),
    )
    await StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config).put_files([(pack, contents)])
    directory = disk.paths[pack].rpartition("/")[0]
    paths = [f"{directory}/.tmp-{START_TIMESTAMP - age_s:.0f}-ab" for age_s in (0, TEMPORARY_LIFETIME_S)]
    for path in paths:
        disk.open_file(path, create=True)
    await cluster.wait_until(lambda: not disk.has_intact_copy(pack), "the pack is deleted")
    assert [disk.read_file(path) for path in paths] == [b"", None]


@pytest.mark.slow
@simulate_cluster(**AT_LYRA)
async def test_path_that_is_not_shared_is_never_used(cluster: SimulatedCluster) -> None:
    filesystem = cluster.filesystems[LYRA]
    filesystem.unmount_counts.update(cluster.hosts.keys())
    await cluster.submit_campaign(site=WESTHAVEN)
    await wait_for_problem(cluster, "file:///lyra", "may not be shared", site=WESTHAVEN)
    await asyncio.sleep(5)
    assert count_done_jobs(cluster, LYRA) == 0
    filesystem.unmount_counts.clear()
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(storage_sites=(LYRA,), worker_count=0)
async def test_storage_of_a_site_with_files_cannot_change(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(4)
    await cluster.submit_campaign()
    await asyncio.sleep(1)
    for site, url, remedy in (
        (LYRA, None, 'set sites.lyra.storage = "file:///lyra"'),
        (LYRA, "file:///other/lyra", 'set sites.lyra.storage = "file:///lyra"'),
        (WESTHAVEN, "file:///lyra", "remove sites.westhaven.storage"),
    ):
        sites = cluster.config.sites | {site: replace(cluster.config.sites[site], storage=url)}
        config, network = replace(cluster.config, sites=sites), cluster.connect_client(site, Role.STORE)
        with pytest.raises(NodeRefusedError, match=remedy), unwrap_exception_groups():
            await asyncio.wait_for(
                run_store(f"{site}-store-0", config, network, SimulatedDisk(), Random(0)), 5
            )


@pytest.mark.slow
@simulate_cluster(**AT_LYRA)
async def test_storage_can_change_before_the_first_campaign(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(4)
    cluster.config.sites[LYRA] = replace(cluster.config.sites[LYRA], storage=None)
    for host in cluster.list_hosts(LYRA):
        host.kill()
        host.start()
    await asyncio.sleep(4)
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    assert count_done_jobs(cluster, LYRA) and not cluster.filesystems[LYRA].disk.paths


@pytest.mark.slow
@simulate_cluster(storage_sites=(LYRA, WESTHAVEN), pipeline=SHORT_JOBS)
async def test_direct_read_of_corrupt_bytes_fails_and_the_release_still_verifies(
    cluster: SimulatedCluster,
) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    disk = cluster.filesystems[LYRA].disk
    pack = next(file for file in disk.list_intact_files() if file.kind == FileKind.PUBLISHED)
    disk.flip_bytes(disk.paths[pack], pack.size)
    with pytest.raises(RpcError, match="has published file"):
        await StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config).read_ranges(
            [(pack, 0, 1)]
        )
    assert disk.read_file(disk.paths[pack]) and not disk.has_intact_copy(pack)
    assert (await verify_stored_release(cluster.operators[LYRA]))[0].problems == []


@pytest.mark.slow
@simulate_cluster(storage_sites=(LYRA,), worker_count=0)
async def test_corrupt_staged_file_is_not_uploaded(cluster: SimulatedCluster) -> None:
    commit_files, disk = SiteInventory.commit_files, cluster.filesystems[LYRA].disk
    offsets = [16, 50]  # In the checksums, and in the contents. The third store's copy stays intact.

    async def corrupt_and_commit_files(inventory, staged):
        if offsets:
            inventory._staging_disk.flip_bytes(staged[0][1], offsets.pop())
        return await commit_files(inventory, staged)

    await asyncio.sleep(4)
    stores, contents = cluster.operators[LYRA].stores, bytes(100)
    file = describe_document(CAMPAIGN, contents)
    with mock.patch.object(SiteInventory, "commit_files", corrupt_and_commit_files):
        await stores.put_files([(file, contents)])
    assert not offsets and await stores.read_file(file) == contents
    assert not any("/.tmp-" in path for path in disk.list_files())


@pytest.mark.slow
@simulate_cluster(storage_sites=SITES, worker_count=0)
async def test_submit_waits_for_the_marker_with_a_timeout(cluster: SimulatedCluster) -> None:
    operator, config = cluster.operators[LYRA], cluster.settings.build_campaign_config(CAMPAIGN)
    await operator.submit_campaign(config, cluster.plan)
    assert (await operator.get_status()).campaign == CAMPAIGN
    with inject_fault(cluster, "unmounted"), pytest.raises(RpcError, match="marker is missing"):
        await operator.submit_campaign(config, cluster.plan)
