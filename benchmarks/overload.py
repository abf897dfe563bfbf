"""T17: accepted jobs/s against the offered load, which rises above one component's capacity and falls again.

One-slot workers at one site offer `workers / job duration` jobs/s. Needs eight cores.
The phase `site-off-xSECONDS` cuts the site's power. `servers-off-xSECONDS` leaves its workers running.
"""

import argparse
import asyncio
import contextlib
import ctypes
import multiprocessing
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psutil
import tomlkit

from benchmarks.campaigns import open_ready_testbed
from benchmarks.emulated_fleet import run_front_ends
from benchmarks.harness import REPOSITORY
from benchmarks.overload_storage import SITE, limit_filesystem, limit_s3
from skyledger.config.cluster import Role, load_cluster
from skyledger.config.scenario import load_scenario
from skyledger.net.rpc import RpcError
from skyledger.plan.builder import build_plan
from skyledger.system.process import raise_descriptor_limit
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.nodes import Effect

DEFAULT_PHASES = ["0.5x60", "0.8x60", "1x60", "1.5x60", "3x300", "0.5x30", "0.5x60"]
POWER_CUTS = {"servers-off-": (Role.REGISTRY, Role.STORE), "site-off-": tuple(Role)}
IN_MOVED_TO = 0x80


def build_scenario(options: argparse.Namespace, directory: Path) -> dict[str, Any]:
    stages, shared = "benchmarks.overload_stages", {"shares_module_state": True}
    return {
        "name": "overload",
        "exposures": {"synthetic": {"count": options.exposures, "ra": [10, 25], "dec": [-30, -20]}},
        "sky": {"patch_order": 8, "shard_order": 7},  # Small shards, so that acceptance is continuous.
        "shares": {SITE: 1, "westhaven": 0, "northmoor": 0},
        "pipeline": {
            "image": {"function": f"{stages}:calibrate_image", "outputs": ["image", "mask"], **shared},
            "patch": {
                "function": f"{stages}:stack_images",
                "inputs": ["image"],
                "outputs": ["coadd"],
                **shared,
            },
            "parameters": {
                "duration_path": str(directory / "duration"),
                "output_bytes": options.output_bytes,
            },
        },
        "testbed": {
            "workers": {SITE: options.workers, "westhaven": 0, "northmoor": 0},
            "workers_per_process": -(-options.workers // 3),
            "timeout_s": 7200,
        },
    }


def pin_role(testbed: Testbed, role: Role) -> None:
    """Give all of the site's nodes of `role` one core, and every other process the remaining cores."""
    first_core, *other_cores = sorted(os.sched_getaffinity(0))
    for node in testbed.nodes:
        process = psutil.Process(node.process.pid)
        cores = [first_core] if (node.site, node.role) == (SITE, role) else other_cores
        for member in (process, *process.children(recursive=True)):
            for thread in member.threads():
                os.sched_setaffinity(thread.id, cores)


@contextlib.contextmanager
def run_busy_loops(count: int) -> Iterator[None]:
    """Compete for the core that `pin_role` assigns."""
    with contextlib.ExitStack() as stack:
        for _ in range(count):
            command = [sys.executable, "-c", "while True: pass"]
            competitor = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(competitor.kill)
            os.sched_setaffinity(competitor.pid, [min(os.sched_getaffinity(0))])
        yield


@contextlib.contextmanager
def limit_stores(_scenario: dict[str, Any], _directory: Path) -> Iterator[Callable[[Testbed], None]]:
    yield lambda testbed: pin_role(testbed, Role.STORE)


@contextlib.contextmanager
def limit_leader(scenario: dict[str, Any], _directory: Path) -> Iterator[Callable[[Testbed], None]]:
    """The site's registry nodes share one core with a busy loop. Empty outputs need no packs."""
    scenario["pipeline"]["parameters"]["output_bytes"] = 0
    yield lambda testbed: pin_role(testbed, Role.REGISTRY)


@contextlib.contextmanager
def emulate_fleet(scenario: dict[str, Any], directory: Path) -> Iterator[Callable[[Testbed], None]]:
    """The leader runs at full speed, and emulated workers behind 24 front ends replace the real ones."""
    worker_count = scenario["testbed"]["workers"][SITE]
    scenario["testbed"]["workers"][SITE] = scenario["testbed"]["workers_per_process"] = 1
    scenario["pipeline"]["parameters"]["output_bytes"] = 0
    names = [f"front-end-{index}" for index in range(24)]

    def start_front_ends(testbed: Testbed) -> None:
        for index in range(4):
            arguments = (
                testbed.paths.cluster_file,
                SITE,
                names[index::4],
                worker_count // len(names),
                str(directory / "duration"),
            )
            multiprocessing.get_context("spawn").Process(
                target=run_front_ends, args=arguments, daemon=True
            ).start()

    yield start_front_ends


# Each may change the scenario or start a server, and yields a function that limits the started testbed.
BOTTLENECKS = {
    "stores": limit_stores,
    "leader": limit_leader,
    "fleet": emulate_fleet,
    "filesystem": limit_filesystem,
    "s3": limit_s3,
}


class WriteCounter:
    """Counts the files that the site's stores commit, with inotify, so that it works with any build."""

    def __init__(self, testbed: Testbed, storage_log_path: Path) -> None:
        self._storage_log_path = storage_log_path  # A site storage bottleneck lists its writes there.
        self._names: list[bytes] = []
        self._copy_count = load_cluster(testbed.paths.cluster_file).get_pack_copies(SITE)
        libc = ctypes.CDLL(None)
        self._descriptor = libc.inotify_init()
        for node in testbed.list_nodes(SITE, Role.STORE):
            libc.inotify_add_watch(self._descriptor, bytes(node.data_directory / "files"), IN_MOVED_TO)
        asyncio.get_running_loop().add_reader(self._descriptor, self._read_events)

    def _read_events(self) -> None:
        self._names += re.findall(rb"overload\+[^\0]+", os.read(self._descriptor, 1 << 20))

    def compute_writes_per_copy(self) -> float:
        has_log = self._storage_log_path.exists()
        names = self._storage_log_path.read_bytes().split() if has_log else self._names
        return len(names) / max(len(set(names)) * self._copy_count, 1)


def count_elections(testbed: Testbed) -> int:
    logs = (path.read_text() for path in testbed.paths.logs.glob("*registry*"))
    return sum(len(re.findall(r"\d leads term", log)) for log in logs)


def list_registry_cpu_seconds(testbed: Testbed) -> list[float]:
    processes = (psutil.Process(node.process.pid) for node in testbed.list_nodes(SITE, Role.REGISTRY))
    return [sum(process.cpu_times()[:2]) for process in processes]


def set_mean_duration(directory: Path, duration_s: float) -> None:
    (directory / "duration.new").write_text(str(duration_s))
    (directory / "duration.new").rename(directory / "duration")


async def cut_power(testbed: Testbed, roles: tuple[Role, ...], duration_s: float) -> None:
    nodes = [node for node in testbed.list_nodes(SITE) if node.role in roles]
    for node in nodes:
        node.add_effect(Effect.DOWN)
    for node in nodes:
        await node.process.kill()
        node.delete_runtime_directory()
    await asyncio.sleep(duration_s)
    for node in nodes:
        node.remove_effect(Effect.DOWN)


async def measure_slowest_status(testbed: Testbed, duration_s: float) -> float:
    deadline, slowest_s = time.monotonic() + duration_s, 0.0
    while (sent_at := time.monotonic()) < deadline:
        with contextlib.suppress(RpcError):
            await testbed.operators[SITE].get_status()
        slowest_s = max(slowest_s, time.monotonic() - sent_at)
        await asyncio.sleep(min(1.0, deadline - time.monotonic()))
    return slowest_s


async def measure_phases(testbed: Testbed, options: argparse.Namespace, directory: Path) -> None:
    operator, writes = testbed.operators[SITE], WriteCounter(testbed, directory / "writes")
    started_at, election_count = time.monotonic(), count_elections(testbed)
    previous = await operator.get_status()
    print(
        "time_s offered/s done/s accepted/s unaccepted elections writes/copy",
        "status_s workers leader_cores steal_% problems",
        flush=True,
    )
    for phase in options.phases:
        name, seconds = phase.split("x")
        if name in POWER_CUTS:
            await cut_power(testbed, POWER_CUTS[name], float(seconds))
            previous.time = time.time()
            continue
        load, duration_s = float(name), float(seconds)
        set_mean_duration(directory, options.workers / (load * options.capacity))
        initial_cpu_s = list_registry_cpu_seconds(testbed)
        psutil.cpu_times_percent()  # The next call covers the time since this one.
        status_s = await measure_slowest_status(testbed, duration_s)
        status = await operator.get_status(timeout_s=120)
        elapsed_s = status.time - previous.time
        leader_cpu_s = max(map(float.__sub__, list_registry_cpu_seconds(testbed), initial_cpu_s))
        print(
            f"{time.monotonic() - started_at:6.0f} {load * options.capacity:9.0f}",
            f"{(status.done_job_count - previous.done_job_count) / elapsed_s:6.1f}",
            f"{(status.accepted_job_count - previous.accepted_job_count) / elapsed_s:10.1f}",
            f"{status.done_job_count - status.accepted_job_count:10}",
            f"{count_elections(testbed) - election_count:9} {writes.compute_writes_per_copy():11.3f}",
            f"{status_s:8.2f} {status.sites[SITE].worker_count:7} {leader_cpu_s / elapsed_s:12.3f}",
            f"{psutil.cpu_times_percent().steal:7.0f}",
            *(problem[:80] for problem in status.problems[:2]),
            flush=True,
        )
        previous = status


async def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    scenario, path = build_scenario(options, directory), directory / "scenario.toml"
    with BOTTLENECKS[options.bottleneck](scenario, directory) as limit_testbed:
        path.write_text(tomlkit.dumps(scenario))
        async with open_ready_testbed(load_scenario(path), directory / "output") as testbed:
            limit_testbed(testbed)
            set_mean_duration(directory, options.workers / options.capacity)
            campaign = testbed.scenario.campaign
            await testbed.operators[SITE].submit_campaign(campaign, build_plan(campaign))
            with run_busy_loops(options.busy_loops + (options.bottleneck == "leader")):
                await measure_phases(testbed, options, directory)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--bottleneck", choices=BOTTLENECKS, default="stores", help="the component to saturate")
    add("--capacity", type=float, default=200.0, help="jobs/s that the bottleneck can serve")
    add("--phases", nargs="+", default=DEFAULT_PHASES, help="each is LOADxSECONDS, in units of --capacity")
    add("--workers", type=int, default=1000, help="one-slot workers")
    add("--busy-loops", type=int, default=0, help="processes that compete for the bottleneck's core")
    add("--exposures", type=int, default=1500, help="each is 189 image jobs")
    add("--output-bytes", type=int, default=300, help="size of each image job's second output")
    add("--directory", type=Path, default=tempfile.gettempdir(), help="parent of the temporary data")
    options = parser.parse_args()
    raise_descriptor_limit()
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [os.environ.get("PYTHONPATH"), str(REPOSITORY)]))
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the context managers clean up.
    with tempfile.TemporaryDirectory(prefix="benchmark-", dir=options.directory) as directory:
        asyncio.run(run_benchmark(options, Path(directory).resolve()))


if __name__ == "__main__":
    main()
