"""Planning time of each campaign, and the cost of using the largest plan in a new process.

Usage: python -m benchmarks.planning scenarios/edge.toml scenarios/year.toml
"""

import argparse
import multiprocessing
import os
import tempfile
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from rich.filesize import decimal

from skyledger.client.lookup import find_image_jobs
from skyledger.client.selection import JobFilter, select_jobs
from skyledger.config.campaign import load_campaign
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.plan import Plan, decode_plan, encode_plan
from skyledger.plan.search import compute_separations
from skyledger.plan.sphere import convert_to_degrees
from skyledger.system.process import count_cores

SCATTERED_EXPOSURE_COUNT = 50


def expand_shard(plan: Plan, shard: int) -> None:
    PlanExpander(plan).expand_shard(shard)


def find_blocks(plan: Plan, exposure_index: int) -> None:
    detectors = np.arange(plan.camera.detector_count)
    PlanExpander(plan).find_image_blocks(np.full_like(detectors, exposure_index), detectors)


def find_one_job(plan: Plan, exposure_index: int) -> None:
    find_image_jobs(PlanExpander(plan), plan.exposures.ids[exposure_index], plan.camera.detector_count // 2)


def find_all_jobs(plan: Plan, exposure_index: int) -> None:
    find_image_jobs(PlanExpander(plan), plan.exposures.ids[exposure_index])


def select_exposures(plan: Plan, exposure_ids: list[str]) -> None:
    select_jobs(plan, JobFilter([(exposure_id, None) for exposure_id in exposure_ids]), None)


LOOKUPS = {
    "Find an exposure's blocks": find_blocks,
    "Find one detector's job": find_one_job,
    "Find all jobs of an exposure": find_all_jobs,
}


def measure_planning(path: Path, repeat_count: int) -> bytes:
    """Print the campaign's row, and return its encoded plan."""
    config, durations_s = load_campaign(path), []
    for _ in range(repeat_count):
        started_at = time.perf_counter()
        plan = build_plan(config)
        durations_s.append(time.perf_counter() - started_at)
    graph, contents = plan.graph, encode_plan(plan)
    counts = graph.image_job_count, graph.patch_job_count, graph.shard_count, graph.block_count
    print_row(f"`{path}`", *map("{:,}".format, counts), decimal(len(contents)), format_durations(durations_s))
    return contents


def measure_operations(plan_path: Path, executor: ProcessPoolExecutor, repeat_count: int) -> None:
    def repeat_operation(operation: Callable[[Plan, Any], None], argument: object) -> tuple[str, str]:
        """Return the range of durations and the peak memory."""
        runs = [
            executor.submit(time_operation, plan_path, operation, argument).result()
            for _ in range(repeat_count)
        ]
        durations_s, peak_bytes = zip(*runs, strict=True)
        return format_durations(durations_s), decimal(max(peak_bytes), precision=0)

    plan = decode_plan(plan_path.read_bytes())
    graph = plan.graph
    depths = [
        sum(graph.job_counts[block] for block in blocks) for blocks in graph.inputs[: graph.shard_count]
    ]
    shards = np.argsort(depths, kind="stable")[[graph.shard_count // 2, -1]].tolist()
    exposures = [find_nearest_exposure(plan, shard) for shard in shards]
    print_header("Operation, including `decode_plan`", "Typical sky", "Deepest field")
    durations, peaks = zip(*(repeat_operation(expand_shard, shard) for shard in shards), strict=True)
    print_row("Expand one shard in a new process", *durations)
    print_row("Peak memory of that process", *peaks)
    for label, operation in LOOKUPS.items():
        print_row(label, *(repeat_operation(operation, index)[0] for index in exposures))
    print(f"\nThe two exposures have the ids {plan.exposures.ids[exposures].tolist()}.")
    ids = list(map(str, np.random.default_rng(0).permutation(plan.exposures.ids)[:SCATTERED_EXPOSURE_COUNT]))
    print(f"Select {len(ids)} scattered exposures:", ", ".join(repeat_operation(select_exposures, ids)))


def time_operation(
    plan_path: Path, operation: Callable[[Plan, Any], None], argument: object
) -> tuple[float, int]:
    """Return the seconds, and this process's peak resident bytes."""
    contents = plan_path.read_bytes()
    started_at = time.perf_counter()
    operation(decode_plan(contents), argument)
    duration_s = time.perf_counter() - started_at
    # Unlike `ru_maxrss`, this does not include the parent's peak.
    return duration_s, int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) << 10


def find_nearest_exposure(plan: Plan, shard: int) -> int:
    ra, dec = convert_to_degrees(plan.exposures.ra), convert_to_degrees(plan.exposures.dec)
    center = convert_to_ra_dec(np.array(plan.graph.shard_centers[shard]))
    return int(compute_separations(ra, dec, *center).argmin())


def format_durations(durations_s: Sequence[float]) -> str:
    return f"{min(durations_s):.2f}-{max(durations_s):.2f} s"


def print_header(*names: str) -> None:
    print_row(*names)
    print_row("---", *["---:"] * (len(names) - 1))


def print_row(*cells: str) -> None:
    print("|", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("campaigns", type=Path, nargs="+", metavar="CAMPAIGN")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    if options.repeats < 1:
        parser.error(f"--repeats must be positive, got {options.repeats}")
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # For the child processes, as in a command.
    print_header(
        "Campaign",
        "Image jobs",
        "Patch jobs",
        "Shards",
        "Blocks",
        "Plan size",
        f"Time on {count_cores()} cores",
    )
    contents = max((measure_planning(path, options.repeats) for path in options.campaigns), key=len)
    print()
    with (
        tempfile.NamedTemporaryFile() as file,
        ProcessPoolExecutor(1, multiprocessing.get_context("spawn"), max_tasks_per_child=1) as executor,
    ):
        Path(file.name).write_bytes(contents)
        measure_operations(Path(file.name), executor, options.repeats)


if __name__ == "__main__":
    main()
