"""Runs a range of seeds of the whole-system simulation."""

import argparse
import gc
import logging
import multiprocessing
import sys
import time
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from typing import NamedTuple

from tests.simulation.logs import configure_logging
from tests.simulation.seeds import draw_settings, run_seed


class SeedResult(NamedTuple):
    seed: int
    cpu_seconds: float
    failure: str | None = None
    trace: str | None = None
    events: tuple[str, ...] = ()


def measure_seed(seed: int) -> SeedResult:
    start = time.process_time()
    gc.collect()
    logging.info("%s", draw_settings(seed))
    try:
        cluster = run_seed(seed)
    except Exception:
        return SeedResult(seed, time.process_time() - start, failure=traceback.format_exc())
    release = cluster.campaign.release
    trace = f"{cluster.trace.hexdigest()[:16]}, release {release and release.root_digest.hex()[:16]}"
    return SeedResult(seed, time.process_time() - start, None, trace, tuple(+cluster.monitor.event_counts))


def _initialize_process(log_level: str) -> None:
    configure_logging(log_level)
    gc.freeze()
    gc.disable()  # `measure_seed` collects between seeds.


def _parse_seeds(text: str) -> range:
    return range(*map(int, text.split(":"))) if ":" in text else range(int(text), int(text) + 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--seeds", type=_parse_seeds, required=True, help="SEED, or a range START:STOP[:STEP]"
    )
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--log-level", default="CRITICAL", help="INFO shows faults and the nodes' logs")
    parser.add_argument("--traces", action="store_true", help="print a digest of each seed's calls")
    arguments = parser.parse_args()
    if not arguments.seeds:
        parser.error(f"--seeds is the empty {arguments.seeds}")
    failed_seeds, event_counts, cpu_seconds = [], Counter(), 0.0
    context = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(
        arguments.processes, context, _initialize_process, [arguments.log_level]
    ) as pool:
        for result in pool.map(measure_seed, arguments.seeds):
            cpu_seconds += result.cpu_seconds
            event_counts.update(result.events)
            if result.failure:
                failed_seeds.append(result.seed)
                print(f"seed {result.seed} FAILED\n{result.failure}", flush=True)
            elif arguments.traces:
                print(f"seed {result.seed}: trace {result.trace}", flush=True)
    print(
        "Seeds with each event:", ", ".join(f"{name} {count}" for name, count in sorted(event_counts.items()))
    )
    seed_count = len(arguments.seeds)
    print(f"{seed_count} seeds, {cpu_seconds / seed_count:.2f} CPU-seconds each; failed: {failed_seeds}")
    return int(bool(failed_seeds))


if __name__ == "__main__":
    sys.exit(main())
