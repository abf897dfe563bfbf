"""Has the kernel kill a job's process groups when its supervisor ends, even by SIGKILL.

Only an untraced job needs this, since the kernel kills all the tracees of a tracer.
"""

import contextlib
import fcntl
import os
import signal
import time

from skyledger.system.procfs import list_descendants

# Most groups start with their job, so the interval between scans is a share of the time since then.
SCAN_INTERVAL_SHARE = 0.25
MIN_SCAN_INTERVAL_S = 0.01
MAX_SCAN_INTERVAL_S = 1.0


class GroupGuard:
    """Holds a pipe for each group. The end that closes first makes the other end send its I/O signal."""

    def __init__(self, job_group: int) -> None:
        _open_kill_pipe(job_group)
        self._exempt_groups = {job_group, os.getpgrp()}  # The job's process starts in the supervisor's group.
        self._pipes: dict[int, tuple[int, int]] = {}
        self._started_at = time.monotonic()
        self._scan_at = self._started_at + MIN_SCAN_INTERVAL_S

    def update_groups(self) -> float:
        """Add the groups that programs such as `timeout` start. Return the seconds until the next scan."""
        if (now := time.monotonic()) >= self._scan_at:
            groups = _list_descendant_groups() - self._exempt_groups
            for group in self._pipes.keys() - groups:
                _close_kill_pipe(self._pipes.pop(group))
            for group in groups - self._pipes.keys():
                with contextlib.suppress(OSError):  # The group has just ended.
                    self._pipes[group] = _open_kill_pipe(group)
            interval_s = SCAN_INTERVAL_SHARE * (now - self._started_at)
            self._scan_at = now + min(max(interval_s, MIN_SCAN_INTERVAL_S), MAX_SCAN_INTERVAL_S)
        return self._scan_at - now


def _list_descendant_groups() -> set[int]:
    groups = set()
    for pid in list_descendants(os.getpid()):
        with contextlib.suppress(OSError):
            groups.add(os.getpgid(pid))
    return groups


def _open_kill_pipe(group: int) -> tuple[int, int]:
    pipe = os.pipe()
    try:
        for descriptor in pipe:
            fcntl.fcntl(descriptor, fcntl.F_SETOWN, -group)
            fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
            fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC)
    except OSError:
        _close_kill_pipe(pipe)
        raise
    return pipe


def _close_kill_pipe(pipe: tuple[int, int]) -> None:
    """Send no signal, because a scan can miss a running process while its parent exits."""
    for descriptor in pipe:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, 0)
    for descriptor in pipe:
        os.close(descriptor)
