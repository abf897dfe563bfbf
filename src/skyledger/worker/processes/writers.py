"""Finds the processes that still write a command's outputs after it has exited, as in `>(gzip > out)`."""

import contextlib
import os
import stat
from collections.abc import Sequence

from skyledger.system.procfs import list_descendants


def find_open_output(output_names: Sequence[str]) -> str:
    """Return a file of `output_names` that a descendant of this process has open for writing, or ""."""
    names = {os.path.realpath(name): name for name in output_names}
    for pid in list_descendants(os.getpid()):
        with contextlib.suppress(OSError):  # The process has exited.
            with open(f"/proc/{pid}/comm", "rb") as file:
                if file.read() == b"sleep\n":  # It outlives a killed watchdog subshell, and never writes.
                    continue
            for descriptor in os.listdir(directory := f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    name = names.get(os.readlink(link := f"{directory}/{descriptor}"))
                    if name and os.lstat(link).st_mode & stat.S_IWUSR:
                        return name
    return ""
