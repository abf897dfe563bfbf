"""Tells a job's own probe of a directory above a root from the resolution of a path through it.

`realpath`, `cd` and `mkdir -p` probe each directory from the top down. If that leads to a root, it reveals
only the root's location, which may change. So a directory's facts wait for the thread's next call.
"""

import os
from collections.abc import Callable

from skyledger.software.paths import PathSelector


class TraversalFilter:
    def __init__(self, selector: PathSelector) -> None:
        self._selector = selector
        self._thread_id = 0  # That of the latest call.
        self._last_paths: dict[int, str] = {}  # By thread, if it has deferred facts.
        self._deferred_facts: dict[int, dict[tuple[str, str], Callable[[], None]]] = {}

    def note_call(self, thread_id: int, path: str) -> None:
        """Call before any of its facts is added."""
        self._thread_id = thread_id
        if (last_path := self._last_paths.get(thread_id, path)) == path:
            return
        is_descent = os.path.dirname(path) == last_path
        if is_descent and self._selector.ends_traversal(path):
            del self._last_paths[thread_id], self._deferred_facts[thread_id]
        elif not (is_descent and self._selector.is_above_root(path)):
            self._add_deferred_facts(thread_id)

    def defer_fact(self, aspect: str, path: str, add_fact: Callable[[], None]) -> None:
        """`path` is a directory above a root."""
        self._last_paths[self._thread_id] = path
        self._deferred_facts.setdefault(self._thread_id, {}).setdefault((aspect, path), add_fact)

    def is_deferred(self, path: str) -> bool:
        return self._last_paths.get(self._thread_id) == path

    def end_traversals(self) -> None:
        for thread_id in list(self._last_paths):
            self._add_deferred_facts(thread_id)

    def _add_deferred_facts(self, thread_id: int) -> None:
        del self._last_paths[thread_id]
        for add_fact in self._deferred_facts.pop(thread_id).values():
            add_fact()
