"""A notification from one component to others that it does not know."""

from collections.abc import Callable
from typing import Generic, TypeVarTuple

ArgumentsT = TypeVarTuple("ArgumentsT")


class EventSource(Generic[*ArgumentsT]):
    def __init__(self) -> None:
        self._callbacks: list[Callable[[*ArgumentsT], object]] = []

    def add_callback(self, callback: Callable[[*ArgumentsT], object]) -> None:
        self._callbacks.append(callback)

    def remove_callback(self, callback: Callable[[*ArgumentsT], object]) -> None:
        self._callbacks = [item for item in self._callbacks if item != callback]  # `emit` may be running.

    def emit(self, *arguments: *ArgumentsT) -> None:
        for callback in self._callbacks:
            callback(*arguments)
