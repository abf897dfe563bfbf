"""Real threads on a real directory, with the timeouts scaled down."""

import asyncio
import contextlib
import errno
import os
import shutil
import threading
import time
from unittest import mock

import pytest

from skyledger.system import disk_monitor
from skyledger.system.disk import LocalDisk


@pytest.fixture(autouse=True)
def shorten_timeouts(monkeypatch):
    monkeypatch.setattr(disk_monitor, "CHECK_INTERVAL_S", 0.01)
    monkeypatch.setattr(disk_monitor, "STALL_TIMEOUT_S", 0.3)
    monkeypatch.setattr(os, "fsync", lambda _: None)


@contextlib.asynccontextmanager
async def open_monitor(directory):
    """Yield the monitor, and a queue of the values that its `failure` takes."""
    monitor, changes = disk_monitor.DiskMonitor(LocalDisk(directory), "probe"), asyncio.Queue()
    monitor.listeners.append(lambda: changes.put_nowait(monitor.failure))
    task = asyncio.create_task(monitor.run())
    async with asyncio.timeout(20):
        yield monitor, changes
    task.cancel()


@pytest.mark.parametrize("function", ["fsync", "pread"])
def test_hang_is_reported_until_the_call_returns(tmp_path, monkeypatch, function):
    async def run_test():
        async with open_monitor(tmp_path) as (_, changes):
            assert "the disk hangs" in await changes.get()
            is_released.set()
            assert await changes.get() is None

    is_released = threading.Event()
    monkeypatch.setattr(os, function, lambda *_: bytes(is_released.wait(20)))
    asyncio.run(run_test())


def test_one_hung_call_is_reported_although_others_return(tmp_path, monkeypatch):
    async def run_test():
        async with open_monitor(tmp_path) as (monitor, changes):
            with contextlib.closing(monitor.disk.open_file("pack", create=True)) as file:
                started_at, read = time.monotonic(), asyncio.create_task(asyncio.to_thread(file.read, 7, 1))
                assert "a read call" in await changes.get()
                assert time.monotonic() - started_at > 0.5
                is_released.set()
                await read

    is_released = threading.Event()
    monkeypatch.setattr(disk_monitor, "CALL_TIMEOUT_S", 0.6)
    monkeypatch.setattr(
        os, "pread", lambda _descriptor, _size, offset: bytes([offset and is_released.wait(20)])
    )
    asyncio.run(run_test())


@pytest.mark.parametrize("harmless_code", [errno.ENOSPC, errno.EMFILE])
def test_io_error_is_a_failure_and_a_full_disk_is_not(tmp_path, monkeypatch, harmless_code):
    def fail_sync(_descriptor):
        raise OSError(codes[-1], os.strerror(codes[-1]))

    async def run_test():
        async with open_monitor(tmp_path) as (_, changes):
            assert "Input/output error" in await changes.get()
            codes.append(harmless_code)
            assert await changes.get() is None

    codes = [errno.EIO]
    monkeypatch.setattr(os, "fsync", fail_sync)
    asyncio.run(run_test())


@pytest.mark.parametrize(("total_bytes", "expected_free_bytes"), [(0, None), (4096, 0)])
def test_filesystem_without_a_size_is_not_full(tmp_path, monkeypatch, total_bytes, expected_free_bytes):
    monkeypatch.setattr(shutil, "disk_usage", lambda _: mock.Mock(total=total_bytes, free=0))
    monitor = disk_monitor.DiskMonitor(LocalDisk(tmp_path), "temporary/probe")
    assert monitor._run_probe() is None
    assert monitor.free_bytes == expected_free_bytes
