"""A CONNECT proxy that drops or throttles the traffic between the nodes of one test cluster."""

import asyncio
import contextlib
import re

from skyledger.config.hosts import split_address

SEGMENT_BYTES = 1024


class FaultyProxy:
    def __init__(self, cluster):
        self._address = cluster.proxies[0].address
        self._nodes = {node.address: node for node in cluster.nodes.values()}
        self._writers = []
        self._tasks = []
        self.cut_directions = set()  # (source site, target site)
        self.bytes_per_s = None
        self.connections = []  # (dialer name, target name) of each open connection
        self.dial_count = 0
        self.traffic = bytearray()

    def cut_link(self, site, peer):
        self.cut_directions |= {(site, peer), (peer, site)}

    def reset_connections(self):
        while self._writers:
            self._writers.pop().transport.abort()

    @contextlib.asynccontextmanager
    async def serve_connections(self):
        server = await asyncio.start_server(self._accept_connection, *split_address(self._address))
        yield
        server.close()
        self.reset_connections()
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _accept_connection(self, reader, writer):
        self._writers.append(writer)
        self._tasks.append(asyncio.create_task(self._serve_connection(reader, writer)))

    async def _serve_connection(self, reader, writer):
        with contextlib.closing(writer):
            preamble = (await reader.readuntil(b"\r\n\r\n")).decode()
            match = re.fullmatch(r"CONNECT (\S+) HTTP/1\.1\r\nHost: \1\r\nFrom: (\S+)\r\n\r\n", preamble)
            target, dialer = self._nodes[match[1]], match[2]
            direction = (dialer.split("-")[0], target.site)
            self.dial_count += 1
            if self.cut_directions & {direction, direction[::-1]}:
                await reader.read()  # Like a lost SYN that is never retransmitted.
                return
            try:
                target_reader, target_writer = await asyncio.open_connection(target.host, target.port)
            except ConnectionError:
                writer.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")
                return
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            self.connections.append((dialer, target.name))
            await asyncio.gather(
                self._forward_bytes(reader, target_writer, direction),
                self._forward_bytes(target_reader, writer, direction[::-1]),
                return_exceptions=True,
            )
            self.connections.remove((dialer, target.name))

    async def _forward_bytes(self, reader, writer, direction):
        """A flow that loses bytes never recovers, like TCP with an unbounded retransmission back-off."""
        has_lost_bytes = False
        with contextlib.closing(writer):
            while data := await reader.read(SEGMENT_BYTES if self.bytes_per_s else 1 << 20):
                has_lost_bytes |= direction in self.cut_directions
                if has_lost_bytes:
                    continue
                self.traffic += data
                writer.write(data)
                await writer.drain()
                if self.bytes_per_s:
                    await asyncio.sleep(len(data) / self.bytes_per_s)
