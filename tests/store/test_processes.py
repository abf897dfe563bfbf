"""Store processes with TLS and the real disk."""

import asyncio
import resource

import pytest

from benchmarks.store_cluster import SOURCE, open_client, start_stores
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.storage import Availability
from skyledger.store.layout import format_path
from tests.store.harness import LOCAL, MEGABYTE, make_file


def limit_file_size(processes, size) -> None:
    for process in processes:
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))


async def run_disk_faults() -> None:
    items = [make_file(1000), make_file(9 * MEGABYTE)]
    files = [file for file, _ in items]
    async with start_stores([SOURCE]) as stores:
        async with open_client(stores.cluster_path, SOURCE, Role.WORKER) as worker:
            limit_file_size(stores.processes, 0)
            with pytest.raises(RpcError) as caught:
                await worker.put_files(items)
            assert caught.value.code == ErrorCode.UNAVAILABLE
            limit_file_size(stores.processes, resource.RLIM_INFINITY)
            await worker.put_files(items)

        for process in stores.processes:
            await process.kill()
        patterns = [f"data/*/{format_path(file)}" for file in files]
        for pattern in patterns:
            next(stores.cluster_path.parent.glob(pattern)).write_bytes(b"truncated")
        for process in stores.processes:
            process.start()

        async with open_client(stores.cluster_path, SOURCE, Role.REGISTRY) as registry:
            assert await registry.ensure_replicas(files, LOCAL) == [Availability.HELD] * 2
            assert await registry.read_files(files) == [contents for _, contents in items]
        for pattern, (_, contents) in zip(patterns, items, strict=True):
            assert (
                sum(path.read_bytes().endswith(contents) for path in stores.cluster_path.parent.glob(pattern))
                >= 2
            )


@pytest.mark.slow
@pytest.mark.skipif(not hasattr(resource, "prlimit"), reason="needs prlimit(2)")
def test_stores_recover_from_full_disks_restarts_and_truncated_files():
    asyncio.run(run_disk_faults())
