"""Times a handoff between two sites, until every file is fsynced on two stores of the receiving site.

By default it starts the stores and a link emulator on this machine. With --cluster it uses running stores
and their real link; --mbit-s then only states that link's cap, and the files stay on the stores.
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
from skyledger.protocol.storage import Availability, Purpose, Sourcing
from skyledger.store.concurrency import process_items, split_batches
from skyledger.testbed.links import Link

BATCH_BYTES = 16 << 20
FILES_PER_BLOCK = 10


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--file-count", type=int, default=300)
    parser.add_argument("--file-bytes", type=int, default=20_000_000)
    parser.add_argument("--mbit-s", type=float, default=1000)
    parser.add_argument("--round-trip-ms", type=float, default=150)
    mode = parser.add_mutually_exclusive_group()
    mode.add_argument("--reset-every-s", type=float)
    mode.add_argument("--cluster", type=Path, help=f"a cluster file with sites {SOURCE} and {TARGET}")
    return parser.parse_args()


async def upload_files(cluster_path: Path, file_count: int, file_bytes: int) -> list[FileRef]:
    files: list[FileRef] = []
    async with open_client(cluster_path, SOURCE, Role.WORKER) as worker:

        async def upload_batch(indexes: list[int]) -> None:
            packs = await asyncio.to_thread(
                list, (make_pack(index // FILES_PER_BLOCK, file_bytes) for index in indexes)
            )
            await worker.put_files(packs)
            files.extend(file for file, _ in packs)

        await process_items(
            upload_batch, split_batches(range(file_count), BATCH_BYTES, lambda _: file_bytes), 2
        )
    return files


async def measure_handoff(
    arguments: argparse.Namespace, cluster_path: Path, link: Link | None
) -> dict[str, float]:
    files = await upload_files(cluster_path, arguments.file_count, arguments.file_bytes)
    total_bytes = arguments.file_count * arguments.file_bytes
    async with open_client(cluster_path, TARGET, Role.REGISTRY) as client:
        started_at = time.monotonic()
        handoff = asyncio.create_task(client.hold_files(files, Sourcing((SOURCE,), Purpose.INPUT)))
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
    if arguments.cluster:
        return await measure_handoff(arguments, arguments.cluster, None)
    async with start_stores([SOURCE, TARGET], arguments.round_trip_ms, arguments.mbit_s) as stores:
        report = await measure_handoff(arguments, stores.cluster_path, stores.link)
    report["receiver_cpu_s"] = sum(process.cpu_s for process in stores.processes if TARGET in process.name)
    report["peak_store_rss_mb"] = max(process.peak_rss_bytes for process in stores.processes) / 1e6
    return report


if __name__ == "__main__":
    print(
        json.dumps(
            {name: round(value, 4) for name, value in uvloop.run(run_benchmark(parse_arguments())).items()}
        )
    )
