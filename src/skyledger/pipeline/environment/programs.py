"""Resolves the names of programs and shared libraries as a job would."""

import contextlib
import os
import shutil
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from pathlib import Path

from skyledger.system.process import select_job_overrides

_LIBRARY_DIRECTORIES = (
    f"{sys.prefix}/lib",
    "/usr/local/lib",
    "/usr/lib64",
    f"/usr/lib/{sysconfig.get_config_var('MULTIARCH')}",
)


def read_job_variables() -> dict[str, str]:
    return {**os.environ, **select_job_overrides(os.environ)}


class ProgramIndex:
    def __init__(self) -> None:
        variables = read_job_variables()
        # The worker resolves a command's first argument, and the job any other name.
        self._search_paths = {os.pathsep.join(os.get_exec_path(item)) for item in (variables, os.environ)}
        self._library_directories = [
            *filter(None, variables.get("LD_LIBRARY_PATH", "").split(os.pathsep)),
            *_LIBRARY_DIRECTORIES,
        ]
        self.directories = {item for path in self._search_paths for item in path.split(os.pathsep)}
        self._names: set[str] = set()
        for directory in self.directories.union(self._library_directories):
            with contextlib.suppress(OSError):
                self._names.update(os.listdir(directory))

    def find_files(self, words: Iterable[str]) -> Iterator[Path]:
        """A word such as `calibrate-` or `libfit.so` stands for each name that starts with it."""
        words = set(words)
        prefixes = tuple(word for word in words if word.endswith(("-", "_", ".so")) and word.strip("-_"))
        for name in filter(lambda name: name in words or name.startswith(prefixes), self._names):
            programs = filter(None, (shutil.which(name, path=path) for path in self._search_paths))
            yield from (Path(program).absolute() for program in programs)
            if ".so" in name:
                candidates = (Path(directory, name) for directory in self._library_directories)
                yield from list(filter(os.path.isfile, candidates))[:1]
