"""ptrace(2) and seccomp(2) through `ctypes`."""

import contextlib
import ctypes
import errno
import operator
import os
import re
import struct
import sys
from collections.abc import Collection

from skyledger.software.containers import Container
from skyledger.software.system_calls import (
    ARCHITECTURES,
    AT_FDCWD,
    HIGHEST_REVIEWED_NUMBER,
    Architecture,
    SystemCall,
)

WAIT_FLAGS = 0x40000000  # `__WALL`
CONTINUE, CONTINUE_TO_CALL, INTERRUPT, LISTEN = 7, 24, 0x4207, 0x4208
EVENT_FORK, EVENT_VFORK, EVENT_CLONE, EVENT_EXEC, EVENT_SECCOMP, EVENT_STOP = 1, 2, 3, 4, 7, 128
SYSTEM_CALL_STOP = 0x85  # SIGTRAP, with the bit of `PTRACE_O_TRACESYSGOOD`.
MAX_PATH_BYTES = 4096
SIGNAL_INFORMATION_BYTES = 128

_GET_EVENT_MESSAGE, _GET_SIGNAL_INFORMATION, _SEIZE = 0x4201, 0x4202, 0x4206
_GET_REGISTERS, _SET_REGISTERS, _PEEK_SIGNAL_INFORMATION = 0x4204, 0x4205, 0x4209
_MAX_PENDING_COUNT = 64
_ERESTARTNOHAND = 514  # The kernel restarts the call, or returns EINTR if it runs a signal handler.
_NT_PRSTATUS = 1
_X86_64_INSTRUCTION_REGISTER, _X86_64_CALL_INSTRUCTION_BYTES = 16, 2
_TRACE_OPTIONS = 0x1F  # `PTRACE_O_TRACE` SYSGOOD, FORK, VFORK, CLONE and EXEC.
# Without its tracer, a filtered call would fail with ENOSYS. `PTRACE_O_EXITKILL` ends the process first.
_FILTER_OPTIONS = 0x80 | 0x100000
_PR_SET_NO_NEW_PRIVS, _SECCOMP_SET_MODE_FILTER = 38, 1
_SECCOMP_FILTER_FLAG_SPEC_ALLOW = 4  # Otherwise some kernels enable slow CPU mitigations for the process.
_LOAD, _JUMP_IF_EQUAL, _JUMP_IF_GREATER, _RETURN = 0x20, 0x15, 0x25, 0x06
_NUMBER_OFFSET, _ARCHITECTURE_OFFSET, _ARGUMENTS_OFFSET = 0, 4, 16  # In `seccomp_data`.
_ALLOW, _TRACE = 0x7FFF0000, 0x7FF00000
# The kernel's links to a directory. Another process may have another root.
_DIRECTORY_LINK = re.compile(
    r"(?:/proc/(?:(?:thread-)?self|\d+(?!/root))/(?:cwd|root|fd/\d+)|/dev/fd/\d+)(?=/)"
)
_ADDRESS_MASK = (1 << 56) - 1  # aarch64 ignores a pointer's top byte.

_libc = ctypes.CDLL(None, use_errno=True)


def get_architecture() -> Architecture:
    """Raises `OSError`."""
    machine = os.uname().machine
    if sys.platform != "linux" or machine not in ARCHITECTURES or struct.calcsize("P") != 8:
        raise OSError(errno.ENOSYS, f"tracing needs 64-bit Linux on {' or '.join(ARCHITECTURES)}")
    return ARCHITECTURES[machine]


def install_filter(operations: Collection[str] | None = None) -> None:
    """Make this process and its descendants stop at `SYSTEM_CALLS`, or only at those with `operations`.

    It must be attached. Raises `OSError`.
    """
    architecture = get_architecture()
    instructions = build_filter(architecture, operations)
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *item) for item in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    arguments = (architecture.seccomp_number, _SECCOMP_SET_MODE_FILTER, _SECCOMP_FILTER_FLAG_SPEC_ALLOW)
    if _libc.prctl(*map(ctypes.c_ulong, (_PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))) or _libc.syscall(
        *map(ctypes.c_long, arguments), program
    ):
        raise _build_error("seccomp")


def build_filter(
    architecture: Architecture, operations: Collection[str] | None = None
) -> list[tuple[int, int, int, int]]:
    """Return classic BPF: each opcode, its jumps for true and for false, and its constant."""
    trace, allow = (_RETURN, 0, 0, _TRACE), (_RETURN, 0, 0, _ALLOW)
    unknown = trace if operations is None else allow
    instructions = [
        *[(_LOAD, 0, 0, _ARCHITECTURE_OFFSET), (_JUMP_IF_EQUAL, 1, 0, architecture.audit_number), unknown],
        *[(_LOAD, 0, 0, _NUMBER_OFFSET), (_JUMP_IF_GREATER, 0, 1, HIGHEST_REVIEWED_NUMBER), unknown],
    ]
    for number, call in architecture.calls.items():
        if operations is not None and call.operation not in operations:
            continue
        body = [trace]
        if call.condition:
            index, value = call.condition
            offset = _ARGUMENTS_OFFSET + 8 * index
            comparison = (_JUMP_IF_EQUAL, 1, 0, 0) if value is None else (_JUMP_IF_EQUAL, 0, 1, value)
            body = [(_LOAD, 0, 0, offset), comparison, trace, allow]
        instructions += [(_JUMP_IF_EQUAL, 0, len(body), number), *body]
    return [*instructions, allow]


def meets_condition(call: SystemCall, arguments: tuple[int, ...]) -> bool:
    """The filter's test of `call.condition`, for a process without one."""
    if call.condition is None:
        return True
    index, value = call.condition
    argument = arguments[index] & 0xFFFFFFFF
    return argument != 0 if value is None else argument == value


class Ptrace:
    """The requests of one tracer. Only the thread that has attached a tracee may make them."""

    def __init__(self) -> None:
        self.architecture = architecture = get_architecture()
        self._request = _libc["ptrace"]
        self._request.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]
        self._request.restype = ctypes.c_long
        self._registers = (ctypes.c_int64 * architecture.register_count)()
        self._register_bytes = ctypes.sizeof(self._registers)
        self._vector = (ctypes.c_size_t * 2)(ctypes.addressof(self._registers), 0)
        self._vector_address = ctypes.addressof(self._vector)
        self._select_arguments = operator.itemgetter(*architecture.argument_registers)

    def seize(self, pid: int, uses_filter: bool) -> None:
        if self._request(_SEIZE, pid, None, _TRACE_OPTIONS | _FILTER_OPTIONS * uses_filter):
            raise _build_error("ptrace")

    def resume(self, request: int, pid: int, signal_number: int = 0) -> None:
        """It fails only if SIGKILL has ended the stop."""
        self._request(request, pid, None, signal_number)

    def is_stopped(self, pid: int) -> bool:
        return not self._request(_GET_EVENT_MESSAGE, pid, None, ctypes.byref(ctypes.c_ulong()))

    def read_call_number(self, pid: int) -> int | None:
        """Return None for a 32-bit program."""
        self._vector[1] = self._register_bytes
        if self._request(_GET_REGISTERS, pid, _NT_PRSTATUS, self._vector_address):
            raise _build_error("ptrace")
        is_native = self._vector[1] == self._register_bytes
        return int(self._registers[self.architecture.number_register]) if is_native else None

    def get_arguments(self) -> tuple[int, ...]:
        """Return those of the latest `read_call_number`."""
        arguments: tuple[int, ...] = self._select_arguments(self._registers)
        return arguments

    def read_result(self, pid: int) -> int:
        self.read_call_number(pid)
        return int(self._registers[self.architecture.result_register])

    def read_stack_pointer(self, pid: int) -> int:
        self.read_call_number(pid)
        return int(self._registers[self.architecture.stack_register])

    def write_stack_pointer(self, pid: int, address: int) -> None:
        self._write_register(pid, self.architecture.stack_register, address)

    def restart_interrupted_call(self, pid: int) -> None:
        """Call at a signal's stop. Untraced, only a signal with a handler makes a wait fail with EINTR."""
        register = self.architecture.result_register
        is_restartable = self.read_call_number(pid) in self.architecture.restartable_numbers
        if is_restartable and self._registers[register] == -errno.EINTR:
            self._write_register(pid, register, -_ERESTARTNOHAND)

    def read_registers(self, pid: int) -> list[int]:
        self.read_call_number(pid)
        return list(self._registers)

    def repeat_call(self, pid: int, registers: list[int], number: int, arguments: tuple[int, ...]) -> None:
        """Make an x86-64 thread, which had `registers` after a call, execute that instruction again."""
        struct.pack_into(f"{len(registers)}q", self._registers, 0, *registers)
        self._registers[_X86_64_INSTRUCTION_REGISTER] -= _X86_64_CALL_INSTRUCTION_BYTES
        self._registers[self.architecture.result_register] = number
        for index, value in zip(self.architecture.argument_registers, arguments, strict=False):
            self._registers[index] = value
        self._write_registers(pid)

    def return_from_call(self, pid: int, registers: list[int], result: int) -> None:
        struct.pack_into(f"{len(registers)}q", self._registers, 0, *registers)
        self._registers[self.architecture.result_register] = result
        self._write_registers(pid)

    def _write_register(self, pid: int, index: int, value: int) -> None:
        self.read_call_number(pid)
        self._registers[index] = value
        self._write_registers(pid)

    def _write_registers(self, pid: int) -> None:
        self._vector[1] = self._register_bytes
        if self._request(_SET_REGISTERS, pid, _NT_PRSTATUS, self._vector_address):
            raise _build_error("ptrace")

    def read_event_pid(self, pid: int) -> int:
        if self._request(_GET_EVENT_MESSAGE, pid, None, ctypes.byref(message := ctypes.c_ulong())):
            raise _build_error("ptrace")
        return message.value

    def read_signal_origin(self, pid: int) -> tuple[int, int]:
        """Return `si_code` and `si_pid`."""
        if self._request(_GET_SIGNAL_INFORMATION, pid, None, information := (ctypes.c_int * 32)()):
            raise _build_error("ptrace")
        return information[2], information[4]

    def list_pending_signals(self, pid: int) -> list[tuple[int, int, int]]:
        """Return `decode_signal` of the first signals that are queued for the thread, and for its process."""
        buffer, items = ctypes.create_string_buffer(_MAX_PENDING_COUNT * SIGNAL_INFORMATION_BYTES), []
        for is_shared in (False, True):
            request = struct.pack("QIi", 0, is_shared, _MAX_PENDING_COUNT)
            if (count := self._request(_PEEK_SIGNAL_INFORMATION, pid, request, buffer)) < 0:
                raise _build_error("ptrace")
            items += [decode_signal(buffer.raw, index * SIGNAL_INFORMATION_BYTES) for index in range(count)]
        return items


def decode_signal(data: bytes, offset: int = 0) -> tuple[int, int, int]:
    """Return `si_signo`, `si_code` and `si_pid` of a `siginfo_t`."""
    return struct.unpack_from("i4xi4xi", data, offset)


class Tracee:
    """The memory and descriptors of one thread. The methods raise `OSError`."""

    def __init__(self, pid: int) -> None:
        self.pid = pid
        self.container: Container | None = None  # As of its current call.
        self._memory_descriptor: int | None = None

    def close_memory(self) -> None:
        """The descriptor is invalid after an `execve`."""
        if self._memory_descriptor is not None:
            os.close(self._memory_descriptor)
            self._memory_descriptor = None

    def read_memory(self, address: int, byte_count: int) -> bytes:
        if self._memory_descriptor is None:
            self._memory_descriptor = os.open(f"/proc/{self.pid}/mem", os.O_RDONLY)
        return os.pread(self._memory_descriptor, byte_count, address & _ADDRESS_MASK)

    def write_memory(self, address: int, data: bytes) -> bool:
        """Return whether all of `data` was written."""
        with contextlib.suppress(OSError), open(f"/proc/{self.pid}/mem", "r+b", buffering=0) as file:
            return os.pwrite(file.fileno(), data, address) == len(data)
        return False

    def read_string(self, address: int) -> str:
        if not address:
            return ""
        if b"\0" not in (data := self.read_memory(address, 256)):
            data = self.read_memory(address, MAX_PATH_BYTES)
        return os.fsdecode(data.partition(b"\0")[0])

    def get_descriptor_path(self, argument: int) -> str:
        descriptor = ctypes.c_int(argument).value
        return f"/proc/{self.pid}/cwd" if descriptor == AT_FDCWD else f"/proc/{self.pid}/fd/{descriptor}"

    def read_real_path(self, descriptor_path: str) -> str:
        if self.container:
            return self.container.translate_link(descriptor_path)
        return os.readlink(descriptor_path)

    def qualify_path(
        self, path: str, directory_argument: int = AT_FDCWD, *, follows_link: bool = True
    ) -> str:
        """Return the worker's absolute path. Outside a container, it keeps its symbolic links and `..`."""
        if self.container:
            link = self.get_descriptor_path(directory_argument)
            if (match := _DIRECTORY_LINK.match(path)) and os.path.islink(self._qualify_link(match[0])):
                link, path = self._qualify_link(match[0]), path[match.end() :]
            elif path.startswith("/"):
                link = f"/proc/{self.pid}/root"
            path = self.container.translate_path(self.pid, path, link, follows_link)
        elif not path.startswith("/"):
            path = f"{os.readlink(self.get_descriptor_path(directory_argument))}/{path}"
        elif match := _DIRECTORY_LINK.match(path):  # Such as a job's TMPDIR, if its own path is too long.
            with contextlib.suppress(OSError):
                if (directory := os.readlink(self._qualify_link(match[0]))).startswith("/"):
                    path = directory + path[match.end() :]
        return normalize_path(path)

    def _qualify_link(self, link: str) -> str:
        return re.sub("^/(?:dev|proc/(?:thread-)?self)", f"/proc/{self.pid}", link)


def normalize_path(path: str) -> str:
    if "//" in path or "/./" in path or path.endswith(("/", "/.")):
        return "/" + "/".join(part for part in path.split("/") if part not in ("", "."))
    return path


def _build_error(call_name: str) -> OSError:
    return OSError(ctypes.get_errno(), f"{call_name} failed: {os.strerror(ctypes.get_errno())}")
