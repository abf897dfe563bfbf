"""Options, alternating runs and the summary, for the benchmarks that compare contenders."""

import argparse
import math
import os
import signal
import statistics
import tempfile
from collections.abc import Callable, Mapping
from pathlib import Path

from msgspec.structs import replace

from skyledger.config.scenario import Scenario, load_scenario

REPOSITORY = Path(__file__).resolve().parent.parent

Metrics = dict[str, float]  # Contenders are compared by the first item.
Contender = Callable[[Path], Metrics]  # Makes one run in an empty directory.


def create_parser(description: str, *, has_scale: bool = True) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(
        description=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenario", type=Path, default=REPOSITORY / "scenarios/flood.toml", help="scenario file")
    add("--repeats", type=int, default=3, help="runs of each contender")
    add("--cores", type=int, default=len(os.sched_getaffinity(0)), help="cores that all processes share")
    add("--directory", type=Path, default=tempfile.gettempdir(), help="parent of the temporary data")
    if has_scale:
        add("--scale", type=float, default=1.0, help="factor on the exposure count and the sky area")
    return parser


def load_scaled_scenario(path: Path, scale: float) -> Scenario:
    """Return the scenario without its faults, on `scale` times the sky area at about the same depth."""
    scenario = replace(load_scenario(path), faults=())
    if scale == 1:
        return scenario
    exposures = scenario.campaign.exposures
    if (survey := exposures.synthetic) is None:
        raise ValueError(f"{path}: scale = {scale} requires [exposures.synthetic]")

    def scale_range(start: float, stop: float, minimum: float, maximum: float) -> tuple[float, float]:
        margin = (stop - start) * (math.sqrt(scale) - 1) / 2
        return max(start - margin, minimum), min(stop + margin, maximum)

    ra, dec = scale_range(*survey.ra, 0, 360), scale_range(*survey.dec, -90, 90)
    survey = replace(survey, count=math.ceil(survey.count * scale), ra=ra, dec=dec)
    campaign = replace(scenario.campaign, exposures=replace(exposures, synthetic=survey))
    return replace(scenario, campaign=campaign)


def compare_contenders(contenders: Mapping[str, Contender], options: argparse.Namespace) -> None:
    """Run the contenders alternately, then print every run, the medians and the first one's ratios."""
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores :])
    python_path = f"{REPOSITORY}{os.pathsep}{REPOSITORY / 'src'}"
    os.environ.update(OMP_NUM_THREADS="1", OPENBLAS_NUM_THREADS="1", PYTHONPATH=python_path)
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the context managers clean up.
    runs: dict[str, list[Metrics]] = {name: [] for name in contenders}
    for repeat in range(options.repeats):
        for name, run_contender in contenders.items():
            with tempfile.TemporaryDirectory(prefix="benchmark-", dir=options.directory) as directory:
                runs[name].append(run_contender(Path(directory).resolve()))
            key, value = next(iter(runs[name][-1].items()))
            print(f"run {repeat + 1} of {name}: {_format_number(value)} {key}", flush=True)
    print(f"\nSummary on {options.cores} cores: median (every run)")
    _print_summary(runs)


def _print_summary(runs: Mapping[str, list[Metrics]]) -> None:
    medians: dict[str, float] = {}
    for name, results in runs.items():
        print(name)
        for key in results[0]:
            values = [metrics[key] for metrics in results]
            median = statistics.median(values)
            medians.setdefault(name, median)
            print(f"  {key}: {_format_number(median)} ({' '.join(map(_format_number, values))})")
    first, *others = medians
    for name in others:
        print(f"{first} / {name}: {medians[first] / medians[name]:.2f}")


def _format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
