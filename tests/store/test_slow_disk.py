import asyncio

from skyledger.store.disk_monitor import StoreDiskMonitor
from tests.simulation.disk import SimulatedDisk
from tests.store.harness import simulate_test


@simulate_test
async def test_store_stays_out_of_service_until_a_probe_is_fast(monkeypatch):
    def start_probe(_executor, _function):
        return asyncio.create_task(asyncio.sleep(probe_s))

    monitor, probe_s, failures = StoreDiskMonitor(SimulatedDisk()), 14.0, []
    monkeypatch.setattr(asyncio.get_running_loop(), "run_in_executor", start_probe)
    monitor.listeners.append(lambda: failures.append(monitor.failure))
    task = asyncio.create_task(monitor.run())
    await asyncio.sleep(60)
    assert len(failures) == 1 and "the disk hangs" in failures[0]
    probe_s = 0.1
    await asyncio.sleep(20)
    assert failures[1:] == [None]
    task.cancel()
