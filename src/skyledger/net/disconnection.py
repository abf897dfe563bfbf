"""Tells the handler of a long poll that its caller has closed the connection, even after the response."""

import asyncio
from collections.abc import Callable
from typing import Any

_ATTRIBUTE = "skyledger_disconnection_notifier"


class DisconnectionNotifier:
    """Belongs to one inbound connection, and has at most one callback."""

    def __init__(self) -> None:
        self.callback: Callable[[], None] | None = None

    def bind_task(self, task: asyncio.Task[Any]) -> None:
        """`task` serves a call of this connection."""
        setattr(task, _ATTRIBUTE, self)

    def notify_handler(self) -> None:
        if self.callback:
            self.callback()


def set_disconnection_callback(callback: Callable[[], None]) -> None:
    """Replace the callback of the current task's connection. A call within one process has none."""
    if notifier := getattr(asyncio.current_task(), _ATTRIBUTE, None):
        notifier.callback = callback
