"""Shows a run on standard error: a progress bar on a terminal, plain lines elsewhere."""

import contextlib
import logging
import math
from collections.abc import Iterator

from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from skyledger.protocol.operator import SiteStatus, Status

LINE_INTERVAL_S = 5.0


class ProgressDisplay(logging.Handler):
    """Also a log handler, so that the testbed's messages appear above the bar."""

    def __init__(self, bar: Progress) -> None:
        super().__init__()
        self._bar = bar
        self._task_id = bar.add_task("", visible=False)
        self._printed_at_s = -math.inf
        self._site_states: dict[str, str] = {}

    def emit(self, record: logging.LogRecord) -> None:
        self._print_line(record.getMessage())

    def show_status(self, status: Status, elapsed_s: float) -> None:
        for site, site_status in status.sites.items():
            state = _describe_site(site_status)
            if not status.stale and self._site_states.setdefault(site, state) != state:
                self._site_states[site] = state
                self._print_line(f"{site} is {state}")
        total_count = max(status.total_job_count, 1)
        line = (
            f"{elapsed_s:5.0f} s  accepted {status.accepted_job_count / total_count:6.1%}"
            f"  done {status.done_job_count / total_count:6.1%}"
        )
        self._bar.update(
            self._task_id,
            description=line,
            completed=status.accepted_job_count,
            total=total_count,
            visible=True,
        )
        if self._bar.disable and elapsed_s >= self._printed_at_s + LINE_INTERVAL_S:
            self._printed_at_s = elapsed_s
            self._print_line(line)

    def _print_line(self, line: str) -> None:
        self._bar.console.out(line, highlight=False)


@contextlib.contextmanager
def open_progress_display() -> Iterator[ProgressDisplay]:
    console = Console(stderr=True)
    columns = (TextColumn("{task.description}"), BarColumn())
    logger = logging.getLogger(__package__)
    with Progress(*columns, console=console, refresh_per_second=2, disable=not console.is_interactive) as bar:
        display = ProgressDisplay(bar)
        logger.setLevel(logging.INFO)
        logger.addHandler(display)
        try:
            yield display
        finally:
            logger.removeHandler(display)


def _describe_site(status: SiteStatus) -> str:
    if status.membership != "member":
        return status.membership
    if status.fenced:
        return "fenced: the other sites take over its unaccepted blocks"
    return "silent: its progress is stale" if status.stale else "connected"
