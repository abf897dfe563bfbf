"""The image stage on Parsl and Dask, with skyledger's durability: two fsynced copies, then the rows."""

import contextlib
import functools
import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import numpy as np

from benchmarks import postgres
from benchmarks.outputs import build_image_batch, encode_outputs, get_sizes, hash_column, sync_file
from benchmarks.pipelines import compute_job_ids
from skyledger.pipeline.synthetic import calibrate_images
from skyledger.plan.arrays import raise_malloc_thresholds
from skyledger.plan.plan import decode_plan
from skyledger.testbed.ports import LOOPBACK_HOST, reserve_address

COPY_COUNT = 2
START_TIMEOUT_S = 180
PARSL_PREFETCH_PER_WORKER = 4
DASK_ENVIRONMENT = {
    "DASK_DISTRIBUTED__SCHEDULER__WORKER_SATURATION": "inf",
    "DASK_DISTRIBUTED__SCHEDULER__WORK_STEALING": "False",
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
    "DASK_LOGGING__DISTRIBUTED": "error",
}

MapFunction = Callable[[Callable[..., int], Sequence[object]], list[int]]


class ImageWriter:
    """One worker process's state. It appends to local files, which is cheaper than calling a store."""

    def __init__(self, directory: Path) -> None:
        raise_malloc_thresholds()  # As in a skyledger worker.
        self._plan = decode_plan((directory / "plan").read_bytes())
        self._connection = postgres.connect_primary(directory)
        self._packs = [(directory / f"{os.getpid()}-{copy}.pack").open("ab") for copy in range(COPY_COUNT)]

    def process_exposures(self, exposures: range) -> int:
        detector_count = self._plan.graph.image_job_count // self._plan.exposure_count
        jobs = np.arange(exposures.start * detector_count, exposures.stop * detector_count)
        batch = build_image_batch(self._plan, *np.divmod(jobs, detector_count))
        columns = encode_outputs(self._plan, batch, calibrate_images(batch)).values()
        contents = b"".join(column.data for column in columns)
        for pack in self._packs:
            pack.write(contents)
            sync_file(pack)
        sizes = np.column_stack([get_sizes(column) for column in columns])
        digests = np.column_stack([hash_column(column) for column in columns])
        postgres.copy_rows(self._connection, compute_job_ids(batch), sizes, digests)
        return len(batch)


get_writer = functools.cache(ImageWriter)


def process_exposures(directory: Path, exposures: range) -> int:
    """Run one task, and return its job count."""
    return get_writer(directory).process_exposures(exposures)


def prepare_worker(directory: Path, _index: int) -> int:
    """Load the plan and connect, outside the timed interval. Return the process id."""
    get_writer(directory)
    time.sleep(0.1)  # Leaves the other tasks to other workers.
    return os.getpid()


@contextlib.contextmanager
def open_parsl(worker_count: int, directory: Path) -> Iterator[MapFunction]:
    import parsl  # Here, so that each peer's workers import only their own framework.
    from parsl.providers import LocalProvider

    # Parsl starts its interchange and its workers by script name.
    os.environ["PATH"] = f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"
    executor = parsl.HighThroughputExecutor(
        address=LOOPBACK_HOST,
        encrypted=False,
        max_workers_per_node=worker_count,
        cores_per_worker=1 / worker_count,
        prefetch_capacity=PARSL_PREFETCH_PER_WORKER * worker_count,
        provider=LocalProvider(init_blocks=1, max_blocks=1),
    )
    config = parsl.Config(
        [executor],
        run_dir=str(directory / "parsl"),
        strategy="none",
        usage_tracking=0,
        initialize_logging=False,
    )

    def map_tasks(function: Callable[..., int], arguments: Sequence[object]) -> list[int]:
        # The tasks are independent, so they bypass the dependency tracking of an app.
        futures = [executor.submit(function, {}, argument) for argument in arguments]
        return [future.result() for future in futures]

    with parsl.load(config):
        yield map_tasks


@contextlib.contextmanager
def open_dask(worker_count: int, directory: Path) -> Iterator[MapFunction]:
    """The scheduler has its own process, so that it does not share the client's interpreter lock."""
    from distributed import Client

    with contextlib.ExitStack() as stack:

        def start_process(role: str, *arguments: str) -> None:
            command = [sys.executable, "-m", f"distributed.cli.dask_{role}", *arguments]
            # The HTTP server for health checks listens on this address even without a dashboard.
            command += [
                "--no-dashboard",
                "--dashboard-address",
                f"{LOOPBACK_HOST}:0",
                "--host",
                LOOPBACK_HOST,
            ]
            environment = DASK_ENVIRONMENT | os.environ | {"DASK_TEMPORARY_DIRECTORY": str(directory)}
            stack.callback(stack.enter_context(subprocess.Popen(command, env=environment)).kill)

        address = stack.enter_context(reserve_address())
        start_process("scheduler", "--port", address.rpartition(":")[2])
        for _ in range(worker_count):
            start_process("worker", address, "--nthreads=1", "--no-nanny", "--memory-limit=0")
        client = stack.enter_context(Client(address, timeout=START_TIMEOUT_S))
        client.wait_for_workers(worker_count, START_TIMEOUT_S)
        yield lambda function, arguments: client.gather(client.map(function, arguments, pure=False))
