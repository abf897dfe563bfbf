"""One site's image stage: skyledger against Parsl and Dask with PostgreSQL, on the same cores.

All run the same synthetic function, hash its five outputs, fsync them in two copies, and commit five rows
per job on two of three replicas. Planning and process startup are not timed.

skyledger is timed from submission until every job is done. That includes work that the peers omit: TLS,
sending packs to stores, expanding blocks, sealing, checkpoints, and a patch stage that fetches one small
output of every image and computes nothing. Only image jobs are counted.
"""

import argparse
import time
from collections.abc import Callable
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

import uvloop

from benchmarks import peers, postgres
from benchmarks.campaigns import build_stage_config, isolate_image_stage, time_campaign
from benchmarks.harness import Metrics, compare_contenders, create_parser, load_scaled_scenario
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.scenario import Scenario
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import Plan, encode_plan

PeerOpener = Callable[[int, Path], AbstractContextManager[peers.MapFunction]]


def measure_skyledger(scenario: Scenario, plan: Plan, directory: Path) -> Metrics:
    elapsed_s, cpu_s = uvloop.run(time_campaign(scenario, plan, directory))
    job_count = plan.graph.image_job_count
    cpu_metrics = {f"{role} CPU µs/job": seconds * 1e6 / job_count for role, seconds in cpu_s.items()}
    return {"jobs/s": job_count / elapsed_s, "seconds": elapsed_s, **cpu_metrics}


def measure_peer(open_peer: PeerOpener, plan: Plan, options: argparse.Namespace, directory: Path) -> Metrics:
    (directory / "plan").write_bytes(encode_plan(plan))
    exposures, task_size = range(plan.exposure_count), options.exposures_per_task
    tasks = [exposures[start : start + task_size] for start in exposures[::task_size]]
    worker_count = options.peer_workers or options.cores
    with postgres.open_postgres(directory) as connection, open_peer(worker_count, directory) as map_tasks:
        prepared_pids, deadline = set(), time.monotonic() + peers.START_TIMEOUT_S
        while len(prepared_pids) < worker_count:
            if time.monotonic() > deadline:
                raise TimeoutError(f"only {len(prepared_pids)} of {worker_count} workers started")
            prepared_pids.update(map_tasks(partial(peers.prepare_worker, directory), range(worker_count)))
        started_at = time.monotonic()
        job_count = sum(map_tasks(partial(peers.process_exposures, directory), tasks))
        elapsed_s = time.monotonic() - started_at
        postgres.check_row_count(connection, plan.graph.image_job_count * len(plan.pipeline.image.outputs))
    return {"jobs/s": job_count / elapsed_s, "seconds": elapsed_s}


def main() -> None:
    parser = create_parser(__doc__)
    add = parser.add_argument
    add("--workers", type=int, help="skyledger's workers; None means 3/4 of --cores")
    add("--peer-workers", type=int, help="a peer's worker processes; None means --cores")
    add("--exposures-per-task", type=int, default=1, help="size of a peer's task, at 189 jobs per exposure")
    add("--only", nargs="+", choices=("skyledger", "parsl", "dask"), help="contenders to run")
    options = parser.parse_args()
    scenario = load_scaled_scenario(options.scenario, options.scale)
    image = build_stage_config(resolve_pipeline(scenario.campaign.pipeline).image)
    scenario = isolate_image_stage(scenario, image, options.workers or max(1, options.cores * 3 // 4))
    plan = build_plan(scenario.campaign)
    contenders = {
        "skyledger": partial(measure_skyledger, scenario, plan),
        "parsl": partial(measure_peer, peers.open_parsl, plan, options),
        "dask": partial(measure_peer, peers.open_dask, plan, options),
    }
    compare_contenders({name: contenders[name] for name in options.only or contenders}, options)


if __name__ == "__main__":
    main()
