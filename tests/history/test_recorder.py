import signal
import subprocess
import sys
from pathlib import Path

import pytest

from tests.history.checker.events import FILE_SUFFIX, load_events

EVENT_COUNT = 500
WRITER_SCRIPT = f"""
import os, pathlib, signal, sys
from tests.history.recorder import Recorder
recorder = Recorder(pathlib.Path(sys.argv[1]), "writer")
for index in range({EVENT_COUNT}):
    recorder.append_event("test", index=index)
os.kill(os.getpid(), signal.SIGKILL)
"""


def run_writers(directory: Path, writer_count: int) -> None:
    command = [sys.executable, "-c", WRITER_SCRIPT, directory]
    writers = [subprocess.Popen(command, cwd=Path(__file__).parents[2]) for _ in range(writer_count)]
    assert [writer.wait() for writer in writers] == [-signal.SIGKILL] * writer_count


@pytest.mark.slow
def test_events_survive_sigkill_and_have_unique_ticks(tmp_path: Path) -> None:
    run_writers(tmp_path, 3)
    assert [event.tick for event in load_events(tmp_path)] == list(range(1, 3 * (EVENT_COUNT + 1) + 1))


def test_truncated_file_gives_a_prefix(tmp_path: Path) -> None:
    run_writers(tmp_path, 1)
    (path,) = tmp_path.glob(f"*{FILE_SUFFIX}")
    events = load_events(tmp_path)
    path.write_bytes(path.read_bytes()[:-25])
    prefix = load_events(tmp_path)
    assert len(events) - 4 <= len(prefix) < len(events)
    assert prefix == events[: len(prefix)]
