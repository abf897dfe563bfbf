"""Detects a data file that is added to a library, which may prefer it to those that were measured.

Jobs add files too, so only one that resembles a measured file counts.
"""

import os
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path

from skyledger.pipeline.environment.changes import find_written_path, is_renamed_since
from skyledger.pipeline.environment.libraries import SoftwareFile
from skyledger.pipeline.environment.programs import has_data_suffix, list_names
from skyledger.pipeline.environment.searches import DirectorySearch
from skyledger.pipeline.wal_databases import is_reader_file

# The word `tmpl` abbreviates "template", unless a word ends after the 8 random characters of `tempfile`.
_JOB_OUTPUT = re.compile(
    r"cache|(?<![a-z])(tmp(\w{8}(?![a-z\d])|(?!l(?![a-z])))|(lock|log|out|output|temp)s?(?![a-z]))",
    re.IGNORECASE,
)


def iterate_data_searches(
    groups: Mapping[str, Iterable[SoftwareFile]], is_unchecked: Callable[[Path], bool], started_at_ns: int
) -> Iterator[DirectorySearch]:
    """`groups` has the covered files of each library, by its path. The searches find only new entries."""
    for library, files in groups.items():
        if library.endswith(".dist-info"):  # An installer that adds a file also replaces the RECORD.
            continue
        data = _LibraryData(Path(library), files, is_unchecked, started_at_ns)
        for directory in data.entry_names:
            yield DirectorySearch(directory, data.list_new_names, data.is_new_data)


class _LibraryData:
    def __init__(
        self,
        library: Path,
        files: Iterable[SoftwareFile],
        is_unchecked: Callable[[Path], bool],
        started_at_ns: int,
    ) -> None:
        self._library, self._is_unchecked = library, is_unchecked
        self._file_names: defaultdict[Path, set[str]] = defaultdict(set)  # By directory.
        self._suffixes: defaultdict[Path, set[str]] = defaultdict(set)
        self._nested_names: defaultdict[Path, set[str]] = defaultdict(set)  # In its subdirectories.
        for file in files:
            path = Path(file.path)
            # A copy from some filesystems makes every file executable.
            if path != library and (file.is_data or has_data_suffix(path)):
                self._file_names[path.parent].add(path.name)
                self._suffixes[path.parent].add(path.suffix)
                if path.parent != library:
                    self._nested_names[path.parent.parent].add(path.name)
        self.entry_names = {
            directory: self._list_initial_names(directory, started_at_ns)
            for directory in self._file_names.keys() | self._nested_names.keys()
        }

    def _list_initial_names(self, directory: Path, started_at_ns: int) -> set[str]:
        """Omit a file that the measurement, which began at `started_at_ns`, may have missed.

        Also omit a reader's empty log, which is not covered, and may get contents later.
        """
        covered_names = self._file_names.get(directory, set())
        return covered_names | {
            name
            for name in set(list_names(directory)) - covered_names
            if not (name.endswith("-wal") or self._is_added_since(directory / name, started_at_ns))
        }

    def _is_added_since(self, path: Path, started_at_ns: int) -> bool:
        """A directory counts if it has an uncovered data file, and that file or its own name is new."""
        if find_written_path([str(path)], started_at_ns):
            return True
        names = self._nested_names.get(path.parent, set()) - self._file_names.get(path, set())
        names = names and names.intersection(list_names(path))
        return bool(names) and (
            is_renamed_since(path, started_at_ns)
            or bool(find_written_path((str(path / name) for name in names), started_at_ns))
        )

    def list_new_names(self, directory: Path) -> list[str]:
        """Omit hidden entries, and those that pip has renamed with the prefix `~` before their removal."""
        names = set(list_names(directory)) - self.entry_names[directory]
        return [name for name in names if not name.startswith((".", "~"))]

    def is_new_data(self, path: Path) -> bool:
        if path.name.endswith("-wal"):
            is_covered = path.name.removesuffix("-wal") in self._file_names[path.parent]
            return is_covered and not is_reader_file(path) and not self._is_unchecked(path)
        if os.path.isdir(path):
            names = self._nested_names[path.parent].intersection(list_names(path))
            return any(self._may_be_input(path / name) for name in names)
        return bool(path.suffix) and path.suffix in self._suffixes[path.parent] and self._may_be_input(path)

    def _may_be_input(self, path: Path) -> bool:
        return not (_JOB_OUTPUT.search(str(path.relative_to(self._library))) or self._is_unchecked(path))
