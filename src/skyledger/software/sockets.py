"""Finds the endpoints outside an attempt that it exchanges data with."""

import errno
import os
import socket
import struct
from collections import Counter
from collections.abc import Iterator
from typing import NamedTuple

from skyledger.software.kernel import Tracee
from skyledger.software.recent import RecentSet
from skyledger.software.records import MAX_FACT_COUNT
from skyledger.software.system_calls import SystemCall
from skyledger.system.procfs import read_proc_file

_MAX_ADDRESS_BYTES = 128
_MESSAGE_HEADER = struct.Struct("QI52x")  # `mmsghdr`, which starts with `msghdr`'s address and its length.
# Resolving a name, and choosing among its addresses, belong to the machine's identity.
_RESOLVER_PORTS = (0, 53)


class Endpoint(NamedTuple):
    name: str  # `network.HOST:PORT`, or the absolute path of a Unix socket.
    key: object  # Equal for a listener and for a connection to it.


class SocketMonitor:
    """A connection to the attempt's own listener is private, as in `multiprocessing`."""

    def __init__(self) -> None:
        self._bound_keys = RecentSet[object](MAX_FACT_COUNT)
        self._endpoints: dict[str, Endpoint] = {}  # Of bound sockets, by their links in /proc.
        self._datagram_links: set[str] = set()  # Bound to a fixed port, and not listening.
        self._accept_counts = Counter[Endpoint]()
        self._connect_counts = Counter[object]()

    def find_peers(
        self, tracee: Tracee, kind: SystemCall, arguments: tuple[int, ...], result: int
    ) -> Iterator[str]:
        """Yield the names of the outside endpoints that a finished call has addressed."""
        if kind.name in ("connect", "sendto", "sendmsg", "sendmmsg"):
            for endpoint in _read_endpoints(tracee, kind, arguments, result):
                if endpoint.key in self._bound_keys and _is_local(endpoint):
                    self._connect_counts[endpoint.key] += result in (0, -errno.EINPROGRESS)
                elif endpoint.key not in _RESOLVER_PORTS:
                    yield endpoint.name
        elif result >= 0:
            self._note_server_call(tracee, kind, arguments)

    def take_listeners(self, ends_job: bool) -> list[str]:
        """Return the names of the attempt's endpoints that another process may have sent data to."""
        counts = self._accept_counts.items()
        names = [endpoint.name for endpoint, count in counts if count > self._connect_counts[endpoint.key]]
        names += [self._endpoints[link].name for link in self._datagram_links]
        if ends_job:
            self._accept_counts.clear()
            self._connect_counts.clear()
            self._datagram_links.clear()
        return names

    def _note_server_call(self, tracee: Tracee, kind: SystemCall, arguments: tuple[int, ...]) -> None:
        link = os.readlink(tracee.get_descriptor_path(arguments[0]))
        if kind.name == "bind":
            for endpoint in _read_endpoints(tracee, kind, arguments, 0):
                if endpoint.key != 0:  # The kernel has chosen a port, which `listen` looks up.
                    self._add_endpoint(link, endpoint)
                    if isinstance(endpoint.key, int):
                        self._datagram_links.add(link)
        elif kind.name == "listen":
            self._datagram_links.discard(link)
            if link not in self._endpoints and (port := _find_listening_port(tracee.pid, link)):
                self._add_endpoint(link, Endpoint(f"network.0.0.0.0:{port}", port))
        else:
            self._accept_counts[self._endpoints.get(link, Endpoint("network.listener", None))] += 1

    def _add_endpoint(self, link: str, endpoint: Endpoint) -> None:
        self._endpoints[link] = endpoint
        self._bound_keys.add(endpoint.key)


def _read_endpoints(
    tracee: Tracee, kind: SystemCall, arguments: tuple[int, ...], result: int
) -> Iterator[Endpoint]:
    address, byte_count = arguments[kind.extra_index : kind.extra_index + 2]
    buffers = [(address, byte_count)]
    if kind.name in ("sendmsg", "sendmmsg"):
        message_count = max(result, 1) if kind.name == "sendmmsg" else 1
        size = _MESSAGE_HEADER.size
        headers = tracee.read_memory(address, size * message_count).ljust(size * message_count, b"\0")
        buffers = list(_MESSAGE_HEADER.iter_unpack(headers))
    for address, byte_count in buffers:
        if address and (byte_count := min(byte_count & 0xFFFFFFFF, _MAX_ADDRESS_BYTES)):
            data = tracee.read_memory(address, byte_count)
            if endpoint := _decode_address(tracee, data):
                yield endpoint


def _decode_address(tracee: Tracee, data: bytes) -> Endpoint | None:
    family = int.from_bytes(data[:2], "little")
    if family in (socket.AF_UNSPEC, socket.AF_NETLINK):
        return None
    if family in (socket.AF_INET, socket.AF_INET6):
        data, port = data.ljust(24, b"\0"), int.from_bytes(data[2:4])
        host = socket.inet_ntop(family, data[4:8] if family == socket.AF_INET else data[8:24])
        return Endpoint(f"network.{host.removeprefix('::ffff:')}:{port}", port)
    if family != socket.AF_UNIX:
        name = f"network.family-{family}:0"
    elif path := os.fsdecode(data[2:].partition(b"\0")[0]):
        name = tracee.qualify_path(path)
    else:
        abstract_name = os.fsdecode(data[2:].replace(b"\0", b""))
        name = f"network.@{abstract_name}:0"
    return Endpoint(name, name)


def _is_local(endpoint: Endpoint) -> bool:
    """Only an address of this machine can be bound."""
    if not isinstance(endpoint.key, int):
        return True
    host = endpoint.name.removeprefix("network.").rpartition(":")[0]
    try:
        with socket.socket(socket.AF_INET6 if ":" in host else socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.bind((host, 0))
    except OSError:
        return False
    return True


def _find_listening_port(pid: int, link: str) -> int | None:
    inode = link.removeprefix("socket:[").removesuffix("]").encode()
    for table in ("tcp", "tcp6"):
        for fields in map(bytes.split, read_proc_file(f"/proc/{pid}/net/{table}").splitlines()[1:]):
            if fields[9] == inode:
                return int(fields[1].rpartition(b":")[2], 16)
    return None
