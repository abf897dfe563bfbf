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
from skyledger.testbed.cluster import Testbed
from skyledger.testbed.nodes import Effect

POSITION_BATCH_SIZE = 4096


class Reply(NamedTuple):
    ra: float
    dec: float
    latency_s: float
    body: bytes


def iterate_positions(plan: Plan) -> Iterator[tuple[float, float]]:
    generator = np.random.default_rng()
    while True:
        patches = generator.choice(plan.patches, POSITION_BATCH_SIZE)
        ra, dec = compute_positions(patches, plan.patch_order, *generator.random((2, len(patches))))
        yield from zip(ra.tolist(), dec.tolist(), strict=True)


async def run_readers(url: str, plan: Plan, options: argparse.Namespace) -> list[Reply]:
    replies, positions, deadline = [], iterate_positions(plan), time.monotonic() + options.seconds

    async def run_reader() -> None:
        async with aiohttp.ClientSession(raise_for_status=True) as session:
            while (started_at := time.monotonic()) < deadline:
                ra, dec = next(positions)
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
    for path in release_directory.glob("catalog/**/*.parquet"):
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


def sum_cpu_seconds(processes: list[psutil.Process]) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


@contextlib.contextmanager
def pause_site(testbed: Testbed, site: str | None) -> Iterator[None]:
    nodes = testbed.list_nodes(site) if site else []
    for node in nodes:
        node.add_effect(Effect.PAUSED)
    yield
    for node in nodes:
        node.remove_effect(Effect.PAUSED)


async def measure_case(
    name: str, arguments: list[str], plan: Plan, options: argparse.Namespace
) -> list[Reply]:
    started_at = time.monotonic()
    sizes = [f"--cache-mib={options.cache_mib}", f"--processes={options.processes}"]
    async with start_server([*arguments, *sizes]) as (url, processes):
        start_s, initial_cpu_s = time.monotonic() - started_at, sum_cpu_seconds(processes)
        replies = await run_readers(url, plan, options)
        cpu_s = sum_cpu_seconds(processes) - initial_cpu_s
        rss_bytes = max(process.memory_info().rss for process in processes)
    median, p99, maximum = np.percentile([reply.latency_s for reply in replies], [50, 99, 100])
    print(
        f"{name}: start {start_s:.1f} s, {len(replies) / options.seconds:.0f} cones/s, "
        f"median {median:.2f} s, p99 {p99:.2f} s, max {maximum:.2f} s, "
        f"{1000 * cpu_s / len(replies):.1f} ms of CPU each, {rss_bytes / 1e6:.0f} MB per process",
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
        for name, arguments, down_site in [
            ("export", [str(release_directory)], None),
            ("stores", from_stores, None),
            ("stores, another site down", from_stores, scenario.sites[1]),
            ("stores, own site down", from_stores, own_site),
        ]:
            with pause_site(testbed, down_site):
                replies = await measure_case(name, arguments, plan, options)
            await asyncio.to_thread(check_replies, replies, release_directory, options.arcseconds / 3600)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument
    add("--scenario", type=Path, default=REPOSITORY / "scenarios/cones.toml", help="scenario file")
    add("--readers", type=int, default=200, help="concurrent readers")
    add("--seconds", type=float, default=60, help="duration of each case")
    add("--arcseconds", type=float, default=10, help="radius of the cones")
    add("--processes", type=int, default=4, help="the server's processes")
    add("--cache-mib", type=int, default=128, help="the server's cache; a decoded leaf takes 0.9 MiB")
    with tempfile.TemporaryDirectory(prefix="benchmark-") as directory:
        uvloop.run(run_benchmark(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
