"""Completes the reads and writes that only tracing has shortened.

The kernel drops an ignored signal, such as SIGCHLD, unless its target is traced. A tracee wakes for it, and a
blocking call that has transferred some bytes then returns their count.
"""

import os
import socket
import stat
import struct
from collections import deque

from skyledger.software.kernel import Ptrace, Tracee
from skyledger.software.system_calls import X86_64_TRANSFER_CALLS

Buffer = tuple[int, int]  # An address and a length.

_CALL_NAMES = {number: name for name, number in X86_64_TRANSFER_CALLS.items()}
_BUFFER = struct.Struct("QQ")  # `iovec`
_MESSAGE_HEADER = struct.Struct("16xQQ")  # `msg_iov` and `msg_iovlen` of a `msghdr`.
_MEMORY_DEVICE_MAJOR = 1  # /dev/zero and /dev/urandom
_STREAM_PROTOCOLS = (b"TCP\0", b"TCPv6\0", b"UNIX-STREAM\0")


class Transfer:
    """Makes a thread issue one call for each remaining buffer, and then return the total from its own call.

    The thread must stop at each entry and exit, until `handle_call_stop` returns False or `finish` runs.
    """

    def __init__(
        self, ptrace: Ptrace, pid: int, call_name: str, buffers: deque[Buffer], flags: int, byte_count: int
    ) -> None:
        self._ptrace, self._pid = ptrace, pid
        self._registers = ptrace.read_registers(pid)
        self._descriptor = ptrace.get_arguments()[0]
        self._call_name, self._buffers, self._flags = call_name, buffers, flags
        self._byte_count = byte_count
        self._is_in_call = False

    def start_call(self) -> None:
        descriptors = () if self._call_name == "getrandom" else (self._descriptor,)
        arguments = (*descriptors, *self._buffers[0], self._flags, 0, 0)
        self._ptrace.repeat_call(
            self._pid, self._registers, X86_64_TRANSFER_CALLS[self._call_name], arguments
        )

    def handle_call_stop(self) -> bool:
        """Return whether the transfer continues. If a signal has shortened it, its stop starts another."""
        self._is_in_call = not self._is_in_call
        if self._is_in_call:
            return True
        result = self._ptrace.read_result(self._pid)
        self._byte_count += max(result, 0)
        if result == self._buffers.popleft()[1] and self._buffers:
            self.start_call()
            return True
        self.finish()
        return False

    def finish(self) -> None:
        self._ptrace.return_from_call(self._pid, self._registers, self._byte_count)


def find_short_transfer(ptrace: Ptrace, tracee: Tracee) -> Transfer | None:
    """Call at a signal's stop. Continuing a call that ended early for another reason transfers nothing."""
    number = ptrace.read_call_number(tracee.pid)
    if number not in ptrace.architecture.transfer_numbers:
        return None
    if (byte_count := ptrace.read_result(tracee.pid)) <= 0:
        return None
    name, arguments = _CALL_NAMES[number], ptrace.get_arguments()
    if not (buffers := _skip_bytes(_read_buffers(tracee, name, arguments), byte_count)):
        return None
    flags = arguments[2 if name in ("getrandom", "sendmsg") else 3]
    path = tracee.get_descriptor_path(arguments[0])
    match name:
        case "read" if not _is_memory_device(os.stat(path)):
            return None
        case "recvfrom" if not _waits_for_all_bytes(path, flags):
            return None
        case "write" | "writev":
            name, flags = "sendto" if stat.S_ISSOCK(os.stat(path).st_mode) else "write", socket.MSG_NOSIGNAL
        case "sendto" | "sendmsg":  # A call that has sent any bytes raises no SIGPIPE.
            name, flags = "sendto", flags | socket.MSG_NOSIGNAL
    return Transfer(ptrace, tracee.pid, name, buffers, flags, byte_count)


def _read_buffers(tracee: Tracee, call_name: str, arguments: tuple[int, ...]) -> list[Buffer]:
    address, count = arguments[:2] if call_name == "getrandom" else arguments[1:3]
    if call_name == "sendmsg":
        address, count = _MESSAGE_HEADER.unpack(tracee.read_memory(address, _MESSAGE_HEADER.size))
    elif call_name != "writev":
        return [(address, count)]
    return list(_BUFFER.iter_unpack(tracee.read_memory(address, count * _BUFFER.size)))


def _skip_bytes(buffers: list[Buffer], byte_count: int) -> deque[Buffer]:
    remaining = deque[Buffer]()
    for address, length in buffers:
        if byte_count < length:
            remaining.append((address + byte_count, length - byte_count))
        byte_count = max(byte_count - length, 0)
    return remaining


def _is_memory_device(status: os.stat_result) -> bool:
    """Any other `read` returns what is available."""
    return stat.S_ISCHR(status.st_mode) and os.major(status.st_rdev) == _MEMORY_DEVICE_MAJOR


def _waits_for_all_bytes(socket_path: str, flags: int) -> bool:
    return (
        flags & (socket.MSG_WAITALL | socket.MSG_PEEK) == socket.MSG_WAITALL
        and os.getxattr(socket_path, "system.sockprotoname") in _STREAM_PROTOCOLS
    )
