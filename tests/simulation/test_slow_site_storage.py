"""R15: site storage whose reads take almost `STALL_TIMEOUT_S` is slow, and neither dead nor an old copy."""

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
from tests.simulation.scripting import count_done_jobs
from tests.simulation.settings import LYRA, ONLY_LYRA, Settings
from tests.store.harness import make_file

pytestmark = [pytest.mark.slow, pytest.mark.parametrize("latency_s", [7.0, 9.5])]

TIMEOUT_S = 120


def delay_reads(latency_s):
    async def read_slowly(function):
        await asyncio.sleep(latency_s)
        return function()

    return mock.patch.object(
        SiteStorage, "start_read", lambda _storage, function: asyncio.create_task(read_slowly(function))
    )


def test_write_is_confirmed_on_storage_with_slow_reads(latency_s):
    async def run_script(cluster):
        await asyncio.sleep(6)
        client = StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config)
        deadline = get_time() + TIMEOUT_S
        with delay_reads(latency_s):
            while True:
                with suppress(RpcError):
                    return await client.put_files([make_file(100)])
                assert get_time() < deadline, f"no write was confirmed within {TIMEOUT_S} s"
                await asyncio.sleep(1)

    run_cluster(run_script, Settings(storage_sites=(LYRA,), worker_count=0))


def test_jobs_finish_on_storage_with_slow_reads(latency_s, caplog):
    async def run_script(cluster):
        await cluster.submit_campaign()
        await cluster.wait_until(lambda: count_done_jobs(cluster), "a job is done")
        caplog.clear()
        with delay_reads(latency_s):
            await asyncio.sleep(TIMEOUT_S / 2)
            job_count = count_done_jobs(cluster)
            await asyncio.sleep(TIMEOUT_S / 2)
            assert count_done_jobs(cluster) > job_count
        assert "old copy" not in caplog.text
        await cluster.finish_campaign()

    run_cluster(run_script, Settings(storage_sites=(LYRA,), shares=ONLY_LYRA, exposure_count=480))
