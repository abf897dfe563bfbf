"""Tells the signals that a job sends to itself from those that come from outside it."""

import ctypes
import os
import signal
from typing import NamedTuple

from skyledger.software.recent import RecentSet
from skyledger.system.procfs import read_proc_file

MAX_EXITED_PID_COUNT = 4096  # A sender may exit before its signal is delivered.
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
    has_hidden_sender: bool  # Whether a process can take such a signal in a way that shows no sender.
    has_exceeded_file_limit: bool


class SignalMonitor:
    def __init__(self) -> None:
        self._live_pids: set[int] = set()
        self._exited_pids = RecentSet[int](MAX_EXITED_PID_COUNT)
        self._parent_pids: dict[int, int] = {}  # Of processes. A thread dies with its process.
        self._killed_pids: set[int] = set()
        self._dependent_pids: set[int] = set()  # The kernel kills these when their parent exits.
        self._expects_kills = False
        self._outside_signals: set[int] = set()
        self._has_hidden_sender = self._has_exceeded_file_limit = False

    def take_findings(self) -> SignalFindings:
        names = [_get_signal_name(number) for number in sorted(self._outside_signals)]
        findings = SignalFindings(names, self._has_hidden_sender, self._has_exceeded_file_limit)
        self._outside_signals, self._expects_kills, self._has_exceeded_file_limit = set(), False, False
        return findings

    def note_hidden_signals(self, mask: int) -> None:
        """A process reads the signals of the `sigset_t` `mask` where the tracer sees no sender."""
        self._has_hidden_sender |= any(mask >> number - 1 & 1 for number in _REQUEST_SIGNALS)

    def expect_kills(self) -> None:
        self._expects_kills = True

    def add_thread(self, pid: int) -> None:
        self._live_pids.add(pid)

    def add_process(self, pid: int, parent_pid: int) -> None:
        """A child may exit before the tracer sees its parent's event."""
        if pid in self._live_pids or os.path.exists(f"/proc/{pid}"):
            self._parent_pids[pid] = parent_pid

    def note_sigkill(self, call_name: str, target: int) -> None:
        """The members of a group, and the target of a descriptor or of another namespace, are unknown."""
        if call_name in ("kill", "tgkill") and (pid := ctypes.c_int(target).value) in self._parent_pids:
            self._killed_pids.add(pid)
        else:
            self._expects_kills = True

    def note_death_signal(self, pid: int, signal_number: int) -> None:
        if signal_number == signal.SIGKILL:
            self._dependent_pids.add(pid)

    def note_delivery(self, signal_number: int, code: int, sender_pid: int, is_in_container: bool) -> None:
        """In a PID namespace, a sender from outside it has the PID 0."""
        self._has_exceeded_file_limit |= signal_number == signal.SIGXFSZ  # Also if it is ignored.
        is_own = sender_pid in self._live_pids or sender_pid in self._exited_pids or sender_pid == os.getpid()
        is_own |= is_in_container and sender_pid != 0
        if code in _SENT_CODES and not is_own and signal_number not in _HARMLESS_SIGNALS:
            self._outside_signals.add(signal_number)

    def note_exit(self, pid: int, status: int) -> None:
        """SIGKILL causes no stop, so it is from outside unless the job can have sent it."""
        parent_pid = self._parent_pids.pop(pid, None)
        if parent_pid is not None and os.WIFSIGNALED(status) and os.WTERMSIG(status) == signal.SIGKILL:
            is_expected = self._expects_kills or pid in self._killed_pids
            if not (is_expected or (pid in self._dependent_pids and _is_exiting(parent_pid))):
                self._outside_signals.add(signal.SIGKILL)
        for pids in (self._live_pids, self._killed_pids, self._dependent_pids):
            pids.discard(pid)
        self._exited_pids.add(pid)


def _is_exiting(pid: int) -> bool:
    fields = read_proc_file(f"/proc/{pid}/stat").rpartition(b")")[2].split()
    return not fields or bool(int(fields[6]) & _PF_EXITING)


def _get_signal_name(number: int) -> str:
    return next((item.name for item in signal.Signals if item == number), f"signal {number}")
