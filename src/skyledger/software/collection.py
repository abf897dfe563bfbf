"""Collects the facts of one observation."""

import functools
import os
from collections.abc import Iterable

from skyledger.software.context import Context
from skyledger.software.digests import ANY_LINK_COUNT, FileHasher, HashedFile, has_only_grown
from skyledger.software.evaluation import (
    IDENTITY_PREFIX,
    LISTING_SUFFIXES,
    NO_LINK,
    encode_contents,
    evaluate_fact,
    hash_bytecode,
)
from skyledger.software.exclusions import CACHE_DIRECTORY, CONFIGURATION_PREFIXES, CREATED_DIRECTORIES
from skyledger.software.observations import Observation
from skyledger.software.paths import PathSelector
from skyledger.software.records import (
    ABSENT,
    MAX_FACT_COUNT,
    OVERSIZE_CAUSE,
    OWN_LABELS,
    Facts,
    build_overflow_record,
    is_own_name,
)
from skyledger.software.traversals import TraversalFilter
from skyledger.system.file_versions import read_file_version

MAX_HASHED_BYTES = 64 << 30  # The job waits while its file is hashed.
_DIRECTORY_VALUES = ("directory", NO_LINK, "True")


class FactCollector:
    """Its methods take paths from `PathSelector.resolve_path`."""

    def __init__(self, context: Context, selector: PathSelector, hasher: FileHasher) -> None:
        self._context = context
        self._selector = selector
        self._hasher = hasher
        self.traversals = TraversalFilter(selector)
        self._facts: Facts = {}
        self._names: dict[str, str] = {}  # By path.
        self._read_files: dict[str, HashedFile] = {}
        self._changed_names: set[str] = set()
        self._writable_paths: set[str] = (
            set()
        )  # Existing files that the attempt has opened to write or append.
        self._write_only_paths: set[str] = set()
        self._overwritable_paths: set[str] = set()  # The attempt has opened them to write without `O_APPEND`.
        self._outdated_paths: set[str] = set()  # They changed between a read and the first open to write.
        self._resized_paths: set[str] = set()
        self._linked_paths: set[str] = set()
        self._has_hard_link = False
        self._touched_paths: set[str] = set()  # Only their ctime has changed between two reads.
        self._created_paths: set[str] = set()  # An existing file or link would have stayed as it was.
        self._lock_paths: dict[str, bool] = {}  # Whether the attempt has found it taken since.
        self._modified_directories: set[str] = set()
        self._log_paths: set[str] = set()
        self._roles: dict[str, str] = {}

    def get_name(self, path: str) -> str:
        """Return "" if `path` is no fact. Far past the limit, only the pipeline's own files still are."""
        if (name := self._names.get(path)) is None:
            name = self._selector.select_name(path)
            if len(self._facts) > 2 * MAX_FACT_COUNT and not is_own_name(name):
                return ""
            if len(self._names) <= MAX_FACT_COUNT:
                self._names[path] = name
        return name

    def get_value(self, aspect: str, path: str) -> str | None:
        return self._facts.get((aspect, self.get_name(path)))

    def add_fact(self, aspect: str, path: str, value: str | None = None) -> None:
        """Without `value`, the fact is evaluated now."""
        if not (name := self.get_name(path)):
            return
        if aspect != "content" and self._is_full() and not is_own_name(name):  # A summary keeps contents.
            return
        if aspect == "module":
            directory, module_name = os.path.split(path)
            if os.path.basename(self._context.expand_label(name)) != module_name:  # A root links to `path`.
                name = os.path.join(self._context.label_path(directory), module_name)
        elif (
            aspect == "link"
            and (root := self._context.roots.get(name, path)) != path
            and os.path.islink(root)
        ):
            # `path` is the root's target, which is no link.
            name = os.path.join(self._context.label_path(os.path.dirname(path)), os.path.basename(path))
        if value is None:
            value = evaluate_fact(aspect, path, self._context, self._hasher)
        if aspect in LISTING_SUFFIXES:
            self._set_value(aspect, path, name, value)
        elif name in CREATED_DIRECTORIES:
            return
        elif not ((value in _DIRECTORY_VALUES or value == name) and self._selector.is_ancestor(path)):
            self._set_value(aspect, path, name, value)
        elif self._selector.is_above_root(path):
            self.traversals.defer_fact(
                aspect, path, functools.partial(self._set_value, aspect, path, name, value)
            )

    def _set_value(self, aspect: str, path: str, name: str, value: str) -> None:
        if self._facts.setdefault((aspect, name), value) != value:
            if aspect in LISTING_SUFFIXES:
                self._modified_directories.add(path)
            elif aspect == "size":
                self._resized_paths.add(path)
            else:
                self._changed_names.add(name)

    def _is_full(self) -> bool:
        """The record is then opaque, even if the job removes the paths of most facts."""
        if is_full := len(self._facts) > MAX_FACT_COUNT:
            self._facts |= build_overflow_record(OVERSIZE_CAUSE).facts
        return is_full

    def add_absence(self, path: str) -> None:
        """A library may create its directory on first use, and looks for no file in an absent one."""
        if (name := self.get_name(path)) in CREATED_DIRECTORIES:
            self._facts["empty", name] = "True"
        self.add_fact("type", path, ABSENT)

    def add_first_contents(self, path: str) -> None:
        """The attempt itself may change the file later."""
        if self.get_value("content", path) is None:
            self.add_fact("content", path)

    def add_input_link(self, aspect: str, path: str) -> None:
        """The attempt has read the target of the symbolic link `path`, which `get_name` omits."""
        if not self._is_full() and (name := self._selector.select_link_name(path)):
            self._facts.setdefault((aspect, name), evaluate_fact(aspect, path, self._context, self._hasher))

    def add_identity(self, first_path: str, second_path: str) -> None:
        """Record whether the two paths name one file."""
        if self.traversals.is_deferred(second_path):
            add_fact = functools.partial(self._compare_paths, first_path, second_path)
            self.traversals.defer_fact(IDENTITY_PREFIX + first_path, second_path, add_fact)
        else:
            self._compare_paths(first_path, second_path)

    def _compare_paths(self, *compared_paths: str) -> None:
        paths = {self.get_name(path): path for path in compared_paths}
        if len(paths) == 2 and all(self.get_value("type", path) for path in paths.values()):
            first_name, name = sorted(paths)
            aspect, path = IDENTITY_PREFIX + first_name, paths[name]
            if not self._is_full() or is_own_name(name):
                self._set_value(aspect, path, name, evaluate_fact(aspect, path, self._context, self._hasher))

    def add_opaque_fact(self, name: str, cause: str) -> None:
        if not self._is_full():
            self._facts.setdefault(("opaque", name), cause)

    def add_opaque_path(self, path: str, cause: str) -> None:
        if name := self.get_name(path):
            self.add_opaque_fact(name, cause)

    def add_contents(self, paths: Iterable[str], readable_path: str) -> HashedFile | None:
        """Record the file at `readable_path` under each of `paths`."""
        if not (names := {path: name for path in paths if path and (name := self.get_name(path))}):
            return None
        if (status := os.stat(readable_path)).st_size > MAX_HASHED_BYTES:
            self.add_opaque_fact(min(names.values()), f"it exceeds {MAX_HASHED_BYTES >> 30} GiB")
            return None
        file = self._hasher.hash_file(readable_path)
        for path, name in names.items():
            self.add_fact("content", path, encode_contents(file.digest, status, path, self._context))
            if (version := self._read_files.setdefault(path, file).version)[:3] != file.version[:3]:
                self._changed_names.add(name)
            elif version != file.version:
                self._touched_paths.add(path)
        return file

    def add_bytecode(self, path: str, readable_path: str, *source_paths: str) -> None:
        if self.get_name(path):
            value = hash_bytecode(path, readable_path, list(source_paths), self._context, self._hasher)
            self.add_fact("bytecode", path, value)

    def add_empty_log(self, path: str) -> None:
        """`path` is the write-ahead log of a SQLite database."""
        if self.get_name(path):
            self._log_paths.add(path)
            self.add_fact("content", path, ABSENT)

    def add_role(self, path: str, role: str) -> None:
        """`role` is `program`, `library` or `module`."""
        if self.get_name(path):
            self._roles.setdefault(path, role)

    def note_change(self, path: str) -> None:
        if name := self.get_name(path):
            self._changed_names.add(name)

    def note_modified_directory(self, path: str) -> None:
        self._modified_directories.add(path)

    def note_writable_path(self, path: str, flags: int) -> None:
        """`flags` are those of `open`."""
        if not self.get_name(path):
            return
        file = self._read_files.get(path)
        if file and path not in self._writable_paths and read_file_version(path) != file.version:
            self._outdated_paths.add(path)
        self._writable_paths.add(path)
        if flags & os.O_ACCMODE == os.O_WRONLY:
            self._write_only_paths.add(path)
        if not flags & os.O_APPEND:
            self._overwritable_paths.add(path)

    def note_linked_path(self, path: str) -> None:
        self._has_hard_link = True
        if self.get_name(path):
            self._linked_paths.add(path)

    def note_written_path(self, path: str) -> None:
        self._selector.add_written_path(path)
        self._lock_paths.pop(path, None)
        self.forget_version(path)

    def note_created_path(self, path: str) -> None:
        """Unlike a truncation, the call has depended on the absence of `path`."""
        self.note_written_path(path)
        if len(self._created_paths) < MAX_FACT_COUNT:
            self._created_paths.add(path)

    def note_lock_path(self, path: str) -> None:
        """The attempt could create `path`, perhaps after a wait, and has removed it again."""
        self._lock_paths[path] = False

    def note_existing_path(self, path: str) -> None:
        if path in self._lock_paths:
            self._lock_paths[path] = True

    def forget_version(self, path: str) -> None:
        """The attempt itself has changed the file's version."""
        self._read_files.pop(path, None)

    def build_observation(self, ends_job: bool, open_paths: frozenset[str] | None) -> Observation:
        self.traversals.end_traversals()
        written_paths = self._selector.take_written_paths(ends_job)
        self._writable_paths.update(filter(self._selector.is_written_by_import, self._names))
        for path in () if ends_job else self._write_only_paths:
            self._selector.appended_paths.add(path)
        for path in self._resized_paths.difference(self._writable_paths, written_paths):
            self.note_change(path)
        self._settle_linked_paths()
        self._settle_writable_paths()
        self._settle_written_paths(written_paths)
        self._add_configuration_directories(written_paths)
        self._add_linked_own_files()
        qualify_name = functools.cache(_qualify_directory)
        for path, role in self._roles.items():
            if self.get_value("content", path):
                directory, file_name = os.path.split(path)
                package = "" if role == "program" else qualify_name(directory)
                self._facts["role", self.get_name(path)] = f"{role} {package}{file_name}"
        self._facts |= {("unchecked", pattern): "" for pattern in self._selector.used_patterns}
        self._selector.used_patterns.clear()
        self._selector.revisited_paths.clear()
        return Observation(
            self._facts,
            self._read_files,
            frozenset(self._changed_names),
            open_paths,
            frozenset(self._log_paths),
            self._has_hard_link,
        )

    def _add_linked_own_files(self) -> None:
        """After `chdir` or `realpath`, a job names own files without the links that lead to them."""
        links = self._selector.own_links
        for (aspect, name), value in self._facts.items():
            if aspect in ("link", "target") and value != NO_LINK and is_own_name(name):
                real_path = os.path.realpath(path := self._context.expand_label(name))
                if not is_own_name(self._context.label_path(real_path)):
                    links[real_path] = path
        for path, file in list(self._read_files.items()) if links else ():
            if self.get_name(path).startswith((*OWN_LABELS, "{prefix}", "{base_prefix}")):
                continue
            for real_path, link_path in links.items():
                if f"{path}/".startswith(f"{real_path}/"):
                    own_path = link_path + path[len(real_path) :]
                    self.add_fact("content", own_path, self._context.encode_own_digest(file.digest))

    def _settle_linked_paths(self) -> None:
        """Each job's link, and its removal, set the ctime. The contents are still checked."""
        for path in self._linked_paths:
            if not is_own_name(name := self.get_name(path)):
                self.add_opaque_fact(name, "the job hard-linked it; use a symbolic link")
                self._touched_paths.discard(path)
                if file := self._read_files.get(path):
                    self._read_files[path] = file._replace(link_count=ANY_LINK_COUNT)
        for path in self._touched_paths:
            self.note_change(path)

    def _settle_writable_paths(self) -> None:
        """Discarding an attempt for its own change would repeat for ever. No job may edit the pipeline."""
        for path in self._writable_paths:
            size = self._facts.pop(("size", self.get_name(path)), None)
            if file := self._read_files.get(path):
                if read_file_version(path) != file.version and not is_own_name(name := self.get_name(path)):
                    self.add_opaque_fact(name, "the job read and wrote it")
                    self.forget_version(path)
                    is_own_change = self._may_be_own_change(path, file)
                    (self._changed_names.discard if is_own_change else self._changed_names.add)(name)
            elif size is not None:
                self.add_opaque_path(path, "the job queried its size and wrote it")

    def _may_be_own_change(self, path: str, file: HashedFile) -> bool:
        """The tracer sees no write, but none precedes its `open`, and `O_APPEND` keeps the earlier bytes."""
        if self._selector.is_written_by_import(path):
            return True
        return path not in self._outdated_paths and (
            path in self._overwritable_paths or has_only_grown(path, file)
        )

    def _settle_written_paths(self, paths: list[str]) -> None:
        """A path that the attempt missed and then created counts in its final state."""
        parents = {os.path.dirname(path) for path in paths}
        for path in self._modified_directories:
            if path in parents:
                self.add_opaque_path(path, "the job listed and modified it")
            else:
                self.note_change(path)
        removed_names = set()
        for path in paths:
            if not (name := self.get_name(path)):
                continue
            self._facts.pop(("size", name), None)
            if name == CACHE_DIRECTORY:  # The attempt has created it, so its lookups there are facts.
                self._facts.pop(("empty", name), None)
            if not (exists := path not in self._lock_paths and os.path.lexists(path)):
                removed_names.add(name)
            is_revisited = exists and path in self._created_paths and path in self._selector.revisited_paths
            if is_revisited or self._facts.get(("type", name)) == ABSENT:
                for aspect in ("type", "link"):
                    self._facts.pop((aspect, name), None)
                if exists or not (path in self._lock_paths or self._selector.is_temporary(path)):
                    self._add_final_state(path)
                if exists and is_own_name(name):
                    self._facts["written", name] = ""
        self._settle_lock_paths()
        if removed_names:  # The entries of the attempt's own temporary directory are no facts.
            self._facts = {
                (aspect, name): value
                for (aspect, name), value in self._facts.items()
                if aspect == "content"
                or not _has_ancestor(f"{name}/" if aspect == "names" else name, removed_names)
            }

    def _settle_lock_paths(self) -> None:
        """Another job may have held the lock before, or hold it by now."""
        for path, is_taken in self._lock_paths.items():
            if not (name := self.get_name(path)):
                continue
            for aspect in ("size", "link", "written"):
                self._facts.pop((aspect, name), None)
            self._facts["type", name] = ABSENT
            (self._changed_names.add if is_taken else self._changed_names.discard)(name)

    def _add_configuration_directories(self, written_paths: list[str]) -> None:
        """A file in one contradicts an attempt that found the directory absent, unless that wrote it."""
        for path in (*filter(os.path.isfile, written_paths), *self._read_files):
            if (name := self.get_name(path)).startswith(CONFIGURATION_PREFIXES):
                for directory in (item for item in CREATED_DIRECTORIES if name.startswith(f"{item}/")):
                    if path in self._read_files and self._facts.get(("empty", directory)) == "True":
                        self._changed_names.add(name)
                    self._facts["empty", directory] = "False"

    def _add_final_state(self, path: str) -> None:
        self.add_fact("type", path)
        if os.path.islink(path):
            self.add_fact("link", path)
        if os.path.isfile(path):
            self.add_fact("content", path)


def _has_ancestor(name: str, directories: set[str]) -> bool:
    while name := name.rpartition("/")[0]:
        if name in directories:
            return True
    return False


def _qualify_directory(directory: str) -> str:
    """Return the path of `directory` in its Python package, with a final slash, or "" outside one."""
    prefix = ""
    while directory != "/" and os.path.lexists(f"{directory}/__init__.py"):
        directory, name = os.path.split(directory)
        prefix = f"{name}/{prefix}"
    return prefix
