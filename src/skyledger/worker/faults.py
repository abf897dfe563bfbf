"""Faults of a worker's own machine or connections. While it has one, it asks for no jobs and reports why."""

import errno
import logging
import tempfile

from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH, MIN_HOLD_S
from skyledger.system.clock import get_time
from skyledger.system.text import truncate_text

logger = logging.getLogger(__name__)

SUSPENSION_S = 5.0  # Several poll intervals, so that other workers get the jobs that it gave back.
STALL_TIMEOUT_S = 10.0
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
        self.hold_s = MIN_HOLD_S  # The front end's. In a large fleet, an overload lasts longer.
        self._problem = ""
        self._suspended_until = float("-inf")
        self._first_failure_times: dict[object, float] = {}  # By delivery.
        self._stalled_deliveries: set[object] = set()

    @property
    def is_stalled(self) -> bool:
        """Whether an upload or a report has failed for STALL_TIMEOUT_S, although polls were answered."""
        return bool(self._stalled_deliveries)

    def get_problem(self) -> str | None:
        return self._problem if self.is_stalled or get_time() < self._suspended_until else None

    def suspend_worker(self, problem: str) -> None:
        if self.get_problem() is None:
            logger.error("asking for no jobs for %g s: %s", SUSPENSION_S, problem)
        self._suspended_until = get_time() + SUSPENSION_S
        self._problem = truncate_text(problem, MAX_FAILURE_MESSAGE_LENGTH)

    def end_suspension(self) -> None:
        self._suspended_until = float("-inf")

    def record_delivery_failure(self, delivery: object, problem: str) -> None:
        now = get_time()
        if (
            age_s := now - self._first_failure_times.setdefault(delivery, now)
        ) >= STALL_TIMEOUT_S * self.hold_s / MIN_HOLD_S:
            if not self.is_stalled:
                logger.error("leaving unreported jobs to other workers after %.0f s: %s", age_s, problem)
            self._stalled_deliveries.add(delivery)
            self._problem = truncate_text(problem, MAX_FAILURE_MESSAGE_LENGTH)

    def end_delivery(self, delivery: object) -> None:
        self._first_failure_times.pop(delivery, None)
        self._stalled_deliveries.discard(delivery)

    def record_registry_outage(self) -> None:
        """Restart the stall timeouts, so that the outage repeats no finished job."""
        self._first_failure_times.clear()
        self._stalled_deliveries.clear()
