"""`release publish --wait` and `release verify` during faults."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.net.rpc import RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.release import VERIFY_SHARD
from skyledger.release.accepted import list_accepted_blocks
from skyledger.release.publish import publish_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.release.waiting import publish_when_complete
from skyledger.system.errors import ReleaseRefusedError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.5})
async def test_waiting_publication_outlasts_the_isolation_of_its_site(cluster: SimulatedCluster) -> None:
    client = cluster.operators[NORTHMOOR]
    publication = asyncio.create_task(publish_when_complete(client, None, print))
    await cluster.submit_campaign(site=NORTHMOOR)
    cluster.isolate_site(NORTHMOOR)
    with pytest.raises(ReleaseRefusedError, match="timeout of 10 s"):
        await publish_when_complete(client, None, print, timeout_s=10)
    with pytest.raises(ReleaseRefusedError, match="its view is stale") as refusal:
        await publish_release(client)
    assert not refusal.value.is_permanent and not publication.done()
    cluster.heal_site(NORTHMOOR)
    assert await publication == (cluster.campaign.spec.name, cluster.campaign.release)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1}, exposure_count=8)
async def test_verification_reports_a_block_without_holders(cluster: SimulatedCluster) -> None:
    def remove_holders(records):
        return [block._replace(holders=()) for block in list_accepted_blocks(records)]

    await cluster.submit_campaign()
    await cluster.finish_campaign()
    pack = cluster.monitor.files.list_packs(cluster.campaign.get_manifest(0), [FileKind.PUBLISHED])[0]
    for host in cluster.list_hosts(role=Role.STORE):
        if path := host.disk.paths.get(pack):
            host.disk.flip_bytes(path, pack.size)
    with mock.patch("skyledger.release.verify_cluster.list_accepted_blocks", remove_holders):
        async with asyncio.timeout(10):
            report, _ = await verify_stored_release(cluster.operators[LYRA])
    assert report.problems


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_verification_tells_failed_stores_from_damaged_files(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    release = await cluster.finish_campaign()
    client, graph = cluster.operators[LYRA], cluster.plan.graph

    verification = asyncio.create_task(verify_stored_release(client, root_digest=release.root_digest.hex()))
    event = await cluster.wait_for_event(lambda event: event.method is VERIFY_SHARD)
    cluster.hosts[event.target].kill()
    cluster.isolate_site(NORTHMOOR)
    report, progress = await verification
    assert (report.problems, progress.verified_shard_count) == ([], graph.shard_count)
    assert progress.catalog_row_count == report.summary.catalog_row_count > 0

    cluster.isolate_site(WESTHAVEN)
    pack = cluster.monitor.files.list_packs(cluster.campaign.get_manifest(0), [FileKind.PUBLISHED])[0]
    for host in cluster.list_hosts(role=Role.STORE):
        if path := host.disk.paths.get(pack):
            host.disk.flip_bytes(path, pack.size)
    with pytest.raises(RpcError):
        await verify_stored_release(client)

    cluster.hosts[event.target].start()
    for site in (WESTHAVEN, NORTHMOOR):
        cluster.heal_site(site)
    (problem,) = (await verify_stored_release(client))[0].problems
    assert str(pack) in problem


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_verification_reports_a_lost_document_during_repairs(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    document = (await cluster.finish_campaign()).documents["ownership.json"]
    await asyncio.sleep(10)
    for host in cluster.list_hosts(role=Role.STORE):
        if path := host.disk.paths.get(document):
            host.disk.flip_bytes(path, document.size)
    for _ in range(5):  # The first read starts the repairs.
        (problem,) = (await verify_stored_release(cluster.operators[LYRA]))[0].problems
        assert str(document) in problem


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1}, plan_seed=2)
async def test_verification_waits_for_no_store_of_a_stale_site(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    for silent_site, site in ((LYRA, WESTHAVEN), (WESTHAVEN, NORTHMOOR), (NORTHMOOR, LYRA)):
        cluster.isolate_site(silent_site)
        await asyncio.sleep(2 * STALE_AFTER_S)
        report, progress = await verify_stored_release(cluster.operators[site])
        assert not report.problems and progress.elapsed_s < 1.5
        cluster.heal_site(silent_site)
