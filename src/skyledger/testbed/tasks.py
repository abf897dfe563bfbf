"""Threads that do not outlive the code that starts them."""

import asyncio
from collections.abc import Callable
from typing import TypeVarTuple

ArgumentsT = TypeVarTuple("ArgumentsT")


async def run_uninterrupted(function: Callable[[*ArgumentsT], None], *arguments: *ArgumentsT) -> None:
    """Like `asyncio.to_thread`, but a cancelled call waits for the thread, so clean-up cannot race it."""
    future = asyncio.get_running_loop().run_in_executor(None, function, *arguments)
    try:
        await asyncio.shield(future)
    finally:
        await future
