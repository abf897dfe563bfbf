"""Workers of one site that share a TMPDIR fetch a large input once, and trust no peer's file."""

import asyncio
import hashlib
import tempfile
from contextlib import aclosing
from unittest import mock

import numpy as np
import pytest
import uvloop

from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.manifest import OutputColumns
from skyledger.protocol.files import FileKind, FileRef
from skyledger.worker import cache_peers
from skyledger.worker.cache import CacheWriter, InputCache
from skyledger.worker.fetching import ColumnFetcher
from skyledger.worker.metering import FetchMeter
from tests.worker.site import wait_until

VALUE = b"pixels"
DIGEST = hashlib.sha256(VALUE).digest()
PACK = FileRef("test", 1, 1, FileKind.INPUT, DIGEST, len(VALUE))
LOCATIONS = OutputColumns(
    np.zeros(1, np.int32), np.zeros(1, int), np.array([len(VALUE)]), np.frombuffer(DIGEST, DIGEST_DTYPE)
)
NEEDED, UNNEEDED = np.array([True]), np.array([False])


class Worker:
    def __init__(self, site):
        self.cache, self.read_count, self.can_read = InputCache(site, 1, 0), 0, asyncio.Event()
        self.can_read.set()

    async def fetch_value(self):
        fetcher = ColumnFetcher(self._read_ranges, FetchMeter(), [PACK], LOCATIONS, np.ones(1, int))
        self.writer = CacheWriter(self.cache, await self.cache.open_directory(), fetcher)
        await self.writer.fetch_images(NEEDED)
        assert self.writer.column.read_value(0) == VALUE

    async def _read_ranges(self, _ranges):
        self.read_count += 1
        await self.can_read.wait()
        return [VALUE]


@pytest.fixture
def run_workers(tmp_path, monkeypatch):
    def run(script, second_site="lyra"):
        async def run_script():
            first, second = Worker("lyra"), Worker(second_site)
            async with aclosing(first.cache), aclosing(second.cache):
                await script(first, second)
            return second.read_count

        read_count = uvloop.run(run_script())
        assert not any(tmp_path.iterdir())
        return read_count

    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    return run


@pytest.mark.parametrize(("site", "read_count"), [("lyra", 0), ("westhaven", 1)])
def test_peer_of_the_same_site_links_the_file_and_keeps_it_after_its_eviction(run_workers, site, read_count):
    async def script(first, second):
        await first.fetch_value()
        await second.fetch_value()
        assert first.writer.check_images(np.arange(1))
        await first.writer.evict_images(UNNEEDED)
        await first.cache.evict_entries()
        assert not [path for path in (await first.cache.open_directory()).rglob("*") if path.is_file()]
        assert second.writer.check_images(np.arange(1)) and second.writer.column.read_value(0) == VALUE

    assert run_workers(script, site) == read_count


def test_damaged_file_of_a_peer_is_fetched_again(run_workers):
    async def script(first, second):
        await first.fetch_value()
        (path := first.cache.peers.get_offered_path(DIGEST)).chmod(0o600)
        path.write_bytes(b"pixelz")
        await second.fetch_value()

    assert run_workers(script) == 1


@pytest.mark.parametrize(("event", "read_count"), [("finishes", 0), ("is cancelled", 1), ("stalls", 1)])
def test_worker_waits_for_the_download_of_a_peer(run_workers, monkeypatch, event, read_count):
    async def script(first, second):
        first.can_read.clear()
        download = asyncio.create_task(first.fetch_value())
        await wait_until(lambda: first.read_count)
        waiter = asyncio.create_task(second.fetch_value())
        await wait_until(lambda: clock.called)
        if event == "finishes":
            first.can_read.set()
        elif event == "is cancelled":
            download.cancel()
        else:
            clock.return_value += 2 * cache_peers.STALL_TIMEOUT_S
        await waiter
        first.can_read.set()
        await asyncio.wait([download])

    monkeypatch.setattr(cache_peers, "get_time", clock := mock.Mock(return_value=0.0))
    assert run_workers(script) == read_count
