import asyncio

import pytest

from skyledger.formats.manifest import list_packs
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.storage import Availability, Retention
from skyledger.protocol.store import PACK_KINDS
from tests.formats.builders import BLOCK, EPOCH, complete_jobs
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


@simulate_test
async def test_block_with_a_missing_job_is_not_sealed():
    cluster = await start_cluster(sites=["lyra"])
    with pytest.raises(RpcError, match=f"cannot seal block {BLOCK}"):
        await cluster.seal_completions([complete_jobs(range(5))], 6)
