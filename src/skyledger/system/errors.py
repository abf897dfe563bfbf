"""Errors that the command line maps to exit codes."""

import contextlib
from collections.abc import Iterator, Sequence


class SkyledgerError(Exception):
    """An expected failure, shown to the user without a traceback."""

    exit_code = 1


class InputError(SkyledgerError):
    """Bad configuration or input. The message names the file and the key or row."""

    exit_code = 2


class ReleaseRefusedError(SkyledgerError):
    """The release cannot be published. `is_permanent` is false if a later attempt may succeed unaided."""

    exit_code = 3

    def __init__(self, reasons: Sequence[str], *, is_permanent: bool) -> None:
        super().__init__("release refused:\n" + "\n".join(f"  {reason}" for reason in reasons))
        self.reasons = list(reasons)
        self.is_permanent = is_permanent


class NodeRefusedError(SkyledgerError):
    """The node cannot run until an operator changes its directory or its files, so restarts are useless."""

    exit_code = 4


class NodeReplacedError(NodeRefusedError):
    """Another machine has taken over this process's node name (R12.6)."""

    def __init__(self, node: str, incarnation: int) -> None:
        super().__init__(
            f"{node} was replaced by incarnation {incarnation}; to run it on this machine instead, "
            f"set incarnations.{node} above {incarnation} in the cluster file and empty its data directory"
        )


class InfrastructureError(Exception):
    """An attempt ended for a cause that is not the job's own. The job is leased again (R20)."""


def find_first_error(error: BaseException) -> BaseException:
    """Return the failure that ended a task group, however deeply the groups are nested."""
    while isinstance(error, BaseExceptionGroup):
        error = error.exceptions[0]
    return error


@contextlib.contextmanager
def unwrap_exception_groups() -> Iterator[None]:
    """Raise the failure that ended a task group, instead of the group."""
    try:
        yield
    except ExceptionGroup as group:
        error = find_first_error(group)
        raise error from error.__cause__
