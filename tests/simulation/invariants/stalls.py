"""No silent stall: a running campaign's counts change, a job or a transfer runs, or a problem is shown."""

from skyledger.protocol.operator import Status
from skyledger.system.clock import get_time
from tests.simulation import pipeline
from tests.simulation.invariants.violations import check_rule

MAX_SILENT_STALL_S = 16.0  # The first lease restarts STALL_TIMEOUT_S, which is 7 s in a simulation.


class StallChecker:
    def __init__(self) -> None:
        self._idle_periods: dict[str, tuple[object, float]] = {}  # By site: the counts, and the start time.

    def check_status(self, status: Status, term: int) -> None:
        """`term` is that of the serving leader, whose timeouts start with its election."""
        links = [site.inbound_links for site in status.sites.values()]
        counts = term, status.campaign, status.done_job_count, status.accepted_job_count, links
        previous_counts, start = self._idle_periods.pop(status.observer, (None, 0.0))
        # One silent node does not explain a stall.
        if status.state != "running" or any("no response for" not in text for text in status.problems):
            return
        if counts != previous_counts or pipeline.behavior.running_job_count:
            start = get_time()
        self._idle_periods[status.observer] = counts, start
        check_rule(
            "stall", get_time() - start <= MAX_SILENT_STALL_S, "no problem since %.1f s: %s", start, status
        )
