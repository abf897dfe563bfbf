"""Replaces the many small packs of a block by their concatenations, when the block is sealed."""

import dataclasses
import hashlib
import itertools
from collections.abc import Mapping, Sequence

import numpy as np

from skyledger.formats.merge import NO_PACK, MergedRows
from skyledger.formats.rows_header import get_output_kinds
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import SealRequest

MAX_SMALL_PACK_BYTES = 256 << 10
MAX_MERGED_PACK_BYTES = 3 << 20
MIN_SMALL_PACK_COUNT = 32
MAX_JOBS_PER_SMALL_PACK = 5  # A block with fewer packs than that already has few files for its jobs.

PackLocations = Mapping[FileRef, tuple[FileRef, int]]  # By original pack: its replacement, and its offset.


def group_small_packs(packs: Sequence[FileRef], job_count: int) -> list[list[FileRef]]:
    """Return the packs to concatenate. Kinds stay apart, because their lifetimes differ (R8)."""
    small_packs = [pack for pack in packs if pack.size <= MAX_SMALL_PACK_BYTES]
    if len(small_packs) < max(MIN_SMALL_PACK_COUNT, job_count / MAX_JOBS_PER_SMALL_PACK):
        return []
    groups: dict[tuple[FileKind, int], list[FileRef]] = {}
    totals = dict.fromkeys(FileKind, 0)
    for pack in small_packs:
        groups.setdefault((pack.kind, totals[pack.kind] // MAX_MERGED_PACK_BYTES), []).append(pack)
        totals[pack.kind] += pack.size
    return [group for group in groups.values() if len(group) > 1]


def concatenate_packs(
    request: SealRequest, packs: Sequence[FileRef], buffers: Sequence[bytes]
) -> tuple[FileRef, bytes, PackLocations]:
    contents = b"".join(buffers)
    description = packs[0].kind, hashlib.sha256(contents).digest(), len(contents), request.ring_position
    merged_pack = FileRef(request.campaign, request.block, request.epoch, *description)
    offsets = itertools.accumulate((pack.size for pack in packs[:-1]), initial=0)
    locations = {pack: (merged_pack, offset) for pack, offset in zip(packs, offsets, strict=True)}
    return merged_pack, contents, locations


def relocate_outputs(request: SealRequest, rows: MergedRows, locations: PackLocations) -> MergedRows:
    targets = [locations.get(pack, (pack, 0)) for pack in rows.packs]
    indexes: dict[FileRef, int] = {}
    # NO_PACK selects the last item of these arrays.
    new_indexes = np.array(
        [*(indexes.setdefault(pack, len(indexes)) for pack, _ in targets), NO_PACK], np.int32
    )
    shifts = np.array([*(offset for _, offset in targets), 0], np.int64)
    kinds = get_output_kinds(request.pipeline, request.stage)
    return dataclasses.replace(
        rows,
        packs=list(indexes),
        pack_index={kind: new_indexes[values] for kind, values in rows.pack_index.items()},
        offsets={
            name: values + shifts[rows.pack_index[kinds[name]]] for name, values in rows.offsets.items()
        },
    )
