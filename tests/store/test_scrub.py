"""The scrub's passes cost a small store little, and are never more than an hour apart without need."""

import asyncio
from random import Random
from types import SimpleNamespace
from unittest import mock

import pytest

from skyledger.protocol.files import FileKind, FileRef
from skyledger.store.scrub import run_scrub
from skyledger.system.clock import get_time
from tests.store.harness import simulate_test


class RecordingInventory:
    is_site_wide = False

    def __init__(self, size):
        self._file = FileRef("dr1", 1, 1, FileKind.INPUT, bytes(32), size)
        self.pass_start_times = asyncio.Queue()

    async def list_blocks(self):
        self.pass_start_times.put_nowait(get_time())
        return [("dr1", 1)]

    async def list_files(self, _block):
        return [self._file]

    async def read_ranges(self, requests):
        return [b""] * len(requests)


@pytest.mark.parametrize(("size_mib", "expected_period_s"), [(16, 11), (1600, 1067), (16_000, 1800)])
@mock.patch("skyledger.store.scrub.MAX_PAUSED_PERIOD_S", 1800.0)
@simulate_test
async def test_time_between_passes(size_mib, expected_period_s):
    inventory = RecordingInventory(size_mib << 20)
    task = asyncio.create_task(run_scrub(inventory, SimpleNamespace(failure=None), Random(0)))
    first_time, second_time = [await inventory.pass_start_times.get() for _ in range(2)]
    task.cancel()
    assert second_time - first_time == pytest.approx(expected_period_s, abs=1)
