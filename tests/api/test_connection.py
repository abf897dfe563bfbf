"""A blocking call works inside a running event loop, as in a notebook."""

import asyncio
import signal
import threading

import pytest

from skyledger import InputError
from skyledger.api.connection import run_blocking


def run_in_loop(coroutine):
    async def run_cell():
        return run_blocking(coroutine)

    loop = asyncio.new_event_loop()  # `asyncio.run` would install its own handler of SIGINT.
    try:
        return loop.run_until_complete(run_cell())
    finally:
        loop.close()


def test_result_and_error_reach_the_caller():
    async def refuse_input():
        raise InputError("refused")

    assert run_in_loop(asyncio.sleep(0, 7)) == 7
    with pytest.raises(InputError, match="refused"):
        run_in_loop(refuse_input())


def test_interrupt_returns_only_after_the_cleanup():
    async def wait_for_interrupt():
        try:
            await asyncio.sleep(0.1)
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
            await asyncio.Future()
        finally:
            await asyncio.sleep(0.05)
            cleaned.set()

    cleaned, handler = threading.Event(), signal.signal(signal.SIGINT, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            run_in_loop(wait_for_interrupt())
    finally:
        signal.signal(signal.SIGINT, handler)
    assert cleaned.is_set()
