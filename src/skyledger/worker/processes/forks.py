"""Starts, adopts and kills the descendants of a single-threaded process."""

import contextlib
import ctypes
import os
import signal
import sys
import time
import traceback
from collections.abc import Callable

EXEC_FAILURE_EXIT_CODE = 127
KILL_INTERVAL_S = 0.005
_PR_SET_CHILD_SUBREAPER = 36
_prctl = ctypes.CDLL(None).prctl


def fork_process(run: Callable[[], object]) -> int:
    """Return the id of a new process, which exits when `run` ends."""
    if pid := os.fork():
        return pid
    try:
        run()
    except (OSError, ValueError) as error:
        print(f"cannot start the program: {error}", file=sys.stderr)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(EXEC_FAILURE_EXIT_CODE)


def adopt_orphans() -> None:
    """Make orphaned descendants children of this process."""
    _prctl(_PR_SET_CHILD_SUBREAPER, 1)


def has_children() -> bool:
    try:
        os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)
    except ChildProcessError:
        return False
    return True


def kill_descendants() -> None:
    """Kill one generation at a time. Killing whole groups also stops processes that fork continuously."""
    with contextlib.suppress(ChildProcessError):
        while True:
            if os.waitpid(-1, os.WNOHANG)[0] == 0:
                for pid, group in _list_children():
                    with contextlib.suppress(ProcessLookupError):
                        # A new child is in this process's group until it starts its own.
                        os.kill(pid if group == os.getpgrp() else -group, signal.SIGKILL)
                time.sleep(KILL_INTERVAL_S)


def _list_children() -> list[tuple[int, int]]:
    """Return the id and the process group of each."""
    children = []
    for name in filter(str.isdigit, os.listdir("/proc")):
        with contextlib.suppress(OSError, ValueError), open(f"/proc/{name}/stat", "rb") as file:
            parent, group = map(int, file.read().rpartition(b")")[2].split()[1:3])
            if parent == os.getpid():
                children.append((int(name), group))
    return children
