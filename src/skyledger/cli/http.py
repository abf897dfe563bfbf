"""What the commands that run an HTTP server share."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable
from typing import Annotated

import typer

from skyledger.cli.common import run_coroutine
from skyledger.system.errors import find_first_error

DEFAULT_HOST = "127.0.0.1"

HostOption = Annotated[str, typer.Option(help="Address to listen on. There is no authentication.")]
PortOption = Annotated[int, typer.Option(min=0, max=65535, help="Port to listen on; 0 selects a free one.")]


def run_server(serve_forever: Callable[[asyncio.TaskGroup], Awaitable[None]]) -> None:
    """Run until killed, or until a task fails. A read-only server needs no orderly shutdown."""

    async def run_tasks() -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                await serve_forever(tasks)
        except ExceptionGroup as errors:
            raise find_first_error(errors) from None

    with contextlib.suppress(KeyboardInterrupt):
        run_coroutine(run_tasks())
