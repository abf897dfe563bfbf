"""Decides what a signal from outside a job means for its attempt (R20)."""

from collections.abc import Collection

from skyledger.worker.failures import InfrastructureError, OutOfMemoryError, ProcessError

SIGNAL_GRACE_S = 1.0  # A batch system may signal a job this long before its worker.


class UnknownSenderError(ProcessError):
    """The job itself may have caused a signal, so it runs once more. A second signal fails the attempt."""


class UnknownKillError(UnknownSenderError, OutOfMemoryError):
    """The kernel names no sender of SIGKILL, and sends it to a job that exhausts the machine's memory."""


def check_outside_signals(names: Collection[str], subject: str, log: str) -> None:
    """Raise an error if there is any, because the job may have ignored the end of one of its steps."""
    if other_names := [name for name in names if name != "SIGKILL"]:
        raise InfrastructureError(f"a termination signal from outside reached {subject}: {other_names[0]}")
    if names:
        message = f"{subject} or a subprocess was killed by signal 9 (Killed), probably for its memory"
        raise UnknownKillError(f"{message}\n{log}", log)


def build_sigterm_error(subject: str, log: str) -> UnknownSenderError:
    """For a function without a tracer."""
    return UnknownSenderError(
        f"SIGTERM reached {subject}, so its subprocesses' output may be partial; if a script "
        f"runs `kill 0`, start it with start_new_session=True or `setsid -w`\n{log}",
        log,
    )
