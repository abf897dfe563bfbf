"""Turns a library's warnings into exceptions, in the calling thread only.

`warnings.catch_warnings` replaces the filters of all threads, and a worker's other threads run users' code.
These filters stay installed instead, and their category matches only inside `raise_warnings`.
"""

import threading
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cache, partial

_CODE_WARNINGS = (
    DeprecationWarning,
    PendingDeprecationWarning,
    FutureWarning,
    ImportWarning,
    ResourceWarning,
)

_is_strict = ContextVar("is_strict", default=False)
_lock = threading.Lock()  # Reinstalling a filter removes it for a moment, and astropy uses `catch_warnings`.


class _ScopedCategory(type):
    def __subclasscheck__(cls, category: type) -> bool:
        # Astropy's deprecation warnings do not derive from the built-in ones.
        is_about_code = issubclass(category, _CODE_WARNINGS) or category.__name__.endswith(
            "DeprecationWarning"
        )
        return _is_strict.get() and not is_about_code


class _DataWarning(Warning, metaclass=_ScopedCategory):
    pass


@dataclass(slots=True)
class FilterMonitor:
    has_changed: bool = False  # Whether another thread changed the filters during a `raise_warnings`.


_monitor: ContextVar[FilterMonitor | None] = ContextVar("monitor", default=None)
_active_monitors: list[FilterMonitor] = []  # That of the thread that holds `_lock`.


@contextmanager
def monitor_filters() -> Iterator[FilterMonitor]:
    """Record whether a warning of this thread may have bypassed `raise_warnings`."""
    _install_change_hooks()
    token = _monitor.set(monitor := FilterMonitor())
    try:
        yield monitor
    finally:
        _monitor.reset(token)


@cache
def _install_change_hooks() -> None:
    """Each function of `warnings` that changes the filters then calls one of these, by Python's version."""

    def record_change(notify: Callable[[], None]) -> None:
        if not _is_strict.get():
            for monitor in _active_monitors:
                monitor.has_changed = True
        notify()

    for name in vars(warnings).keys() & {"_filters_mutated", "_filters_mutated_lock_held"}:
        setattr(warnings, name, partial(record_change, getattr(warnings, name)))


@contextmanager
def raise_warnings(ignored_pattern: str) -> Iterator[None]:
    """Raise each warning about data, unless `ignored_pattern` matches the start of its message."""
    with _lock:
        token = _is_strict.set(True)
        _active_monitors.append(monitor := _monitor.get() or FilterMonitor())
        try:
            warnings.filterwarnings("error", category=_DataWarning)
            warnings.filterwarnings("ignore", ignored_pattern, _DataWarning)
            yield
        finally:
            # Another thread may have changed the filters, and not yet called the hook.
            categories = [item[2] for item in warnings.filters[:2]]
            if threading.active_count() > 1 and categories != [_DataWarning] * 2:
                monitor.has_changed = True
            _active_monitors.clear()
            _is_strict.reset(token)
