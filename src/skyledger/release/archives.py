"""Reads one output of all jobs of a block, with no work in Python for each job besides its hash.

An *archive* is those outputs, concatenated in job order. The manifest's `NAME_size` column divides it.
"""

import asyncio
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from skyledger.formats.columns import build_binary_array, convert_to_arrow, get_value_buffers
from skyledger.formats.digests import hash_ranges
from skyledger.formats.manifest import Manifest, OutputColumns
from skyledger.plan.arrays import IntArray
from skyledger.protocol.files import FileRef
from skyledger.release.accepted import BATCH_BYTES
from skyledger.release.collection.model import CollectionSettings
from skyledger.specs.stages import Stage
from skyledger.store.client import StoreClient
from skyledger.system.disk import Buffer
from skyledger.system.errors import SkyledgerError


class ArchivePart(NamedTuple):
    """The outputs of consecutive jobs."""

    name: str
    path: str
    offset: int  # In the archive.
    jobs: IntArray
    packs: list[FileRef]
    columns: OutputColumns  # Of the whole block.

    @property
    def offsets(self) -> IntArray:
        """The boundaries of the jobs' outputs within this part."""
        return np.append(0, self.columns.size[self.jobs].cumsum())

    def check_digests(self, contents: Buffer) -> None:
        offsets = self.offsets
        if len(contents) != offsets[-1]:
            raise SkyledgerError(f"{self.path} ends before byte {self.offset + offsets[-1]}")
        is_wrong = hash_ranges(memoryview(contents), offsets) != self.columns.sha256[self.jobs]
        if is_wrong.any():
            job = self.jobs[is_wrong.argmax()]
            raise SkyledgerError(
                f"job {job} in {self.path} was read with a SHA-256 other than "
                f"{self.columns.sha256[job].tobytes().hex()}"
            )


def split_archives(manifest: Manifest, stage: Stage, settings: CollectionSettings) -> Iterator[ArchivePart]:
    """Yield the parts of each of the block's archives in order. Empty outputs alone make no archive."""
    if not (paths := settings.list_archive_paths(stage, manifest.header.block)):
        return
    locations = manifest.read_locations(list(paths))
    jobs = np.flatnonzero(~locations.is_excluded)
    for name, columns in locations.outputs.items():
        starts = columns.size.cumsum() - columns.size
        if columns.size.any():
            for part in np.split(jobs, np.flatnonzero(np.diff(starts[jobs] // BATCH_BYTES)) + 1):
                yield ArchivePart(name, paths[name], int(starts[part[0]]), part, locations.packs, columns)


async def read_archive_part(stores: StoreClient, part: ArchivePart, holders: Sequence[str]) -> Buffer:
    """Read adjacent outputs of a pack as one range, restore the job order, and check the digests."""
    columns = part.columns
    jobs = part.jobs[columns.size[part.jobs] > 0]
    order = np.lexsort((columns.offset[jobs], columns.pack_index[jobs]))
    packs, starts, sizes = (
        array[jobs[order]] for array in (columns.pack_index, columns.offset, columns.size)
    )
    is_first = np.ones(len(jobs), np.bool_)
    is_first[1:] = (packs[1:] != packs[:-1]) | (starts[1:] != starts[:-1] + sizes[:-1])
    offsets = np.append(0, sizes.cumsum())
    range_sizes = np.diff(offsets[np.append(is_first, True)])
    files = map(part.packs.__getitem__, packs[is_first].tolist())
    ranges = list(zip(files, starts[is_first].tolist(), range_sizes.tolist(), strict=True))
    buffers = await stores.read_ranges(ranges, holders)

    def assemble_part() -> Buffer:
        values = build_binary_array(b"".join(buffers), offsets).take(convert_to_arrow(order.argsort()))
        contents = get_value_buffers(values)[0]
        part.check_digests(contents)
        return contents

    return await asyncio.to_thread(assemble_part)
