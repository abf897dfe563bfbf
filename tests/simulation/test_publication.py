"""Refused releases, and a campaign that follows a release."""

import asyncio
import itertools

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.ledger import PROPOSE_COMMAND, Proposal, Publish
from skyledger.protocol.records import Release
from skyledger.protocol.release import BUILD_RELEASE
from skyledger.protocol.sites import CONFIRM_FILES
from skyledger.protocol.store import PUT_PIECES, READ_RANGES
from skyledger.registry.leader.replication import describe_loss
from skyledger.release.publish import publish_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.system.errors import ReleaseRefusedError
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.invariants.outcome import check_accepted_manifests
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, SITES

FAILING_JOBS = {(1, 0): "no astrometric solution", (7, 1): "no flat field", (20, 0): "truncated raw file"}


@pytest.mark.slow
@simulate_cluster(policy=Policy(max_attempts=3), pipeline={"job_seconds": 0.2, "failing_jobs": FAILING_JOBS})
async def test_jobs_that_always_fail_refuse_the_release(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    for site in SITES:
        with pytest.raises(ReleaseRefusedError) as refusal:
            await cluster.publish_release(site)
        assert refusal.value.is_permanent
        for (exposure, detector), cause in FAILING_JOBS.items():
            label = f"exposure {exposure} detector {detector}"
            assert any(cause in reason and label in reason for reason in refusal.value.reasons)
    assert cluster.campaign.release is None
    assert (await cluster.operators[LYRA].get_status()).state == "blocked"


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_published_files_gone_from_every_site_refuse_the_release(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)  # Until every site has copied the last checkpoint.
    manifests = [cluster.campaign.get_manifest(block) for block in (1, 2)]
    for manifest in manifests:
        pack = cluster.monitor.files.list_packs(manifest, [FileKind.PUBLISHED])[0]
        for host in cluster.list_hosts(role=Role.STORE):
            host.disk.lose_file(pack)
    with pytest.raises(ReleaseRefusedError) as refusal:
        await publish_release(cluster.operators[LYRA])
    assert refusal.value.is_permanent
    for manifest in manifests:
        assert any(
            str(manifest) in reason and "gone from every site" in reason for reason in refusal.value.reasons
        )
    assert cluster.campaign.release is None


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_published_file_corrupt_at_every_site_refuses_the_release(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    pack = cluster.monitor.files.list_packs(cluster.campaign.get_manifest(0), [FileKind.PUBLISHED])[0]
    for host in cluster.list_hosts(role=Role.STORE):
        if path := host.disk.paths.get(pack):
            host.disk.flip_bytes(path, pack.size)
    with pytest.raises(ReleaseRefusedError, match="gone from every site") as refusal:
        await publish_release(cluster.operators[LYRA])
    assert refusal.value.is_permanent and cluster.campaign.release is None


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_file_at_only_one_site_delays_the_release(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    record = cluster.campaign.records[cluster.plan.graph.block_count - 1]
    stores = [host for host in cluster.list_hosts(role=Role.STORE) if host.site != record.owner]
    for host in stores:
        host.disk.lose_file(record.seal.manifest)
        host.disk.set_full()
    with pytest.raises(ReleaseRefusedError, match=str(record.seal.manifest)) as refusal:
        await publish_release(cluster.operators[record.owner])
    assert not refusal.value.is_permanent
    for host in stores:
        host.disk.set_full(False)
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_losing_the_documents_of_an_attempt_is_not_permanent(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    publication = asyncio.create_task(cluster.publish_release())
    event = await cluster.wait_for_event(lambda event: event.method is BUILD_RELEASE and event.reply)
    for document in event.reply.release.documents.values():
        for host in cluster.list_hosts(role=Role.STORE):
            host.disk.lose_file(document)
    assert await publication == event.reply.release


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_refusal_names_every_lost_manifest(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    manifests = [cluster.campaign.get_manifest(block) for block in (0, 1, cluster.plan.graph.block_count - 1)]
    for manifest in manifests:
        for host in cluster.list_hosts(role=Role.STORE):
            host.disk.lose_file(manifest)
    with pytest.raises(ReleaseRefusedError, match="metadata files cannot be built") as refusal:
        await publish_release(cluster.operators[LYRA])
    assert set(map(describe_loss, manifests)) < set(refusal.value.reasons)
    assert refusal.value.is_permanent and cluster.campaign.release is None


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_another_store_builds_the_release_if_the_first_is_killed(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    publication = asyncio.create_task(publish_release(cluster.operators[LYRA]))
    event = await cluster.wait_for_event(lambda event: event.method is BUILD_RELEASE)
    cluster.hosts[event.target].kill()
    assert await publication == cluster.campaign.release
    assert (await verify_stored_release(cluster.operators[LYRA]))[0].problems == []


@pytest.mark.slow
@simulate_cluster(
    policy=Policy(fence_after_s=2, reassign="all", keep_intermediates=False), pipeline={"job_seconds": 0.2}
)
async def test_a_second_campaign_leaves_the_first_release_intact(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    first_release = await cluster.finish_campaign()
    await cluster.submit_campaign("dr2")
    cluster.isolate_site(LYRA)  # Raises the epochs of block numbers that the first campaign also has.
    await asyncio.sleep(6)
    cluster.heal_site(LYRA)
    assert await cluster.finish_campaign() != first_release
    assert (await cluster.operators[LYRA].get_status()).reassigned_job_count > 0
    assert await publish_release(cluster.operators[LYRA], CAMPAIGN) == first_release
    check_accepted_manifests(cluster.monitor.files, cluster.monitor.ledger.facts[CAMPAIGN], cluster.plan)


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_connection_reset_during_publication_copies_no_block(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    events = []
    cluster.fabric.observers.append(events.append)
    publication = asyncio.create_task(publish_release(cluster.operators[LYRA]))
    event = await cluster.wait_for_event(lambda event: event.method is CONFIRM_FILES and event.request.seals)
    cluster.fabric.reset_connections(event.target)
    await publication
    for event in events:
        for seal in event.request.seals if event.method is CONFIRM_FILES else ():
            assert event.target.partition("-")[0] in cluster.campaign.records[seal.manifest.block].holders


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.01})
async def test_an_expired_confirmation_does_not_refuse_the_release(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    cluster.fabric.refusals.append((lambda event: event.method is CONFIRM_FILES, ErrorCode.EXPIRED))
    asyncio.get_running_loop().call_later(10, cluster.fabric.refusals.clear)
    assert await publish_release(cluster.operators[LYRA]) == cluster.campaign.release


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.01})
async def test_refused_transfers_restart_no_build_or_audit(cluster: SimulatedCluster) -> None:
    def is_refused(event) -> bool:
        return event.method in (READ_RANGES, PUT_PIECES) and next(call_numbers) % 2 == 1

    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    call_numbers, events = itertools.count(), []
    cluster.fabric.refusals.append((is_refused, ErrorCode.OVERLOADED))
    cluster.fabric.observers.append(events.append)
    async with asyncio.timeout(120):
        await publish_release(cluster.operators[LYRA])
        assert (await verify_stored_release(cluster.operators[LYRA]))[0].problems == []
    assert sum(event.kind == "request" and event.method is BUILD_RELEASE for event in events) == 1


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.01})
async def test_an_operator_cannot_choose_the_root_digest(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    proposal = Proposal(LYRA, 0.0, Publish(cluster.campaign.spec.name, Release(bytes(32), {})))
    network = cluster.connect_client(LYRA, Role.OPERATOR)
    for host in cluster.list_hosts(role=Role.REGISTRY):
        with pytest.raises(RpcError) as raised:
            await network.call(host.name, PROPOSE_COMMAND, proposal, timeout_s=5)
        assert raised.value.code == ErrorCode.FORBIDDEN
    assert cluster.campaign.release is None


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [2, 3])
def test_dead_stores_delay_no_release(store_count: int) -> None:
    @simulate_cluster(store_count=store_count, pipeline={"job_seconds": 0.1})
    async def run_script(cluster: SimulatedCluster) -> None:
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        for site in SITES[1:]:
            cluster.list_hosts(site, Role.STORE)[1].kill()
        async with asyncio.timeout(20):
            await cluster.publish_release()

    run_script()
