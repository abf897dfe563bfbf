import subprocess
import sys

import pytest

from tests.testbed.process_table import requires_proc

RETRY_SCRIPT = """
import asyncio, contextlib, os
from skyledger.system import garbage
from skyledger.system.process import tune_process
from skyledger.system.procfs import read_resident_bytes

async def send_failing_request(body):
    reply = asyncio.get_running_loop().create_future()
    reply.set_exception(OSError("the disk is full"))
    await reply

async def main():
    collector = asyncio.create_task(garbage.collect_garbage_on_growth())
    for _ in range(200):
        with contextlib.suppress(OSError):
            await send_failing_request(b"x" * (2 << 20))
        await asyncio.sleep(0)
        print(read_resident_bytes(os.getpid()))

tune_process()
garbage.CHECK_INTERVAL_S, garbage.MAX_CPU_SHARE, garbage.MIN_GROWTH_BYTES = 0, float("inf"), 32 << 20
asyncio.run(main())
"""


@pytest.mark.slow
@requires_proc
def test_buffers_of_failed_calls_do_not_accumulate():
    resident_bytes = list(map(int, subprocess.check_output([sys.executable, "-c", RETRY_SCRIPT]).split()))
    assert max(resident_bytes) - resident_bytes[0] < 64 << 20
