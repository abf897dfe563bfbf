"""Measures the link emulator: throughput each way, control latency under load, and CPU use.

python benchmarks/link_emulator.py --mbit-s 1000 --stream-count 16
"""

import asyncio
import contextlib
import statistics
import tempfile
import time
from pathlib import Path

import typer
import uvloop

from skyledger.config.cluster import ClusterConfig, ProxyConfig, SiteConfig
from skyledger.deploy.processes import open_process_group
from skyledger.testbed.links import open_link
from skyledger.testbed.ports import reserve_address

CHUNK = bytes(1 << 20)


async def echo_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    with contextlib.suppress(ConnectionError, asyncio.CancelledError):
        while (data := await reader.read(len(CHUNK))) and not writer.is_closing():
            writer.write(data)
            await writer.drain()


async def send_bulk(writer: asyncio.StreamWriter) -> None:
    while True:
        writer.write(CHUNK)
        await writer.drain()
        await asyncio.sleep(0)


async def discard_bulk(reader: asyncio.StreamReader) -> None:
    while await reader.read(len(CHUNK)):
        pass


async def open_tunnel(proxy: str, target: str) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
    reader, writer = await asyncio.open_connection(*proxy.split(":"), limit=len(CHUNK))
    writer.write(f"CONNECT {target} HTTP/1.1\r\nFrom: a-store-0\r\n\r\n".encode())
    await reader.readuntil(b"\r\n\r\n")
    return reader, writer


async def measure_link(mbit_s: float, round_trip_ms: float, stream_count: int, duration_s: float) -> None:
    async with contextlib.AsyncExitStack() as stack:
        target = stack.enter_context(reserve_address())
        proxy = ProxyConfig(("a", "b"), stack.enter_context(reserve_address()))
        addresses = [stack.enter_context(reserve_address()) for _ in range(9)]
        sites = {
            "a": SiteConfig(tuple(addresses[:3]), tuple(addresses[3:5])),
            "b": SiteConfig(tuple(addresses[5:8]), (addresses[8], target)),
        }
        log_directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        group = await stack.enter_async_context(open_process_group(log_directory))
        link = await stack.enter_async_context(
            open_link(group, ClusterConfig(sites), proxy, round_trip_ms=round_trip_ms, mbit_s=mbit_s)
        )
        server = await asyncio.start_server(echo_stream, *target.split(":"), limit=len(CHUNK))
        stack.callback(server.close)
        control, *bulk = await asyncio.gather(
            *(open_tunnel(proxy.address, target) for _ in range(stream_count + 1))
        )
        loaded_at = time.monotonic()
        for reader, writer in bulk:
            stack.callback(asyncio.create_task(send_bulk(writer)).cancel)
            stack.callback(asyncio.create_task(discard_bulk(reader)).cancel)
        await asyncio.sleep(1)
        first_counts, started_at = await link.read_byte_counts(), time.monotonic()
        latencies_ms = []
        while (sent_at := time.monotonic()) < started_at + duration_s:
            control[1].write(bytes(100))
            await control[0].readexactly(100)
            latencies_ms.append((time.monotonic() - sent_at) * 1000)
        last_counts, ended_at = await link.read_byte_counts(), time.monotonic()
    for direction, count in last_counts.items():
        print(f"{direction}: {(count - first_counts[direction]) * 8e-6 / (ended_at - started_at):.1f} Mbit/s")
    print(
        f"control round trip: median {statistics.median(latencies_ms):.1f} ms, max {max(latencies_ms):.1f} ms"
    )
    core_count = link.process.cpu_s / (ended_at - loaded_at)
    print(f"emulator: {core_count:.2f} cores, {link.process.peak_rss_bytes / 1e6:.0f} MB")


def main(
    mbit_s: float = 1000, round_trip_ms: float = 150, stream_count: int = 16, duration_s: float = 8
) -> None:
    uvloop.run(measure_link(mbit_s, round_trip_ms, stream_count, duration_s))


if __name__ == "__main__":
    typer.run(main)
