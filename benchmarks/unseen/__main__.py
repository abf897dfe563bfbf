"""Runs generated scenarios on real processes, and prints each one's lower bound over its makespan (T18)."""

import argparse
import json
import os
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue

from benchmarks.unseen.generator import write_scenario
from benchmarks.unseen.timeline import format_timeline

CORES_PER_RUN = 8


def measure_seed(seed: int, directory: Path, cores: list[int]) -> float:
    """Return 0 unless the release has verified."""
    path, description = write_scenario(seed, directory / "scenario")
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), sys.executable, "-m", "skyledger", "run"]
    with (directory / "run.log").open("w") as log:
        subprocess.run([*command, path, "--output", directory / "run"], stdout=log, stderr=log, check=False)
    report = json.loads((directory / "run" / "report.json").read_text())
    timeline = format_timeline(directory / "run") if report["makespan_s"] else ""
    if not report["verified"]:
        cause = report["error"] or report["refusal_reasons"]
        print(f"{seed}: failed ({description}): {cause}\n{timeline}", flush=True)
        return 0.0
    bound_s, makespan_s = report["lower_bound_s"], report["makespan_s"]
    total_s = report["slot_count"] * makespan_s
    uses = " ".join(f"{use[:6]} {value / total_s:.0%}" for use, value in report["slot_seconds"].items())
    ratio = bound_s / makespan_s
    print(
        f"{seed}: {bound_s:.0f} / {makespan_s:.0f} s = {ratio:.3f} ({description})\n{timeline}; {uses}",
        flush=True,
    )
    return ratio


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("seeds", type=int, nargs="+")
    parser.add_argument("--output", type=Path, default=Path("output/unseen"))
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    run_count = max(1, len(cores) // CORES_PER_RUN)
    idle_cores: SimpleQueue[list[int]] = SimpleQueue()
    for index in range(run_count):
        idle_cores.put(cores[index * CORES_PER_RUN : (index + 1) * CORES_PER_RUN])

    def measure_on_idle_cores(seed: int) -> float:
        run_cores = idle_cores.get()
        try:
            return measure_seed(seed, arguments.output / str(seed), run_cores)
        finally:
            idle_cores.put(run_cores)

    with ThreadPoolExecutor(run_count) as executor:
        ratios = list(executor.map(measure_on_idle_cores, arguments.seeds))
    print(f"median {statistics.median(ratios):.3f}, worst {min(ratios):.3f}")


main()
