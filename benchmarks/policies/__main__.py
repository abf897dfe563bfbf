"""Compares scheduling policies on synthetic scenarios, in virtual time. Each seed draws another survey."""

import argparse
import contextlib
import itertools
import statistics
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from benchmarks.policies.ablations import ABLATIONS
from benchmarks.policies.model import Model, Options
from skyledger.config.scenario import load_scenario
from skyledger.plan.builder import build_plan


def build_model(path: Path, options: Options) -> Model:
    scenario = load_scenario(path)
    exposures = scenario.campaign.exposures
    synthetic = replace(exposures.synthetic, seed=exposures.synthetic.seed + options.seed)
    campaign = replace(scenario.campaign, exposures=replace(exposures, synthetic=synthetic))
    return Model(replace(scenario, campaign=campaign), build_plan(campaign), options)


def measure_case(arguments: argparse.Namespace, case: tuple[Path, str, int]) -> dict[str, float]:
    path, ablation, seed = case
    with contextlib.ExitStack() as patches:
        for target, value in ABLATIONS[ablation].items():
            patches.enter_context(mock.patch(target, value))
        options = Options(
            seed, arguments.time_scale, arguments.depth_factor, arguments.steps, arguments.speed_sigma
        )
        return build_model(path, options).run_campaign()


def format_runs(runs: list[dict[str, float]]) -> str:
    """Return each metric's mean, and for the first two also the worst value."""
    values = {name: [run[name] for run in runs] for name in runs[0]}
    efficiency, unaccepted = values.pop("efficiency"), values.pop("unaccepted")
    return "  ".join(
        [
            f"efficiency {statistics.mean(efficiency):.3f} ({min(efficiency):.3f})",
            f"unaccepted {statistics.mean(unaccepted):4.1f} ({max(unaccepted):4.1f})",
            *(f"{name} {statistics.mean(items):4.1f}" for name, items in values.items()),
        ]
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenarios", type=Path, nargs="+")
    parser.add_argument("--ablations", nargs="*", choices=ABLATIONS, default=["none"], help="all, if empty")
    parser.add_argument("--seeds", type=int, default=4)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--steps", type=int, default=1000, help="of virtual time, in the ideal makespan")
    parser.add_argument("--time-scale", type=float, default=1.0, help="multiplies durations and output sizes")
    parser.add_argument("--speed-sigma", type=float, default=0.0, help="varies each site's speed over time")
    parser.add_argument(
        "--depth-factor",
        type=float,
        default=0.0,
        help="if set, a patch job takes patch_seconds x this x its shard's depth / the median depth",
    )
    arguments = parser.parse_args()
    rows = list(itertools.product(arguments.scenarios, arguments.ablations or ABLATIONS))
    with ProcessPoolExecutor(arguments.processes) as pool:
        cases = [(*row, seed) for row in rows for seed in range(arguments.seeds)]
        results = pool.map(partial(measure_case, arguments), cases)
        for path, ablation in rows:
            runs = list(itertools.islice(results, arguments.seeds))
            print(f"{path.stem:15}{ablation:20}{format_runs(runs)}", flush=True)


if __name__ == "__main__":
    main()
