"""A quick fixed set of random seeds. `python -m tests.simulation.run` runs any range."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.simulation.run import measure_seed
from tests.simulation.seeds import run_seed

REPLAYED_SEED = 0


@pytest.mark.parametrize("seed", [*range(1, 11), 13, 14, 16])
def test_seed_keeps_every_invariant_and_publishes(seed: int) -> None:
    assert run_seed(seed).campaign.release is not None


def test_a_seed_gives_the_same_trace_again_and_in_another_process() -> None:
    first, second = measure_seed(REPLAYED_SEED), measure_seed(REPLAYED_SEED)
    assert first.failure is None
    assert first.trace == second.trace
    output = subprocess.check_output(
        [sys.executable, "-m", "tests.simulation.run", "--seeds", str(REPLAYED_SEED), "--traces"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": "12345"},
        text=True,
    )
    assert f"seed {REPLAYED_SEED}: trace {first.trace}" in output
