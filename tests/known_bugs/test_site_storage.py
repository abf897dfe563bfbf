"""Open violations of R15 on site storage."""

import asyncio
from contextlib import suppress
from unittest import mock

import pytest
from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.store.client import StoreClient
from skyledger.store.site_storage import SiteStorage
from skyledger.system.clock import get_time
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, Settings
from tests.store.harness import make_file

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

READ_LATENCY_S = 7.0  # The test passes with 4.0.
TIMEOUT_S = 120


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="a witness needs two reads within WITNESS_TIMEOUT_S"
)
def test_write_is_confirmed_on_storage_with_slow_reads():
    async def read_slowly(function):
        await asyncio.sleep(READ_LATENCY_S)
        return function()

    def start_read(_storage, function):
        return asyncio.create_task(read_slowly(function))

    async def run_script(cluster):
        await asyncio.sleep(6)
        client = StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config)
        deadline = get_time() + TIMEOUT_S
        with mock.patch.object(SiteStorage, "start_read", start_read):
            while True:
                with suppress(RpcError):
                    return await client.put_files([make_file(100)])
                assert get_time() < deadline, f"no write was confirmed within {TIMEOUT_S} s"
                await asyncio.sleep(1)

    run_cluster(run_script, Settings(storage_sites=(LYRA,), worker_count=0))
