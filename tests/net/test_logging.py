import asyncio
import logging

from skyledger.net.limited_log import INTERVAL_S, MAX_WARNINGS_PER_INTERVAL, RateLimitedLog
from skyledger.net.rpc import Method
from tests.net.harness import run_on_loop
from tests.simulation.loop import run_simulation


def test_warnings_are_limited_in_each_interval(caplog):
    async def log_warnings():
        log = RateLimitedLog(logging.getLogger(__name__))
        for _ in range(2):
            for index in range(100):
                log.log_warning("failure %d", index)
            await asyncio.sleep(INTERVAL_S + 1)

    run_simulation(log_warnings())
    assert len(caplog.records) == 2 * MAX_WARNINGS_PER_INTERVAL
    assert caplog.text.count("suppressing") == 2


@run_on_loop
async def test_message_for_an_unregistered_receiver_is_no_warning(harness, caplog):
    client, _ = await harness.start_processes("a-worker", "a-store-0")
    client.network.send("a-store-0", Method("test.unregistered", int, None), 1)
    await client.check_echo("a-store-0")
    assert "WARNING" not in caplog.text
