"""Decides which of the paths that an attempt uses are facts, and under which names."""

import os
from collections.abc import Container, Iterable
from functools import cached_property

from skyledger.software.context import Context
from skyledger.software.exclusions import (
    DISTRIBUTION_PATH,
    FIXED_EXCLUSIONS,
    KERNEL_PATH,
    SYSTEM_PATH,
    NameFilter,
)
from skyledger.software.kernel import normalize_path
from skyledger.software.recent import RecentSet
from skyledger.software.records import MAX_FACT_COUNT, PACKAGE_LABEL, is_own_name
from skyledger.software.system_calls import MAX_LINK_COUNT

_PACKAGE_DIRECTORY = os.path.dirname(os.path.dirname(os.path.abspath(__file__)))


class PathSelector:
    """A path is *private* if it is under a private directory, or if the attempt has written it."""

    def __init__(self, context: Context, private_directories: Iterable[str]) -> None:
        self.used_patterns: set[str] = set()  # The entries of `unchecked_inputs` that have omitted a fact.
        self.revisited_paths: set[str] = set()  # Written paths that the attempt has named again.
        self.own_links: dict[str, str] = {}  # Own paths that lead out of the pipeline, by their targets.
        self.appended_paths = RecentSet[str](MAX_FACT_COUNT)  # Such as a log that an import has opened.
        self._import_prefixes: tuple[str, ...] = ()  # Of the directories from the import's `mkdtemp`.
        self._context = context
        directories = _add_real_paths(private_directories)
        self._private_prefixes = tuple(path if path.endswith("-") else f"{path}/" for path in directories)
        self._package_prefixes = tuple(f"{path}/" for path in _add_real_paths([_PACKAGE_DIRECTORY]))
        self._temporary_directories = _add_real_paths(
            ["/tmp", "/var/tmp", "/dev/shm", context.variables.get("TMPDIR") or "/tmp"]
        )
        self._roots = _add_real_paths(context.roots.values())
        self._root_ancestors = _list_ancestors(self._roots)
        self._fixed_ancestors = self._root_ancestors | _list_ancestors(
            [*directories, *_add_real_paths([_PACKAGE_DIRECTORY])]
        )
        # The importer probes a package's parent, which moves with the package.
        packages = (root for label, root in context.roots.items() if label.startswith(PACKAGE_LABEL))
        self._root_ancestors -= {"/", *map(os.path.dirname, _add_real_paths([_PACKAGE_DIRECTORY, *packages]))}
        self._written_paths = RecentSet[str](MAX_FACT_COUNT)
        self._job_paths = RecentSet[str](MAX_FACT_COUNT)  # Written since the previous observation.
        self._input_paths = RecentSet[str](MAX_FACT_COUNT)
        self._input_ancestors = RecentSet[str](MAX_FACT_COUNT)

    def add_written_path(self, path: str) -> None:
        """The attempt has created, truncated or removed `path`."""
        if not (
            path.startswith(self._private_prefixes) or path in self._written_paths or KERNEL_PATH.match(path)
        ):
            self._written_paths.add(path)
            self._job_paths.add(path)

    def add_input_paths(self, paths: Iterable[str]) -> None:
        for path in (real_paths := _add_real_paths(paths)):
            self._input_paths.add(path)
        for path in _list_ancestors(real_paths):
            self._input_ancestors.add(path)

    def take_written_paths(self, ends_job: bool) -> list[str]:
        """Return the new ones. For the next job, they are shared files like any other."""
        paths = list(self._job_paths)
        self._job_paths.clear()
        if ends_job:
            for path in paths:
                self._written_paths.pop(path, None)
            self._input_paths.clear()
            self._input_ancestors.clear()
        return paths

    def share_import_paths(self, random_paths: Container[str]) -> None:
        """One job may read what another has put there, which the import's record does not explain."""
        for path in self._written_paths:
            self.appended_paths.add(path)
        roots = filter(self.is_temporary, self._written_paths)  # `_written_paths` omits their files.
        self._import_prefixes = tuple(f"{root}/" for root in roots if root in random_paths)
        self._written_paths.clear()

    def is_written_by_import(self, path: str) -> bool:
        """Whether the import has opened `path` to write, or has created its temporary directory."""
        return path in self.appended_paths or path.startswith(self._import_prefixes)

    def is_shared(self, path: str) -> bool:
        return not self._find_private_root(path)

    def is_written(self, path: str) -> bool:
        """Whether `path` is private only because the attempt has written it, or its temporary directory."""
        return not (f"{path}/".startswith(self._private_prefixes) or self.is_shared(path))

    def is_temporary(self, path: str) -> bool:
        return os.path.dirname(path) in self._temporary_directories

    def is_ancestor(self, path: str) -> bool:
        """Whether `path` is a directory above a root or an input, whose name may differ for each job."""
        return path in self._fixed_ancestors or path in self._input_ancestors

    def is_above_root(self, path: str) -> bool:
        """Whether `path` is an ancestor that all of a site's jobs and pilots can name."""
        return path in self._root_ancestors and not self._context.is_pilot_path(path)

    def ends_traversal(self, path: str) -> bool:
        """Whether the location of `path` is no fact."""
        if path in self._roots or not (self.is_shared(path) and self.select_name(path)):
            return True
        return self.is_ancestor(path) and not self.is_above_root(path)

    def resolve_path(self, path: str) -> str:
        """Return `path` without the attempt's own symbolic links, or "" if it is private or the kernel's."""
        for _ in range(MAX_LINK_COUNT):
            if not (private_root := self._find_private_root(path)):
                return "" if KERNEL_PATH.match(path) else path
            if private_root in self._job_paths:
                self.revisited_paths.add(private_root)
            if not (path := _follow_first_link(private_root, path)):
                break
        return ""

    def resolve_directory(self, path: str) -> str:
        """Like `resolve_path`, but a shared directory is never private: anyone may add entries to it."""
        is_shared = path in self._written_paths and not self._find_private_root(f"{path}/entry")
        return path if is_shared and not os.path.islink(path) else self.resolve_path(path)

    def select_name(self, path: str) -> str:
        """Return the name of a resolved path in the record, or "" if it is excluded."""
        name = self._context.label_path(path)
        if KERNEL_PATH.match(path) or self.is_declared(path) or FIXED_EXCLUSIONS.find_pattern(name):
            return ""
        if path.startswith(self._package_prefixes) or DISTRIBUTION_PATH.search(path):
            return ""
        is_system = self._context.environment is not None and SYSTEM_PATH.match(path)
        return "" if is_system and not is_own_name(name) and "/../" not in path else name

    def select_link_name(self, path: str) -> str:
        """An external input's digest does not cover its link's target, from which a job may derive paths."""
        if path not in self._input_paths:
            return self.select_name(path)
        name = self._context.label_path(path)
        return "" if self._context.find_unchecked_pattern(name) else name

    def is_declared(self, path: str) -> bool:
        """Whether `external_inputs` or `unchecked_inputs` covers `path`, which may be `network.HOST:PORT`."""
        return path in self._input_paths or self.is_unchecked(path)

    def is_unchecked(self, path: str) -> bool:
        if not self._context.unchecked:
            return False
        if "/../" in path:  # It may lead out of an unchecked directory.
            path = os.path.realpath(path)
        pattern = self._context.find_unchecked_pattern(self._context.label_path(path))
        if pattern := pattern or self._real_patterns.get(self._real_filter.find_pattern(path) or ""):
            self.used_patterns.add(pattern)
        return bool(pattern)

    @cached_property
    def _real_patterns(self) -> dict[str, str]:
        """The kernel reports a working directory without its symbolic links."""
        paths = {self._context.expand_label(pattern): pattern for pattern in self._context.unchecked}
        return {os.path.realpath(path): pattern for path, pattern in paths.items() if path.startswith("/")}

    @cached_property
    def _real_filter(self) -> NameFilter:
        return NameFilter(self._real_patterns)

    def _find_private_root(self, path: str) -> str:
        if (directory_path := f"{path}/").startswith(self._private_prefixes):
            prefix = next(filter(directory_path.startswith, self._private_prefixes))
            return directory_path[: directory_path.index("/", len(prefix) - 1)]
        if not self._written_paths:
            return ""
        for directory in self._temporary_directories:
            if path.startswith(f"{directory}/"):
                root = directory_path[: directory_path.index("/", len(directory) + 1)]
                if root in self._written_paths:
                    return root
        return path if path in self._written_paths else ""


def _follow_first_link(root: str, path: str) -> str:
    """Return `path` with its first link or `..` at or below `root` resolved, or "" if it has neither."""
    prefix, _, last_name = root.rpartition("/")
    names = (last_name + path[len(root) :]).split("/")
    for index, name in enumerate(names):
        if name == "..":
            target = os.path.dirname(os.path.realpath(prefix))
        elif os.path.islink(f"{prefix}/{name}"):
            target = os.path.join(prefix or "/", os.readlink(f"{prefix}/{name}"))
        else:
            prefix = f"{prefix}/{name}"
            continue
        return normalize_path("/".join([target, *names[index + 1 :]]))
    return ""


def _add_real_paths(paths: Iterable[str]) -> set[str]:
    return {item for path in map(os.fspath, paths) for item in (normalize_path(path), os.path.realpath(path))}


def _list_ancestors(paths: Iterable[str]) -> set[str]:
    ancestors: set[str] = set()
    for path in paths:
        while (path := os.path.dirname(path)) not in ancestors:
            ancestors.add(path)
    return ancestors
