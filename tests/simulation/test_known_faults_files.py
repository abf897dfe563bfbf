"""Refused reads, damaged sources, interrupted deletions and lost replies. See journal/known-faults.md."""

import asyncio
import re
from unittest import mock

import pytest

from skyledger.client import explanations
from skyledger.client.jobs import JobsClient
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.operator import PUBLISH_RELEASE
from skyledger.protocol.records import BlockRecord, MoveReason
from skyledger.protocol.storage import SEND_HEARTBEAT
from skyledger.protocol.store import ENSURE_BLOCK_REPLICAS, PUT_PIECES, READ_RANGES, FileState, Piece
from skyledger.release.publish import publish_release
from skyledger.system.errors import ReleaseRefusedError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.invariants.files import get_site
from tests.simulation.network import NetworkEvent
from tests.simulation.scripting import (
    list_move_reasons,
    simulate_cluster,
    start_campaign,
    start_submission,
    wait_until_blocked,
)
from tests.simulation.settings import LYRA, NORTHMOOR, SMALL_CONSTANTS, WESTHAVEN
from tests.simulation.test_outages import fence_northmoor


@pytest.mark.slow
@simulate_cluster(policy=Policy(max_attempts=1), pipeline={"job_seconds": 0.1})
async def test_refused_reads_leave_no_hole_in_a_stack_and_use_no_attempt(cluster: SimulatedCluster) -> None:
    def is_input_read(event: NetworkEvent) -> bool:
        return event.method is READ_RANGES and any(
            (item.file.block, item.file.kind) == (block, FileKind.INPUT) for item in event.request
        )

    graph = cluster.plan.graph
    block = next(block for block, readers in enumerate(graph.readers) if len(readers) == 1)
    cluster.fabric.refusals.append((is_input_read, ErrorCode.UNAVAILABLE))
    await cluster.submit_campaign()
    await cluster.wait_for_event(lambda event: is_input_read(event) and "worker" in event.source)
    await asyncio.sleep(4)
    assert cluster.campaign.records[graph.readers[block][0]].seal is None
    cluster.fabric.refusals.clear()
    await cluster.finish_campaign()


async def accept_input_without_its_reader(cluster: SimulatedCluster) -> tuple[BlockRecord, BlockRecord]:
    """Return an accepted image block, and a reader at a site whose stores refuse to fetch it."""
    await start_submission(cluster)
    records, readers = cluster.campaign.records, cluster.plan.graph.readers
    block, reader = next(
        (block, records[reader])
        for block, record in records.items()
        for reader in readers[block]
        if records[reader].owner != record.owner
    )
    cluster.fabric.refusals.append(
        (
            lambda event: (
                event.method is ENSURE_BLOCK_REPLICAS
                and get_site(event.target) == reader.owner
                and event.request[0].manifest.block == block
            ),
            ErrorCode.UNAVAILABLE,
        )
    )
    await cluster.wait_until(lambda: cluster.campaign.records[block].seal, "the input block is accepted")
    return cluster.campaign.records[block], reader


async def explain_missing_input(cluster: SimulatedCluster, reader: BlockRecord) -> explanations.Explanation:
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    (explanation,) = await explanations.explain_job(client, cluster.plan.graph, reader.block, 0)
    (missing_input,) = explanation.waits_for
    return missing_input


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_failing_transfer_is_shown_and_its_readers_start_when_it_ends(
    cluster: SimulatedCluster,
) -> None:
    source, reader = await accept_input_without_its_reader(cluster)
    await asyncio.sleep(5)
    assert cluster.campaign.records[reader.block].seal is None
    assert re.search(r"has failed for [45] s: ", (await explain_missing_input(cluster, reader)).detail)
    (transfer,) = (await cluster.operators[LYRA].get_status()).sites[reader.owner].slow_transfers
    assert transfer.block == source.block and transfer.age_s > 3
    cluster.fabric.refusals.clear()
    await cluster.finish_campaign()
    assert not (await cluster.operators[LYRA].get_status()).sites[reader.owner].slow_transfers


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_an_input_that_is_corrupt_at_every_source_is_reported(cluster: SimulatedCluster) -> None:
    source, reader = await accept_input_without_its_reader(cluster)
    pack = cluster.monitor.files.list_packs(source.seal.manifest, [FileKind.INPUT])[0]
    for store in cluster.monitor.files.list_intact_stores(pack):
        disk = cluster.hosts[store].disk
        disk.flip_bytes(disk.paths[pack], len(disk.read_file(disk.paths[pack])) - 1)
    cluster.fabric.refusals.clear()
    await wait_until_blocked(cluster)
    with pytest.raises(ReleaseRefusedError, match=f"{source.seal.manifest}.* is gone from every site"):
        await publish_release(cluster.operators[LYRA])
    assert "its files are lost" in (await explain_missing_input(cluster, reader)).detail


@pytest.mark.slow
@mock.patch.dict(SMALL_CONSTANTS, {"skyledger.registry.leader.stores.REPLACE_COPIES_AFTER_S": 60.0})
@simulate_cluster()
async def test_stores_that_missed_a_fence_or_lost_their_disks_enforce_it(cluster: SimulatedCluster) -> None:
    await cluster.wait_for_event(  # A store accepts no upload before its first heartbeat.
        lambda event: event.method is SEND_HEARTBEAT and event.source == "lyra-store-0" and event.reply
    )
    cluster.fabric.refusals.append(
        (
            lambda event: event.method is SEND_HEARTBEAT and event.source == "lyra-store-0",
            ErrorCode.UNREACHABLE,
        )
    )
    files = cluster.monitor.files
    pack = files.list_packs((await fence_northmoor(cluster)).manifest)[0]
    worker, pieces = cluster.connect_client(LYRA, Role.WORKER), [Piece(pack, 0, files.get_contents(pack))]
    assert await worker.call("lyra-store-0", PUT_PIECES, pieces, timeout_s=5) == [FileState.HELD]
    cluster.fabric.refusals.clear()
    cluster.hosts["lyra-store-1"].wipe_disk()
    cluster.hosts["lyra-store-1"].start()
    await asyncio.sleep(2)
    for store in ("lyra-store-0", "lyra-store-1"):
        assert await worker.call(store, PUT_PIECES, pieces, timeout_s=5) == [FileState.REFUSED]
    assert LYRA not in files.count_intact_copies(pack)


@pytest.mark.slow
@simulate_cluster(policy=Policy(keep_intermediates=False), pipeline={"job_seconds": 0.1})
async def test_power_losses_during_deletion_leave_no_garbage_and_lose_no_file(
    cluster: SimulatedCluster,
) -> None:
    def observe_deletion(store, file) -> None:
        check_deletion(store, file)
        deletions.put_nowait((store, file))

    files, deletions = cluster.monitor.files, asyncio.Queue()
    check_deletion, files.on_deletion = files.on_deletion, observe_deletion
    await cluster.submit_campaign()
    undone_count = 0
    while undone_count < 3:
        store, file = await deletions.get()
        cluster.hosts[store].lose_power()
        undone_count += store in files.list_intact_stores(file)
        cluster.hosts[store].start()
        deletions = asyncio.Queue()
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_publication_whose_reply_is_lost_keeps_its_files(cluster: SimulatedCluster) -> None:
    def kill_leader(event: NetworkEvent) -> None:
        if event.method is PUBLISH_RELEASE and event.reply and cluster.campaign.release and not killed:
            killed.append(event.target)
            cluster.hosts[event.target].destroy()

    killed = []
    cluster.fabric.observers.append(kill_leader)
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    release = await publish_release(cluster.operators[LYRA])
    assert killed and release == await publish_release(cluster.operators[WESTHAVEN])
    await asyncio.sleep(4)  # Longer than the interval of the stores' sweeps.
    assert await cluster.finish_campaign() == release


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_repeated_submission_runs_no_job_twice(cluster: SimulatedCluster) -> None:
    await asyncio.gather(*(cluster.submit_campaign(site=site) for site in cluster.operators))
    await start_campaign(cluster)
    await cluster.submit_campaign(site=WESTHAVEN)
    release = await cluster.finish_campaign()
    await cluster.submit_campaign(site=NORTHMOOR)
    await asyncio.sleep(1)
    assert await cluster.publish_release(NORTHMOOR) == release
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
def test_recovery_does_not_depend_on_the_text_of_errors(monkeypatch: pytest.MonkeyPatch) -> None:
    def erase_message(error: RpcError, code: ErrorCode, _message: str, **options: object) -> None:
        codes.add(code)
        initialize_error(error, code, "", **options)

    @simulate_cluster(pipeline={"job_seconds": 0.3})
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        cluster.isolate_site(NORTHMOOR)
        cluster.wipe_stores(WESTHAVEN)
        cluster.find_leader(LYRA).destroy()
        await cluster.wait_until(
            lambda: {MoveReason.FENCE, MoveReason.LOSS} <= set(list_move_reasons(cluster)),
            "blocks are revoked",
        )
        cluster.heal_site(NORTHMOOR)
        await cluster.finish_campaign()

    codes, initialize_error = set(), RpcError.__init__
    monkeypatch.setattr(RpcError, "__init__", erase_message)
    run_script()
    assert codes >= {ErrorCode.UNREACHABLE, ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER}
