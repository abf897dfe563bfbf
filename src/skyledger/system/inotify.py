"""Reports the entries that this machine's processes add to directories, or remove from them."""

import ctypes
import io
import os
import struct
import threading
import weakref
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple, Protocol

_ADDITION_MASK = 0x180  # IN_MOVED_TO and IN_CREATE.
_REMOVAL_MASK = 0x240  # IN_MOVED_FROM and IN_DELETE.
_DIRECTORY_MASK = 0x40000000  # IN_ISDIR.
OVERFLOW_WATCH = -1
_EVENT_HEADER = struct.Struct("iIII")  # The watch descriptor, mask, cookie and name length.


class EntryEvent(NamedTuple):
    watch: int  # `OVERFLOW_WATCH` if the queue has overflowed.
    name: str
    is_removal: bool
    is_directory: bool


class Inotify:
    """While the user's limit of instances is exhausted, each `add_watch` requests one again."""

    def __init__(self) -> None:
        self._libc, self._lock = ctypes.CDLL(None), threading.Lock()
        self._file: io.FileIO | None = None

    def _create_instance(self) -> None:
        if (descriptor := self._libc.inotify_init1(os.O_NONBLOCK | os.O_CLOEXEC)) >= 0:
            self._file = io.FileIO(descriptor)
            weakref.finalize(self, self._file.close)

    def add_watch(self, directory: Path) -> int | None:
        """Return the watch descriptor, which is the same for all paths of one directory."""
        with self._lock:
            if self._file is None:
                self._create_instance()
        if self._file is None:
            return None
        mask = _ADDITION_MASK | _REMOVAL_MASK
        watch: int = self._libc.inotify_add_watch(self._file.fileno(), bytes(directory), mask)
        return watch if watch >= 0 else None

    def read_events(self) -> Iterator[EntryEvent]:
        while self._file and (data := self._file.read(1 << 16)):
            stream = io.BytesIO(data)
            while header := stream.read(_EVENT_HEADER.size):
                watch, mask, _, length = _EVENT_HEADER.unpack(header)
                name = os.fsdecode(stream.read(length).rstrip(b"\0"))
                yield EntryEvent(watch, name, bool(mask & _REMOVAL_MASK), bool(mask & _DIRECTORY_MASK))


class Subscriber(Protocol):
    def record_event(self, event: EntryEvent) -> None: ...


class Dispatcher:
    """One serves the process, because a user has only 128 inotify instances on a machine by default."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.inotify = Inotify()
        self.subscribers: defaultdict[int, weakref.WeakSet[Subscriber]] = defaultdict(weakref.WeakSet)

    def dispatch_events(self) -> None:
        """The caller holds `lock`."""
        for event in self.inotify.read_events():
            for subscriber in list(self.subscribers[event.watch]):
                subscriber.record_event(event)


_dispatcher = Dispatcher()  # `functools.cache` could create one for each of two concurrent threads.


def get_dispatcher() -> Dispatcher:
    return _dispatcher
