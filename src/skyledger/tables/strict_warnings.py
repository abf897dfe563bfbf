"""Turns a library's warnings into exceptions, in the calling thread only.

`warnings.catch_warnings` replaces the filters of all threads, and a worker's other threads run users' code.
These filters stay installed instead, and their category matches only inside `raise_warnings`.
"""

import threading
import warnings
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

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


@contextmanager
def raise_warnings(ignored_pattern: str) -> Iterator[None]:
    """Raise each warning about data, unless `ignored_pattern` matches the start of its message."""
    with _lock:
        warnings.filterwarnings("error", category=_DataWarning)
        warnings.filterwarnings("ignore", ignored_pattern, _DataWarning)
        token = _is_strict.set(True)
        try:
            yield
        finally:
            _is_strict.reset(token)
