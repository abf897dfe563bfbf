"""Resolves the names of programs and shared libraries as a job would."""

import contextlib
import functools
import os
import shutil
import sys
import sysconfig
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from pathlib import Path

from skyledger.system.process import select_job_overrides

MAX_LISTED_ENTRIES = 2_000  # A larger directory holds data.
_CODE_SUFFIXES = (".py", ".sh", ".bash", ".csh", ".pl", ".R", ".jl", ".awk", ".jar", ".so")
_IMPORTABLE_SUFFIXES = (".pyc", ".zip", ".egg", ".whl")
_LOG_SUFFIXES = (".log", ".out", ".err", ".txt", ".csv", ".tsv", ".json", ".jsonl", ".lock", ".pid")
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
        self._list_entries = functools.cache(list_entries)
        self.all_directories = self.directories.union(self._library_directories)
        self._names = {name for directory in self.all_directories for name in list_names(directory)}

    def find_files(self, words: Iterable[str]) -> Iterator[Path]:
        for name in filter(build_name_filter(words), self._names):
            programs = filter(None, (shutil.which(name, path=path) for path in self._search_paths))
            yield from (Path(program).absolute() for program in programs)
            if ".so" in name:
                candidates = (Path(directory, name) for directory in self._library_directories)
                yield from list(filter(os.path.isfile, candidates))[:1]

    def find_programs_under(self, root: Path, names: set[str]) -> Iterator[Path]:
        """Search `root` and its bin, but no directory of PATH, which `find_files` searches in order."""
        for directory in (root, root / "bin") if "bin" in self._list_entries(root) else (root,):
            paths = [directory / name for name in self._list_entries(directory) & names]
            if paths and os.path.realpath(directory) not in map(os.path.realpath, self.directories):
                yield from filter(is_executable_program, paths)


def is_code_file(path: Path) -> bool:
    """Other files may be logs or outputs, which would change the digest in every campaign."""
    return os.path.isfile(path) and (path.suffix in _CODE_SUFFIXES or os.access(path, os.X_OK))


def is_executable_program(path: Path) -> bool:
    return os.path.isfile(path) and os.access(path, os.X_OK) and not _is_log_file(path)


def is_program_file(path: Path) -> bool:
    """Whether a job that names `path` may run or load it."""
    return is_code_file(path) and not _is_log_file(path)


def _is_log_file(path: Path) -> bool:
    """`os.open` creates a file with execute bits by default, so the mode does not identify a program."""
    return path.suffix in _LOG_SUFFIXES and _lacks_program_header(path)


def may_be_log(path: Path) -> bool:
    """Whether only the mode suggests that `path` is a program. A shell script needs no header either."""
    has_code_suffix = path.suffix in _CODE_SUFFIXES or _is_importable(path)
    return not has_code_suffix and os.path.isfile(path) and _lacks_program_header(path)


def _lacks_program_header(path: Path) -> bool:
    with contextlib.suppress(OSError), path.open("rb") as file:
        return not file.read(4).startswith((b"#!", b"\x7fELF"))
    return True


def is_data_file(path: Path) -> bool:
    return not (is_code_file(path) or _is_importable(path))


def has_data_suffix(path: Path) -> bool:
    return bool(path.suffix) and not (path.suffix in _CODE_SUFFIXES or _is_importable(path))


def _is_importable(path: Path) -> bool:
    return path.suffix in _IMPORTABLE_SUFFIXES or ".so" in path.suffixes


def build_name_filter(words: Iterable[str]) -> Callable[[str], bool]:
    """A word such as `calibrate-` or `libfit.so` stands for each name that starts with it."""
    words = set(words)
    prefixes = tuple(word for word in words if word.endswith(("-", "_", ".so")) and word.strip("-_"))
    return lambda name: name in words or name.startswith(prefixes)


def list_names(directory: str | Path) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listdir(directory)
    return []


def list_entries(directory: Path) -> set[str]:
    """Return no name if `directory` has over `MAX_LISTED_ENTRIES`."""
    with contextlib.suppress(OSError), os.scandir(directory) as entries:
        names = {entry.name for entry in islice(entries, MAX_LISTED_ENTRIES + 1)}
        if len(names) <= MAX_LISTED_ENTRIES:
            return names
    return set()
