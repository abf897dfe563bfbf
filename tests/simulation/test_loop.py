import asyncio
import time

import pytest

from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import SimulatedProcess, SimulationError, run_simulation


def test_both_clocks_skip_idle_time():
    async def measure_sleep():
        start = time.time()
        await asyncio.sleep(3600)
        return asyncio.get_running_loop().time(), time.time() - start

    real_clock = time.time
    assert run_simulation(measure_sleep()) == (3600, 3600)
    assert time.time is real_clock


def test_executor_order_depends_only_on_the_seed():
    async def record_order():
        order = []
        await asyncio.gather(*(asyncio.to_thread(order.append, index) for index in range(20)))
        return order

    first, replay, other = (run_simulation(record_order(), seed) for seed in (1, 1, 2))
    assert first == replay != other


@pytest.mark.parametrize(("is_killed", "expected"), [(False, ["executor", "finally"]), (True, [])])
def test_kill_stops_the_side_effects_that_survive_cancellation(is_killed, expected):
    disk, executed = SimulatedDisk(), []

    async def run_node():
        try:
            await asyncio.to_thread(executed.append, "executor")
        finally:
            disk.open_file("finally", create=True)

    async def stop_node():
        process = SimulatedProcess()
        task = process.create_task(run_node())
        await asyncio.sleep(0)
        (process.kill if is_killed else task.cancel)()
        await asyncio.sleep(1)
        assert task.cancelled()

    run_simulation(stop_node())
    assert executed + disk.list_files() == expected


def test_pause_applies_to_child_tasks():
    async def run_node():
        async with asyncio.TaskGroup() as group:
            group.create_task(sleep_twice())

    async def sleep_twice():
        await asyncio.sleep(2)
        await asyncio.sleep(2)

    async def pause_node():
        loop, process = asyncio.get_running_loop(), SimulatedProcess()
        loop.call_later(1, process.pause)
        loop.call_later(10, process.resume)
        await process.create_task(run_node())
        return loop.time()

    assert run_simulation(pause_node()) == 12


@pytest.mark.parametrize("duration_s", [1, float("inf")])
def test_unretrieved_task_exception_fails_the_simulation(duration_s):
    async def ignore_failure():
        SimulatedProcess().create_task(asyncio.to_thread(int, "text"))
        await asyncio.sleep(duration_s)

    with pytest.raises(ValueError, match="text"):
        run_simulation(ignore_failure())


def test_task_exception_may_be_retrieved_later():
    async def retrieve_failure():
        task = asyncio.create_task(asyncio.to_thread(int, "text"))
        await asyncio.sleep(1)
        return task.exception()

    assert isinstance(run_simulation(retrieve_failure()), ValueError)


def test_task_exception_may_be_retrieved_after_the_script_has_returned():
    errors = []

    async def retrieve_failure():
        task = asyncio.create_task(asyncio.to_thread(int, "text"))
        await asyncio.sleep(5)
        errors.append(task.exception())

    async def start_process():
        SimulatedProcess().create_task(retrieve_failure())
        await asyncio.sleep(1)

    run_simulation(start_process())
    assert [type(error) for error in errors] == [ValueError]


def test_deadlock_and_virtual_timeout_are_reported():
    with pytest.raises(SimulationError, match="deadlock"):
        run_simulation(asyncio.Event().wait())
    with pytest.raises(SimulationError, match="timeout_s=5"):
        run_simulation(asyncio.sleep(6), timeout_s=5)
