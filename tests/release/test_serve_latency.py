"""The catalog server's reads from real stores, in virtual time."""

import asyncio
from collections import Counter
from functools import partial
from unittest.mock import patch

import pytest

from skyledger.config.cluster import Role
from skyledger.net.health import SILENT_AFTER_S
from skyledger.net.rpc import RpcError
from skyledger.net.transport import IDLE_TIMEOUT_S
from skyledger.protocol.store import FIRST_BULK_LANE, READ_RANGES
from skyledger.store.reader import PIPELINE_DEPTH
from tests.store.harness import MEGABYTE, SITES, make_file, measure_duration, simulate_test, start_cluster

MAX_REMOTE_READ_S = 0.2


class ServedFile:
    """A file that `holders` have, and that a server at lyra reads."""

    def __init__(self, cluster, holders, size):
        self.cluster, self.holders = cluster, holders
        self.file, self.contents = make_file(size)
        self.client = cluster.connect_client(role=Role.OPERATOR)
        self.request_counts = Counter()
        cluster.fabric.observers.append(self._count_request)

    def _count_request(self, event):
        if event.method == READ_RANGES and event.kind == "request":
            self.request_counts[self.cluster.config.nodes[event.target].site] += 1

    async def measure_read(self):
        read = partial(self.client.read_ranges, [(self.file, 0, self.file.size)], self.holders)
        duration_s, buffers = await measure_duration(self.client.run_hedged_read(read, self.holders))
        assert buffers == [self.contents]
        return duration_s

    async def measure_concurrent_reads(self, count):
        return await asyncio.gather(*(self.measure_read() for _ in range(count)))

    async def record_lanes(self, coroutine):
        """Return each (store, lane) that the server uses while `coroutine` runs."""
        fabric = self.cluster.fabric
        with patch.object(fabric, "open_connection", wraps=fabric.open_connection) as spy:
            await coroutine
        return {call.args[1:3] for call in spy.call_args_list if call.args[0].identity.role == Role.OPERATOR}


async def serve_file(holders, size=1000):
    cluster = await start_cluster()
    for site in holders:
        await cluster.put_file(size, site=site)
    return ServedFile(cluster, holders, size)


@pytest.mark.parametrize(
    ("holders", "avoided_site", "expected_site"),
    [
        (("westhaven", "lyra"), None, "lyra"),
        (("northmoor", "westhaven"), None, "northmoor"),
        (("lyra", "westhaven"), "lyra", "westhaven"),
    ],
)
@simulate_test
async def test_read_is_one_request_to_the_nearest_holder(holders, avoided_site, expected_site):
    served = await serve_file(holders)
    served.client.report_down_sites([avoided_site])
    await served.measure_read()
    await asyncio.sleep(1)
    assert served.request_counts == {expected_site: 1}


@pytest.mark.parametrize("holders", [SITES[:2], SITES[1:]])
@simulate_test
async def test_paused_site_costs_one_hedge_delay_and_is_used_after_it_resumes(holders):
    served = await serve_file(holders)
    processes = [served.cluster.processes[store] for store in served.cluster.list_stores(holders[0])]
    for process in processes:
        process.pause()
    assert max(await served.measure_concurrent_reads(20)) < SILENT_AFTER_S + MAX_REMOTE_READ_S
    assert sum(task.get_coro().__qualname__ == "StoreClient.read_ranges" for task in asyncio.all_tasks()) == 1
    assert await served.measure_read() < MAX_REMOTE_READ_S
    for process in processes:
        process.resume()
    await asyncio.sleep(1)
    served.request_counts.clear()
    await served.measure_read()
    assert served.request_counts == {holders[0]: 1}


@simulate_test
async def test_reads_return_to_the_local_replica_of_a_paused_store():
    served = await serve_file(SITES[:2])
    served.cluster.processes[served.cluster.list_holders(served.file)[0]].pause()
    for _ in range(100):
        assert await served.measure_read() < SILENT_AFTER_S + MAX_REMOTE_READ_S
        await asyncio.sleep(0.2)
    assert served.request_counts["westhaven"] < 20


@simulate_test
async def test_congested_link_causes_no_duplicate_reads():
    served = await serve_file(SITES[1:], size=20_000)
    served.cluster.fabric.set_bandwidth("lyra", "westhaven", MEGABYTE)
    assert max(await served.measure_concurrent_reads(100)) > 4 * SILENT_AFTER_S
    assert served.request_counts == {"westhaven": 100}


@pytest.mark.parametrize("holders", [("westhaven", "northmoor"), ("northmoor", "westhaven")])
@pytest.mark.parametrize("reader_count", [1, 4])
@simulate_test
async def test_hedges_build_no_backlog_on_a_slower_link(holders, reader_count):
    async def download_file():
        for _ in range(100 // reader_count):
            await served.measure_read()
            await asyncio.sleep(0.3)

    served = await serve_file(holders, size=50_000)
    served.cluster.fabric.set_bandwidth("lyra", "westhaven", 100_000)
    served.cluster.fabric.set_bandwidth("lyra", "northmoor", 30_000)
    duration_s, _ = await measure_duration(asyncio.gather(*(download_file() for _ in range(reader_count))))
    backlog_count = served.request_counts["northmoor"] - duration_s * 30_000 / served.file.size
    assert backlog_count <= reader_count


@simulate_test
async def test_slow_read_is_not_hedged_at_an_avoided_site():
    served = await serve_file(SITES[:2], size=MEGABYTE)
    served.client.report_down_sites(["lyra"])
    served.cluster.fabric.set_bandwidth("lyra", "westhaven", MEGABYTE)
    assert await served.measure_read() > 4 * SILENT_AFTER_S
    assert served.request_counts == {"westhaven": 1}


@pytest.mark.parametrize("holders", [(), SITES[1:]])
@simulate_test
async def test_missing_file_is_an_error(holders):
    with pytest.raises(RpcError, match="no store of"):
        await ServedFile(await start_cluster(), holders, 1000).measure_read()


@pytest.mark.parametrize(("size", "expected_count"), [(150_000, 1), (2 * MEGABYTE, PIPELINE_DEPTH)])
@simulate_test
async def test_only_large_reads_open_more_lanes(size, expected_count):
    served = await serve_file(["westhaven"], size)
    assert len(await served.record_lanes(served.measure_concurrent_reads(PIPELINE_DEPTH))) == expected_count


@pytest.mark.slow
@simulate_test
async def test_no_read_lane_reaches_the_idle_timeout_while_a_site_is_isolated():
    served = await serve_file([])
    served.cluster.fabric.isolate_site("westhaven")
    task = asyncio.create_task(served.client.maintain_connections())
    for _ in range(3):
        lanes = await served.record_lanes(asyncio.sleep(IDLE_TIMEOUT_S))
        assert lanes == {(store, FIRST_BULK_LANE) for store in served.cluster.disks}
    task.cancel()
