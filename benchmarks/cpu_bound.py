"""CPU-bound jobs on one worker of a running cluster, against the same jobs in a bare process pool.

Each job spins for a fixed CPU time, so a shared host's varying speed does not change the rates. It logs when
it started and ended. A rate is the jobs over the time from the first start to the last end.
"""

import multiprocessing
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import uvloop

from benchmarks.campaigns import restrict_to_first_site, time_campaign
from benchmarks.harness import REPOSITORY, Metrics, compare_contenders, create_parser
from benchmarks.pipelines import run_loop
from skyledger.config.campaign import (
    CameraConfig,
    CampaignConfig,
    ExposuresConfig,
    SkyConfig,
    SyntheticExposures,
)
from skyledger.config.pipeline import PipelineConfig, StageConfig
from skyledger.config.scenario import Scenario
from skyledger.plan.builder import build_plan

SCRIPT = """
import sys, time
started_at = time.time()
while time.process_time() < float(sys.argv[1]):
    sum(range(10_000))
with open(sys.argv[2], "a") as log:
    print(started_at, time.time(), file=log)
"""
COMMAND = ("{python}", "-S", "-c", SCRIPT, "{parameters.cpu_s}", "{parameters.log}")
STAGES = {
    "function": StageConfig(("image",), function="benchmarks.pipelines:run_loop"),
    "command": StageConfig(("log",), command=COMMAND),
}


def run_bare_job(kind: str, parameters: dict) -> None:
    if kind == "function":
        run_loop(SimpleNamespace(parameters=parameters))
    else:
        arguments = str(parameters["cpu_s"]), parameters["log"]
        subprocess.run([sys.executable, "-S", "-c", SCRIPT, *arguments], check=True)


def run_pool(kind: str, parameters: dict, job_count: int, slot_count: int, _directory: Path) -> float:
    started_at = time.monotonic()
    with multiprocessing.get_context("fork").Pool(slot_count) as pool:
        pool.starmap(run_bare_job, [(kind, parameters)] * job_count, chunksize=1)
        pool.close()
        pool.join()
    return time.monotonic() - started_at


def run_hyperqueue(_kind: str, parameters: dict, job_count: int, slot_count: int, directory: Path) -> float:
    from hyperqueue import Job
    from hyperqueue.cluster import LocalCluster, WorkerConfig

    started_at, job = time.monotonic(), Job(default_workdir=directory)
    for _ in range(job_count):
        job.program([sys.executable, "-S", "-c", SCRIPT, str(parameters["cpu_s"]), parameters["log"]])
    with LocalCluster(str(directory), WorkerConfig(cores=slot_count)) as cluster:
        client = cluster.client()
        client.wait_for_jobs([client.submit(job)])
    return time.monotonic() - started_at


def run_cluster(kind: str, parameters: dict, job_count: int, slot_count: int, directory: Path) -> float:
    patch = StageConfig(
        ("empty",), batch_function="benchmarks.pipelines:skip_patches", inputs=STAGES[kind].outputs
    )
    campaign = CampaignConfig(
        "cpu-bound",
        ExposuresConfig(synthetic=SyntheticExposures(job_count, ra=(10, 12), dec=(10, 12))),
        PipelineConfig(image=STAGES[kind], patch=patch, parameters=parameters),
        CameraConfig(detector_size_deg=(0.1, 0.1)),
        SkyConfig(patch_order=5),
    )
    scenario = restrict_to_first_site(Scenario(campaign, str(REPOSITORY)), 1, slot_count)
    return uvloop.run(time_campaign(scenario, build_plan(scenario.campaign), directory / "output"))[0]


def measure_rate(
    run: Callable[..., float], cpu_s: float, job_count: int, slot_count: int, directory: Path
) -> Metrics:
    log_path = directory / "times"
    total_s = run({"cpu_s": cpu_s, "log": str(log_path)}, job_count, slot_count, directory)
    starts, ends = np.loadtxt(log_path, unpack=True)
    span_s = ends.max() - starts.min()
    return {
        "jobs/min": 60 * job_count / span_s,
        "% of slot time in jobs": 100 * (ends - starts).mean() * job_count / (span_s * slot_count),
        "seconds with start-up": total_s,
    }


def main() -> None:
    parser = create_parser(__doc__, has_scale=False)
    parser.add_argument(
        "--slots", type=int, default=24, help="slots of the worker, and processes of the pool"
    )
    parser.add_argument("--jobs-per-slot", type=int, default=20, help="sets the length of a run")
    parser.add_argument("--job-seconds", type=float, default=1.0, help="CPU time of one job")
    parser.add_argument(
        "--kinds", nargs="+", choices=STAGES, default=list(STAGES), help="kinds of job to time"
    )
    parser.add_argument(
        "--hyperqueue", action="store_true", help="also time commands in HyperQueue (pip install hyperqueue)"
    )
    options = parser.parse_args()
    for kind in options.kinds:
        sizes = options.job_seconds, options.slots * options.jobs_per_slot, options.slots
        contenders = {f"skyledger {kind}": run_cluster, f"pool {kind}": run_pool}
        if options.hyperqueue and kind == "command":
            contenders["HyperQueue command"] = run_hyperqueue
        compare_contenders(
            {name: partial(measure_rate, partial(run, kind), *sizes) for name, run in contenders.items()},
            options,
        )


if __name__ == "__main__":
    main()
