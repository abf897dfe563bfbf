"""Makes the packs of reusable rows durable at this site, and builds their completions (R2, R17.8)."""

import asyncio
import hashlib
from collections.abc import Container, Sequence

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.merge import NO_PACK
from skyledger.formats.reused_rows import SourceRows
from skyledger.formats.rows import encode_completion_jobs
from skyledger.formats.rows_header import Rows, encode_rows
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.plan.arrays import BoolArray, IntArray, sort_unique
from skyledger.plan.matching import JobPairs
from skyledger.protocol.files import FileRef, hash_manifests
from skyledger.protocol.reuse import MatchRequest, SourceBlock
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.protocol.work import MAX_COMPLETION_JOBS, Completion, PackCopy, ReusedRows
from skyledger.reuse.repacking import RepackedBatch
from skyledger.reuse.rows import group_by_use
from skyledger.store.client import StoreClient


async def ensure_replicas(stores: StoreClient, request: MatchRequest, files: Sequence[FileRef]) -> BoolArray:
    """Give `files` all their copies from this site's own, and return which of them the site has."""
    results = await stores.ensure_replicas(files, FetchOptions((), Purpose.REPAIR))
    for file, result in zip(files, results, strict=True):
        is_awaited = result == Availability.UNREACHABLE and not request.skips_unreachable
        if is_awaited or result == Availability.DEGRADED:
            raise RpcError(ErrorCode.UNAVAILABLE, f"{file} of {file.campaign} is {result.name.lower()}")
    return np.equal(results, Availability.HELD)


class PackAdopter:
    """Arrays by pack have one more item than the source has packs, which `NO_PACK` selects."""

    def __init__(
        self,
        stores: StoreClient,
        request: MatchRequest,
        stage: str,
        block: SourceBlock,
        source: SourceRows,
        optional_packs: Container[FileRef] = (),
    ) -> None:
        """A row is reusable even if this site lacks its `optional_packs`."""
        self._optional_packs = optional_packs
        self._stores = stores
        self._request = request
        self._stage = stage
        self._block = block
        self._source = source
        # By pack column and job.
        self._pack_indexes = np.array(
            [convert_to_numpy(source.table[name], np.int32) for name in source.pack_columns], np.int32
        ).reshape(-1, len(source.table))
        self._is_present = np.zeros(len(source.packs) + 1, np.bool_)
        self._copies: dict[int, PackCopy] = {}

    async def adopt_rows(self, pairs: JobPairs) -> list[Completion]:
        """Return completions for those of `pairs` whose required packs are at this site."""
        await self._copy_partial_packs(pairs := await self.select_present_pairs(pairs))
        return [
            self._build_completion(pairs.select_pairs(slice(start, start + MAX_COMPLETION_JOBS)))
            for start in range(0, len(pairs.jobs), MAX_COMPLETION_JOBS)
        ]

    async def adopt_repacked_rows(self, batches: Sequence[RepackedBatch]) -> list[Completion]:
        """`batches` are from `select_present_pairs`, and `pack_columns` locates only published outputs."""
        await self._copy_partial_packs(*(batch.pairs for batch in batches))
        return [self._build_completion(*batch) for batch in batches]

    async def select_present_pairs(self, pairs: JobPairs) -> JobPairs:
        packs = self._source.packs
        is_required = np.array([*(pack not in self._optional_packs for pack in packs), False])
        indexes = self._list_packs(pairs.other_jobs)
        indexes = indexes[is_required[indexes] | self._block.is_owned]
        self._is_present[indexes] = await ensure_replicas(
            self._stores, self._request, [packs[index] for index in indexes]
        )
        is_missing = is_required & ~self._is_present
        return pairs.select_pairs(~is_missing[self._pack_indexes[:, pairs.other_jobs]].any(axis=0))

    async def _copy_partial_packs(self, *reused_pairs: JobPairs) -> None:
        is_reused = np.zeros(len(self._source.table), np.bool_)
        for pairs in reused_pairs:
            is_reused[pairs.other_jobs] = True
        partial_indexes = np.intersect1d(self._list_packs(is_reused), self._list_packs(~is_reused))
        for index in partial_indexes[self._is_present[partial_indexes]].tolist():
            contents = await self._stores.read_file(self._source.packs[index])
            copy, contents = await asyncio.to_thread(self._copy_values, index, contents, is_reused)
            await self._stores.put_files([(copy.pack, contents)])
            self._copies[index] = copy

    def _list_packs(self, jobs: IntArray | BoolArray) -> IntArray:
        indexes = sort_unique(self._pack_indexes[:, jobs].ravel())
        return np.asarray(indexes[indexes != NO_PACK])

    def _copy_values(self, index: int, contents: bytes, is_reused: BoolArray) -> tuple[PackCopy, bytes]:
        source, request = self._source, self._request
        is_copied = (self._pack_indexes == index) & is_reused  # A joined pack is in two pack columns.
        values = [
            (name, jobs)
            for names, jobs in zip(source.pack_columns.values(), is_copied, strict=True)
            for name in names
        ]
        offsets, sizes = (
            np.concatenate(
                [convert_to_numpy(source.table[f"{name}_{key}"], np.int64)[jobs] for name, jobs in values]
            )
            for key in ("offset", "size")
        )
        ranges = _merge_ranges(offsets[sizes > 0], sizes[sizes > 0])
        contents = b"".join([contents[offset : offset + size] for offset, size in ranges])
        original, digest = source.packs[index], hashlib.sha256(contents).digest()
        pack = FileRef(
            request.plan.campaign,
            request.block,
            request.epoch,
            original.kind,
            digest,
            len(contents),
            original.ring_position,
        )
        return PackCopy(pack, ranges), contents

    def _build_completion(
        self, pairs: JobPairs, new_packs: Sequence[FileRef] = (), records: bytes = b""
    ) -> Completion:
        request, table, manifest = self._request, self._source.table, self._block.seal.manifest
        indexes = self._list_packs(pairs.other_jobs)
        present = indexes[self._is_present[indexes]].tolist()
        copies = {index: self._copies[index] for index in present if index in self._copies}
        packs = [copies[index].pack if index in copies else self._source.packs[index] for index in present]
        schema_ids, string_ids = [], []
        if "catalog_row_count" in table.column_names:
            has_leaf = convert_to_numpy(table["catalog_row_count"], np.int64)[pairs.other_jobs] > 0
            ids = convert_to_numpy(table["catalog_schema_id"], np.int64)[pairs.other_jobs[has_leaf]]
            schema_ids = sort_unique(ids).tolist()
        if "exposure_id" in table.column_names and not pa.types.is_integer(table["exposure_id"].type):
            string_ids = [""]  # Gives the placeholder rows the source's column type.
        uses = (
            group_by_use(self._source, pairs, self._stores.site, self._stage)[0]
            if self._source.records
            else []
        )
        return Completion(
            campaign=request.plan.campaign,
            block=request.block,
            epoch=request.epoch,
            jobs=encode_completion_jobs(pairs.jobs.astype(np.uint32)),
            inputs_digest=hash_manifests(request.inputs),
            slot_seconds=0.0,
            # A repair must preserve the manifest too, since sealing reads it.
            packs=[*packs, *new_packs, manifest],
            rows=encode_rows(Rows("", "", string_ids, {}, memoryview(records))),
            catalog_schema_ids=tuple(schema_ids),
            reused=ReusedRows(manifest, pairs.other_jobs.astype("<u4").tobytes(), copies),
            software=tuple(use for use in uses if use.record),
        )


def _merge_ranges(offsets: IntArray, sizes: IntArray) -> list[tuple[int, int]]:
    """Return the union as ascending offsets and sizes. Completions with equal bytes share their ranges."""
    order = offsets.argsort()
    starts, stops = offsets[order], np.maximum.accumulate((offsets + sizes)[order])
    has_gap = starts[1:] > stops[:-1]
    starts, stops = starts[np.append(True, has_gap)], stops[np.append(has_gap, True)]
    return list(zip(starts.tolist(), (stops - starts).tolist(), strict=True))
