"""Reads parts of a stored manifest. Stores check each range against its checksum, but not the SHA-256."""

import asyncio
import mmap
from collections.abc import Sequence

from skyledger.formats.manifest import Manifest
from skyledger.formats.row_groups import get_footer_size
from skyledger.protocol.files import FileRef
from skyledger.store.client import StoreClient

FIRST_READ_BYTES = 256 << 10  # The whole of most patch manifests.
FOOTER_READ_BYTES = 32 << 10  # Of a larger manifest. Enough for about 300 packs and inputs.


class SparseCopy:
    """A stored file of which only the loaded ranges are valid. The others are untouched virtual memory."""

    def __init__(self, stores: StoreClient, file: FileRef, sites: Sequence[str] = ()) -> None:
        self._contents = memoryview(mmap.mmap(-1, file.size))
        self._stores = stores
        self._file = file
        self._sites = sites
        self._suffix_offset = file.size

    async def open_manifest(self) -> Manifest:
        """Load the footer. The result can read only what `load_ranges` has loaded by then."""
        is_small = self._file.size <= FIRST_READ_BYTES
        await self._load_suffix(FIRST_READ_BYTES if is_small else min(FIRST_READ_BYTES, FOOTER_READ_BYTES))
        await self._load_suffix(get_footer_size(self._contents))
        return await asyncio.to_thread(Manifest, self._contents)

    async def load_ranges(self, ranges: Sequence[tuple[int, int]]) -> None:
        """Load each (offset, size)."""
        missing = [(self._file, offset, size) for offset, size in ranges if offset < self._suffix_offset]
        buffers = await self._stores.read_ranges(missing, self._sites)
        for (_, offset, size), data in zip(missing, buffers, strict=True):
            self._contents[offset : offset + size] = data

    async def _load_suffix(self, size: int) -> None:
        offset = max(self._file.size - size, 0)
        await self.load_ranges([(offset, self._suffix_offset - offset)])
        self._suffix_offset = min(offset, self._suffix_offset)
