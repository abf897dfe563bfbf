from collections import Counter

import pytest

from tests.raft.simulator import run_seed


@pytest.mark.slow
@pytest.mark.parametrize(("topology", "seed_count"), [("3", 30), ("5", 15), ("3x3", 10)])
def test_random_faults_preserve_safety_and_liveness(topology, seed_count):
    counts = sum((run_seed(topology, seed) for seed in range(seed_count)), Counter())
    disk_faults = {"old disks", "empty disks", "corrupt disks", "crashes in storage calls"}
    assert counts.keys() >= disk_faults | {"warm restarts", "snapshot restores", "reads"}


def test_seed_replays_identically():
    assert run_seed("3", 7) == run_seed("3", 7)
