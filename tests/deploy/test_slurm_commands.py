"""Checks the arguments of Slurm commands with stubs, because a second real cluster needs slurmdbd."""

import subprocess
import time

import pytest

from skyledger.deploy.batch import BatchError, Pilot, PilotSettings
from skyledger.deploy.pilots import PilotPool
from skyledger.deploy.slurm import SlurmQueue, format_script
from skyledger.system.errors import InputError
from skyledger.system.limits import detect_time_limit

OUTPUTS = {
    "sbatch": "7;south",
    "squeue": "CLUSTER: south\n7 PENDING 0:00 1:00:00 ReqNodeNotAvail, Reserved for maintenance",
    "scancel": "",
}


def create_queue(directory, *sbatch_options):
    return SlurmQueue(PilotSettings("pilots", directory, "lyra", 1, 60, 600, directory, sbatch_options))


@pytest.mark.parametrize(
    "options", [["--clusters=south"], ["--cluster", "south"], ["-M", "south"], ["-Msouth"], []]
)
def test_cluster_applies_to_every_command(tmp_path, monkeypatch, options):
    for name, output in OUTPUTS.items():
        (tmp_path / name).write_text(f'#!/bin/sh\necho "$@" > "$0.arguments"\necho "{output}"\n')
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    monkeypatch.setenv("SBATCH_CLUSTERS", "north" if options else "south")
    queue = create_queue(tmp_path, *options, "--cluster-constraint=gpu")
    assert queue.submit_pilot() == 7
    [pilot] = queue.list_pilots()
    assert pilot == Pilot(7, "PENDING", 0, 3600, "ReqNodeNotAvail, Reserved for maintenance")
    queue.stop_pilot(pilot)
    arguments = {name: (tmp_path / f"{name}.arguments").read_text().split() for name in OUTPUTS}
    assert all("--clusters=south" in values for values in arguments.values())
    assert "--all" in arguments["squeue"]


def test_pilot_does_not_inherit_the_allocation_of_its_submitter(tmp_path, monkeypatch):
    (sbatch := tmp_path / "sbatch").write_text('#!/bin/sh\nexport -p > "$0.environment"\necho 7\n')
    sbatch.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path))
    names = [
        "SLURM_CONF",
        "SLURM_MEM_PER_CPU",
        "SLURM_MEM_PER_NODE",
        "SLURM_CPUS_ON_NODE",
        "SLURM_JOB_END_TIME",
    ]
    for name in names:
        monkeypatch.setenv(name, "500")
    create_queue(tmp_path).submit_pilot()
    environment = (tmp_path / "sbatch.environment").read_text()
    assert [name for name in names if name in environment] == ["SLURM_CONF"]


@pytest.mark.parametrize(
    ("remaining_s", "limit_s", "expected"),
    [
        (None, None, 0),
        (None, 90.5, 90),
        (3630, None, 3600),
        (3630, 7200, 3600),
        (3630, 90, 90),
        (-5, None, 0),
    ],
)
def test_time_limit_is_the_lower_of_the_option_and_the_allocation(remaining_s, limit_s, expected):
    environment = {"SLURM_JOB_END_TIME": str(int(time.time()) + remaining_s)} if remaining_s else {}
    assert detect_time_limit(environment, limit_s) == expected


@pytest.mark.parametrize("option", ["--clusters=north,south", "--clusters=all", "--array=1-4", "--wait"])
def test_option_that_breaks_the_pilot_count_is_refused(tmp_path, option):
    with pytest.raises(InputError, match=option):
        create_queue(tmp_path, option)


def test_restarted_command_replaces_a_pilot_that_an_earlier_one_drains(tmp_path, monkeypatch):
    def reconcile_queue(pilot_count, listing):
        for name, output in {"sbatch": "8", "squeue": listing, "scancel": ""}.items():
            (tmp_path / name).write_text(f'#!/bin/sh\necho "{output}"\n')
            (tmp_path / name).chmod(0o755)
        status = PilotPool(create_queue(tmp_path), pilot_count, drain_s=600).reconcile_queue(0)
        return status.running, status.draining, status.pending

    monkeypatch.setenv("PATH", str(tmp_path))
    listing = "7 RUNNING 5:00 55:00 None"
    assert reconcile_queue(0, listing) == ([], [7], [])
    assert reconcile_queue(1, listing) == ([], [7], [8])
    assert reconcile_queue(0, "") == ([], [], [])
    assert reconcile_queue(1, listing) == ([7], [], [])  # Slurm has reused the job id.


def write_stub(directory, name, output):
    (directory / name).write_text(f'#!/bin/sh\necho "$@" > "$0.arguments"\nprintf -- "{output}"\n')
    (directory / name).chmod(0o755)


def test_banner_of_a_center_is_ignored(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", str(tmp_path))
    banner, queue = r"--- Caf\351 cluster ---\n12 NODES are down until 9:00\n\n", create_queue(tmp_path)
    write_stub(tmp_path, "sbatch", rf"{banner}4711;south\nThank you\n")
    write_stub(tmp_path, "squeue", rf"{banner}4711 RUNNING 1-00:00:05 INVALID None\n")
    assert queue.submit_pilot() == 4711
    assert queue.list_pilots() == [Pilot(4711, "RUNNING", 86_405, 0)]
    write_stub(tmp_path, "sbatch", banner)
    with pytest.raises(BatchError, match="no line with a job id"):
        queue.submit_pilot()


@pytest.mark.parametrize("state", ["RUNNING", "SIGNALING", "RESIZING", "PENDING"])
def test_only_a_pilot_that_does_not_run_is_cancelled(tmp_path, monkeypatch, state):
    monkeypatch.setenv("PATH", str(tmp_path))
    write_stub(tmp_path, "scancel", "")
    create_queue(tmp_path).stop_pilot(Pilot(7, state, 100, 3500))
    assert ("--signal=TERM" in (tmp_path / "scancel.arguments").read_text()) == (state != "PENDING")


def test_launcher_starts_the_worker_with_its_arguments_as_text(tmp_path):
    command = ["printf", "%s\\n", "a b;$(c)"]
    settings = PilotSettings("pilots", tmp_path, "lyra", 1, 60, 600, tmp_path, command=command, stages="a,b")
    output = subprocess.check_output(["sh", "-c", format_script(settings)], env={"SLURMD_NODENAME": "n1"})
    arguments = output.decode().splitlines()
    assert arguments[:3] == ["a b;$(c)", "node", "worker"]
    assert {"--stages=a,b", "--machine=n1", "--name=lyra-pilot--n1"} <= set(arguments)
