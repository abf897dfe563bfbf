"""`python -m tests.history.seeds --seeds 0:50 --parallel 4`: checked runs with random faults."""

import json
import logging
import shutil
import tempfile
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from tests.history.run import RunResult, run_checked_scenario
from tests.history.schedule import draw_scenario
from tests.history.storage import draw_storage
from tests.history.workload import CRASH_LOG, draw_overloads, draw_workload


def run_seed(seed: int, parent_directory: Path, keep: bool, mixes_storage: bool) -> RunResult:
    """A seed fixes the campaign and the fault schedule, but not the timing of real processes."""
    directory = Path(tempfile.mkdtemp(prefix=f"seed-{seed}-", dir=parent_directory))
    logging.basicConfig(filename=directory / "run.log", level=logging.INFO, format="%(asctime)s %(message)s")
    scenario, workload = draw_workload(seed, draw_scenario(seed), directory)
    if mixes_storage:
        scenario, storage_faults = draw_storage(seed, scenario)
        workload = workload._replace(storage_faults=storage_faults)
    workload = workload._replace(overloads=draw_overloads(seed, scenario))
    (directory / "scenario.json").write_bytes(msgspec.json.encode([scenario, workload._asdict()]))
    try:
        result = run_checked_scenario(scenario, directory, workload)
    except Exception:
        result = RunResult([traceback.format_exc()], {})
    if result.errors:
        print("\n  ".join((f"seed {seed} FAILED; see {directory}", *result.errors)), flush=True)
        return result
    if (crash_log := directory / CRASH_LOG).exists():
        result.coverage["function_crashes"] = len(crash_log.read_text().splitlines())
    makespan_s = json.loads((directory / "report.json").read_text())["makespan_s"]
    print(f"seed {seed} passed: {result.coverage['faults']} faults, makespan {makespan_s:.0f} s", flush=True)
    if not keep:
        shutil.rmtree(directory)
    return result


def parse_range(text: str) -> range:
    start, stop = map(int, text.split(":"))
    if start >= stop:
        raise ValueError(f"{text} is empty")
    return range(start, stop)


def run_seeds(
    seeds: Annotated[range, typer.Option(parser=parse_range, metavar="START:STOP", help="Excludes STOP.")],
    parallel: Annotated[int, typer.Option(min=1, help="Concurrent runs.")] = 1,
    output_directory: Annotated[Path, typer.Option("--output")] = Path("output/history"),
    keep: Annotated[bool, typer.Option(help="Also keep the directories of runs that pass.")] = False,
    mixes_storage: Annotated[
        bool, typer.Option("--mixed-storage", help="One site on each backend. Needs SeaweedFS.")
    ] = False,
) -> None:
    """Run a campaign with random faults for each seed. Each must publish, verify and pass the checker."""
    output_directory.mkdir(parents=True, exist_ok=True)
    coverage: Counter[str] = Counter()
    failed_seeds = []
    with ProcessPoolExecutor(parallel, max_tasks_per_child=1) as executor:
        futures = {
            executor.submit(run_seed, seed, output_directory, keep, mixes_storage): seed for seed in seeds
        }
        for future in as_completed(futures):
            coverage.update(future.result().coverage)
            if future.result().errors:
                failed_seeds.append(futures[future])
    print(json.dumps(coverage))
    print(f"{len(seeds) - len(failed_seeds)} of {len(seeds)} seeds passed; failed: {sorted(failed_seeds)}")
    raise typer.Exit(1 if failed_seeds else 0)


if __name__ == "__main__":
    typer.run(run_seeds)
