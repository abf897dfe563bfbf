"""Handles the ptrace stops of a process tree, and passes its system calls to a `Recorder`.

The tracer loads the import hook, and completes the calls that only tracing has interrupted. It changes no
other argument, result or signal. Its caller owns the wait loop.
"""

import errno
import functools
import os
import signal
from collections.abc import Callable
from typing import NoReturn

from skyledger.software import kernel
from skyledger.software.calls import decode_call
from skyledger.software.context import Context
from skyledger.software.import_hook import HOOK_DIRECTORY, inject_import_hook
from skyledger.software.kernel import WAIT_FLAGS, Ptrace, Tracee, install_filter
from skyledger.software.recorder import MARKER_PREFIX, Recorder, would_change_identity
from skyledger.software.signals import SignalFindings, SignalMonitor, has_handler
from skyledger.software.system_calls import HIGHEST_REVIEWED_NUMBER, SystemCall
from skyledger.software.transfers import Transfer, find_short_transfer

__all__ = ["WAIT_FLAGS", "SignalTracer", "Tracer", "find_tracing_problem", "install_filter"]

ResultHandler = Callable[[int], None]

_STOP_SIGNALS = (signal.SIGSTOP, signal.SIGTSTP, signal.SIGTTIN, signal.SIGTTOU)
# The call has had no effect. `ERESTARTSYS` and its relatives are from 512 to 516.
_IGNORED_RESULTS = frozenset(-code for code in (errno.EINTR, errno.EFAULT, errno.EBADF, *range(512, 517)))


class _Thread(Tracee):
    is_in_call = False  # Whether its next system call stop is an exit.
    handle_result: ResultHandler | None = None
    program_path = ""  # Of its latest `execve`.
    transfer: Transfer | None = None


class Tracer:
    """With `uses_filter`, each tracee must call `install_filter` once attached, and dies with the tracer.

    Without it, tracees stop at every system call, and continue untraced when the tracer exits.
    """

    operations: tuple[str, ...] | None = None  # The argument of `install_filter`.

    def __init__(self, recorder: Recorder, uses_filter: bool = True) -> None:
        self._recorder = recorder
        self._uses_filter = uses_filter
        self._ptrace = Ptrace()
        self._threads: dict[int, _Thread] = {}
        self._signals = SignalMonitor()

    @property
    def failure_hint(self) -> str:
        """Explains a failure that tracing may have caused. It is usually empty."""
        cause = self._recorder.interference
        remedy = "set observe = false and checks_exit_codes = true"
        return cause and f"{cause}, which does not work under a tracer; {remedy}"

    def attach(self, pid: int) -> None:
        """`pid` must wait until this returns. Raises `OSError`."""
        self._ptrace.seize(pid, self._uses_filter)
        self._signals.add_process(pid, os.getpid())
        if not self._uses_filter:
            self._ptrace.resume(kernel.INTERRUPT, pid)

    def take_signal_findings(self) -> SignalFindings:
        return self._signals.take_findings()

    def handle_status(self, pid: int, status: int) -> None:
        """Call with each result of `waitpid`. It resumes a stopped tracee, and an error becomes a fact."""
        if not os.WIFSTOPPED(status):
            self._remove_thread(pid, status)
            return
        if (thread := self._threads.get(pid)) is None:
            thread = self._threads[pid] = _Thread(pid)
            self._signals.add_thread(pid)
        event, stop_signal = status >> 16, status >> 8 & 0xFF
        try:
            self._handle_stop(thread, event, stop_signal)
        except Exception as error:
            if self._ptrace.is_stopped(pid):  # Otherwise it was killed, and never sees the call's result.
                self._recorder.note_error(error)
        if event == kernel.EVENT_STOP and stop_signal in _STOP_SIGNALS:
            request = kernel.LISTEN
        else:
            stops_at_call = thread.handle_result or thread.transfer or not self._uses_filter
            request = kernel.CONTINUE_TO_CALL if stops_at_call else kernel.CONTINUE
        is_delivery = not event and stop_signal != kernel.SYSTEM_CALL_STOP
        self._ptrace.resume(request, pid, stop_signal if is_delivery else 0)

    def _remove_thread(self, pid: int, status: int) -> None:
        self._signals.note_exit(pid, status)
        self._recorder.note_exit(pid)
        if thread := self._threads.pop(pid, None):
            thread.close_memory()

    def _handle_stop(self, thread: _Thread, event: int, stop_signal: int) -> None:
        pid = thread.pid
        if event == kernel.EVENT_SECCOMP:
            if self._uses_filter:
                thread.handle_result = self._enter_call(thread)
        elif stop_signal == kernel.SYSTEM_CALL_STOP and thread.transfer:
            if not thread.transfer.handle_call_stop():
                thread.transfer = None
        elif stop_signal == kernel.SYSTEM_CALL_STOP:
            thread.is_in_call = not (self._uses_filter or thread.is_in_call)
            if thread.is_in_call:
                thread.handle_result = self._enter_call(thread)
            elif handle_result := thread.handle_result:
                thread.handle_result = None
                if (result := self._ptrace.read_result(pid)) not in _IGNORED_RESULTS:
                    handle_result(result)
        elif event == kernel.EVENT_EXEC:
            self._finish_execution(thread)
        elif event in (kernel.EVENT_FORK, kernel.EVENT_VFORK):
            self._signals.add_process(self._ptrace.read_event_pid(pid), pid)
        elif event == kernel.EVENT_STOP:  # Each thread of a tracee wakes for a SIGCONT.
            self._complete_call(thread, signal.SIGSTOP)
        elif not event:
            origin, is_shortened = self._ptrace.read_signal_origin(pid), True
            try:
                is_shortened = self._complete_call(thread, stop_signal)
            finally:
                self._signals.note_delivery(pid, stop_signal, *origin, only_runs_handler=not is_shortened)

    def _complete_call(self, thread: _Thread, signal_number: int) -> bool:
        """Return whether a read or write stays short, as it would without a tracer."""
        if thread.transfer:
            thread.transfer.finish()
            thread.transfer = None
        self._ptrace.restart_interrupted_call(thread.pid)
        if not (transfer := find_short_transfer(self._ptrace, thread)):
            return False
        # The call itself raises the first two.
        if signal_number in (signal.SIGPIPE, signal.SIGXFSZ) or has_handler(thread.pid, signal_number):
            return True
        transfer.start_call()
        thread.transfer = transfer
        return False

    def _finish_execution(self, thread: _Thread) -> None:
        """A thread that executes a program takes over the ID of its process's first thread."""
        thread.handle_result, thread.transfer, thread.is_in_call = None, None, not self._uses_filter
        thread.close_memory()
        former_pid = self._ptrace.read_event_pid(thread.pid)
        program_path = self._threads[former_pid].program_path
        if former_pid != thread.pid:
            self._remove_thread(former_pid, 0)
        self._recorder.locate_tracee(thread)
        self._recorder.record_execution(thread, program_path)
        # A container may lack the hook's directory, and a 32-bit program has another stack layout.
        has_hook = not thread.container or thread.qualify_path(HOOK_DIRECTORY) == HOOK_DIRECTORY
        if has_hook and self._ptrace.read_call_number(thread.pid) is not None:
            inject_import_hook(self._ptrace, thread)

    def _enter_call(self, thread: _Thread) -> ResultHandler | None:
        """Return the function that needs the call's result."""
        if (number := self._ptrace.read_call_number(thread.pid)) is None:
            self._recorder.add_opaque_fact("32-bit program", "its system calls are not decoded")
        elif kind := self._ptrace.architecture.calls.get(number):
            if kernel.meets_condition(kind, arguments := self._ptrace.get_arguments()):
                try:
                    return self._prepare_handler(thread, kind, arguments)
                except OSError as error:  # After a bad address or descriptor, the call itself fails too.
                    return functools.partial(_raise_error, error)
        elif number > HIGHEST_REVIEWED_NUMBER:
            return functools.partial(self._recorder.record_opaque_call, str(number))
        return None

    def _prepare_handler(
        self, thread: _Thread, kind: SystemCall, arguments: tuple[int, ...]
    ) -> ResultHandler | None:
        recorder = self._recorder
        recorder.locate_tracee(thread)
        if kind.operation == "attributes":
            recorder.record_attributes(thread, kind, arguments)
            return None
        if kind.path_index is not None:
            text = thread.read_string(arguments[kind.path_index])
            if text.startswith(MARKER_PREFIX):
                recorder.record_marker(thread, text.removeprefix(MARKER_PREFIX))
            elif text or kind.name == "execveat":  # Any other call without a path is on an open file.
                call = decode_call(thread, kind, arguments, text)
                if kind.operation == "execute":
                    thread.program_path = call.path
                return functools.partial(recorder.record_call, thread, call)
            return None
        match kind.operation:
            case "list":
                recorder.record_listing(thread, arguments[0])
            case "socket":
                return functools.partial(recorder.record_socket_call, thread, kind, arguments)
            case "signal":
                self._signals.note_sent_signal(thread.pid, kind.name, arguments)
            case "sigterm_action":
                if arguments[1]:
                    handler_address = int.from_bytes(thread.read_memory(arguments[1], 8), "little")
                    self._signals.note_sigterm_action(thread.pid, handler_address)
            case "death_signal":
                self._signals.note_death_signal(thread.pid, arguments[1])
            case "signal_wait":
                return functools.partial(self._note_awaited_signal, thread, arguments[1])
            case "signal_poll":
                return functools.partial(self._note_pending_signals, thread)
            case "signal_descriptor":
                self._signals.note_hidden_signals(
                    int.from_bytes(thread.read_memory(arguments[1], 8), "little")
                )
            case "ptrace":
                recorder.note_interference("system call ptrace", "the job called ptrace")
            case "container":
                return functools.partial(recorder.record_container_call, thread, kind.name, arguments)
            case _:
                return functools.partial(recorder.record_opaque_call, kind.name)
        return None

    def _note_awaited_signal(self, thread: _Thread, information_address: int, result: int) -> None:
        if result > 0 and information_address:
            data = thread.read_memory(information_address, kernel.SIGNAL_INFORMATION_BYTES)
            self._signals.note_delivery(thread.pid, *kernel.decode_signal(data))
        elif result > 0:
            self._signals.note_hidden_signals(1 << result - 1)

    def _note_pending_signals(self, thread: _Thread, _result: int) -> None:
        for information in self._ptrace.list_pending_signals(thread.pid):
            self._signals.note_delivery(thread.pid, *information)


class SignalTracer(Tracer):
    """Sees only the signals of an unobserved job. No call that names a file stops, and no hook is loaded."""

    operations = (
        "signal",
        "sigterm_action",
        "death_signal",
        "signal_wait",
        "signal_poll",
        "signal_descriptor",
        "ptrace",
        "container",
    )

    def _finish_execution(self, thread: _Thread) -> None:
        thread.handle_result = thread.transfer = None
        thread.close_memory()
        if (former_pid := self._ptrace.read_event_pid(thread.pid)) != thread.pid:
            self._remove_thread(former_pid, 0)
        link = f"/proc/{thread.pid}/exe"
        self._recorder.locate_tracee(thread)
        if not thread.container and would_change_identity(link, os.stat(link)):
            path = os.readlink(link)
            self._recorder.note_interference(path, f"the job ran the setuid or setgid program {path}")


@functools.cache
def find_tracing_problem() -> str:
    """Return why this process cannot trace its children, or "". It traces a short-lived child to find out."""
    reader, writer = os.pipe()
    # A policy may kill the caller of a refused system call, so the trial's tracer is a child too.
    if not (pid := os.fork()):
        try:
            os.write(writer, _run_trial().encode() or b"\n")
        finally:
            os._exit(0)
    os.close(writer)
    try:
        return (os.read(reader, 4096) or b"a security policy killed the tracer").decode().strip()
    finally:
        os.close(reader)
        _reap_child(pid)


def _reap_child(pid: int) -> None:
    try:
        os.waitpid(pid, 0)
    except ChildProcessError:  # The caller's handler of SIGCHLD was first.
        return


def _run_trial() -> str:
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    reader, writer = os.pipe()
    if not (pid := os.fork()):
        os.close(writer)
        _run_trial_tracee(reader)
    try:
        tracer = Tracer(recorder := Recorder(Context({}, {}), ()))
        tracer.attach(pid)
        os.write(writer, b"\n")
    except OSError as error:
        os.kill(pid, signal.SIGKILL)
        os.waitpid(pid, WAIT_FLAGS)
        return str(error.strerror)
    while os.WIFSTOPPED(status := os.waitpid(pid, WAIT_FLAGS)[1]):
        tracer.handle_status(pid, status)
    if code := os.waitstatus_to_exitcode(status):
        return f"seccomp failed: {os.strerror(code) if code > 0 else signal.strsignal(-code)}"
    if ("type", "/skyledger-trial") not in recorder.take_observation(ends_job=True).facts:
        return "a traced process's memory is not readable through /proc"
    return ""


def _run_trial_tracee(reader: int) -> NoReturn:
    code = errno.EINVAL
    try:
        if os.read(reader, 1):
            install_filter()
            os.access("/skyledger-trial", os.F_OK)
            code = 0
    except OSError as error:
        code = error.errno or code
    finally:
        os._exit(code)


def _raise_error(error: OSError, _result: int) -> None:
    raise error
