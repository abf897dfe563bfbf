import asyncio
import time

from skyledger.net.worker_inputs import MAX_ITERATION_S, SAMPLE_EXPIRY_S, WorkerInputQueue
from tests.simulation.capacity import consume_cpu_time
from tests.simulation.test_transport import run_in_process

REPLY_S = 0.05


def test_inputs_whose_cost_follows_their_slice_leave_iterations_short():
    def process_input():
        asyncio.get_running_loop().call_soon(consume_cpu_time, REPLY_S)

    async def measure_iterations():
        queue, durations_s = WorkerInputQueue(), []
        for _ in range(1000):
            if not queue.defer_input(process_input):
                process_input()
        while queue.measure_delay() or not durations_s:
            started_at = time.monotonic()
            await asyncio.sleep(0)
            durations_s.append(time.monotonic() - started_at)
        assert max(durations_s[10:]) < 2 * MAX_ITERATION_S
        assert queue.is_saturated
        await asyncio.sleep(2 * SAMPLE_EXPIRY_S)
        assert not queue.is_saturated

    run_in_process(measure_iterations())


def test_one_pause_is_no_saturation():
    async def pause_once():
        queue = WorkerInputQueue()
        assert not queue.defer_input(lambda: None)
        consume_cpu_time(3.0)
        await asyncio.sleep(0)
        assert not queue.is_saturated

    run_in_process(pause_once())
