"""Loopback ports that stay reserved while a node restarts."""

import contextlib
import random
import socket
from collections.abc import Iterator

from skyledger.system.errors import SkyledgerError

LOOPBACK_HOST = "127.0.0.1"
# Below the ephemeral ranges of Linux and macOS, so no outgoing connection takes a stopped node's port.
PORT_RANGE = range(12000, 32000)
MAX_ATTEMPTS = 1000


@contextlib.contextmanager
def reserve_address() -> Iterator[str]:
    """Yield a free TCP "host:port" that no other testbed takes until the context exits.

    The lock is the UDP port of the same number: it is exclusive across processes and users, leaves the
    TCP port free for the node, and is released by the kernel if this process is killed.
    """
    for port in random.SystemRandom().sample(PORT_RANGE, MAX_ATTEMPTS):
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
