"""Runs a part of a node in a child process, which ends with its parent."""

import logging
import os
import socket
from collections.abc import Callable

from skyledger.system.errors import SkyledgerError
from skyledger.system.process import exit_with_parent

logger = logging.getLogger(__name__)


def fork_child(description: str, run_child: Callable[[socket.socket], None]) -> socket.socket:
    """Return a non-blocking message channel to the child.

    A fork needs no imports. The caller must have no thread, event loop or file lock yet.
    """
    channel, child_channel = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    if os.fork() == 0:
        try:
            exit_with_parent()
            channel.close()
            run_child(child_channel)
        except SkyledgerError:
            child_channel.recv(1)  # The parent reads the same files, and reports the error itself.
        except Exception:
            logger.exception("%s failed", description)
        finally:
            os._exit(0)
    child_channel.close()
    channel.setblocking(False)
    return channel
