"""Detects that a software file has changed, even if the change has been reverted."""

import contextlib
import os
import stat
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import NamedTuple

from skyledger.pipeline.directory_changes import MAX_TIMESTAMP_SKEW_NS
from skyledger.pipeline.environment.programs import is_data_file, list_names
from skyledger.system.errors import InputError
from skyledger.system.file_versions import list_traversed_paths

PIP_BACKUP_TIMEOUT_S = 60  # An interrupted pip leaves its backup permanently.


class _PathState(NamedTuple):
    size: int
    inode: int
    modified_ns: int
    mode: int
    changed_ns: int
    has_other_links: bool
    is_directory: bool


class PathSnapshot:
    """The state of files, and of the directories and symbolic links that lead to them. Methods block."""

    def __init__(self, paths: Iterable[str], has_other_contents: Callable[[int], bool]) -> None:
        """`has_other_contents` gets the inode of a file whose new ctime may come from a hard link."""
        self._has_other_contents = has_other_contents
        self._verified_states: dict[str, _PathState] = {}  # A file is read only once for each ctime.
        self._states = {str(path): _read_state(path) for path in list_traversed_paths(map(Path, paths))}
        self._parent_times = {
            path: _read_modified_ns(path) for path in set(map(os.path.dirname, self._states))
        }

    def iterate_changed_paths(self) -> Iterator[str]:
        for path, before in self._states.items():
            if (after := _read_state(path)) != before and self._is_change(path, before, after):
                yield path

    def _is_change(self, path: str, before: _PathState | None, after: _PathState | None) -> bool:
        if before is None or after is None or before.is_directory != after.is_directory:
            return True
        if after.is_directory:  # Its entries may change. A rename sets only its ctime.
            may_be_renamed = after.changed_ns > max(
                before.changed_ns, after.modified_ns + MAX_TIMESTAMP_SKEW_NS
            )
        elif before[:4] != after[:4]:
            return True
        elif before.has_other_links or after.has_other_links or is_data_file(Path(path)):
            # A hard link sets the ctime too. Installers share files by links, and jobs link data temporarily.
            may_be_renamed = True
        else:
            return True
        parent = os.path.dirname(path)
        if may_be_renamed and _read_modified_ns(parent) != self._parent_times[parent]:
            return True
        if not after.is_directory and self._verified_states.get(path) != after:
            if self._has_other_contents(after.inode):
                return True
            self._verified_states[path] = after
        return False


def find_written_path(paths: Iterable[str], start_ns: int) -> str | None:
    """Return a path that was created or written since the Unix time `start_ns`.

    A time in the future is ignored, or a file server's clock could prevent every load.
    """
    for path in paths:
        if state := _read_state(path):
            written_ns = state.modified_ns if state.has_other_links else state.changed_ns
            if not state.is_directory and start_ns <= written_ns <= time.time_ns():
                return path
    return None


def check_pip_backups(directories: Iterable[Path]) -> None:
    """pip renames the old `name.dist-info` to `~ame.dist-info`, and deletes it after the installation."""
    for directory in directories:
        for name in list_names(directory):
            state = name.startswith("~") and name.endswith(".dist-info") and _read_state(directory / name)
            if state and abs(time.time() - state.changed_ns / 1e9) < PIP_BACKUP_TIMEOUT_S:
                raise InputError(
                    f"waiting up to {PIP_BACKUP_TIMEOUT_S} s for an installation to end, "
                    f"because pip's backup {directory / name} exists"
                )


def is_renamed_since(directory: Path, start_ns: int) -> bool:
    """A rename sets only the ctime. As in `find_written_path`, a time in the future is ignored."""
    state = _read_state(directory)
    if state is None:
        return False
    return max(start_ns, state.modified_ns + MAX_TIMESTAMP_SKEW_NS) <= state.changed_ns <= time.time_ns()


def _read_state(path: str | Path) -> _PathState | None:
    with contextlib.suppress(OSError):
        status = os.lstat(path)
        return _PathState(
            status.st_size,
            status.st_ino,
            status.st_mtime_ns,
            status.st_mode,
            status.st_ctime_ns,
            status.st_nlink > 1,
            stat.S_ISDIR(status.st_mode),
        )
    return None


def _read_modified_ns(directory: str | Path) -> int | None:
    with contextlib.suppress(OSError):
        return os.stat(directory).st_mtime_ns
    return None
