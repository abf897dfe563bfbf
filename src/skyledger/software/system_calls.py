"""The system calls that stop a traced process, with their numbers on x86-64 and aarch64."""

import os
import signal
import struct
from typing import NamedTuple

# Later calls stop too, and are opaque if they succeed. Review their manual pages before raising it.
HIGHEST_REVIEWED_NUMBER = 462
MAX_LINK_COUNT = 40  # The kernel's limit for one path.
AT_FDCWD = -100
AT_SYMLINK_NOFOLLOW = 0x100
PR_SET_PDEATHSIG = 1


class SystemCall(NamedTuple):
    """An `*_index` is that of an argument."""

    name: str
    x86_64_number: int | None
    aarch64_number: int | None
    operation: str
    directory_index: int | None = None
    path_index: int | None = None
    flags_index: int | None = None
    extra_index: int = 0  # A result's buffer, a second path, an attribute's name or a socket address.
    fixed_flags: int = 0
    # The call stops only if this argument has this value, or any but 0 for None.
    condition: tuple[int, int | None] | None = None


class Architecture(NamedTuple):
    audit_number: int  # `AUDIT_ARCH_*`.
    seccomp_number: int
    register_count: int  # In `NT_PRSTATUS`.
    number_register: int
    result_register: int
    stack_register: int
    argument_registers: tuple[int, ...]
    stat_layout: (
        struct.Struct
    )  # The inode, mode and size, then the mtime and ctime as seconds and nanoseconds.
    calls: dict[int, SystemCall]
    restartable_numbers: frozenset[int]  # See `Ptrace.restart_interrupted_call`.
    transfer_numbers: frozenset[int]  # See `transfers`.


SYSTEM_CALLS = (
    SystemCall("open", 2, None, "open", None, 0, 1),
    SystemCall("creat", 85, None, "open", None, 0, fixed_flags=os.O_WRONLY | os.O_CREAT | os.O_TRUNC),
    SystemCall("openat", 257, 56, "open", 0, 1, 2),
    SystemCall("openat2", 437, 437, "open", 0, 1, 2),
    SystemCall("stat", 4, None, "stat", None, 0, None, 1),
    SystemCall("lstat", 6, None, "stat", None, 0, None, 1, AT_SYMLINK_NOFOLLOW),
    SystemCall("newfstatat", 262, 79, "stat", 0, 1, 3, 2),
    SystemCall("statx", 332, 291, "stat", 0, 1, 2, 4),
    SystemCall("access", 21, None, "probe", None, 0, 1),
    SystemCall("faccessat", 269, 48, "probe", 0, 1, 2),
    SystemCall("faccessat2", 439, 439, "probe", 0, 1, 2),
    SystemCall("statfs", 137, 43, "probe", None, 0),
    SystemCall("truncate", 76, 45, "probe", None, 0),
    SystemCall("chmod", 90, None, "probe", None, 0),
    SystemCall("fchmodat", 268, 53, "probe", 0, 1),
    SystemCall("fchmodat2", 452, 452, "probe", 0, 1),
    SystemCall("utimensat", 280, 88, "probe", 0, 1),
    SystemCall("readlink", 89, None, "readlink", None, 0, None, 1),
    SystemCall("readlinkat", 267, 78, "readlink", 0, 1, None, 2),
    SystemCall("getxattr", 191, 8, "attributes", None, 0, None, 1),
    SystemCall("lgetxattr", 192, 9, "attributes", None, 0, None, 1),
    SystemCall("fgetxattr", 193, 10, "attributes", extra_index=1),
    SystemCall("listxattr", 194, 11, "attributes", None, 0),
    SystemCall("llistxattr", 195, 12, "attributes", None, 0),
    SystemCall("flistxattr", 196, 13, "attributes"),
    SystemCall("chdir", 80, 49, "chdir", None, 0),
    SystemCall("execve", 59, 221, "execute", None, 0),
    SystemCall("execveat", 322, 281, "execute", 0, 1),
    SystemCall("mkdir", 83, None, "create", None, 0),
    SystemCall("mkdirat", 258, 34, "create", 0, 1),
    SystemCall("symlink", 88, None, "create", None, 1),
    SystemCall("symlinkat", 266, 36, "create", 1, 2),
    SystemCall("mknod", 133, None, "create", None, 0),
    SystemCall("mknodat", 259, 33, "create", 0, 1),
    SystemCall("unlink", 87, None, "remove", None, 0),
    SystemCall("unlinkat", 263, 35, "remove", 0, 1),
    SystemCall("rmdir", 84, None, "remove", None, 0),
    SystemCall("rename", 82, None, "rename", None, 0, None, 1),
    SystemCall("renameat", 264, 38, "rename", 0, 1, None, 3),
    SystemCall("renameat2", 316, 276, "rename", 0, 1, 4, 3),
    SystemCall("link", 86, None, "link", None, 0, None, 1),
    SystemCall("linkat", 265, 37, "link", 0, 1, None, 3),
    SystemCall("getdents", 78, None, "list"),
    SystemCall("getdents64", 217, 61, "list"),
    SystemCall("connect", 42, 203, "socket", extra_index=1),
    SystemCall("bind", 49, 200, "socket", extra_index=1),
    SystemCall("sendto", 44, 206, "socket", extra_index=4, condition=(5, None)),
    SystemCall("sendmsg", 46, 211, "socket", extra_index=1),
    SystemCall("sendmmsg", 307, 269, "socket", extra_index=1),
    SystemCall("listen", 50, 201, "socket"),
    SystemCall("accept", 43, 202, "socket"),
    SystemCall("accept4", 288, 242, "socket"),
    SystemCall("kill", 62, 129, "signal", condition=(1, None)),
    SystemCall("tkill", 200, 130, "signal", condition=(1, signal.SIGKILL)),
    SystemCall("tgkill", 234, 131, "signal", condition=(2, signal.SIGKILL)),
    SystemCall("rt_sigqueueinfo", 129, 138, "signal", condition=(1, None)),
    SystemCall("pidfd_send_signal", 424, 424, "signal", condition=(1, None)),
    SystemCall("rt_sigaction", 13, 134, "sigterm_action", condition=(0, signal.SIGTERM)),
    SystemCall("prctl", 157, 167, "death_signal", condition=(0, PR_SET_PDEATHSIG)),
    # These take or see a blocked signal, which causes no stop of its own.
    SystemCall("rt_sigtimedwait", 128, 137, "signal_wait"),
    SystemCall("rt_sigpending", 127, 136, "signal_poll"),
    SystemCall("signalfd", 282, None, "signal_descriptor"),
    SystemCall("signalfd4", 289, 74, "signal_descriptor"),
    SystemCall("ptrace", 101, 117, "ptrace"),
    # After these, a path may name another file than it does for the worker.
    SystemCall("chroot", 161, 51, "container"),
    SystemCall("mount", 165, 40, "container"),
    SystemCall("umount2", 166, 39, "container"),
    SystemCall("pivot_root", 155, 41, "container"),
    SystemCall("setns", 308, 268, "container"),
    SystemCall("open_tree", 428, 428, "container"),
    SystemCall("move_mount", 429, 429, "container"),
    # These reach data without a path.
    SystemCall("io_uring_setup", 425, 425, "opaque"),
    SystemCall("open_by_handle_at", 304, 265, "opaque"),
    SystemCall("pidfd_getfd", 438, 438, "opaque"),
    SystemCall("mq_open", 240, 180, "opaque"),
    SystemCall("shmget", 29, 194, "opaque", condition=(0, None)),
    SystemCall("msgget", 68, 186, "opaque", condition=(0, None)),
)

# These fail with EINTR whenever a signal wakes them. Those on sockets need a timeout. See signal(7).
X86_64_WAITING_CALLS = {
    "epoll_wait": 232,
    "epoll_pwait": 281,
    "epoll_pwait2": 441,
    "rt_sigtimedwait": 128,
    "semop": 65,
    "semtimedop": 220,
    "io_getevents": 208,
    "connect": 42,
    "accept": 43,
    "accept4": 288,
    "read": 0,
    "readv": 19,
    "recvfrom": 45,
    "recvmsg": 47,
    "recvmmsg": 299,
    "write": 1,
    "writev": 20,
    "sendto": 44,
    "sendmsg": 46,
    "sendmmsg": 307,
}
# A signal makes these return a part of the bytes that they would otherwise wait for.
X86_64_TRANSFER_CALLS = {
    "getrandom": 318,
    **{
        name: X86_64_WAITING_CALLS[name]
        for name in ("read", "recvfrom", "write", "writev", "sendto", "sendmsg")
    },
}

ARCHITECTURES = {
    "x86_64": Architecture(
        audit_number=0xC000003E,
        seccomp_number=317,
        register_count=27,
        number_register=15,
        result_register=10,
        stack_register=19,
        argument_registers=(14, 13, 12, 7, 9, 8),
        stat_layout=struct.Struct("8xQ8xI20xq32x4q"),
        calls={call.x86_64_number: call for call in SYSTEM_CALLS if call.x86_64_number is not None},
        restartable_numbers=frozenset(X86_64_WAITING_CALLS.values()),
        transfer_numbers=frozenset(X86_64_TRANSFER_CALLS.values()),
    ),
    "aarch64": Architecture(
        audit_number=0xC00000B7,
        seccomp_number=277,
        register_count=34,
        number_register=8,
        result_register=0,
        stack_register=31,
        argument_registers=(0, 1, 2, 3, 4, 5),
        stat_layout=struct.Struct("8xQI28xq32x4q"),
        calls={call.aarch64_number: call for call in SYSTEM_CALLS if call.aarch64_number is not None},
        # This kernel decides on a restart before the stop, and has overwritten the first argument.
        restartable_numbers=frozenset(),
        transfer_numbers=frozenset(),
    ),
}
