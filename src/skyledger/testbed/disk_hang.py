"""`python -m skyledger.testbed.disk_hang DATA_DIRECTORY node ...`: a node whose disk `hang_disk` can block.

Blocking a real file system needs root privileges, so the calls block inside the process instead.
"""

import functools
import sys
import time
import weakref
from collections.abc import Callable
from pathlib import Path
from typing import Any

from skyledger.system.disk import LocalDisk, LocalFile

POLL_INTERVAL_S = 0.05


def get_flag_path(data_directory: Path) -> Path:
    """The disk hangs while this file exists. It is outside the directory, which other faults replace."""
    return data_directory.with_name(f"{data_directory.name}.hung")


def install_disk_hang(data_directory: Path) -> None:
    """Make each call on a `LocalDisk` in `data_directory`, or on its files, wait while the flag exists."""
    flag_path = get_flag_path(data_directory)
    affected: weakref.WeakSet[LocalDisk | LocalFile] = weakref.WeakSet()

    def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def call_method(self: LocalDisk | LocalFile, *arguments: Any, **options: Any) -> Any:
            if isinstance(self, LocalDisk) and self.root.is_relative_to(data_directory):
                affected.add(self)
            while self in affected and flag_path.exists():
                time.sleep(POLL_INTERVAL_S)
            result = method(self, *arguments, **options)
            if self in affected and isinstance(result, LocalFile):
                affected.add(result)
            return result

        return call_method

    for disk_class in (LocalDisk, LocalFile):
        for name, method in list(vars(disk_class).items()):
            if callable(method) and not name.startswith("_"):
                setattr(disk_class, name, wrap_method(method))


if __name__ == "__main__":
    import runpy

    install_disk_hang(Path(sys.argv.pop(1)))
    runpy.run_module("skyledger", run_name="__main__")
