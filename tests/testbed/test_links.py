"""The link emulator, as a real process between loopback sockets."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from pathlib import Path

import pytest
import uvloop

from skyledger.config.cluster import ClusterConfig, ProxyConfig, SiteConfig
from skyledger.deploy.processes import open_process_group
from skyledger.testbed.emulator.messages import Conditions
from skyledger.testbed.links import Link, open_link
from skyledger.testbed.ports import reserve_address

OK_RESPONSE = b"HTTP/1.1 200 OK\r\n\r\n"
FULL_CUT = Conditions(cut_sources=("east", "west"))
SILENCE_S = 0.3


@dataclass
class Stream:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter


class LinkFixture:
    """A link from site east to a server at site west."""

    link: Link

    def __init__(self, stack: contextlib.AsyncExitStack) -> None:
        self._stack = stack
        self._accepted: asyncio.Queue[Stream] = asyncio.Queue()
        self.proxy = ProxyConfig(("east", "west"), *self.reserve_addresses(1))
        self.cluster = ClusterConfig(
            {
                site: SiteConfig(self.reserve_addresses(3), self.reserve_addresses(2))
                for site in self.proxy.sites
            }
        )
        self.server_address, self.stopped_node_address = self.cluster.sites["west"].stores

    def reserve_addresses(self, count: int) -> tuple[str, ...]:
        return tuple(self._stack.enter_context(reserve_address()) for _ in range(count))

    def accept_stream(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._stack.callback(writer.transport.abort)
        self._accepted.put_nowait(Stream(reader, writer))

    async def send_request(self, request: bytes) -> Stream:
        stream = Stream(*await asyncio.open_connection(*self.proxy.address.split(":")))
        self._stack.callback(stream.writer.transport.abort)
        stream.writer.write(request)
        return stream

    async def send_preamble(self, address: str, dialer: str = "east-store-0") -> Stream:
        return await self.send_request(
            f"CONNECT {address} HTTP/1.1\r\nHost: {address}\r\nFrom: {dialer}\r\n\r\n".encode()
        )

    async def open_tunnel(self, dialer: str = "east-store-0") -> tuple[Stream, Stream]:
        east = await self.send_preamble(self.server_address, dialer)
        assert await east.reader.readexactly(len(OK_RESPONSE)) == OK_RESPONSE
        return east, await self._accepted.get()


@contextlib.asynccontextmanager
async def open_fixture(
    directory: Path, round_trip_ms: float = 10, mbit_s: float = 1000
) -> AsyncIterator[LinkFixture]:
    async with asyncio.timeout(60), contextlib.AsyncExitStack() as stack:
        fixture = LinkFixture(stack)
        server = await asyncio.start_server(fixture.accept_stream, *fixture.server_address.split(":"))
        stack.callback(server.close)
        group = await stack.enter_async_context(open_process_group(directory))
        fixture.link = await stack.enter_async_context(
            open_link(group, fixture.cluster, fixture.proxy, round_trip_ms=round_trip_ms, mbit_s=mbit_s)
        )
        yield fixture
    assert fixture.link.process.log_path.read_text() == ""


async def assert_silent(stream: Stream) -> None:
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(stream.reader.read(1), SILENCE_S)


async def assert_delivered(source: Stream, target: Stream, data: bytes = b"ping") -> None:
    source.writer.write(data)
    assert await target.reader.readexactly(len(data)) == data


def test_handshake_and_exchange_each_take_a_round_trip(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path, round_trip_ms=200) as fixture:
            started_at = time.monotonic()
            east, west = await fixture.open_tunnel()
            connected_at = time.monotonic()
            await assert_delivered(east, west, b"request")
            await assert_delivered(west, east, b"reply")
            assert connected_at - started_at >= 0.195
            assert time.monotonic() - connected_at >= 0.2
            assert await fixture.link.read_byte_counts() == {
                "east>west": 7,
                "west>east": len(OK_RESPONSE) + 5,
            }

    uvloop.run(run_test())


@pytest.mark.slow
def test_connections_share_the_cap_and_a_small_message_overtakes_them(tmp_path):
    async def measure_transfer(east: Stream, west: Stream, size: int) -> float:
        started_at = time.monotonic()
        await assert_delivered(east, west, random.randbytes(size))
        return time.monotonic() - started_at

    async def run_test():
        async with open_fixture(tmp_path, mbit_s=80) as fixture:
            await fixture.link.add_conditions(Conditions(limit_mbit_s=4))
            control, *bulk = [await fixture.open_tunnel() for _ in range(5)]
            transfers = asyncio.gather(*(measure_transfer(*tunnel, 375_000) for tunnel in bulk))
            await asyncio.sleep(0.1)
            control_s = await measure_transfer(*control, 100)
            bulk_s = min(await transfers)
            assert bulk_s > 2.5  # All four need 3 s together; the first in a FIFO queue would need 0.75 s.
            assert control_s < bulk_s / 4

    uvloop.run(run_test())


def test_cut_blocks_data_closes_and_new_connections_until_it_ends(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path) as fixture:
            east, west = await fixture.open_tunnel()
            idle_east, idle_west = await fixture.open_tunnel()
            await fixture.link.add_conditions(FULL_CUT)
            data = random.randbytes(3_000_000)
            east.writer.write(data)
            east.writer.write_eof()
            idle_west.writer.close()
            new_tunnel = asyncio.create_task(fixture.open_tunnel())
            await asyncio.gather(assert_silent(west), assert_silent(idle_east))
            assert not new_tunnel.done()

            await fixture.link.remove_conditions(FULL_CUT)
            assert await west.reader.read() == data
            assert await idle_east.reader.read() == b""
            await assert_delivered(*await new_tunnel)

    uvloop.run(run_test())


def test_one_way_cut_outlasts_an_overlapping_cut(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path) as fixture:
            east, west = await fixture.open_tunnel()
            await fixture.link.add_conditions(FULL_CUT)
            await fixture.link.add_conditions(Conditions(cut_sources=("east",)))
            await fixture.link.remove_conditions(FULL_CUT)
            east.writer.write(b"blocked")
            await assert_delivered(west, east)
            await assert_silent(west)

    uvloop.run(run_test())


def test_isolating_a_node_leaves_the_others_connected(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path) as fixture:
            isolated_tunnel = await fixture.open_tunnel("east-worker-1")
            await fixture.link.add_conditions(Conditions(isolated_nodes=("east-worker-1",)))
            for stream in isolated_tunnel:
                stream.writer.write(b"blocked")
            await assert_delivered(*await fixture.open_tunnel("east-worker-10"))
            await asyncio.gather(*map(assert_silent, isolated_tunnel))

    uvloop.run(run_test())


def test_reset_reaches_both_ends_and_allows_reconnection(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path) as fixture:
            tunnel = await fixture.open_tunnel()
            await fixture.link.reset_connections()
            for stream in tunnel:
                with pytest.raises(ConnectionResetError):
                    await stream.reader.read()
            await assert_delivered(*await fixture.open_tunnel())

    uvloop.run(run_test())


def test_slow_receiver_applies_back_pressure(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path, mbit_s=4000) as fixture:
            east, west = await fixture.open_tunnel()
            size = 96 << 20
            east.writer.write(bytes(size))
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(east.writer.drain(), 1.5)
            assert (await fixture.link.read_byte_counts())["east>west"] < size / 2
            assert await west.reader.readexactly(size // 2) == bytes(size // 2)

    uvloop.run(run_test())


def test_invalid_requests_are_refused_and_the_proxy_keeps_serving(tmp_path):
    async def run_test():
        async with open_fixture(tmp_path) as fixture:
            for stream, expected_status in (
                (await fixture.send_preamble(*fixture.reserve_addresses(1)), b"403"),
                (await fixture.send_preamble(fixture.server_address, "south-store-0"), b"403"),
                (await fixture.send_preamble(fixture.stopped_node_address), b"502"),
                (await fixture.send_request(b"GET / HTTP/1.1\r\n\r\n"), b"400"),
                (await fixture.send_request(b"x" * 5000), b"400"),
            ):
                assert (await stream.reader.read()).split()[1] == expected_status
            await assert_delivered(*await fixture.open_tunnel())

    uvloop.run(run_test())
