import fcntl
import json
import os
import select
import signal
import subprocess

import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND


@pytest.mark.slow
def test_unbuffered_output_is_complete_after_the_command_was_suspended():
    path = "a" * 100_000
    read_descriptor, write_descriptor = os.pipe()
    fcntl.fcntl(write_descriptor, fcntl.F_SETPIPE_SZ, 4096)
    with (
        subprocess.Popen(
            [*SKYLEDGER_COMMAND, "status", "--json", "--cluster", path],
            stdout=write_descriptor,
            stderr=subprocess.DEVNULL,
            env=os.environ | {"PYTHONUNBUFFERED": "1"},
        ) as process,
        open(read_descriptor, "rb") as output,
    ):
        os.close(write_descriptor)
        select.select([output], [], [])  # The write has begun, and cannot finish.
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        assert path in json.load(output)["error"]


@pytest.mark.slow
@pytest.mark.parametrize("unbuffered", ["", "1"])
def test_full_output_device_gives_exit_code_1(unbuffered):
    with open("/dev/full", "wb") as output:
        result = subprocess.run(
            [*SKYLEDGER_COMMAND, "--version"],
            stdout=output,
            stderr=subprocess.PIPE,
            env=os.environ | {"PYTHONUNBUFFERED": unbuffered},
        )
    assert result.returncode == 1 and b"No space left on device" in result.stderr
