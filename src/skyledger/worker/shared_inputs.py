"""Holds the outputs of survey stages. Every job of a reader has them, so a worker fetches them once."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable

import numpy as np

from skyledger.protocol.files import FileRef
from skyledger.worker.fetching import RangeReader
from skyledger.worker.metering import FetchMeter
from skyledger.worker.spooling import SpoolWriter
from skyledger.worker.staging import LocatedSource

MAX_MEMORY_VALUE_BYTES = 64 << 20  # A larger output is a file under TMPDIR.

_Key = tuple[int, tuple[str, ...]]  # A block, and the names of its outputs.


class SharedInputs:
    def __init__(self, read_ranges: RangeReader, meter: FetchMeter) -> None:
        self._read_ranges = read_ranges
        self._meter = meter
        self._sources: dict[_Key, tuple[FileRef | None, LocatedSource]] = {}  # With the manifest.
        self._locks = defaultdict[_Key, asyncio.Lock](asyncio.Lock)

    async def fetch_source(
        self, key: _Key, manifest: FileRef | None, locate: Callable[[], Awaitable[LocatedSource]]
    ) -> LocatedSource:
        """Return the result of `locate` with its `columns`. Raises `UnreadableInputError` or `OSError`."""
        async with self._locks[key]:
            # After a restore of the ledger from a backup, a block can be accepted with another manifest.
            if key not in self._sources or self._sources[key][0] != manifest:
                source = await locate()
                for name, output in source.locations.outputs.items():
                    fetcher = source.create_fetcher(name, self._read_ranges, self._meter)
                    is_small = output.size.item(0) <= MAX_MEMORY_VALUE_BYTES
                    writer = await asyncio.to_thread(
                        SpoolWriter, fetcher, is_in_memory=is_small, stays_mapped=is_small
                    )
                    await writer.fetch_images(np.ones(1, np.bool_))
                    source.columns[name] = writer.column
                self._sources[key] = manifest, source
            return self._sources[key][1]
