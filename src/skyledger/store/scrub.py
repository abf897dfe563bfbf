"""Rereads every file at a limited rate, so that damage is found while other copies are intact."""

import asyncio
import logging
from collections.abc import Iterator
from random import Random

from skyledger.protocol.store import FileRanges
from skyledger.store.concurrency import split_batches
from skyledger.store.inventory import Inventory
from skyledger.system.disk_monitor import DiskMonitor
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

PASS_INTERVAL_S = 10.0
BYTES_PER_S = 16 << 20
BATCH_BYTES = 4 << 20
FILE_OVERHEAD_BYTES = 64 << 10  # Limits small files to 256 per second.


async def run_scrub(inventory: Inventory, monitor: DiskMonitor, random: Random) -> None:
    while True:
        await asyncio.sleep(PASS_INTERVAL_S)
        for batch in split_batches(_iterate_extents(inventory, random), BATCH_BYTES, _get_cost):
            while monitor.failure:  # Otherwise every file would be recorded as unreadable.
                await asyncio.sleep(PASS_INTERVAL_S)
            try:
                await inventory.read_ranges(batch)  # Quarantines the files that fail their checksums.
            except (OSError, SkyledgerError) as error:
                logger.warning("cannot scrub: %s", error)
            await asyncio.sleep(sum(map(_get_cost, batch)) / BYTES_PER_S)


def _iterate_extents(inventory: Inventory, random: Random) -> Iterator[FileRanges]:
    blocks = inventory.list_blocks()
    random.shuffle(blocks)  # A store that restarts during each pass still covers every block.
    for block in blocks:
        for file in inventory.list_files(block):
            for offset in range(0, file.size or 1, BATCH_BYTES):
                yield FileRanges(file, [offset], [min(BATCH_BYTES, file.size - offset)])


def _get_cost(extent: FileRanges) -> int:
    return extent.sizes[0] + FILE_OVERHEAD_BYTES
