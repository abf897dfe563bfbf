"""A quick fixed set of random seeds. `python -m tests.simulation.run` runs any range."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.run import measure_seed
from tests.simulation.seeds import draw_settings, run_seed

# The last three have other sites and stages, and the last one concurrent campaigns.
SLOW_SEEDS = (*range(4, 11), 13, 14, 16, 1_000_016, 1_000_021, 5_000_033)
REPLAYED_SEEDS = range(3, 32, 28)


@pytest.mark.parametrize(
    "seed", [1, 2, 3, *(pytest.param(seed, marks=pytest.mark.slow) for seed in SLOW_SEEDS)]
)
def test_seed_keeps_every_invariant_and_publishes(seed: int) -> None:
    assert run_seed(seed).campaign.release is not None


@pytest.mark.slow
def test_seeds_replay_in_a_copied_tree(tmp_path: Path) -> None:
    """The copy has another path, temporary directory, hash seed and memory allocator."""
    assert all(draw_settings(seed).pipeline["failure_rate"] for seed in REPLAYED_SEEDS)
    assert any(draw_settings(seed).storage_sites for seed in REPLAYED_SEEDS)
    assert any(draw_settings(seed).has_finite_capacity for seed in REPLAYED_SEEDS)
    checkout = tmp_path / ("checkout" * 20)
    for name in ("src", "tests"):
        shutil.copytree(Path(__file__).parents[2] / name, checkout / name)
    environment = {
        "PYTHONPATH": str(checkout / "src"),
        "PYTHONHASHSEED": "12345",
        "PYTHONMALLOC": "malloc",
        "TMPDIR": str(checkout),
    }
    seeds = f"{REPLAYED_SEEDS.start}:{REPLAYED_SEEDS.stop}:{REPLAYED_SEEDS.step}"
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.simulation.run", "--seeds", seeds, "--traces"],
        cwd=checkout,
        env=os.environ | environment,
        text=True,
    )
    for seed in reversed(REPLAYED_SEEDS):  # The other order shows state that a seed leaves in the process.
        assert f"seed {seed}: trace {measure_seed(seed).trace}" in output
