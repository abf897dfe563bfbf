"""Tells the signals that a job sends to itself from those that come from outside it."""

import contextlib
import ctypes
import os
import re
import resource
import signal
from collections.abc import Iterator
from typing import NamedTuple

from skyledger.software.recent import RecentSet
from skyledger.system.procfs import read_proc_file

MAX_REMEMBERED_COUNT = 4096
_SENT_CODES = (0, -1, -6)  # `SI_USER`, `SI_QUEUE` and `SI_TKILL`
_PF_EXITING = 4
# These end no process, so suspending a pilot discards nothing.
_HARMLESS_SIGNALS = frozenset(
    signal.Signals[f"SIG{name}"] for name in ("CONT", "STOP", "TSTP", "TTIN", "TTOU", "CHLD", "URG", "WINCH")
)
_REQUEST_SIGNALS = [
    signal.Signals[f"SIG{name}"] for name in ("HUP", "INT", "QUIT", "TERM", "USR1", "USR2", "XCPU")
]


class SignalFindings(NamedTuple):
    outside_names: list[str]  # Of terminating signals that no process of the job has sent.
    # Whether each was a SIGTERM that only ran the first handler, which a function's process installs itself.
    has_only_first_handler: bool
    has_hidden_sender: bool  # Whether a process can take such a signal in a way that shows no sender.
    has_exceeded_file_limit: bool


class SignalMonitor:
    """PIDs are those of the tracer's namespace. That of a caller or a receiver may be a thread's."""

    def __init__(self) -> None:
        self._namespace, self._depth = _read_namespace(os.getpid()), _read_depth(os.getpid())
        self._live_pids: set[int] = set()
        # Each sender and its signal. The sender may exit before the delivery, and its PID may be used again.
        self._sent_signals = RecentSet[tuple[int, int]](MAX_REMEMBERED_COUNT)
        self._parent_pids: dict[int, int] = {}  # Of processes. A thread dies with its process.
        self._killed_pids: set[int] = set()
        self._unannounced_pids = RecentSet[int](MAX_REMEMBERED_COUNT)  # Killed before `add_process`.
        self._dependent_pids: set[int] = set()  # The kernel kills these when their parent exits,
        self._init_pids: dict[int, int] = {}  # and these when the first process of their namespace does.
        self._has_first_handler = False
        self._replacing_pids: set[int] = (
            set()
        )  # The processes that have set another action for SIGTERM since.
        self._outside_signals: set[int] = set()
        self._has_only_first_handler = True
        self._has_hidden_sender = self._has_exceeded_file_limit = False

    def take_findings(self) -> SignalFindings:
        names = [_get_signal_name(number) for number in sorted(self._outside_signals)]
        findings = SignalFindings(
            names, self._has_only_first_handler, self._has_hidden_sender, self._has_exceeded_file_limit
        )
        self._outside_signals, self._has_only_first_handler = set(), True
        self._has_exceeded_file_limit = False
        return findings

    def note_hidden_signals(self, mask: int) -> None:
        """A process reads the signals of the `sigset_t` `mask` where the tracer sees no sender."""
        self._has_hidden_sender |= any(mask >> number - 1 & 1 for number in _REQUEST_SIGNALS)

    def add_thread(self, pid: int) -> None:
        self._live_pids.add(pid)

    def add_process(self, pid: int, parent_pid: int) -> None:
        """A child may exit before the tracer sees its parent's event."""
        is_doomed = (
            parent_pid in self._killed_pids
        )  # A signal to a group reaches a child that is being forked.
        if pid in self._unannounced_pids and _is_exiting(pid):
            if not is_doomed:
                self._add_outside_signal(signal.SIGKILL)
            return
        if not (namespace := _read_namespace(pid)) and pid not in self._live_pids:
            return
        self._parent_pids[pid] = parent_pid
        if is_doomed:
            self._killed_pids.add(pid)
        if self._replacing_pids and _read_process_id(parent_pid) in self._replacing_pids:
            self._replacing_pids.add(pid)
        if namespace and namespace != self._namespace:
            self._init_pids[pid] = next(
                (item for item in self._init_pids.values() if _read_namespace(item) == namespace), pid
            )

    def note_sent_signal(self, pid: int, call_name: str, arguments: tuple[int, ...]) -> None:
        """Call at the entry of a call that sends a signal."""
        signal_number = ctypes.c_int(arguments[2 if call_name == "tgkill" else 1]).value
        if signal_number == signal.SIGKILL:
            self._killed_pids.update(self._list_targets(pid, call_name, ctypes.c_int(arguments[0]).value))
        else:
            self._sent_signals.add((_read_process_id(pid), signal_number))

    def note_death_signal(self, pid: int, signal_number: int) -> None:
        if signal_number == signal.SIGKILL:
            self._dependent_pids.add(pid)
        else:
            self._sent_signals.update(
                {(int(item), signal_number): None for item in _read_status(pid, "PPid")}
            )

    def note_sigterm_action(self, pid: int, handler_address: int) -> None:
        if self._has_first_handler:
            self._replacing_pids.add(_read_process_id(pid))
        self._has_first_handler |= handler_address > signal.SIG_IGN

    def note_delivery(
        self, pid: int, signal_number: int, code: int, sender_pid: int, *, only_runs_handler: bool = False
    ) -> None:
        """`sender_pid` is in the receiver's namespace, and 0 for a sender from outside that."""
        self._has_exceeded_file_limit |= signal_number == signal.SIGXFSZ  # Also if it is ignored.
        if signal_number in _HARMLESS_SIGNALS:
            return
        if code not in _SENT_CODES:  # The kernel's others are for the job's own timers and faults.
            has_cpu_limit = resource.getrlimit(resource.RLIMIT_CPU)[0] != resource.RLIM_INFINITY
            is_own = not (signal_number == signal.SIGXCPU and has_cpu_limit)
        elif _read_depth(pid) > self._depth:
            is_own = sender_pid != 0
        else:
            is_own = sender_pid in self._live_pids or (sender_pid, signal_number) in self._sent_signals
        if not is_own:
            is_first = signal_number == signal.SIGTERM and _read_process_id(pid) not in self._replacing_pids
            self._add_outside_signal(signal_number, has_only_first_handler=is_first and only_runs_handler)

    def note_exit(self, pid: int, status: int) -> None:
        """SIGKILL causes no stop, so it is from outside unless the job has sent it."""
        parent_pid, init_pid = self._parent_pids.pop(pid, None), self._init_pids.pop(pid, pid)
        if os.WIFSIGNALED(status) and os.WTERMSIG(status) == signal.SIGKILL and pid not in self._killed_pids:
            if parent_pid is None:
                self._unannounced_pids.add(pid)
            elif not (
                (pid in self._dependent_pids and _is_exiting(parent_pid))
                or (init_pid != pid and _is_exiting(init_pid))
            ):
                self._add_outside_signal(signal.SIGKILL)
        for pids in (self._live_pids, self._killed_pids, self._dependent_pids, self._replacing_pids):
            pids.discard(pid)

    def _add_outside_signal(self, signal_number: int, *, has_only_first_handler: bool = False) -> None:
        self._outside_signals.add(signal_number)
        self._has_only_first_handler &= has_only_first_handler

    def _list_targets(self, caller_pid: int, call_name: str, target: int) -> Iterator[int]:
        """Yield the processes that the call reaches, and the threads of a group's members."""
        if call_name == "pidfd_send_signal":
            yield from map(int, _read_status(caller_pid, "Pid", f"fdinfo/{target}"))
            return
        depth = _read_depth(caller_pid)  # Of the namespace in which `target` is a PID.
        if target > 0 and not depth:
            yield _read_process_id(target)
            return
        if not target:
            depth, target = 0, -os.getpgid(caller_pid)
        for pid in self._live_pids | self._parent_pids.keys():
            identifiers = _read_status(pid, "NSpid" if target > 0 else "NSpgid")[depth : depth + 1]
            if identifiers == [str(abs(target))] or (identifiers and target == -1):
                yield _read_process_id(pid) if target > 0 else pid


def has_handler(pid: int, signal_number: int) -> bool:
    return any(int(mask, 16) >> signal_number - 1 & 1 for mask in _read_status(pid, "SigCgt"))


def _read_status(pid: int, field_name: str, file_name: str = "status") -> list[str]:
    """Return the words of the field, or none if the process has exited."""
    text = read_proc_file(f"/proc/{pid}/{file_name}").decode("latin-1")
    match = re.search(rf"^{field_name}:(.*)", text, re.MULTILINE)
    return match[1].split() if match else []


def _read_process_id(thread_id: int) -> int:
    return next(map(int, _read_status(thread_id, "Tgid")), thread_id)


def _read_depth(pid: int) -> int:
    """Return how many PID namespaces are between the process's and that of /proc."""
    return max(len(_read_status(pid, "NSpid")) - 1, 0)


def _read_namespace(pid: int) -> str:
    """Return the name of the PID namespace, or "" if the process has exited."""
    with contextlib.suppress(OSError):
        return os.readlink(f"/proc/{pid}/ns/pid")
    return ""


def _is_exiting(pid: int) -> bool:
    fields = read_proc_file(f"/proc/{pid}/stat").rpartition(b")")[2].split()
    return not fields or bool(int(fields[6]) & _PF_EXITING)


def _get_signal_name(number: int) -> str:
    return next((item.name for item in signal.Signals if item == number), f"signal {number}")
