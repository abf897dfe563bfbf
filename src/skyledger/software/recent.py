"""A set that bounds a long-lived tracer's memory."""

from collections import OrderedDict
from typing import TypeVar

T = TypeVar("T")


class RecentSet(OrderedDict[T, None]):
    """Keeps the `max_count` items that were added last."""

    def __init__(self, max_count: int) -> None:
        super().__init__()
        self._max_count = max_count

    def add(self, item: T) -> None:
        self[item] = None
        self.move_to_end(item)
        if len(self) > self._max_count:
            self.popitem(last=False)
