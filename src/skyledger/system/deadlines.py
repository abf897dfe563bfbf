"""The deadline of the request that a task serves. Every call that the task makes inherits it.

A deadline belongs to a task and not to its context, so background tasks that a handler starts have none.
"""

import asyncio
import math
from collections.abc import Coroutine
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")

_ATTRIBUTE = "skyledger_deadline"  # A task attribute costs less than a weak reference for each request.


def get_deadline() -> float:
    """Return a time of the event loop, or infinity if the current task serves no request."""
    return getattr(asyncio.current_task(), _ATTRIBUTE, math.inf)


def set_deadline(task: asyncio.Task[Any], deadline: float) -> None:
    setattr(task, _ATTRIBUTE, deadline)


def start_child_task(coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
    """Start a task with the current task's deadline. The caller must await or cancel it."""
    task = asyncio.create_task(coroutine)
    set_deadline(task, get_deadline())
    return task
