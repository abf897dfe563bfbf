"""Loopback ports that stay reserved while a node restarts."""

import contextlib
import random
import socket
from collections.abc import Iterator
from pathlib import Path

from skyledger.system.errors import SkyledgerError

LOOPBACK_HOST = "127.0.0.1"
PORT_RANGE = range(12000, 32000)  # Below the default ephemeral range.
EPHEMERAL_RANGE_PATH = Path("/proc/sys/net/ipv4/ip_local_port_range")
MAX_ATTEMPTS = 1000


def list_candidate_ports() -> list[int]:
    """Avoid the ephemeral range if possible: an outgoing connection could take a stopped node's port."""
    try:
        first_port, last_port = map(int, EPHEMERAL_RANGE_PATH.read_text().split())
    except OSError:
        return list(PORT_RANGE)
    ports = [port for port in PORT_RANGE if not first_port <= port <= last_port]
    return ports if len(ports) >= MAX_ATTEMPTS else list(PORT_RANGE)


@contextlib.contextmanager
def reserve_address() -> Iterator[str]:
    """Yield a free TCP "host:port" that no other testbed takes until the context exits.

    The lock is the UDP port of the same number: it is exclusive across processes and users, leaves the
    TCP port free for the node, and is released by the kernel if this process is killed.
    """
    for port in random.SystemRandom().sample(list_candidate_ports(), MAX_ATTEMPTS):
        with socket.socket(type=socket.SOCK_DGRAM) as lock:
            try:
                lock.bind((LOOPBACK_HOST, port))
                with socket.socket() as probe:
                    probe.bind((LOOPBACK_HOST, port))
            except OSError:
                continue
            yield f"{LOOPBACK_HOST}:{port}"
            return
    raise SkyledgerError(f"no free port on {LOOPBACK_HOST} from {PORT_RANGE[0]} to {PORT_RANGE[-1]}")
