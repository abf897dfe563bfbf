"""Times one client's writes, reads and checks against the three stores of one site, with two copies."""

import json
import time
from collections.abc import Awaitable

import uvloop
from store_cluster import SOURCE, make_pack, open_client, start_stores

from skyledger.config.cluster import Role
from skyledger.protocol.storage import FetchOptions, Purpose
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import process_items

SMALL_FILE_COUNT, SMALL_FILE_BYTES = 6000, 20_000
LARGE_FILE_COUNT, LARGE_FILE_BYTES = 50, 20_000_000
LOCAL = FetchOptions((), Purpose.REPAIR)


async def measure_rate(count: float, operation: Awaitable[object]) -> int:
    started_at = time.monotonic()
    await operation
    return round(count / (time.monotonic() - started_at))


async def measure_operations(worker: StoreClient, registry: StoreClient) -> dict[str, int]:
    small = [[make_pack(index % 600, SMALL_FILE_BYTES)] for index in range(SMALL_FILE_COUNT)]
    large = [[make_pack(0, LARGE_FILE_BYTES)] for _ in range(LARGE_FILE_COUNT)]
    large_mb = LARGE_FILE_COUNT * LARGE_FILE_BYTES / 1e6
    files = [file for [(file, _)] in small]
    ranges = [(file, offset, 256) for file in files[:1000] for offset in range(0, 19_000, 380)]
    whole_files = [[(file, 0, file.size)] for [(file, _)] in large]
    return {
        "put_small_files_per_s": await measure_rate(len(small), process_items(worker.put_files, small, 64)),
        "put_mb_per_s": await measure_rate(large_mb, process_items(worker.put_files, large, 4)),
        "read_mb_per_s": await measure_rate(large_mb, process_items(worker.read_ranges, whole_files, 4)),
        "read_ranges_per_s": await measure_rate(len(ranges), worker.read_ranges(ranges)),
        "held_files_per_s": await measure_rate(len(files), registry.ensure_replicas(files, LOCAL)),
        "held_calls_per_s": await measure_rate(
            len(files), process_items(lambda file: registry.ensure_replicas([file], LOCAL), files, 256)
        ),
    }


async def run_benchmark() -> dict[str, int]:
    async with (
        start_stores([SOURCE]) as stores,
        open_client(stores.cluster_path, SOURCE, Role.WORKER) as worker,
        open_client(stores.cluster_path, SOURCE, Role.REGISTRY) as registry,
    ):
        return await measure_operations(worker, registry)


if __name__ == "__main__":
    print(json.dumps(uvloop.run(run_benchmark())))
