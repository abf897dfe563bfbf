"""No silent stall: a running campaign whose counts do not change shows a problem."""

from collections.abc import Iterator

from tests.history.checker.history import History
from tests.history.checker.release import Release

# The documented timeout is 60 s, and the first lease restarts it. Every job of a history is much shorter.
MAX_SILENT_STALL_S = 125.0


def check_silent_stalls(history: History, _release: Release) -> Iterator[str]:
    """Compare consecutive replies of one leader to one process."""
    idle_periods: dict[str, tuple[object, float]] = {}
    for call in history.calls["campaign.status"]:
        previous_counts, start_s = idle_periods.pop(call.request.process, (None, 0.0))
        if call.reply is None or (status := call.reply.data)["state"] != "running" or status["problem_count"]:
            continue
        counts = [status[key] for key in ("done_job_count", "accepted_job_count", "received_bytes")]
        counts.append(call.request.data["target"])
        if counts != previous_counts:
            start_s = call.reply.time_s
        idle_periods[call.request.process] = counts, start_s
        if (idle_s := call.request.time_s - start_s) > MAX_SILENT_STALL_S:
            yield f"{call}: the campaign has made no progress for {idle_s:.0f} s, and has no problem"
