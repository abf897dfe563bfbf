"""`pilots htcondor` on a real personal pool, which has only the loopback interface."""

import contextlib
import json
import os
import shutil
import subprocess

import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from tests.deploy.polling import wait_until

# HTCondor runs no job as root, so the pool has a user namespace in which this user is another.
NAMESPACE_COMMAND = [
    *("unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"),
    *("unshare", "--map-user=daemon", "--map-group=daemon", "sh", "-c", "echo ready && exec cat"),
]
CONFIGURATION = """
LOCAL_DIR = {directory}
SBIN = {sbin}
BIN = $(SBIN)/../bin
LIBEXEC = $(SBIN)/../libexec/condor
PROCD_ADDRESS = $(LOCAL_DIR)/log/procd
LOCK = $(LOG)
RUN = $(LOG)
DAEMON_LIST = MASTER COLLECTOR NEGOTIATOR SCHEDD STARTD
NETWORK_INTERFACE = 127.0.0.1
NETWORK_HOSTNAME = localhost
BIND_ALL_INTERFACES = false
CONDOR_HOST = 127.0.0.1
USE_SHARED_PORT = false
SEC_DEFAULT_AUTHENTICATION_METHODS = FS
ALLOW_READ = *
ALLOW_WRITE = *
ALLOW_DAEMON = *
ALLOW_NEGOTIATOR = *
ALLOW_ADMINISTRATOR = *
use feature: PartitionableSlot
NUM_CPUS = 8
MEMORY = 32000
RUNBENCHMARKS = false
BASE_CGROUP =
NEGOTIATOR_INTERVAL = 2
NEGOTIATOR_CYCLE_DELAY = 1
NEGOTIATOR_MIN_INTERVAL = 1
SCHEDD_INTERVAL = 2
UPDATE_INTERVAL = 2
"""


@contextlib.contextmanager
def start_htcondor(directory):
    """Yield the command prefix that runs a program inside the pool's namespaces."""
    for name in ("log", "spool", "execute"):
        (directory / name).mkdir(parents=True)
    sbin = os.path.dirname(shutil.which("condor_master"))
    (directory / "config").write_text(CONFIGURATION.format(directory=directory, sbin=sbin))
    with subprocess.Popen(NAMESPACE_COMMAND, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as owner:
        assert owner.stdout.readline() == b"ready\n"
        prefix = ["nsenter", f"--target={owner.pid}", "--net", "--user", "--preserve-credentials"]
        prefix += ["env", f"CONDOR_CONFIG={directory}/config"]
        with subprocess.Popen([*prefix, "condor_master", "-f"]) as master:
            try:
                wait_until(lambda: not subprocess.run([*prefix, "condor_q"], capture_output=True).returncode)
                yield prefix
            finally:
                master.send_signal(3)  # SIGQUIT is HTCondor's fast shutdown.


@pytest.mark.slow
@pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("condor_master"), reason="needs root and Debian 13's condor"
)
def test_pilots_start_drain_and_are_replaced(run_command, cluster_path, tmp_path):
    (directory := tmp_path / "a b;$(c)'%j").mkdir()
    cluster_path = cluster_path.rename(directory / "cluster.toml")
    run_command("cluster", "init", "--cluster", cluster_path)
    with start_htcondor(tmp_path / "pool") as prefix:
        command = [*prefix, *SKYLEDGER_COMMAND, "pilots", "htcondor", "--json", "--site=lyra"]
        command.append(f"--cluster={cluster_path}")

        def run_pilots(*options):
            return json.loads(subprocess.check_output([*command, *options]).splitlines()[-1])

        def wait_for_failure(*options):
            arguments = [*command, "--count=1", "--interval=0.5", *options]
            with subprocess.Popen(arguments, stdout=subprocess.PIPE) as pool:
                try:
                    return next(status for status in map(json.loads, pool.stdout) if status["failed"])
                finally:
                    pool.terminate()

        launcher = """--launcher=sh -c 'echo "launched $*"; exec "$@"' sh"""
        [job_id] = run_pilots("--count=1", "--once", "--stages=fit", launcher)["pending"]
        log_path = directory / f"logs/lyra-pilot-{job_id}.log"
        wait_until(lambda: log_path.exists() and "started" in log_path.read_text())
        assert "--stages=fit" in log_path.read_text().partition("\n")[0]
        assert run_pilots("--count=1", "--once")["running"] == [job_id]
        assert run_pilots("--count=0", "--interval=0.5")["draining"] == []
        outcome = subprocess.check_output([*prefix, "condor_q", str(job_id), "-af", "JobStatus", "ExitCode"])
        assert outcome.split() == [b"4", b"0"]

        assert wait_for_failure("--launcher=false")["is_backing_off"]
        [reason] = wait_for_failure("--", "periodic_hold=true")["failure_reasons"]
        assert "PeriodicHold" in reason
        held_ids = run_pilots("--count=1", "--once", "--", "hold=true")["pending"]
        assert list(run_pilots("--count=1", "--once")["pending_reasons"].values()) == [held_ids]
        assert run_pilots("--count=0", "--interval=0.5")["pending"] == []
