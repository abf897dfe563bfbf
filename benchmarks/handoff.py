"""Times a handoff between two sites, until every file is fsynced on two stores of the receiving site.

By default it starts the stores and a link emulator on this machine. With --cluster it uses running stores
and their real link: run `--step upload` at the sending site, then `--step transfer` at the receiving site
with the same file options. --mbit-s then only states the link's cap. The files stay on the stores, so
a repetition needs another --seed, or receiving stores restarted on empty directories.
"""

import argparse
import asyncio
import json
import time
from pathlib import Path

import uvloop
from store_cluster import SOURCE, TARGET, make_pack, open_client, start_stores

from skyledger.config.cluster import Role
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import process_items
from skyledger.testbed.links import Link

BATCH_BYTES = 16 << 20
FILES_PER_BLOCK = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=300)
    parser.add_argument("--file-bytes", type=int, default=20_000_000)
    parser.add_argument("--seed", type=int, default=0, help="determines the contents of the files")
    parser.add_argument("--mbit-s", type=float, default=1000)
    parser.add_argument("--round-trip-ms", type=float, default=150)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--reset-every-s", type=float)
    mode.add_argument("--cluster", type=Path, help=f"a cluster file with sites {SOURCE} and {TARGET}")
    parser.add_argument("--step", choices=["upload", "transfer"])
    arguments = parser.parse_args()
    if bool(arguments.cluster) != bool(arguments.step):
        parser.error("--cluster and --step require each other")
    return arguments


async def generate_files(arguments: argparse.Namespace, uploader: StoreClient | None = None) -> list[FileRef]:
    """Return the same files on every machine, and store them through `uploader` if it is given."""
    files: list[FileRef] = []
    file_bytes = arguments.file_bytes

    async def generate_batch(indexes: list[int]) -> None:
        packs = await asyncio.to_thread(
            list,
            (make_pack(index // FILES_PER_BLOCK, file_bytes, [arguments.seed, index]) for index in indexes),
        )
        if uploader:
            await uploader.put_files(packs)
        files.extend(file for file, _ in packs)

    batches = split_batches(range(arguments.file_count), BATCH_BYTES, lambda _: file_bytes)
    await process_items(generate_batch, batches, 2)
    return files


async def upload_files(arguments: argparse.Namespace, cluster_path: Path) -> list[FileRef]:
    async with open_client(cluster_path, SOURCE, Role.WORKER) as uploader:
        return await generate_files(arguments, uploader)


async def measure_handoff(
    arguments: argparse.Namespace, cluster_path: Path, files: list[FileRef], link: Link | None = None
) -> dict[str, float]:
    total_bytes = arguments.file_count * arguments.file_bytes
    async with open_client(cluster_path, TARGET, Role.REGISTRY) as client:
        started_at = time.monotonic()
        handoff = asyncio.create_task(client.ensure_replicas(files, FetchOptions((SOURCE,), Purpose.INPUT)))
        while link and (await asyncio.wait([handoff], timeout=arguments.reset_every_s))[1]:
            await link.reset_connections()
        if (results := set(await handoff)) != {Availability.HELD}:
            raise SystemExit(f"expected every file to be HELD, got {results}")
        duration_s = time.monotonic() - started_at
        for batch in split_batches(files, BATCH_BYTES, lambda file: file.size):
            await client.read_files(batch)  # Checks the digests.
    report = {"duration_s": duration_s, "share_of_cap": 8e-6 * total_bytes / duration_s / arguments.mbit_s}
    if link:
        report["extra_link_bytes_share"] = (await link.read_byte_counts())[
            f"{SOURCE}>{TARGET}"
        ] / total_bytes - 1
    return report


async def run_benchmark(arguments: argparse.Namespace) -> dict[str, float]:
    if arguments.step == "upload":
        return {"uploaded_file_count": len(await upload_files(arguments, arguments.cluster))}
    if arguments.step == "transfer":
        return await measure_handoff(arguments, arguments.cluster, await generate_files(arguments))
    async with start_stores([SOURCE, TARGET], arguments.round_trip_ms, arguments.mbit_s) as stores:
        files = await upload_files(arguments, stores.cluster_path)
        report = await measure_handoff(arguments, stores.cluster_path, files, stores.link)
    report["receiver_cpu_s"] = sum(process.cpu_s for process in stores.processes if TARGET in process.name)
    report["peak_store_rss_mb"] = max(process.peak_rss_bytes for process in stores.processes) / 1e6
    return report


if __name__ == "__main__":
    print(
        json.dumps(
            {name: round(value, 4) for name, value in uvloop.run(run_benchmark(parse_arguments())).items()}
        )
    )
