"""Overload faults: while a flag file exists, one resource of a site serves less than the campaign's load.

`python -m tests.history.overload FLAG_DIRECTORY MODULE ... node ROLE ...` runs a node that obeys the files.
"""

import asyncio
import contextlib
import fcntl
import logging
import runpy
import sys
import time
from pathlib import Path
from typing import NamedTuple

from skyledger.blobs.filesystem import SharedBlobStore
from skyledger.config.cluster import Role
from skyledger.net.dispatch import Dispatcher
from tests.history.mark import Phase, mark_fault

STORAGE = "storage"
# By resource: the least and the most time for one request, or for one file on a shared filesystem.
SERVICE_TIMES_S = {Role.STORE: (0.05, 0.2), Role.REGISTRY: (0.02, 0.05), STORAGE: (0.05, 0.3)}

logger = logging.getLogger(__name__)


class OverloadFault(NamedTuple):
    site: str
    resource: str
    service_time_s: float
    at_s: float
    duration_s: float


def get_flag_directory(history_directory: Path) -> Path:
    return history_directory.with_name("overload")


async def inject_overload(history_directory: Path, fault: OverloadFault) -> None:
    """The checker sees a fault of no node, which justifies neither a revocation nor a loss (R15)."""
    await asyncio.sleep(fault.at_s)
    flag_path = get_flag_directory(history_directory) / f"{fault.site}-{fault.resource}"
    flag_path.parent.mkdir(exist_ok=True)
    mark_fault(history_directory, flag_path.name, Phase.BEGIN, f"overload_{fault.resource}", fault.site)
    flag_path.write_text(str(fault.service_time_s))
    logger.info("overload started: %s", fault)
    mark_fault(history_directory, flag_path.name, Phase.ACTIVE)
    await asyncio.sleep(fault.duration_s)
    mark_fault(history_directory, flag_path.name, Phase.END)
    flag_path.unlink()


def install_delays(flag_directory: Path, role: str) -> None:
    start_call, put_blob = Dispatcher.start_call, SharedBlobStore.put_blob

    def block_thread(site: str, resource: str) -> None:
        with contextlib.suppress(FileNotFoundError), (flag_directory / f"{site}-{resource}").open() as flag:
            if resource == STORAGE:  # All of the site's processes share one queue.
                fcntl.flock(flag, fcntl.LOCK_EX)
            time.sleep(float(flag.read() or 0))

    def start_slow_call(dispatcher: Dispatcher, *arguments: object) -> object:
        call = start_call(dispatcher, *arguments)
        asyncio.get_running_loop().call_soon(block_thread, dispatcher._site, role)
        return call

    def put_slow_blob(blobs: SharedBlobStore, key: str, *arguments: object) -> None:
        block_thread(key.split("/")[1], STORAGE)
        put_blob(blobs, key, *arguments)

    Dispatcher.start_call, SharedBlobStore.put_blob = start_slow_call, put_slow_blob


if __name__ == "__main__":
    install_delays(Path(sys.argv.pop(1)), sys.argv[sys.argv.index("node") + 1])
    runpy.run_module(sys.argv.pop(1), run_name="__main__", alter_sys=True)
