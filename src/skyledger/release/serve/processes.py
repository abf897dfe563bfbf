"""Runs one server process for each listening socket. They end together."""

import asyncio
import multiprocessing
import multiprocessing.connection
import signal
import socket
from collections.abc import Callable, Sequence
from contextlib import AbstractAsyncContextManager
from typing import NoReturn, TypeVar

import uvloop

from skyledger.system.errors import SkyledgerError, find_first_error

ValueT = TypeVar("ValueT")
ServerOpener = Callable[[socket.socket, asyncio.TaskGroup], AbstractAsyncContextManager[ValueT]]


def run_processes(
    listeners: Sequence[socket.socket],
    open_server: ServerOpener[ValueT],
    report_start: Callable[[ValueT], None],
    clean_up: Callable[[], None],
) -> NoReturn:
    """Call `report_start` with one server's value once all have started. Raise when one fails or exits.

    If this process is killed, each server calls `clean_up` before it ends.
    """
    context = multiprocessing.get_context("fork")
    receivers = []
    for listener in listeners:
        receiver, sender = context.Pipe(duplex=False)
        with sender:
            context.Process(
                target=_run_child, args=(listener, open_server, sender.send, clean_up), daemon=True
            ).start()
        receivers.append(receiver)
    started_count = 0
    while True:
        multiprocessing.connection.wait(receivers)
        try:
            message = next(receiver for receiver in receivers if receiver.poll()).recv()
        except EOFError:
            raise SkyledgerError("a server process exited") from None
        if isinstance(message, SkyledgerError):
            raise message
        if (started_count := started_count + 1) == len(listeners):
            report_start(message)


def _run_child(
    listener: socket.socket,
    open_server: ServerOpener[object],
    send_message: Callable[[object], None],
    clean_up: Callable[[], None],
) -> None:
    def end_process() -> None:
        clean_up()
        signal.raise_signal(signal.SIGKILL)

    async def serve_forever() -> None:
        parent = multiprocessing.parent_process()
        assert parent is not None
        asyncio.get_running_loop().add_reader(parent.sentinel, end_process)
        async with asyncio.TaskGroup() as tasks, open_server(listener, tasks) as value:
            send_message(value)
            await asyncio.Future()

    signal.signal(signal.SIGINT, signal.SIG_IGN)  # The parent receives it too.
    try:
        uvloop.run(serve_forever())
    except* SkyledgerError as errors:
        send_message(find_first_error(errors))
