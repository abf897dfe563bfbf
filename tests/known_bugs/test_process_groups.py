"""Open bugs of jobs whose processes no tracer sees."""

import contextlib
import os
import select
import signal

import pytest
from tests.worker.test_isolation import build_command_keys, run_jobs

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.18: a new group is unknown until a scan")
def test_group_that_starts_after_the_last_scan_is_killed_with_its_supervisor(install_function, tmp_path):
    script = f"kill -STOP $PPID; setsid sleep 60 & echo $! > {tmp_path}/pid; sleep 1; kill -9 $PPID; wait"
    run_jobs(install_function("pass", observe=False, checks_exit_codes=True, **build_command_keys(script)), 1)
    pid = int((tmp_path / "pid").read_text())
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as process:
        has_exited = bool(select.select([process], [], [], 2)[0])
        signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
        assert has_exited
