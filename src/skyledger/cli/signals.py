"""Lets a command undo its partial work when it is stopped."""

import asyncio
import signal
from collections.abc import Coroutine
from typing import Any, TypeVar

import typer

ResultT = TypeVar("ResultT")

STOP_SIGNALS = (signal.SIGINT, signal.SIGTERM)


async def cancel_on_signal(run: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Turn SIGINT and SIGTERM into a cancellation, so that `run` can clean up."""
    loop, task = asyncio.get_running_loop(), asyncio.create_task(run)
    received_signals: list[int] = []

    def cancel_run(signal_number: int) -> None:
        if not received_signals:
            task.cancel()
        received_signals.append(signal_number)

    for signal_number in STOP_SIGNALS:
        loop.add_signal_handler(signal_number, cancel_run, signal_number)
    await asyncio.wait([task])
    for signal_number in STOP_SIGNALS:
        loop.remove_signal_handler(signal_number)
    if received_signals:
        raise typer.Exit(128 + received_signals[0])
    return task.result()
