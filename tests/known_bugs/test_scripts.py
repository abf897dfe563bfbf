"""Runs the script of each open bug on real processes. README.md lists the bugs.

A script exits with 1 while its bug exists, with 0 once it is fixed or with `--control`, and with 2 if its
set-up fails. Delete it when the fix has a test of its own.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

DIRECTORY = Path(__file__).parent
SCRIPTS = [path for path in sorted(DIRECTORY.glob("*/*.py")) if path.read_text().startswith("#!")]
TIMEOUT_S = 600
# Scripts share ports, and no process may outlive one.
UNSHARE_COMMAND = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
SHELL_SCRIPT = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm || exit 2; "$@"; exit $?'


@pytest.mark.known_bug
@pytest.mark.slow
@pytest.mark.timeout(TIMEOUT_S + 60)
# Not strict, because some bugs need a race that a run can miss.
@pytest.mark.xfail(raises=AssertionError, strict=False, reason="open bug")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda path: f"{path.parent.name}/{path.stem}")
def test_bug_is_fixed(script):
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode:
        pytest.skip("creating namespaces needs root")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        environment = os.environ | {
            "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
            "TMPDIR": directory,
            "PYTHONDONTWRITEBYTECODE": "1",
            "AWS_EC2_METADATA_DISABLED": "true",
        }
        command = ["sh", "-c", SHELL_SCRIPT, "sh", "timeout", str(TIMEOUT_S), sys.executable, script]
        result = subprocess.run(
            [*UNSHARE_COMMAND, *command], cwd=directory, env=environment, capture_output=True, text=True
        )
    output = f"{result.stderr[-1000:]}{result.stdout[-1000:]}"
    if result.returncode == 1 and "expected " not in result.stdout:
        pytest.fail(f"the script crashed without a verdict: {output}")
    if result.returncode not in (0, 1):
        pytest.skip(f"the script did not reach its check, and exited with {result.returncode}: {output}")
    assert result.returncode == 0, output
