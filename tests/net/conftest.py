import asyncio
import contextlib

import pytest
import uvloop

from skyledger.net import dialer, liveness, relay, sockets
from tests.net.harness import TIME_SCALE, Harness


@pytest.fixture
def short_timeouts(monkeypatch):
    for module, name in (
        (liveness, "TICK_S"),
        (sockets, "ATTEMPT_INTERVAL_S"),
        (dialer, "RELAY_CONNECT_TIMEOUT_S"),
        (relay, "TARGET_CONNECT_TIMEOUT_S"),
    ):
        monkeypatch.setattr(module, name, getattr(module, name) * TIME_SCALE)


@pytest.fixture(params=[uvloop.new_event_loop, asyncio.new_event_loop], ids=["uvloop", "asyncio"])
def runner(request):
    """An event loop that fails the test if a callback or a background task raises."""
    errors = []
    with asyncio.Runner(loop_factory=request.param) as runner:
        runner.get_loop().set_exception_handler(lambda _, context: errors.append(context))
        yield runner
    assert errors == []


@pytest.fixture
def harness(runner, tmp_path):
    stack = contextlib.AsyncExitStack()
    harness = Harness(runner, stack, tmp_path)
    runner.run(stack.enter_async_context(harness.proxy.serve_connections()))
    yield harness
    runner.run(stack.aclose())
