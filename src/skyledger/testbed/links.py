"""Starts and controls the emulator process behind one proxy of a cluster file."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

import msgspec

from skyledger.config.cluster import ClusterConfig, ProxyConfig
from skyledger.config.hosts import split_address
from skyledger.deploy.processes import PYTHON_MODULE_COMMAND, Process, ProcessGroup
from skyledger.system.errors import SkyledgerError
from skyledger.testbed.emulator.messages import Command, Conditions, LinkSpec


class Link:
    def __init__(
        self,
        sites: tuple[str, str],
        process: Process,
        reader: asyncio.StreamReader,
        writer: asyncio.StreamWriter,
    ) -> None:
        self.sites = sites
        self.is_local = sites[0] == sites[1]
        self.process = process
        self.byte_counts: dict[str, int] = {}  # By "source>target", as of the last command.
        self._reader = reader
        self._writer = writer
        self._lock = asyncio.Lock()
        self._pending_reply_count = 0
        self._active_conditions: list[Conditions] = []

    async def add_conditions(self, conditions: Conditions) -> None:
        """Apply `conditions` on top of those that are already active."""
        self._active_conditions.append(conditions)
        await self._send_conditions()

    async def remove_conditions(self, conditions: Conditions) -> None:
        self._active_conditions.remove(conditions)
        await self._send_conditions()

    async def reset_connections(self) -> None:
        await self.send_message(Command(resets_connections=True))

    async def read_byte_counts(self) -> dict[str, int]:
        await self.send_message(Command())
        return self.byte_counts

    async def send_message(self, message: LinkSpec | Command) -> None:
        """Return once the emulator has applied `message`."""
        async with self._lock:
            try:
                await self._writer.drain()
                self._writer.write(msgspec.json.encode(message) + b"\n")
                self._pending_reply_count += 1
                while self._pending_reply_count:  # A cancelled call leaves its reply unread.
                    line = await self._reader.readuntil()
                    self._pending_reply_count -= 1
                    self.byte_counts = msgspec.json.decode(line, type=dict[str, int])
            except (OSError, asyncio.IncompleteReadError) as error:
                raise SkyledgerError(f"{self.process.name} exited; see {self.process.log_path}") from error

    async def _send_conditions(self) -> None:
        active = self._active_conditions
        combined = Conditions(
            cut_sources=tuple(site for conditions in active for site in conditions.cut_sources),
            isolated_nodes=tuple(node for conditions in active for node in conditions.isolated_nodes),
            limit_mbit_s=min(filter(None, (conditions.limit_mbit_s for conditions in active)), default=None),
        )
        await self.send_message(Command(conditions=combined))


@contextlib.asynccontextmanager
async def open_link(
    group: ProcessGroup, cluster: ClusterConfig, proxy: ProxyConfig, *, round_trip_ms: float, mbit_s: float
) -> AsyncIterator[Link]:
    """Yield a link whose emulator listens on loopback at the port of `proxy.address`."""
    nodes = {
        node.address: (node.site, node.name) for node in cluster.nodes.values() if node.site in proxy.sites
    }
    _, port = split_address(proxy.address)
    command = (*PYTHON_MODULE_COMMAND, "skyledger.testbed.emulator")
    process = group.add_process("-".join(("link", *proxy.sites)), command)
    parent_socket, child_socket = socket.socketpair()
    with child_socket:
        process.start(stdin=child_socket.fileno())
    reader, writer = await asyncio.open_unix_connection(sock=parent_socket)
    with contextlib.closing(writer):
        link = Link(proxy.sites, process, reader, writer)
        await link.send_message(LinkSpec(proxy.sites, port, nodes, round_trip_ms, mbit_s))
        try:
            yield link
        finally:
            await process.kill()
