"""Finds the processes that a test has started, by their session."""

import contextlib
import sys
import time
from pathlib import Path

import pytest

requires_proc = pytest.mark.skipif(sys.platform != "linux", reason="reads the process table in /proc")


def list_session_processes(session_id: int) -> list[int]:
    """Zombies are left out: in a container, process 1 may never reap them."""
    pids = []
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            state, _, _, session, *_ = (path / "stat").read_text().rpartition(")")[2].split()
            if int(session) == session_id and state != "Z":
                pids.append(int(path.name))
    return pids


def assert_session_ends(session_id: int) -> None:
    deadline = time.monotonic() + 20
    while (pids := list_session_processes(session_id)) and time.monotonic() < deadline:
        time.sleep(0.05)
    assert pids == []
