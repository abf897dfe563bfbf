"""Checks the arguments of Slurm commands with stubs, because a second real cluster needs slurmdbd."""

import pytest

from skyledger.deploy.slurm import Pilot, PilotSettings, SlurmQueue
from skyledger.system.errors import InputError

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


@pytest.mark.parametrize("option", ["--clusters=north,south", "--clusters=all", "--array=1-4", "--wait"])
def test_option_that_breaks_the_pilot_count_is_refused(tmp_path, option):
    with pytest.raises(InputError, match=option):
        create_queue(tmp_path, option)
