import asyncio
import errno
from unittest import mock

import pytest

from skyledger.formats.manifest import list_packs
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.storage import Availability, Retention
from skyledger.protocol.store import PACK_KINDS
from skyledger.store.layout import format_path
from skyledger.store.local_inventory import LocalInventory
from tests.formats.builders import BLOCK, EPOCH, complete_jobs
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import get_current_process
from tests.store.harness import LOCAL, simulate_test, start_cluster


@simulate_test
async def test_revoked_epoch_is_deleted_refused_and_counted():
    cluster = await start_cluster(sites=["lyra"])
    revoked, _ = await cluster.put_file(10)
    kept = [(await cluster.put_file(10, **fields))[0] for fields in ({"epoch": 2}, {"block": 2})]
    await cluster.apply_retention("lyra", Retention("dr1", 1, 2, None, False))
    with pytest.raises(RpcError) as caught:
        await cluster.put_file(20)
    assert caught.value.code == ErrorCode.REVOKED
    await asyncio.sleep(60)
    assert [len(cluster.list_holders(file)) for file in (revoked, *kept)] == [0, 2, 2]
    assert (
        sum(heartbeat.refused_file_count for heartbeat in cluster.registries["lyra"].heartbeats.values()) == 4
    )
    assert await cluster.ensure_replicas("lyra", [revoked], LOCAL) == [Availability.UNREACHABLE]


@simulate_test
async def test_dropping_intermediates_keeps_published_packs():
    cluster = await start_cluster(sites=["lyra"])
    files = [(await cluster.put_file(10, kind=kind))[0] for kind in PACK_KINDS]
    await cluster.apply_retention("lyra", Retention("dr1", 1, 1, None, True))
    assert [file.kind for file in files if cluster.list_holders(file)] == [FileKind.PUBLISHED]


@simulate_test
async def test_sweep_deletes_unnamed_packs_only_after_acceptance():
    cluster = await start_cluster(sites=["lyra"])
    completions = [complete_jobs(range(5)), complete_jobs(range(5), "duplicate"), complete_jobs(range(5, 9))]
    seal = await cluster.seal_completions(completions, 9)
    named = list_packs(await cluster.connect_client().read_file(seal.manifest))
    unnamed = completions[1][0].packs
    assert set(named) == {*completions[0][0].packs, *completions[2][0].packs}
    await asyncio.sleep(30)
    assert all(map(cluster.list_holders, unnamed))

    await cluster.apply_retention(
        "lyra", Retention("dr1", BLOCK, EPOCH, [(seal.manifest, PACK_KINDS)], False)
    )
    await asyncio.sleep(30)
    assert not any(map(cluster.list_holders, unnamed))
    assert all(len(cluster.list_holders(file)) == 2 for file in (seal.manifest, *named))
    assert set(await cluster.ensure_replicas("lyra", unnamed, LOCAL)) == {Availability.UNREACHABLE}


@pytest.mark.parametrize("sequence", [0, 2, 3], ids=["behind the store", "level", "ahead"])
@pytest.mark.parametrize("silence_s", [0, 10, 70])
@simulate_test
async def test_restored_registry_ends_the_facts_of_the_undone_ledger(sequence, silence_s):
    cluster = await start_cluster(sites=["lyra"])
    undone_seal = await cluster.seal_completions([complete_jobs(range(5))], 5)
    await cluster.apply_retention(
        "lyra", Retention("dr1", BLOCK, EPOCH, [(undone_seal.manifest, PACK_KINDS)], False)
    )
    await cluster.apply_retention("lyra", Retention("dr1", BLOCK + 1, 2, None, False))
    registry = cluster.registries["lyra"]
    registry.is_silent = True
    await asyncio.sleep(silence_s)
    registry.retentions = [Retention("dr1", BLOCK + 2, 2, None, False)] * sequence
    registry.history_token, registry.is_silent = 1, False
    await asyncio.sleep(5)

    seal = await cluster.seal_completions([complete_jobs(range(5), "second attempt")], 5)
    packs = list_packs(await cluster.connect_client().read_file(seal.manifest))
    await asyncio.sleep(30)
    assert all(len(cluster.list_holders(file)) == 2 for file in packs)
    assert cluster.list_holders((await cluster.put_file(10, block=BLOCK + 1))[0])


@simulate_test
async def test_store_defers_deletions_while_no_leader_answers():
    cluster = await start_cluster(sites=["lyra"])
    registry = cluster.registries["lyra"]
    completions = [complete_jobs(range(5)), complete_jobs(range(5), "duplicate")]
    seal = await cluster.seal_completions(completions, 5)
    await cluster.apply_retention(
        "lyra", Retention("dr1", BLOCK, EPOCH, [(seal.manifest, PACK_KINDS)], False)
    )
    registry.admission_s = 0.6  # It expires before the next sweep.
    await asyncio.sleep(1)
    registry.is_silent = True
    await asyncio.sleep(40)
    assert all(map(cluster.list_holders, completions[1][0].packs))
    registry.is_silent, registry.admission_s = False, 5
    await asyncio.sleep(5)
    assert not any(map(cluster.list_holders, completions[1][0].packs))


@simulate_test
async def test_store_without_a_leader_sweeps_no_pack_that_arrived_after_its_last_heartbeat():
    cluster = await start_cluster(sites=["lyra"])
    registry = cluster.registries["lyra"]
    registry.admission_s = 20
    undone_seal = await cluster.seal_completions([complete_jobs(range(5))], 5)
    await cluster.apply_retention(
        "lyra", Retention("dr1", BLOCK, EPOCH, [(undone_seal.manifest, PACK_KINDS)], False)
    )
    registry.is_silent = True
    _, packs = complete_jobs(range(5), "second attempt")
    await cluster.connect_client().put_files(packs)
    await asyncio.sleep(30)
    assert all(len(cluster.list_holders(file)) == 2 for file, _ in packs)
    registry.is_silent, registry.retentions, registry.history_token = False, [], 1
    await asyncio.sleep(30)
    assert all(len(cluster.list_holders(file)) == 2 for file, _ in packs)


@simulate_test
async def test_store_that_resumes_after_a_restore_deletes_no_further_batch(monkeypatch):
    async def delete_and_pause(inventory, *arguments):
        errors = await delete_files(inventory, *arguments)
        get_current_process().pause()
        await asyncio.sleep(0)
        return errors

    cluster, delete_files = await start_cluster(sites=["lyra"], store_count=2), LocalInventory._delete_files
    registry, files = cluster.registries["lyra"], await cluster.put_many_files(10, 10)
    monkeypatch.setattr(LocalInventory, "deletion_batch_size", 2)
    with mock.patch.object(LocalInventory, "_delete_files", delete_and_pause):
        await cluster.apply_retention("lyra", Retention("dr1", 1, 2, None, False))
    tokens = {store: heartbeat.contents_token for store, heartbeat in registry.heartbeats.items()}
    registry.retentions, registry.history_token = [], 1
    for process in cluster.processes.values():
        process.resume()
    await asyncio.sleep(30)
    assert sum(len(cluster.list_holders(file)) for file in files) == 2 * (10 - 2)
    assert all(registry.heartbeats[store].contents_token != token for store, token in tokens.items())


@simulate_test
async def test_file_that_is_being_deleted_is_not_confirmed_to_a_restored_registry():
    async def delete_slowly(inventory, *arguments):
        await asyncio.sleep(10)
        return await delete_files(inventory, *arguments)

    cluster, delete_files = await start_cluster(sites=["lyra"], store_count=2), LocalInventory._delete_files
    registry, (file, _) = cluster.registries["lyra"], await cluster.put_file(10)
    with mock.patch.object(LocalInventory, "_delete_files", delete_slowly):
        await cluster.apply_retention("lyra", Retention("dr1", 1, 2, None, False))
    registry.retentions, registry.history_token = [], 1
    await asyncio.sleep(3)
    with pytest.raises(RpcError):
        await cluster.put_file(10)
    await asyncio.sleep(10)
    await cluster.put_file(10)
    await asyncio.sleep(30)
    assert len(cluster.list_holders(file)) == 2


@simulate_test
async def test_block_with_a_missing_job_is_not_sealed():
    cluster = await start_cluster(sites=["lyra"])
    with pytest.raises(RpcError, match=f"cannot seal block {BLOCK}"):
        await cluster.seal_completions([complete_jobs(range(5))], 6)


@simulate_test
async def test_failed_deletion_is_reported_and_repeated_without_stopping_others():
    def remove_or_fail(disk, path):
        if path == format_path(files[0]):
            raise OSError(errno.EROFS, "Read-only file system")
        remove_file(disk, path)

    cluster = await start_cluster(sites=["lyra"], store_count=2)
    heartbeats, remove_file = cluster.registries["lyra"].heartbeats, SimulatedDisk.remove_file
    files = [(await cluster.put_file(10, block=block))[0] for block in (1, 2)]
    with mock.patch.object(SimulatedDisk, "remove_file", remove_or_fail):
        cluster.registries["lyra"].retentions += [Retention("dr1", block, 2, None, False) for block in (1, 2)]
        await asyncio.sleep(30)
        assert [len(cluster.list_holders(file)) for file in files] == [2, 0]
        assert "Read-only file system" in heartbeats["lyra-store-0"].cleanup_failure
    await asyncio.sleep(25)
    assert not cluster.list_holders(files[0])
    assert heartbeats["lyra-store-0"].cleanup_failure is None


@simulate_test
async def test_block_that_cannot_be_listed_stops_no_other_deletion():
    async def list_or_fail(inventory, block):
        if block == ("dr1", 1):
            raise OSError(errno.EACCES, "Permission denied")
        return await list_files(inventory, block)

    cluster, list_files = await start_cluster(sites=["lyra"], store_count=2), LocalInventory.list_files
    files = [(await cluster.put_file(10, block=block))[0] for block in (1, 2)]
    with mock.patch.object(LocalInventory, "list_files", list_or_fail):
        cluster.registries["lyra"].retentions += [Retention("dr1", block, 2, None, False) for block in (1, 2)]
        await asyncio.sleep(30)
        assert [len(cluster.list_holders(file)) for file in files] == [2, 0]
        assert "block 1 of dr1" in cluster.registries["lyra"].heartbeats["lyra-store-0"].cleanup_failure
    await asyncio.sleep(15)
    assert not cluster.list_holders(files[0])
