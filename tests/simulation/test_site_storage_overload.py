"""R15 on site storage: slow writes and throttled requests cost time, and cause no further work."""

import asyncio
import errno
from collections import Counter
from unittest import mock

import pytest

from skyledger.blobs.interface import ThrottledError
from skyledger.config.cluster import Role
from skyledger.net.limiter import TARGET_DELAY_S
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.site_storage import BEGIN_WRITE, CONFIRM_WRITE
from skyledger.protocol.store import CHECK_FILES, READ_RANGES, FileRanges, FileState
from skyledger.store.client import StoreClient
from skyledger.store.site_storage import SiteStorage
from skyledger.store.site_writes import MIN_PERMIT_COUNT, PERMIT_TIMEOUT_S
from skyledger.system.clock import get_time
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.mount import Mount
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA
from tests.store.harness import make_file

IDLE_SITE = {"storage_sites": (LYRA,), "store_count": 2, "worker_count": 0}
STORES = ("lyra-store-0", "lyra-store-1")


class SlowWrites:
    """Serves writes one at a time, and then adds a fixed latency."""

    def __init__(self, service_time_s: float, latency_s: float) -> None:
        self.max_delay_s = self._idle_at = 0.0
        self._service_time_s, self._latency_s = service_time_s, latency_s

    def start_write(self, function):
        self._idle_at = max(self._idle_at, get_time()) + self._service_time_s
        self.max_delay_s = max(self.max_delay_s, delay_s := self._idle_at - get_time())
        return asyncio.create_task(self._run_later(delay_s + self._latency_s, function))

    async def _run_later(self, delay_s: float, function):
        await asyncio.sleep(delay_s)
        return function()


async def put_file(client: StoreClient, item) -> float:
    """Return the time of completion."""
    while True:
        try:
            await client.put_files([item])
            return get_time()
        except RpcError as error:
            assert error.is_overload, error
            await asyncio.sleep(error.retry_after_s)


async def list_contents_tokens(network) -> list[int]:
    return [(await network.call(store, CHECK_FILES, [], timeout_s=5)).contents_token for store in STORES]


@pytest.mark.slow
@pytest.mark.parametrize(("file_count", "latency_s"), [(400, 0.0), (1, 40.0)])
def test_slow_storage_stays_busy_with_a_short_queue_and_no_repeated_write(file_count, latency_s) -> None:
    @simulate_cluster(**IDLE_SITE)
    async def run_script(cluster: SimulatedCluster) -> None:
        await asyncio.sleep(6)
        network, writes = cluster.connect_client(LYRA, Role.WORKER), SlowWrites(0.05, latency_s)
        clients = [StoreClient(network, cluster.config) for _ in range(file_count)]
        tokens, started_at = await list_contents_tokens(network), get_time()
        with (
            mock.patch.object(SiteStorage, "start_write", writes.start_write),
            mock.patch.object(
                SiteStorage, "put_container", autospec=True, side_effect=SiteStorage.put_container
            ) as put,
        ):
            end_times = await asyncio.gather(
                *(put_file(client, make_file(size)) for size, client in enumerate(clients))
            )
        assert put.call_count == len(cluster.filesystems[LYRA].disk.list_intact_files()) == file_count
        assert max(end_times) - started_at < 1.1 * (0.05 * file_count + latency_s)
        assert writes.max_delay_s < TARGET_DELAY_S + 0.05 * MIN_PERMIT_COUNT * len(STORES)
        assert await list_contents_tokens(network) == tokens

    run_script()


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_permits_of_a_lost_worker_expire(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(6)
    network = cluster.connect_client(LYRA, Role.WORKER)
    for store in STORES:
        for size in range(MIN_PERMIT_COUNT):
            await network.call(store, BEGIN_WRITE, [make_file(size)[0]], timeout_s=1)
    started_at = get_time()
    await put_file(StoreClient(network, cluster.config), make_file(100))
    assert get_time() - started_at == pytest.approx(PERMIT_TIMEOUT_S, abs=1)


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_throttling_causes_no_repair_and_no_read_through_the_stores(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(6)
    network, (file, contents), methods = cluster.connect_client(LYRA, Role.WORKER), make_file(9), set()
    await (client := StoreClient(network, cluster.config)).put_files([(file, contents)])
    tokens = await list_contents_tokens(network)
    cluster.fabric.observers.append(lambda event: methods.add(event.method.name))
    with mock.patch.object(Mount, "_inject_error", side_effect=ThrottledError(errno.EBUSY, "SlowDown")):
        read = asyncio.create_task(client.read_file(file))
        with pytest.raises(RpcError) as failure:
            await network.call(STORES[0], CHECK_FILES, [file], timeout_s=5)
        await asyncio.sleep(6)
    assert failure.value.code == ErrorCode.OVERLOADED
    assert await read == contents and READ_RANGES.name not in methods
    await asyncio.sleep(3)
    assert await list_contents_tokens(network) == tokens


def throttle_reads(is_throttled):
    """Patch the mounts, so that opening a path for which `is_throttled` is true raises `ThrottledError`."""
    open_file = Mount.open_file

    def open_or_throttle(mount, path, *, create=False):
        if not create and is_throttled(mount._host, path):
            raise ThrottledError(errno.EBUSY, "SlowDown")
        return open_file(mount, path, create=create)

    return mock.patch.object(Mount, "open_file", open_or_throttle)


async def store_files(cluster, file_count):
    await asyncio.sleep(6)
    items = [make_file(size + 1) for size in range(file_count)]
    client = StoreClient(network := cluster.connect_client(LYRA, Role.WORKER), cluster.config)
    await client.put_files(items)
    return network, client, items


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_file_that_is_always_throttled_is_unreadable_and_fails_no_other(cluster) -> None:
    network, _, items = await store_files(cluster, 3)
    files = [file for file, _ in items]
    with throttle_reads(lambda _, path: files[1].digest.hex() in path):
        reply = await network.call(STORES[0], CHECK_FILES, files, timeout_s=5)
    assert reply.states == [FileState.HELD, FileState.UNREADABLE, FileState.HELD]
    assert (await network.call(STORES[0], CHECK_FILES, files, timeout_s=5)).states == [FileState.HELD] * 3


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_request_repeats_only_its_throttled_reads(cluster) -> None:
    network, _, items = await store_files(cluster, 30)
    read_counts = Counter()  # By second.

    def is_throttled(host, path):
        if host != STORES[0]:
            return False
        if read_counts[int(get_time())] >= 10:
            return True
        read_counts[int(get_time())] += 1
        return False

    request = [FileRanges(file, [0], [file.size]) for file, _ in items]
    with throttle_reads(is_throttled):
        reply = await network.call(STORES[0], READ_RANGES, request, timeout_s=10)
    assert reply == [contents for _, contents in items]


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_worker_that_is_always_throttled_reads_through_the_stores(cluster) -> None:
    _, client, [(file, contents)] = await store_files(cluster, 1)
    start_read = SiteStorage.start_read

    async def read_slowly(storage, function):
        await asyncio.sleep(0.5)
        return await start_read(storage, function)

    with (
        throttle_reads(lambda host, _: host not in STORES),
        mock.patch.object(SiteStorage, "start_read", read_slowly),
    ):
        assert await asyncio.wait_for(client.read_file(file), 35) == contents
        assert await asyncio.wait_for(client.read_file(file), 3) == contents


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_large_write_is_confirmed_although_each_read_is_slow(cluster) -> None:
    network, _, items = await store_files(cluster, 64)
    start_read = SiteStorage.start_read

    async def read_slowly(storage, function):
        is_lookup = getattr(function, "func", None) == storage.has_files
        await asyncio.sleep(0.2 * len(function.args[0]) if is_lookup else 0)
        return await start_read(storage, function)

    with mock.patch.object(SiteStorage, "start_read", read_slowly):
        assert await network.call(STORES[0], CONFIRM_WRITE, [file for file, _ in items], timeout_s=5)


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_worker_writes_a_file_again_if_its_confirmation_stays_throttled(cluster) -> None:
    await check_repeated_write(cluster, ThrottledError(errno.EBUSY, "SlowDown"), 60)


@pytest.mark.slow
@simulate_cluster(**IDLE_SITE)
async def test_worker_writes_a_file_again_if_its_confirmation_keeps_failing(cluster) -> None:
    await check_repeated_write(cluster, OSError(errno.EIO, "InternalError"), 200)


async def check_repeated_write(cluster, read_error, timeout_s):
    _, client, _ = await store_files(cluster, 1)
    file, contents = make_file(100)
    write_times, put_container = [], SiteStorage.put_container

    def record_write(storage, *arguments):
        write_times.append(get_time())
        put_container(storage, *arguments)

    def fail_read(_host, path):
        if file.digest.hex() in path and len(write_times) < 2:
            raise read_error

    async def put_until_confirmed():
        while True:
            try:
                return await client.put_files([(file, contents)])
            except RpcError:
                await asyncio.sleep(1)

    with (
        throttle_reads(fail_read),
        mock.patch.object(SiteStorage, "put_container", record_write),
    ):
        await asyncio.wait_for(put_until_confirmed(), timeout_s)
    assert len(write_times) == 2 and write_times[1] - write_times[0] >= 30
