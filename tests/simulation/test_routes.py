"""A node distinguishes a slow route from a delay of its own event loop."""

import asyncio
import time
from types import SimpleNamespace

from skyledger.node.routes import LOOP_SAMPLE_INTERVAL_S, measure_routes


def test_blocked_event_loop_is_reported_as_loop_delay():
    async def block_loop(*_arguments, **_options):
        time.sleep(0.3)
        return True

    probes, loop_delay_s = asyncio.run(measure_routes(SimpleNamespace(call=block_loop), "node", ["target"]))
    assert probes["target"].duration_s >= 0.3
    assert loop_delay_s >= probes["target"].duration_s - LOOP_SAMPLE_INTERVAL_S
