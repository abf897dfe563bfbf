"""Records what an attempt's writes in shared directories depend on, and what it reads back from them."""

import contextlib
import os
import re
import stat
from collections.abc import Callable

from skyledger.software.calls import PathCall
from skyledger.software.collection import FactCollector
from skyledger.software.context import Context
from skyledger.software.digests import SharedTable
from skyledger.software.paths import PathSelector
from skyledger.software.recent import RecentSet
from skyledger.software.records import MAX_FACT_COUNT
from skyledger.software.written_files import WrittenFiles
from skyledger.system.mounts import list_network_devices

# `mkstemp` and `mkdtemp` deny access to others, and try another name if theirs exists.
_RANDOM_NAME = re.compile(r"(?!.*lock).*\w{6}", re.IGNORECASE)
_UNIQUE_NAME = re.compile(r"[0-9a-f]{16}|[0-9a-f]{8}-[0-9a-f]{4}-")


class WriteRule:
    def __init__(
        self,
        context: Context,
        selector: PathSelector,
        table: SharedTable,
        get_collector: Callable[[], FactCollector],
    ) -> None:
        self._context = context
        self._selector = selector
        self._get_collector = get_collector
        self._files = WrittenFiles(table)
        self._exclusive_paths = RecentSet[str](MAX_FACT_COUNT)  # Their creation could have failed.
        self.temporary_paths = RecentSet[str](MAX_FACT_COUNT)  # With a random name, or under such a path.

    def end_job(self) -> None:
        self._files.release_paths()
        self._exclusive_paths.clear()

    def record_write(self, path: str, exclusive_mode: int | None = None) -> None:
        """Call before `path` becomes private. `exclusive_mode` is that of a call that needs its absence."""
        collector = self._get_collector()
        if not (self._selector.is_shared(path) and collector.get_name(path)):
            return
        directory, name = os.path.split(path)
        if directory in self.temporary_paths:
            self.temporary_paths.add(path)
            return
        if self._selector.is_shared(directory) and not self._context.is_pilot_path(directory):
            collector.add_fact("type", directory, "directory")
        if exclusive_mode is not None:
            is_random = _UNIQUE_NAME.search(name) or (not exclusive_mode & 0o077 and _RANDOM_NAME.match(name))
            (self.temporary_paths if is_random else self._exclusive_paths).add(path)

    def record_removal(self, path: str) -> None:
        if path in self._exclusive_paths:
            self._get_collector().note_lock_path(path)

    def record_new_file(self, path: str, readable_path: str, *, is_truncation: bool = False) -> None:
        """Call after the attempt has put a file at the real path `path`, which has become private."""
        if self._selector.is_written(path):
            with contextlib.suppress(FileNotFoundError):  # Another thread has removed it.
                self._files.add_file(path, os.stat(readable_path), is_truncation=is_truncation)

    def record_reopening(self, call: PathCall, path: str, descriptor_path: str) -> None:
        """The attempt has opened the private `path`, which other processes may have written all the same."""
        collector = self._get_collector()
        if not self._selector.is_written(path):
            return
        if not stat.S_ISREG((status := os.stat(descriptor_path)).st_mode):
            return
        if call.creates_file or call.flags & os.O_TRUNC:
            self.record_new_file(path, descriptor_path, is_truncation=not call.creates_file)
        elif call.flags & os.O_ACCMODE == os.O_WRONLY or call.flags & os.O_PATH:
            return
        elif self._files.is_contended(path):
            collector.note_change(path)
        elif not self._files.has_file(status):
            collector.add_opaque_path(path, "the job read it among its own files, but has not written it")
        elif self._files.is_overwritten(path):
            collector.add_opaque_path(path, "the job overwrote it and read it back, and others may write it")
            if status.st_dev in list_network_devices():  # A release then refuses two jobs with this one file.
                collector.add_first_contents(path)
