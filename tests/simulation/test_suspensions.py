"""R22: a store that outlives a restore deletes nothing on the facts of the undone history."""

import asyncio

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.control import Cancel, ResumeSite
from skyledger.system.clock import get_time
from tests.simulation.cluster import CAMPAIGN, run_cluster
from tests.simulation.loop import SimulatedProcess, run_simulation
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, Settings
from tests.simulation.suspensions import Backup, suspend_stores

SETTINGS = Settings(shares=ONLY_LYRA, storage_sites=(LYRA,), pipeline={"job_seconds": 0.1})


def test_suspended_process_loses_no_time_of_its_own_clock_or_timers():
    async def measure_sleep():
        started_at = get_time()
        await asyncio.sleep(10)
        return get_time() - started_at

    async def run_script():
        task = (process := SimulatedProcess()).create_task(measure_sleep())
        await asyncio.sleep(4)
        process.suspend()
        await asyncio.sleep(100)
        process.resume()
        return await task, get_time()

    assert run_simulation(run_script()) == pytest.approx((10, 110))


@pytest.mark.slow
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_store_that_is_suspended_across_a_restore_deletes_no_accepted_pack(is_cancelled):
    async def run_script(cluster):
        await cluster.submit_campaign()
        backup, store = Backup(cluster), cluster.list_hosts(LYRA, Role.STORE)[0]
        await cluster.wait_for_acceptance()
        if is_cancelled:
            await cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel())
        for _ in range(10):  # The restored ledger then accepts the blocks at lower sequences.
            await commit_ledger_entries(cluster)
        await suspend_stores(cluster, [store])
        await backup.restore_cluster([store])
        await cluster.finish_campaign()
        for _ in range(30):
            await commit_ledger_entries(cluster)
        (leader := cluster.find_leader(LYRA)).kill()
        await asyncio.sleep(5)
        leader.start()
        store.process.resume()
        await asyncio.sleep(20)
        await cluster.wait_for_repairs()

    run_cluster(run_script, SETTINGS)


async def commit_ledger_entries(cluster):
    await cluster.operators[NORTHMOOR].commit_action(CAMPAIGN, ResumeSite(NORTHMOOR))
