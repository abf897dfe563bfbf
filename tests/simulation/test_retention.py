"""A store keeps only a summary of each earlier campaign, and still enforces R8 for it."""

import asyncio
import hashlib
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.protocol.control import Cancel
from skyledger.protocol.files import NO_BLOCK, FileKind, FileRef
from skyledger.protocol.storage import SEND_HEARTBEAT
from skyledger.protocol.store import PUT_PIECES, FileState, Piece
from skyledger.store.local_inventory import LocalInventory
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.invariants.outcome import check_accepted_manifests
from tests.simulation.scripting import count_done_jobs, simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA

STORE = "lyra-store-0"
CONTENTS = b"late"


async def supersede_campaigns(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign("published")
    await cluster.finish_campaign()
    await cluster.submit_campaign("cancelled")
    await cluster.wait_until(lambda: count_done_jobs(cluster), "a job is done")
    for host in cluster.list_hosts(role=Role.WORKER):
        host.kill()
    await cluster.operators[LYRA].commit_action("cancelled", Cancel())
    await cluster.submit_campaign("latest")


async def put_pack(cluster: SimulatedCluster, pack: FileRef) -> FileState:
    network = cluster.connect_client(LYRA, Role.WORKER)
    return (await network.call(STORE, PUT_PIECES, [Piece(pack, 0, CONTENTS)], timeout_s=5))[0]


async def check_late_packs(cluster: SimulatedCluster) -> None:
    files, facts = cluster.monitor.files, cluster.monitor.ledger.facts["published"]
    epoch, digest = facts.records[0].epoch, hashlib.sha256(CONTENTS).digest()
    pack = FileRef("published", 0, epoch, FileKind.PUBLISHED, digest, len(CONTENTS))
    for fields in ({"epoch": epoch - 1}, {"kind": FileKind.INPUT}, {"campaign": "cancelled", "epoch": 1}):
        assert await put_pack(cluster, replace(pack, **fields)) == FileState.REFUSED
    assert await put_pack(cluster, pack) == FileState.HELD
    await cluster.wait_until(lambda: not files.list_intact_stores(pack), "the unnamed pack is deleted")
    check_accepted_manifests(files, facts, cluster.plan)


@pytest.mark.slow
def test_superseded_campaigns_keep_no_entries_and_still_refuse_files(monkeypatch: pytest.MonkeyPatch) -> None:
    @simulate_cluster(
        store_count=2,
        shares=ONLY_LYRA,
        policy=Policy(keep_intermediates=False),
        pipeline={"job_seconds": 0.05},
    )
    async def run_script(cluster: SimulatedCluster) -> None:
        await supersede_campaigns(cluster)
        await asyncio.sleep(1)
        await check_late_packs(cluster)
        await asyncio.sleep(4)
        assert load_index.call_count == 6
        for (inventory,), _ in load_index.call_args_list:
            table = inventory.retention
            blocks = [*table._blocks, *table._unnamed_packs, *table.list_requested_blocks()]
            assert {name for name, _ in blocks} <= {"latest"}
            assert [block for name, block in await inventory.list_blocks() if name == "cancelled"] == [
                NO_BLOCK
            ]

        cluster.hosts[STORE].kill()
        cluster.hosts[STORE].start()
        event = await cluster.wait_for_event(
            lambda event: event.method is SEND_HEARTBEAT and event.reply and not event.request.ledger_sequence
        )
        assert {facts.campaign for facts in event.reply.blocks} <= {"latest"}
        await asyncio.sleep(0.1)
        await check_late_packs(cluster)

    load_index = mock.create_autospec(LocalInventory.load_index, side_effect=LocalInventory.load_index)
    monkeypatch.setattr(LocalInventory, "load_index", load_index)
    run_script()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_stores_keep_their_facts_through_a_failover_and_a_restart(cluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await asyncio.sleep(5)
    reload = asyncio.create_task(
        cluster.wait_for_event(
            lambda event: event.method is SEND_HEARTBEAT and event.reply and event.reply.replaces_facts
        )
    )
    cluster.find_leader(LYRA).kill()
    await asyncio.sleep(5)
    assert not reload.done()
    for host in cluster.list_hosts(LYRA, Role.REGISTRY):
        host.kill()
        host.start()
    await asyncio.sleep(10)
    assert cluster.find_leader(LYRA) and not reload.done()
