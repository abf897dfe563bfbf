import json
import subprocess
import tempfile
from pathlib import Path

import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from tests.deploy.polling import wait_until
from tests.deploy.slurm import find_skip_reason, start_slurm

USER_DEFAULTS = ("SQUEUE_PARTITION=other", "SCANCEL_PARTITION=other", "SBATCH_ARRAY_INX=1-3")


@pytest.fixture
def run_with_slurm():
    if reason := find_skip_reason():
        pytest.skip(reason)
    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)  # munged requires this of all parents, which rules out tmp_path.
        with start_slurm(Path(directory)) as prefix:
            yield lambda *command: subprocess.check_output([*prefix, *command], text=True)


@pytest.mark.slow
def test_pilots_start_drain_and_are_replaced(run_with_slurm, run_command, cluster_path):
    (directory := cluster_path.parent / "a b;$(c)%j").mkdir()
    cluster_path = cluster_path.rename(directory / "cluster.toml")
    run_command("cluster", "init", "--cluster", cluster_path)

    def run_pilots(*options):
        arguments = ["pilots", "slurm", "--json", "--site=lyra", f"--cluster={cluster_path}", *options]
        return json.loads(
            run_with_slurm("env", *USER_DEFAULTS, *SKYLEDGER_COMMAND, *arguments).splitlines()[-1]
        )

    def start_pilot(*sbatch_options):
        [job_id] = run_pilots("--count=1", "--once", "--", "--partition=main", *sbatch_options)["pending"]
        log_path = directory / f"logs/lyra-pilot-{job_id}.log"
        wait_until(lambda: log_path.exists() and "started" in log_path.read_text())
        return job_id

    def list_states():
        return run_with_slurm("squeue", "--noheader", "--states=all", "--format=%T").split()

    job_id = start_pilot()
    assert run_pilots("--count=1", "--once")["running"] == [job_id]
    run_with_slurm("scancel", "--batch", "--signal=TERM", str(job_id))  # As Slurm does before the time limit.
    wait_until(lambda: list_states() == ["COMPLETED"])
    assert start_pilot() != job_id
    assert run_pilots("--count=0", "--interval=0.2")["draining"] == []
    assert set(list_states()) <= {"COMPLETED", "COMPLETING"}  # Slurm cleans up after the pilot has exited.
    wait_until(lambda: list_states() == ["COMPLETED"] * 2)
    start_pilot("--export=NONE")
    wait_until(lambda: ".0" in run_with_slurm("squeue", "--all", "--steps", "--format=%i"))
    # The pilot must drain at the start of its GraceTime, which is an hour.
    run_with_slurm("sbatch", "--partition=urgent", "--ntasks=64", "--output=/dev/null", "--wrap=true")
    wait_until(lambda: not {"RUNNING", "PENDING", "COMPLETING"}.intersection(list_states()))
    held_ids = run_pilots("--count=1", "--once", "--", "--hold")["pending"]
    assert run_pilots("--count=1", "--once")["pending_reasons"] == {"JobHeldUser": held_ids}


def test_drain_time_must_fit_in_the_time_limit(run_command, cluster_path):
    run_command("cluster", "init", "--cluster", cluster_path)
    options = ["--site=lyra", "--count=1", "--time-limit-minutes=30"]
    result = run_command("pilots", "slurm", "--cluster", cluster_path, *options)
    assert (result.exit_code, "--drain-seconds 1800" in result.stderr) == (2, True)
