"""Measures RPC throughput between two processes on loopback: `python benchmarks/transport.py`."""

import asyncio
import contextlib
import multiprocessing
import statistics
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from multiprocessing.synchronize import Event
from pathlib import Path

import uvloop

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.certificates import create_certificates
from skyledger.net.rpc import Identity, Method, Network
from skyledger.net.transport import open_network
from skyledger.system.process import tune_process
from skyledger.testbed.ports import reserve_address

SITE, SERVER = "lyra", "lyra-store-0"
EXCHANGE = Method("benchmark.exchange", tuple[bytes, int], bytes, (Role.WORKER,))
RUN_COUNT = 3
RUN_DURATION_S = 1.0
MIB = 1 << 20


async def serve_requests(cluster: ClusterConfig, directory: Path, ready: Event) -> None:
    payload = memoryview(b"x" * 4 * MIB)

    async def exchange_bytes(_caller: Identity, request: tuple[bytes, int]) -> memoryview:
        return payload[: request[1]]

    async with open_network(cluster, directory, Identity(SITE, Role.STORE), SERVER) as network:
        network.register_handler(EXCHANGE, exchange_bytes)
        ready.set()
        await asyncio.Event().wait()


def run_server(cluster: ClusterConfig, directory: Path, ready: Event) -> None:
    uvloop.run(serve_requests(cluster, directory, ready))


async def measure_call_rate(network: Network, request: tuple[bytes, int], window_size: int) -> float:
    started_at = time.perf_counter()

    async def repeat_calls() -> int:
        call_count = 0
        while time.perf_counter() - started_at < RUN_DURATION_S:
            await network.call(SERVER, EXCHANGE, request, timeout_s=60)
            call_count += 1
        return call_count

    call_counts = await asyncio.gather(*(repeat_calls() for _ in range(window_size)))
    return sum(call_counts) / (time.perf_counter() - started_at)


async def report_case(network: Network, label: str, sizes: tuple[int, int], window_size: int) -> None:
    """`sizes` are the payload bytes of the request and of the reply."""
    scale, unit = (max(sizes) / 1e6, "MB/s") if max(sizes) >= MIB else (1, "requests/s")
    request = (b"x" * sizes[0], sizes[1])
    rates = [scale * await measure_call_rate(network, request, window_size) for _ in range(RUN_COUNT)]
    print(f"{label:58}{statistics.median(rates):8,.0f} {unit} ({min(rates):,.0f} to {max(rates):,.0f})")


@contextlib.contextmanager
def contend_for_gil() -> Iterator[None]:
    stopped = threading.Event()

    def run_bytecode() -> None:
        while not stopped.is_set():
            pass

    thread = threading.Thread(target=run_bytecode)
    thread.start()
    try:
        yield
    finally:
        stopped.set()
        thread.join()


async def run_cases(cluster: ClusterConfig, directory: Path) -> None:
    async with open_network(cluster, directory, Identity(SITE, Role.WORKER), f"{SITE}-worker") as network:
        for window_size in (1, 64):
            await report_case(network, f"256 B, {window_size} in flight", (256, 16), window_size)
        for size in (MIB, 4 * MIB):
            await report_case(network, f"{size // MIB} MiB upload", (size, 16), 4)
            await report_case(network, f"{size // MIB} MiB download", (16, size), 4)
        with contend_for_gil():
            for interval_ms in (5, 1, 0.2):
                sys.setswitchinterval(interval_ms / 1000)
                conditions = f"GIL contention, switch interval {interval_ms} ms"
                await report_case(network, f"4 MiB upload, {conditions}", (4 * MIB, 16), 4)
                await report_case(network, f"4 MiB download, {conditions}", (16, 4 * MIB), 4)


def main() -> None:
    tune_process()
    with tempfile.TemporaryDirectory() as path, reserve_address() as address:
        cluster, directory = ClusterConfig({SITE: SiteConfig(registry=(), stores=(address,))}), Path(path)
        create_certificates(cluster, directory)
        ready = multiprocessing.Event()
        multiprocessing.Process(target=run_server, args=(cluster, directory, ready), daemon=True).start()
        ready.wait(timeout=30)
        uvloop.run(run_cases(cluster, directory))


if __name__ == "__main__":
    main()
