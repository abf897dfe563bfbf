import asyncio

import msgspec
import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.storage import Purpose
from tests.handoff.test_transfer import LINK, put_blocks, time_transfer
from tests.store.harness import MEGABYTE, measure_duration, simulate_test, start_cluster, wait_for_heartbeats

for_each_end = pytest.mark.parametrize("capped_site", LINK)


def set_cap(config, site, link_mbit_s):
    config.sites[site] = msgspec.structs.replace(config.sites[site], link_mbit_s=link_mbit_s)


@pytest.mark.slow
@for_each_end
@pytest.mark.parametrize(("store_count", "block_count"), [(3, 20), (12, 1), (12, 25)])
@simulate_test
async def test_cap_holds_without_detours_or_repeated_bytes(capped_site, store_count, block_count):
    cluster = await start_cluster(store_count=store_count)
    set_cap(cluster.config, capped_site, 4)
    files = await put_blocks(cluster, block_count, 100 // block_count, 100_000)
    assert 19.9 < await time_transfer(cluster, files) < 21.5
    await wait_for_heartbeats()
    assert cluster.sum_link_counter("repeated_bytes") == 0
    assert 10 * MEGABYTE < cluster.fabric.byte_counts[LINK] < 10.3 * MEGABYTE
    assert cluster.fabric.byte_counts["northmoor", "westhaven"] < 30_000 * store_count / 3


@pytest.mark.slow
@for_each_end
@simulate_test
async def test_priorities_apply_and_removing_the_cap_takes_effect(capped_site):
    cluster = await start_cluster()
    set_cap(cluster.config, capped_site, 4)
    files = await put_blocks(cluster, 20, 5, 100_000)
    transfer = asyncio.create_task(time_transfer(cluster, files, Purpose.REPAIR))
    await asyncio.sleep(6)
    pending = [file for file in files if not cluster.list_holders(file, "westhaven")]
    assert await time_transfer(cluster, pending[-1:]) < 2
    set_cap(cluster.config, capped_site, {"northmoor": 4})
    assert await transfer < 11


@pytest.mark.slow
@for_each_end
@simulate_test
async def test_operator_read_shares_the_cap_and_outlasts_the_read_timeout(capped_site):
    cluster = await start_cluster()
    set_cap(cluster.config, capped_site, 1)
    file, contents = await cluster.put_file(18 * MEGABYTE)
    files = await put_blocks(cluster, 4, 5, 100_000)
    read = cluster.connect_client("westhaven", Role.OPERATOR).read_file(file, ["lyra"])
    duration_s, (data, handoff_s) = await measure_duration(
        asyncio.gather(read, time_transfer(cluster, files))
    )
    assert data == contents
    assert 159 < duration_s < 168
    assert handoff_s < 50


@pytest.mark.slow
@pytest.mark.parametrize(("failed_count", "max_duration_s"), [(1, 24), (3, 80)])
@simulate_test
async def test_cap_holds_without_the_arbiter_and_the_registry(failed_count, max_duration_s):
    cluster = await start_cluster(store_count=8)
    set_cap(cluster.config, "westhaven", 4)
    files = await put_blocks(cluster, 50, 2, 100_000)
    cluster.fabric.isolate_node("westhaven-registry-0")
    for store in cluster.list_stores("westhaven")[:failed_count]:
        cluster.processes[store].kill()
    assert 19.9 < await time_transfer(cluster, files) < max_duration_s
