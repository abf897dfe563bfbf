"""Open bugs of stores."""

import asyncio
import errno
from unittest import mock

import pytest
from tests.simulation.disk import SimulatedDisk, SimulatedFile
from tests.store import harness

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=AssertionError, reason="only a running store outlasts an I/O error")
@harness.simulate_test
async def test_store_that_starts_on_a_failing_disk_waits_for_it():
    async def record_exit(*arguments):
        try:
            await run_store(*arguments)
        except Exception as error:
            exit_errors.append(error)

    exit_errors, run_store = [], harness.run_store
    cluster = await harness.start_cluster(sites=["lyra"])
    error = OSError(errno.EIO, "Input/output error")
    with (
        mock.patch.object(harness, "run_store", record_exit),
        mock.patch.object(SimulatedFile, "sync", side_effect=error),
        mock.patch.object(SimulatedDisk, "sync_directory", side_effect=error),
        mock.patch.object(SimulatedDisk, "sync_filesystem", side_effect=error),
    ):
        await cluster.restart_stores(cluster.list_stores("lyra")[:1])
        await asyncio.sleep(5)
    assert not exit_errors
