"""Starts a program under a tracer, which is its parent."""

import os
import pickle
import signal
import time
from collections.abc import Callable
from typing import NoReturn

from skyledger.software.context import Context
from skyledger.software.evaluation import JOB_DIRECTORY_PREFIX
from skyledger.software.recorder import Recorder
from skyledger.software.tracer import WAIT_FLAGS, SignalTracer, Tracer, install_filter
from skyledger.system.procfs import read_proc_file
from skyledger.worker.processes.forks import fork_process
from skyledger.worker.processes.launches import Report

DETACH_CHECK_INTERVAL_S = 0.001
_DETACH_SIGNAL = signal.SIGUSR2


class TracedProgram:
    """`parent_directory` is the worker's TMPDIR. Without `context`, only signals are traced.

    Raises `OSError` if the kernel refuses the tracer.
    """

    def __init__(
        self,
        run: Callable[[], object],
        context: Context | None,
        parent_directory: str,
        *,
        uses_filter: bool = True,
        is_shared: bool = False,
    ) -> None:
        def run_when_attached() -> None:
            os.close(writer)
            if os.read(reader, 1):
                os.close(reader)
                if uses_filter:
                    install_filter(self.tracer.operations)
                run()

        directories = {parent_directory, os.path.realpath(parent_directory)}
        prefixes = [os.path.join(path, JOB_DIRECTORY_PREFIX) for path in directories]
        self.recorder = Recorder(context or Context({}, {}), prefixes, is_shared=is_shared)
        self.tracer = (Tracer if context else SignalTracer)(self.recorder, uses_filter=uses_filter)
        reader, writer = os.pipe()
        self.pid = fork_process(run_when_attached)
        os.close(reader)
        with open(writer, "wb", buffering=0) as pipe:
            self.tracer.attach(self.pid)
            pipe.write(b"1")

    def take_report(self, *, ends_job: bool) -> Report:
        observation = self.recorder.take_observation(ends_job=ends_job)
        return Report(observation, self.tracer.take_signal_findings(), self.tracer.failure_hint)


def trace_server_start(
    run: Callable[[], object], context: Context, parent_directory: str, descriptor: int
) -> NoReturn:
    """Trace `run` until it calls `leave_tracer`, write the `Observation` to `descriptor`, and exit.

    No process can remove a seccomp filter, and the server's supervisors must have none. So this tracer stops
    at every system call, and its exit detaches it. After a signal from outside, it writes nothing.
    """
    requests: list[int] = []
    signal.signal(_DETACH_SIGNAL, lambda number, _: requests.append(number))
    program = TracedProgram(run, context, parent_directory, uses_filter=False)
    os.close(0)  # The worker then sees the server's socket close if the server exits.
    while not requests:
        try:
            program.tracer.handle_status(*os.waitpid(-1, WAIT_FLAGS))
        except ChildProcessError:
            os._exit(1)
    if not (report := program.take_report(ends_job=False)).signals.outside_names:
        with open(descriptor, "wb") as file:
            pickle.dump(report.observation, file)
    os._exit(0)


def leave_tracer(tracer_pid: int) -> None:
    """Return once `trace_server_start` has exited. Each system call here wakes it."""
    while tracer_pid and b"TracerPid:\t%d\n" % tracer_pid in read_proc_file("/proc/self/status"):
        try:
            os.kill(tracer_pid, _DETACH_SIGNAL)
        except ProcessLookupError:
            return
        time.sleep(DETACH_CHECK_INTERVAL_S)
