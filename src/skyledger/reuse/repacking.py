"""Copies reused results' unpublished outputs into new packs, if the successor reads other ones (R17.5).

An output's kind of pack depends on whether a stage reads it, and decides whether it leaves its site.
"""

import asyncio
import hashlib
from typing import NamedTuple

import numpy as np

from skyledger.formats.columns import get_value_buffers
from skyledger.formats.digests import hash_ranges
from skyledger.formats.manifest import OutputLocations
from skyledger.formats.rows_header import get_output_kinds, get_record_dtype
from skyledger.plan.matching import JobPairs
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.reuse import MatchRequest
from skyledger.reuse import values
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Stage
from skyledger.store.client import StoreClient
from skyledger.system.disk import Buffer


class RepackedBatch(NamedTuple):
    pairs: JobPairs
    packs: list[FileRef]
    records: bytes  # They have only the sizes of the values in `packs`.


class Repacker:
    """One for each `MatchRequest`."""

    def __init__(
        self, stores: StoreClient, request: MatchRequest, pipeline: PipelineSpec, stage: Stage
    ) -> None:
        self._stores = stores
        self._request = request
        self._dtype = get_record_dtype(pipeline, stage)
        self._batch_count = 0
        self.kinds = get_output_kinds(pipeline, stage)
        self.names = [name for name, kind in self.kinds.items() if kind != FileKind.PUBLISHED]

    @property
    def is_exhausted(self) -> bool:
        """Whether the remaining jobs need a further request."""
        return self._batch_count >= values.MAX_REPLY_BATCHES

    async def copy_outputs(self, locations: OutputLocations, pairs: JobPairs) -> list[RepackedBatch]:
        """`locations` has the outputs `names`. Omit a batch if this site lacks some of its bytes."""
        request, batches = self._request, []
        for indexes in values.split_jobs(locations, pairs.other_jobs):
            if self.is_exhausted:
                break
            batch = pairs.select_pairs(indexes)
            outputs = await values.read_values(
                self._stores, locations, batch.other_jobs, request.skips_unreachable
            )
            if outputs and (result := await asyncio.to_thread(self._build_packs, locations, batch, outputs)):
                files, records = result
                await self._stores.put_files(files)
                batches.append(RepackedBatch(batch, [pack for pack, _ in files], records))
                self._batch_count += 1
        return batches

    def _build_packs(
        self, locations: OutputLocations, pairs: JobPairs, outputs: values.Values
    ) -> tuple[list[tuple[FileRef, Buffer]], bytes] | None:
        """Return None unless the values have the digests of the source's manifest."""
        request, records = self._request, np.zeros(len(pairs.jobs), self._dtype)
        segments: dict[FileKind, list[memoryview]] = {}
        for index, (name, kind) in enumerate(self.kinds.items()):
            if name in outputs:
                data, offsets = get_value_buffers(outputs[name])
                if (hash_ranges(data, offsets) != locations.outputs[name].sha256[pairs.other_jobs]).any():
                    return None
                records["size"][:, index] = np.diff(offsets)
                segments.setdefault(kind, []).append(data)
        files: list[tuple[FileRef, Buffer]] = []
        for kind, parts in segments.items():
            if contents := b"".join(parts):
                key = request.plan.campaign, request.block, request.epoch, kind
                files.append((FileRef(*key, hashlib.sha256(contents).digest(), len(contents)), contents))
        return files, records.tobytes()
