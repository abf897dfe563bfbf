"""Checks `HTCondorQueue` with stubs, for machines without a pool."""

import subprocess

import pytest

from skyledger.deploy.batch import BatchError, Pilot, PilotSettings
from skyledger.deploy.htcondor import HTCondorQueue
from skyledger.system.errors import InputError
from tests.deploy.test_slurm_commands import write_stub


def create_queue(directory, *submit_options, **settings):
    return HTCondorQueue(
        PilotSettings("pilots", directory, "lyra", 1, 60, 600, directory, submit_options, **settings)
    )


def test_states_are_translated_and_a_banner_is_ignored(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    rows = [
        "Welcome",
        "1 1 500 3600 undefined undefined",
        "2 2 100 3600 undefined undefined",
        "3 4 2 3600 undefined undefined",
        "4 5 0 3600 1 by_user",
        "5 5 9 3600 34 over_memory",
    ]
    write_stub(tmp_path, "condor_q", r"\n".join(rows).replace(" ", r"\t"))
    assert create_queue(tmp_path).list_pilots() == [
        Pilot(1, "PENDING", 0, 3600),
        Pilot(2, "RUNNING", 100, 3500),
        Pilot(3, "COMPLETED", 2, 3598),
        Pilot(4, "PENDING", 0, 3600, "held: by_user"),
        Pilot(5, "REQUEUE_HOLD", 9, 3591, "held: over_memory"),
    ]
    write_stub(tmp_path, "condor_submit", "Welcome")
    with pytest.raises(BatchError, match="no line with a job id"):
        create_queue(tmp_path).submit_pilot()


def test_marker_sends_sigterm_to_the_worker_of_its_job(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{tmp_path}:/usr/bin:/bin")
    write_stub(tmp_path, "condor_submit", r"7.0 - 7.0\n")
    queue = create_queue(tmp_path, command=["sh", "-c", "exec sleep 60"])
    queue.stop_pilot(Pilot(queue.submit_pilot(), "RUNNING", 100, 3500))
    [script] = tmp_path.glob(".pilot-*.sh")
    assert subprocess.run(["sh", script, "7"]).returncode == -15


def test_variables_reach_the_worker_and_not_the_queue(tmp_path, monkeypatch):
    secret = "a 'secret'\n$(of) the storage"
    variables = {"PATH": f"{tmp_path}:/usr/bin:/bin", "AWS_SECRET_ACCESS_KEY": secret, "TMP": "/submitter"}
    for name, value in variables.items():
        monkeypatch.setenv(name, value)
    (stub := tmp_path / "condor_submit").write_text(f"#!/bin/sh\ncat > {tmp_path}/submitted; echo 7.0 - 7.0")
    stub.chmod(0o755)
    command = ["sh", "-c", 'printf "%s|" "$PATH" "$AWS_SECRET_ACCESS_KEY" "$TMP" > seen; kill 0']
    create_queue(tmp_path, command=command).submit_pilot()
    assert "getenv = false\n" in (tmp_path / "submitted").read_text()
    modes = [path.stat().st_mode & 0o777 for path in tmp_path.iterdir() if "the storage" in path.read_text()]
    assert modes == [0o600]
    [script] = tmp_path.glob(".pilot-*.sh")
    subprocess.run(["/bin/sh", script, "7"], env={"TMP": "/scratch"}, cwd=tmp_path, start_new_session=True)
    assert (tmp_path / "seen").read_text() == f"{variables['PATH']}|{secret}|/scratch|"


@pytest.mark.parametrize("option", ["-queue", "queue 5", "a=1\nqueue 5", "a=1\\"])
def test_option_that_is_no_assignment_is_refused(tmp_path, option):
    with pytest.raises(InputError, match="KEY=VALUE"):
        create_queue(tmp_path, option)
