"""Times small cone searches against `skyledger release serve`, with every site up and with one down.

Each reader sends its next request as soon as it has a reply, for a position in a uniformly random leaf.
Each case starts a new server, so its cache starts empty. A site goes down by SIGSTOP, so it refuses no
connection and only a timeout detects it. Every reply is compared with a brute-force search of the export.
"""

import argparse
import asyncio
import contextlib
import json
import re
import tempfile
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import NamedTuple

import aiohttp
import numpy as np
import psutil
import pyarrow.parquet as pq
import uvloop

from benchmarks.campaigns import open_ready_testbed, wait_for_status
from benchmarks.harness import REPOSITORY
from skyledger.config.scenario import load_scenario
from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.pipeline.synthetic.sky import compute_vectors
from skyledger.plan.builder import build_plan
from skyledger.plan.healpix import compute_positions
from skyledger.plan.plan import Plan
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from skyledger.testbed.nodes import Effect, LocalNode

FAILURE_DELAY_S = 5.0


class Reply(NamedTuple):
    ra: float
    dec: float
    latency_s: float
    body: bytes


def draw_positions(plan: Plan, count: int) -> Iterator[tuple[float, float]]:
    generator = np.random.default_rng()
    patches = generator.choice(plan.patches, count)
    ra, dec = compute_positions(patches, plan.patch_order, *generator.random((2, count)))
    return zip(ra.tolist(), dec.tolist(), strict=True)


async def run_readers(url: str, plan: Plan, options: argparse.Namespace) -> list[Reply]:
    replies, positions = [], draw_positions(plan, options.cones)

    async def run_reader() -> None:
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            for ra, dec in positions:
                started_at = time.monotonic()
                async with session.get(f"{url}RA={ra}&DEC={dec}&SR={options.arcseconds / 3600}") as response:
                    body = await response.read()
                replies.append(Reply(ra, dec, time.monotonic() - started_at, body))

    await asyncio.gather(*(run_reader() for _ in range(options.readers)))
    return replies


def check_replies(replies: list[Reply], release_directory: Path, radius: float) -> None:
    """Uses no HEALPix: a leaf is searched for every cone that meets the bounding box of its rows."""
    centers = compute_vectors([reply.ra for reply in replies], [reply.dec for reply in replies]).T
    chord = 2 * np.sin(np.radians(radius) / 2)
    expected_ids: list[list[int]] = [[] for _ in replies]
    for path in release_directory.glob("catalog/dataset/**/*.parquet"):
        table = pq.ParquetFile(path).read(["ra", "dec", "object_id"], use_threads=False)
        vectors, object_ids = compute_vectors(table["ra"], table["dec"]), table["object_id"].to_numpy()
        is_near = (centers >= vectors.min(axis=1) - chord) & (centers <= vectors.max(axis=1) + chord)
        for index in np.flatnonzero(is_near.all(axis=1)):
            is_inside = np.square(vectors - centers[index, :, None]).sum(axis=0) <= chord**2
            expected_ids[index] += object_ids[is_inside].tolist()
    for reply, expected in zip(replies, expected_ids, strict=True):
        found = list(map(int, re.findall(rb"<TR><TD>(\d+)<", reply.body)))
        if found != sorted(expected) or b"<TABLEDATA>" not in reply.body:
            raise RuntimeError(
                f"the cone at ra {reply.ra}, dec {reply.dec} has ids {found}; expected {expected}"
            )


@contextlib.asynccontextmanager
async def start_server(arguments: list[str]) -> AsyncIterator[tuple[str, list[psutil.Process]]]:
    command = [*SKYLEDGER_COMMAND, "release", "serve", "--json", "--port=0", *arguments]
    process = await asyncio.create_subprocess_exec(*command, stdout=asyncio.subprocess.PIPE)
    try:
        (release,) = json.loads(await process.stdout.readline())["releases"]
        yield release["cone_search_url"], psutil.Process(process.pid).children()
    finally:
        process.kill()
        await process.wait()


def read_peak_memory(process: psutil.Process) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())[0])


def sum_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


@contextlib.contextmanager
def pause_nodes(nodes: list[LocalNode], delay_s: float) -> Iterator[None]:
    loop = asyncio.get_running_loop()
    timers = [loop.call_later(delay_s, node.add_effect, Effect.PAUSED) for node in nodes]
    yield
    for node, timer in zip(nodes, timers, strict=True):
        timer.cancel()
        if Effect.PAUSED in node.effects:
            node.remove_effect(Effect.PAUSED)


async def measure_case(
    name: str, arguments: list[str], plan: Plan, options: argparse.Namespace, query: str = ""
) -> list[Reply]:
    started_at = time.monotonic()
    sizes = [f"--cache-mib={options.cache_mib}", f"--processes={options.processes}"]
    async with start_server([*arguments, *sizes]) as (url, processes):
        start_s, initial_cpu_s = time.monotonic() - started_at, sum_cpu_seconds(processes)
        replies = await run_readers(url + query, plan, options)
        cpu_s = sum_cpu_seconds(processes) - initial_cpu_s
        rss_bytes = max(map(read_peak_memory, processes))
    rate = len(replies) / (time.monotonic() - started_at - start_s)
    median, p99, maximum = np.percentile([reply.latency_s for reply in replies], [50, 99, 100])
    print(
        f"{name}: start {start_s:.1f} s, {rate:.0f} cones/s, "
        f"median {median:.2f} s, p99 {p99:.2f} s, max {maximum:.2f} s, "
        f"{1000 * cpu_s / len(replies):.1f} ms of CPU each, {rss_bytes / 1e6:.0f} MB per process at the peak",
        flush=True,
    )
    return replies


async def run_benchmark(options: argparse.Namespace, directory: Path) -> None:
    scenario = load_scenario(options.scenario)
    plan, own_site = build_plan(scenario.campaign), scenario.sites[0]
    async with open_ready_testbed(scenario, directory) as testbed:
        operator, release_directory = testbed.operators[own_site], testbed.paths.release
        await operator.submit_campaign(scenario.campaign, plan)
        await wait_for_status(operator, lambda status: status.state == "complete")
        await publish_release(operator)
        summary = await export_release(operator, release_directory)
        print(f"{summary.patch_job_count:,} leaves, {summary.catalog_row_count:,} rows")
        from_stores = [f"--cluster={testbed.paths.cluster_file}", f"--site={own_site}"]
        for name, arguments, down_nodes, delay_s in [
            ("export", [str(release_directory)], [], 0),
            ("stores", from_stores, [], 0),
            ("stores, another site down", from_stores, testbed.list_nodes(scenario.sites[1]), 0),
            ("stores, own site down", from_stores, testbed.list_nodes(own_site), 0),
            (
                "stores, own site fails under load",
                from_stores,
                testbed.list_nodes(own_site),
                FAILURE_DELAY_S,
            ),
        ]:
            with pause_nodes(down_nodes, delay_s):
                replies = await measure_case(name, arguments, plan, options)
            await asyncio.to_thread(check_replies, replies, release_directory, options.arcseconds / 3600)


def add_reader_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--readers", type=int, default=200, help="concurrent readers")
    add("--cones", type=int, default=30_000, help="requests in each case")
    add("--arcseconds", type=float, default=10, help="radius of the cones")
    add("--processes", type=int, default=4, help="the server's processes")
    add("--cache-mib", type=int, default=128, help="the server's cache; a whole decoded leaf takes 0.9 MiB")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenario", type=Path, default=REPOSITORY / "scenarios/cones.toml", help="scenario file")
    add_reader_options(parser)
    with tempfile.TemporaryDirectory(prefix="benchmark-") as directory:
        uvloop.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
