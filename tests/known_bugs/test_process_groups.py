"""Open bugs of unobserved jobs, whose processes no tracer sees."""

import contextlib
import os
import select
import signal

import pytest
from tests.worker.test_isolation import build_command_keys, run_jobs
from tests.worker.test_signals import build_step, directory, install_script, signal_steps  # noqa: F401

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.18: a new group is unknown until a scan")
def test_group_that_starts_after_the_last_scan_is_killed_with_its_supervisor(install_function, tmp_path):
    script = f"kill -STOP $PPID; setsid sleep 60 & echo $! > {tmp_path}/pid; sleep 1; kill -9 $PPID; wait"
    run_jobs(install_function("pass", observe=False, **build_command_keys(script)), 1)
    pid = int((tmp_path / "pid").read_text())
    with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as process:
        has_exited = bool(select.select([process], [], [], 2)[0])
        signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
        assert has_exited


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.4: only a tracer sees a subprocess's signal")
def test_partial_output_does_not_count_if_only_a_subprocess_is_terminated(install_script, directory):  # noqa: F811
    site = install_script("def", build_step(directory), observe=False)
    signal_steps(site, directory, lambda pid, _: os.kill(pid, signal.SIGTERM))
    assert not site.completions
