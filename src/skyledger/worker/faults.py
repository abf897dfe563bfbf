"""Faults of a worker's own machine or connections. While it has one, it asks for no jobs and reports why."""

import errno
import logging
import tempfile

from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from skyledger.system.clock import get_time
from skyledger.system.text import truncate_text

logger = logging.getLogger(__name__)

SUSPENSION_S = 5.0  # Several poll intervals, so that other workers get the jobs that it gave back.
NO_SPACE_ERRNOS = (errno.ENOSPC, errno.EDQUOT)


def describe_temporary_directory(error: OSError) -> str:
    """Return the end of a problem's text: the directory, why it is unusable, and the remedy."""
    if error.errno in NO_SPACE_ERRNOS:
        return (
            f"TMPDIR = {tempfile.tempdir}, which is too small: {error.strerror}; set TMPDIR to a larger disk"
        )
    return f"TMPDIR = {tempfile.tempdir}: {error}"


class LocalFaults:
    def __init__(self) -> None:
        self._problem = ""
        self._suspended_until = float("-inf")

    def get_problem(self) -> str | None:
        return self._problem if get_time() < self._suspended_until else None

    def suspend_worker(self, problem: str) -> None:
        if self.get_problem() is None:
            logger.error("asking for no jobs for %g s: %s", SUSPENSION_S, problem)
        self._suspended_until = get_time() + SUSPENSION_S
        self._problem = truncate_text(problem, MAX_FAILURE_MESSAGE_LENGTH)

    def end_suspension(self) -> None:
        self._suspended_until = float("-inf")
