"""Converts an attempt's system calls into facts. Each value comes from the call's result where it has one."""

import errno
import os
import re
import stat
from collections.abc import Iterable

from skyledger.software.bytecode import BytecodeRule
from skyledger.software.calls import FileStatus, PathCall, get_creation_mode, read_file_status, read_new_path
from skyledger.software.collection import FactCollector
from skyledger.software.containers import IMAGE_PREFIX, ContainerTable
from skyledger.software.context import Context
from skyledger.software.databases import INDEX_SUFFIX, LOG_SUFFIX, is_companion_file, is_empty_log
from skyledger.software.digests import FileHasher
from skyledger.software.elf import read_loader
from skyledger.software.evaluation import (
    ACCESS_MODES,
    ATTRIBUTE_PREFIX,
    JOB_DIRECTORY_PREFIX,
    NO_LINK,
    describe_mode,
    encode_listing,
    encode_module_entries,
    is_bytecode_directory,
    list_entries,
)
from skyledger.software.exclusions import KERNEL_PATH
from skyledger.software.kernel import Tracee, get_architecture
from skyledger.software.markers import PollMonitor
from skyledger.software.observations import Observation
from skyledger.software.paths import PathSelector
from skyledger.software.recent import RecentSet
from skyledger.software.records import ABSENT, is_own_name
from skyledger.software.sockets import SocketMonitor
from skyledger.software.system_calls import AT_SYMLINK_NOFOLLOW, SystemCall
from skyledger.software.writes import WriteRule
from skyledger.system.file_versions import FileVersion, get_file_version
from skyledger.system.procfs import list_open_paths, read_mapped_paths

MARKER_PREFIX = "/proc/self/skyledger/"  # The import hook passes a message by probing a path under it.
MAX_INTERPRETER_COUNT = 6  # The kernel follows at most 5 `#!` lines.
MAX_LINKED_FILE_COUNT = 4096
MIN_IMPORTED_FILE_COUNT = 32  # With fewer, checking all files costs less than finding the closed ones.
_INTERPRETER_LINE = re.compile(rb"#![ \t]*([^ \t\n\0]+)")
_LIBRARY_PATH = re.compile(r"\.so(?:\.[\d.]+)?\Z")
_RENAME_EXCHANGE = 2
_MS_BIND, _MS_REMOUNT = 0x1000, 0x20
_DELETED_SUFFIX = " (deleted)"

Listing = tuple[FileVersion, dict[str, str]]


class Recorder:
    """Nothing under `private_directories` is a fact, but the targets of symbolic links there are.

    An entry that ends with "-" stands for all directories whose path starts with it.
    With `is_shared`, several jobs run concurrently in one traced process.
    """

    def __init__(
        self, context: Context, private_directories: Iterable[str], *, is_shared: bool = False
    ) -> None:
        self.interference = ""  # What the job did that tracing prevents.
        self._containers = ContainerTable(self._record_link)
        self._context = context
        self._architecture = get_architecture()
        self._selector = PathSelector(context, private_directories)
        self._hasher = FileHasher()
        self._collector = FactCollector(context, self._selector, self._hasher)
        self._bytecode = BytecodeRule(context, lambda: self._collector)
        self._writes = WriteRule(context, self._selector, self._hasher.table, lambda: self._collector)
        self._sockets = SocketMonitor()
        self._polls = PollMonitor(is_shared)
        self._listings: dict[int, dict[str, list[Listing]]] = {}  # By thread, until their aspect is known.
        self._last_statuses: dict[int, tuple[str, FileStatus]] = {}  # By thread, if its last call was `stat`.
        self._link_targets = RecentSet[tuple[str, str]](MAX_LINKED_FILE_COUNT)  # Each path and its real path.
        self._reader_pids: set[int] = set()
        self._read_count = 0
        self._is_first_observation = True  # That of a function ends its import.

    def ignore_paths(self, paths: Iterable[str]) -> None:
        """Omit a job's declared inputs, until an observation ends the job."""
        self._selector.add_input_paths(paths)

    def take_observation(self, ends_job: bool) -> Observation:
        """Return what is new since the previous call. `ends_job` is false if the process's work continues."""
        try:
            for pid in list(self._listings):
                self._add_listings(pid, "names")
            for name in self._sockets.take_listeners(ends_job):
                self._add_endpoint(name, "another process may have sent data to it")
            for aspect, path in self._polls.take_facts(ends_job or self._is_first_observation):
                self._collector.add_fact(aspect, path, "")
            open_paths = None
            if not ends_job and self._read_count >= MIN_IMPORTED_FILE_COUNT:
                open_paths = frozenset[str]().union(*map(list_open_paths, self._reader_pids)) or None
            return self._collector.build_observation(ends_job, open_paths)
        finally:
            self._collector = FactCollector(self._context, self._selector, self._hasher)
            self._read_count = 0
            if self._is_first_observation:
                self._selector.share_import_paths(self._writes.temporary_paths)
            if self._is_first_observation or ends_job:
                self._writes.end_job()
            self._is_first_observation = False

    def locate_tracee(self, tracee: Tracee) -> None:
        """Call before the methods that decode its paths."""
        tracee.container = self._containers.find_container(tracee.pid)

    def add_opaque_fact(self, name: str, cause: str) -> None:
        self._collector.add_opaque_fact(name, cause)

    def note_error(self, error: Exception) -> None:
        self.add_opaque_fact("tracer", _describe_error(error))

    def note_interference(self, name: str, cause: str) -> None:
        self.interference = cause
        self.add_opaque_fact(name, cause)

    def note_exit(self, pid: int) -> None:
        self._add_listings(pid, "names")
        self._bytecode.note_exit(pid)
        self._last_statuses.pop(pid, None)
        self._reader_pids.discard(pid)

    def record_opaque_call(self, call_name: str, result: int) -> None:
        if result >= 0:
            self.add_opaque_fact(f"system call {call_name}", "it reads data without naming a path")

    def record_container_call(
        self, tracee: Tracee, call_name: str, arguments: tuple[int, ...], result: int
    ) -> None:
        if result < 0:
            return
        self._containers.note_mount_change()
        if self._context.environment is None:
            self.add_opaque_fact(
                f"system call {call_name}", "the job started a container; declare environment"
            )
        elif call_name == "mount" and arguments[3] & (_MS_BIND | _MS_REMOUNT) == _MS_BIND:
            # The mount table has the source without its symbolic links.
            self.locate_tracee(tracee)
            path = self._selector.resolve_path(tracee.qualify_path(tracee.read_string(arguments[0])))
            if path and os.path.realpath(path) != path:
                self._collector.add_fact("target", path)

    def _record_link(self, path: str) -> None:
        """A container's translated paths no longer have their symbolic links."""
        if self._selector.resolve_path(path) == path:
            self._collector.add_fact("link", path)

    def record_socket_call(
        self, tracee: Tracee, kind: SystemCall, arguments: tuple[int, ...], result: int
    ) -> None:
        for name in self._sockets.find_peers(tracee, kind, arguments, result):
            if result == -errno.ENOENT and name.startswith("/"):
                if path := self._selector.resolve_path(name):
                    self._collector.add_fact("type", path, ABSENT)
            else:
                self._add_endpoint(name, "the job used this socket")

    def record_listing(self, tracee: Tracee, descriptor: int) -> None:
        """`readdir` ends with an empty `getdents`, so equal versions at both calls enclose the listing."""
        descriptor_path = tracee.get_descriptor_path(descriptor)
        path = self._selector.resolve_directory(tracee.read_real_path(descriptor_path))
        if not path:
            return
        if self._collector.get_name(path) and not path.endswith(_DELETED_SUFFIX):
            version = get_file_version(os.stat(descriptor_path))
            listings = self._listings.setdefault(tracee.pid, {}).setdefault(path, [])
            if not listings or listings[-1][0] != version:  # Only the first and the latest are kept.
                listings[1:] = [(version, list_entries(descriptor_path, is_bytecode_directory(path)))]

    def record_marker(self, tracee: Tracee, message: str) -> None:
        """See `import_hook/sitecustomize.py` for the messages."""
        aspect, _, details = message.partition("/")
        self._last_statuses.pop(tracee.pid, None)
        if aspect == "module":
            directory, name, entries = details.rsplit("\n", 2)
            path = self._selector.resolve_directory(tracee.qualify_path(directory))
            if path and self._collector.get_name(path):
                value = encode_module_entries(name, entries.split("/"))
                self._collector.add_fact("module", os.path.join(path, name), value)
        elif aspect == "importer":
            self._listings.pop(tracee.pid, None)
        else:
            self._add_listings(tracee.pid, aspect)

    def record_attributes(self, tracee: Tracee, kind: SystemCall, arguments: tuple[int, ...]) -> None:
        """The other namespaces hold permissions and a filesystem's settings."""
        name = tracee.read_string(arguments[kind.extra_index]) if kind.extra_index else ATTRIBUTE_PREFIX
        if not name.startswith(ATTRIBUTE_PREFIX):
            return
        if kind.path_index is None:
            real_path = tracee.read_real_path(tracee.get_descriptor_path(arguments[0]))
            self._add_link_targets(real_path)
            path = real_path if real_path.startswith("/") and not real_path.endswith(_DELETED_SUFFIX) else ""
        else:
            path = tracee.qualify_path(tracee.read_string(arguments[kind.path_index]))
        if path and (path := self._selector.resolve_path(path)):
            self._collector.add_fact("attributes", path)

    def record_call(self, tracee: Tracee, call: PathCall, result: int) -> None:
        operation, path = call.kind.operation, call.path
        last_status = self._last_statuses.pop(tracee.pid, None)
        self._collector.traversals.note_call(tracee.pid, path)
        if self._bytecode.is_in_cache(path):
            is_read = operation == "open" and call.flags & os.O_ACCMODE == os.O_RDONLY
            if is_read and (path := self._selector.resolve_path(path)):
                if result < 0 and is_bytecode_directory(path):
                    self._collector.add_fact("names", path)
                descriptor_path = tracee.get_descriptor_path(result) if result >= 0 else None
                self._bytecode.record_read(tracee.pid, path, descriptor_path)
        elif is_companion_file(path) and (path.endswith(INDEX_SUFFIX) or not self._is_database_shared(path)):
            return  # The index only describes the log.
        elif is_empty_log(path):
            if path := self._selector.resolve_path(path):
                self._collector.add_empty_log(path)
        elif operation == "open" and result >= 0:
            self._record_open(tracee, call, tracee.get_descriptor_path(result))
        elif operation in ("rename", "link") and result == 0:
            self._record_move(call, read_new_path(tracee, call))
        elif operation in ("create", "remove") and result == 0:
            if operation == "create":
                self._writes.record_write(path, get_creation_mode(call))
            is_link = call.kind.name.startswith("symlink")
            (self._collector.note_created_path if is_link else self._collector.note_written_path)(path)
            if operation == "remove":
                self._writes.record_removal(path)
        elif operation == "readlink" and result > 0 and KERNEL_PATH.match(path):  # Such as /proc/self/fd/3.
            address = call.arguments[call.kind.extra_index]
            self._add_link_targets(os.fsdecode(tracee.read_memory(address, result)))
        else:
            if result != -errno.ENOENT:
                self._collector.note_existing_path(path)
            if (path := self._selector.resolve_path(path)) and self._collector.get_name(path):
                self._record_probe(tracee, call, path, result)
                if last_status and (status := self._last_statuses.get(tracee.pid)):
                    self._compare_statuses(*last_status, *status)
            elif path and operation == "readlink" and result > 0:
                self._collector.add_input_link("link", path)
            if operation in ("rename", "link"):  # The failure may be due to the second path.
                self._record_destination(read_new_path(tracee, call))

    def _is_database_shared(self, log_path: str) -> bool:
        path = self._selector.resolve_path(log_path.removesuffix(LOG_SUFFIX))
        return bool(path) and not self._selector.is_unchecked(path)

    def record_output(self, path: str) -> None:
        """The worker reads a command's output, which may be a symbolic link to a shared file."""
        try:
            if (shared_path := self._selector.resolve_path(path)) and os.path.isfile(path):
                self._add_contents(shared_path, os.path.realpath(path), path)
        except OSError as error:
            self.note_error(error)

    def record_execution(self, tracee: Tracee, path: str) -> None:
        """The kernel opens the program, its `#!` interpreters and the ELF loader without a system call."""
        self._add_listings(tracee.pid, "names")
        for _ in range(MAX_INTERPRETER_COUNT):
            if KERNEL_PATH.match(path) or path.endswith(_DELETED_SUFFIX):
                break
            try:
                path = self._record_program(tracee, path)
            except FileNotFoundError as error:
                if error.filename != path:  # The process was killed, and has no /proc/PID/exe.
                    raise
                self._collector.note_change(self._selector.resolve_path(path))
                break
            if not path:
                break
        for mapped_path in read_mapped_paths(tracee.pid):
            if tracee.container:
                mapped_path = tracee.container.translate_mapped_path(mapped_path)
            if not mapped_path.endswith(_DELETED_SUFFIX):
                self._collector.add_contents([self._selector.resolve_path(mapped_path)], mapped_path)

    def _record_program(self, tracee: Tracee, path: str) -> str:
        """Return the path of its interpreter, or ""."""
        status, interpreter = os.stat(path), _read_interpreter(tracee, path)
        if not (interpreter or tracee.container) and would_change_identity(path, status):
            self.note_interference(
                self._context.label_path(path), f"the job ran the setuid or setgid program {path}"
            )
        if selected_path := self._selector.resolve_path(path):
            self._collector.add_fact("type", selected_path, describe_mode(status.st_mode))
            self._collector.add_role(selected_path, "program")
            readable_path = path if interpreter else f"/proc/{tracee.pid}/exe"
            self._add_contents(selected_path, os.path.realpath(path), readable_path)
        return interpreter

    def _record_open(self, tracee: Tracee, call: PathCall, descriptor_path: str) -> None:
        path, flags, collector = call.path, call.flags, self._collector
        real_path = tracee.read_real_path(descriptor_path)
        if KERNEL_PATH.match(path) and real_path.startswith("/") and not real_path.endswith(_DELETED_SUFFIX):
            if path.startswith(IMAGE_PREFIX) and (shared_path := self._selector.resolve_path(real_path)):
                collector.add_opaque_path(
                    shared_path, "a link in the job's image leads to it, and hides probes"
                )
            path = real_path  # Such as /proc/self/cwd/NAME.
        if flags & os.O_TMPFILE == os.O_TMPFILE:
            return None
        if not (path := self._selector.resolve_path(path)):
            return self._writes.record_reopening(call, real_path, descriptor_path)
        mode = os.stat(descriptor_path).st_mode
        if stat.S_ISLNK(mode):
            return collector.add_fact("link", path)
        if stat.S_ISDIR(mode):
            collector.add_fact("target", path, self._context.label_path(real_path))
            collector.add_fact("readable", path)
        elif flags & os.O_PATH:
            collector.add_fact("size", path)
        elif not stat.S_ISREG(mode):
            if not KERNEL_PATH.match(real_path):
                collector.add_opaque_path(path, "it is a FIFO or a device")
        elif flags & os.O_TRUNC or call.creates_file:
            if not flags & (os.O_TRUNC | os.O_EXCL) and flags & os.O_ACCMODE != os.O_WRONLY:
                collector.add_fact("type", path, ABSENT)  # It would have read an existing one.
            self._writes.record_write(path, get_creation_mode(call) if flags & os.O_EXCL else None)
            collector.note_written_path(real_path)
            is_created = flags & os.O_EXCL or not flags & os.O_TRUNC
            (collector.note_created_path if is_created else collector.note_written_path)(path)
            return self._writes.record_new_file(
                real_path, descriptor_path, is_truncation=not call.creates_file
            )
        else:
            # `O_RDWR` alone shows no write: SQLite, Fortran and `numpy.memmap` read with it by default.
            if flags & os.O_ACCMODE == os.O_WRONLY or flags & os.O_APPEND:
                for item in (path, real_path):
                    collector.note_writable_path(item, flags)
            if flags & os.O_ACCMODE != os.O_WRONLY:
                self._add_contents(path, real_path, descriptor_path)
                self._reader_pids.add(tracee.pid)
                if _LIBRARY_PATH.search(path):
                    collector.add_role(path, "library")
            elif flags & os.O_CREAT:
                return self._writes.record_write(path)
        if flags & os.O_NOFOLLOW and not call.follows_link:
            collector.add_fact("link", path, NO_LINK)
        return collector.add_fact("type", path, describe_mode(mode))

    def _add_contents(self, path: str, real_path: str, readable_path: str) -> None:
        """Another attempt may name the file without the symbolic link."""
        self._read_count += 1
        if real_path != path:
            self._link_targets.add((path, real_path))
        if real_path == path or real_path.endswith(_DELETED_SUFFIX) or self._selector.is_declared(path):
            self._collector.add_contents([path], readable_path)
        elif not self._selector.is_declared(real_path):
            self._collector.add_contents([path, self._selector.resolve_path(real_path)], readable_path)
        else:
            self._collector.add_fact("target", path, self._context.label_path(real_path))

    def _add_link_targets(self, real_path: str) -> None:
        """The job has used an open file under its real path, which depends on the links that it followed."""
        for path, target in self._link_targets:
            if target == real_path and not self._collector.get_name(path):
                self._collector.add_input_link("target", path)
            elif target == real_path:
                self._collector.add_fact("target", path, self._context.label_path(real_path))

    def _compare_statuses(self, first_path: str, first: FileStatus, path: str, status: FileStatus) -> None:
        """`samefile` and `test -ef` call `stat` twice in a row. Another type or size is a fact already."""
        has_equal_size = stat.S_ISDIR(status.mode) or first.version[0] == status.version[0]
        if first_path != path and stat.S_IFMT(first.mode) == stat.S_IFMT(status.mode) and has_equal_size:
            self._collector.add_identity(first_path, path)

    def _record_probe(self, tracee: Tracee, call: PathCall, path: str, result: int) -> None:
        """Record a call that has failed, or that only inspects `path`."""
        operation, collector = call.kind.operation, self._collector
        if result == -errno.ENOENT and f"/{JOB_DIRECTORY_PREFIX}" in path:
            return  # A container's runtime looks for the job's directory in an unpacked image.
        inspects_link = operation == "readlink" or (operation == "stat" and call.flags & AT_SYMLINK_NOFOLLOW)
        if inspects_link or (result < 0 and os.path.islink(path)):
            collector.add_fact("link", path)
        if operation == "stat" and result == 0:
            status = read_file_status(tracee, call, self._architecture)
            if status and not stat.S_ISLNK(status.mode):
                collector.add_fact("type", path, describe_mode(status.mode))
                if not (inspects_link and stat.S_ISDIR(status.mode)):  # As `realpath` does for each parent.
                    self._last_statuses[tracee.pid] = path, status
                if stat.S_ISREG(status.mode):
                    collector.add_fact("size", path, str(status.version[0]))
                    self._polls.note_hit(path, status.version[0])
                    if path.endswith(".py"):
                        self._bytecode.note_source(tracee.pid, path, status.version)
                return
        if result == -errno.ENOENT and operation not in ("rename", "link"):
            if operation == "stat":
                self._polls.note_miss(path)
            self._record_absence(tracee, call, path)
            return
        collector.add_fact("type", path)
        file_type = collector.get_value("type", path)
        has_existed = result >= 0 or (result == -errno.EEXIST and operation in ("create", "open"))
        if has_existed and not inspects_link and file_type == ABSENT and not os.path.islink(path):
            collector.note_change(path)
        if operation == "chdir":
            collector.add_fact("target", path)
        elif file_type in ("file", "executable") and (operation == "stat" or result == -errno.ENOEXEC):
            collector.add_fact("size" if operation == "stat" else "content", path)
        tested_modes = call.flags if operation == "probe" else os.X_OK if operation == "chdir" else 0
        for aspect, access_mode in ACCESS_MODES.items():
            if tested_modes & access_mode or result == -errno.EACCES:
                collector.add_fact(aspect, path)

    def _record_absence(self, tracee: Tracee, call: PathCall, path: str) -> None:
        """ENOENT may refer to the parent of a new file, or to a program's interpreter."""
        operation, program_path = call.kind.operation, path
        if operation == "create" or (operation == "open" and call.flags & os.O_CREAT):
            path = self._selector.resolve_path(os.path.dirname(path))
            if path:
                self._collector.add_fact("type", path)
            return
        for _ in range(MAX_INTERPRETER_COUNT if operation == "execute" else 0):
            try:
                interpreter = _read_interpreter(tracee, path) or _read_loader(tracee, path)
                self._collector.add_contents([path], path)
            except OSError:
                break
            if interpreter is None:
                self._collector.add_opaque_path(call.path, "its loader was missing, or it has just appeared")
                return
            if not interpreter:  # Every file of the chain exists, so one has appeared since the call.
                self._collector.note_change(program_path)
                return
            path = interpreter
        self._collector.add_absence(path)

    def _record_destination(self, path: str) -> None:
        for item in (path, os.path.dirname(path)):
            if item := self._selector.resolve_path(item):
                self._collector.add_fact("type", item)

    def _record_move(self, call: PathCall, new_path: str) -> None:
        """The attempt may read a shared file under its new name, which is private."""
        collector = self._collector
        moves = [(call.path, new_path)]
        if call.flags & _RENAME_EXCHANGE:
            moves.append((new_path, call.path))
        for old_path, current_path in moves:
            if not (path := self._selector.resolve_path(old_path)):
                continue
            if os.path.isfile(current_path):
                if call.kind.operation == "rename" or is_own_name(collector.get_name(path)):
                    collector.forget_version(path)  # The call itself has changed the ctime.
                collector.add_contents([path], current_path)
                if call.kind.operation == "link":
                    collector.add_fact("type", path, describe_mode(os.stat(current_path).st_mode))
                    collector.note_linked_path(path)
                    collector.note_linked_path(os.path.realpath(path))
            else:
                collector.add_opaque_path(path, f"the job called {call.kind.name} on it")
        if call.kind.operation == "rename":
            collector.note_written_path(call.path)
            self._writes.record_removal(call.path)
        is_exclusive = call.kind.operation == "link" and os.path.lexists(new_path)
        self._writes.record_write(new_path, os.lstat(new_path).st_mode if is_exclusive else None)
        collector.note_written_path(new_path)
        directory, name = os.path.split(new_path)
        collector.note_written_path(real_path := os.path.join(os.path.realpath(directory), name))
        self._writes.record_new_file(real_path, new_path)

    def _add_listings(self, pid: int, aspect: str) -> None:
        """An aspect other than `names` ignores the concurrent creation of an entry that it omits."""
        for path, listings in self._listings.pop(pid, {}).items():
            for _, entries in listings:
                self._collector.add_fact(aspect, path, encode_listing(aspect, entries))
            if aspect == "names" and len(listings) > 1:
                self._collector.note_modified_directory(path)

    def _add_endpoint(self, name: str, cause: str) -> None:
        if name.startswith("/"):
            if path := self._selector.resolve_path(name):
                self._collector.add_opaque_path(path, cause)
        elif not self._selector.is_declared(name):
            self.add_opaque_fact(name, cause)


def would_change_identity(path: str, status: os.stat_result) -> bool:
    """Whether the program would get another user or group if it were not traced."""
    changes_user = status.st_mode & stat.S_ISUID and status.st_uid != os.geteuid()
    changes_group = (
        status.st_mode & stat.S_ISGID and status.st_mode & stat.S_IXGRP and status.st_gid != os.getegid()
    )
    return bool(changes_user or changes_group) and not os.statvfs(path).f_flag & os.ST_NOSUID


def _read_interpreter(tracee: Tracee, path: str) -> str:
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        match = _INTERPRETER_LINE.match(os.read(descriptor, 256))
    finally:
        os.close(descriptor)
    return tracee.qualify_path(os.fsdecode(match[1])) if match else ""


def _read_loader(tracee: Tracee, path: str) -> str | None:
    loader = read_loader(path)
    return loader and tracee.qualify_path(loader)


def _describe_error(error: Exception) -> str:
    """The message omits paths, whose PIDs would give each attempt another record."""
    return f"{type(error).__name__}: {error.strerror if isinstance(error, OSError) else error}"
