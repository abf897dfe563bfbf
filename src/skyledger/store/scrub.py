"""Rereads every file at a limited rate, so that damage is found while other copies are intact."""

import asyncio
import logging
from collections.abc import Iterable
from contextlib import suppress
from random import Random

from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FileRanges
from skyledger.store.concurrency import split_batches
from skyledger.store.inventory import Inventory
from skyledger.system.disk_monitor import MonitorGroup
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

PASS_INTERVAL_S = 10.0
SITE_PASS_INTERVAL_S = 600.0  # Site storage has its own scrub, and may charge for requests.
# A store with a few gigabytes would otherwise reread them every few minutes, for 1 to 2% of a core.
MAX_SHORT_PASS_S = 5.0
PAUSE_RATIO = 10  # The pause after a pass, for each second of it beyond MAX_SHORT_PASS_S.
MAX_PAUSED_PERIOD_S = 3600.0  # Of a pass and that pause together. A longer pass has none.
BATCH_BLOCKS = 16
VERIFIED_FILES_PER_STEP = 256
BYTES_PER_S = 16 << 20
BATCH_BYTES = 4 << 20
FILE_OVERHEAD_BYTES = 64 << 10  # Limits small files to 256 per second.


async def verify_files(inventory: Inventory, monitors: MonitorGroup) -> None:
    """Reread what the store found at its start, without a rate limit: an audit reads only headers."""
    while files := inventory.unverified_files[-VERIFIED_FILES_PER_STEP:]:
        for batch in _split_files(files):
            while not await _read_batch(inventory, monitors, batch):
                await asyncio.sleep(PASS_INTERVAL_S)
        del inventory.unverified_files[-len(files) :]


async def run_scrub(inventory: Inventory, monitors: MonitorGroup, random: Random) -> None:
    pass_s = 0.0
    while True:
        min_pause_s = SITE_PASS_INTERVAL_S if inventory.is_site_wide else PASS_INTERVAL_S
        pause_s = min(PAUSE_RATIO * (pass_s - MAX_SHORT_PASS_S), MAX_PAUSED_PERIOD_S - pass_s)
        await asyncio.sleep(max(pause_s, min_pause_s))
        pass_s = 0.0
        with suppress(OSError):  # A listing failed.
            blocks = await inventory.list_blocks()
            random.shuffle(blocks)  # A store that restarts during each pass still covers every block.
            for group in split_batches(blocks, BATCH_BLOCKS):
                files = []
                for block in group:
                    with suppress(OSError):  # The cleaner reports it.
                        files += await inventory.list_files(block)
                if inventory.is_site_wide:  # Workers write there without a store (R16.3).
                    inventory.schedule_deletions(files)
                    inventory.schedule_sweeps(group)
                for batch in _split_files(files):
                    await _read_batch(inventory, monitors, batch)
                    await asyncio.sleep(batch_s := sum(map(_get_cost, batch)) / BYTES_PER_S)
                    pass_s += batch_s


def _split_files(files: list[FileRef]) -> Iterable[list[FileRanges]]:
    extents = (
        FileRanges(file, [offset], [min(BATCH_BYTES, file.size - offset)])
        for file in files
        for offset in range(0, file.size or 1, BATCH_BYTES)
    )
    return split_batches(extents, BATCH_BYTES, _get_cost)


async def _read_batch(inventory: Inventory, monitors: MonitorGroup, batch: list[FileRanges]) -> bool:
    """Return False after an error that says nothing about the files."""
    while monitors.failure:  # Otherwise every file would be recorded as unreadable.
        await asyncio.sleep(PASS_INTERVAL_S)
    try:
        await inventory.read_ranges(batch)  # Quarantines the files that fail their checksums.
    except (OSError, SkyledgerError) as error:
        logger.warning("cannot scrub: %s", error)
        return False
    return True


def _get_cost(extent: FileRanges) -> int:
    return extent.sizes[0] + FILE_OVERHEAD_BYTES
