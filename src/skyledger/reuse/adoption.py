"""Gives a block of a stage with `repeats` the first instance's exclusions, and copies of its results.

The copies are packs of the adopting block, so transfers, repairs and deletions treat them like any others.
"""

import asyncio
from collections.abc import Mapping
from itertools import islice

import numpy as np
import pyarrow as pa
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.formats.columns import build_binary_array, convert_to_arrow, convert_to_numpy, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.manifest import Manifest
from skyledger.formats.reused_rows import factorize_versions
from skyledger.formats.rows import Outcomes, Provenance, build_completion
from skyledger.formats.rows_header import decode_rows, get_record_dtype
from skyledger.formats.software import factorize_uses
from skyledger.plan.arrays import IntArray
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.files import FileRef
from skyledger.protocol.reuse import AdoptionReply, AdoptionRequest
from skyledger.protocol.work import Completion, ReusedRows
from skyledger.reuse import values
from skyledger.store.client import StoreClient
from skyledger.system.buffers import Contents

Packs = list[tuple[FileRef, Contents]]


async def adopt_block(stores: StoreClient, request: AdoptionRequest) -> AdoptionReply:
    first = await asyncio.to_thread(_FirstBlock, request, await stores.read_file(request.first_manifest))
    excluded_jobs, adoptable_jobs = first.classify_jobs()
    size = values.MAX_BATCH_JOBS
    excluded_count = min(len(excluded_jobs), size * values.MAX_REPLY_BATCHES)
    completions = [
        await asyncio.to_thread(first.build_exclusions, excluded_jobs[start : start + size])
        for start in range(0, excluded_count, size)
    ]
    remaining_jobs = BitMap([*adoptable_jobs.tolist(), *excluded_jobs[excluded_count:].tolist()])
    for indexes in islice(values.split_jobs(first.locations, adoptable_jobs), values.MAX_REPLY_BATCHES):
        remaining_jobs -= BitMap((jobs := adoptable_jobs[indexes]).tolist())
        outputs = await values.read_values(stores, first.locations, jobs, request.skips_unreachable)
        if outputs and (
            adoption := await asyncio.to_thread(first.build_adoption, jobs, outputs, stores.site)
        ):
            completion, packs = adoption
            await stores.put_files(packs)
            completions.append(completion)
    return AdoptionReply(completions, serialize_jobs(remaining_jobs))


class _FirstBlock:
    def __init__(self, request: AdoptionRequest, contents: bytes) -> None:
        self._request = request
        manifest = Manifest(contents)
        self._records = manifest.records
        self._table = manifest.read_all_columns()
        self.locations = manifest.read_locations(request.pipeline.stages[request.stage.name].outputs)

    def classify_jobs(self) -> tuple[IntArray, IntArray]:
        """Return the request's jobs that are excluded, and those whose results may be adopted."""
        request, is_excluded = self._request, ~get_null_mask(self._table["exclusion_reason"])
        jobs = np.array(BitMap.deserialize(request.jobs).to_array(), np.int64)
        pairs, codes = factorize_versions(self._table)
        is_current = np.array([pair in request.versions for pair in pairs])[codes]
        return jobs[is_excluded[jobs]], jobs[(is_current & ~is_excluded)[jobs]]

    def build_exclusions(self, jobs: IntArray) -> Completion:
        reasons = self._table["exclusion_reason"].take(convert_to_arrow(jobs)).to_pylist()
        empty = build_binary_array(b"", np.zeros(len(jobs) + 1, np.int64))
        outputs = dict.fromkeys(self.locations.outputs, empty)
        return self._build_completion(jobs, outputs, dict(zip(jobs.tolist(), reasons, strict=True)))[0]

    def build_adoption(
        self, jobs: IntArray, outputs: values.Values, site: str
    ) -> tuple[Completion, Packs] | None:
        """Return None unless the bytes have the digests of the first instance's manifest."""
        request, locations = self._request, self.locations.outputs
        completion, packs = self._build_completion(jobs, outputs, {})
        records = np.frombuffer(
            decode_rows(completion.rows).records, get_record_dtype(request.pipeline, request.stage)
        )
        if (
            records["sha256"] != np.column_stack([columns.sha256[jobs] for columns in locations.values()])
        ).any():
            return None
        uses = []
        if self._records:
            rows = self._table.take(convert_to_arrow(jobs))
            uses = factorize_uses(rows, self._records, site, request.stage.name)[0]
        completion = replace(
            completion,
            reused=ReusedRows(request.first_manifest, jobs.astype("<u4").tobytes(), {}),
            software=tuple(
                replace(use, reused_from=use.reused_from or completion.campaign) for use in uses if use.record
            ),
        )
        return completion, packs

    def _build_completion(
        self, jobs: IntArray, outputs: Mapping[str, pa.LargeBinaryArray], exclusions: Mapping[int, str]
    ) -> tuple[Completion, Packs]:
        request, table = self._request, self._table
        ids, has_inputs = table["exposure_id"], bool(request.stage.sources)
        provenance = Provenance(
            exposure_id=(
                convert_to_numpy(ids, np.int64)[jobs]
                if pa.types.is_integer(ids.type)
                else np.array(ids.take(convert_to_arrow(jobs)).to_pylist())
            ),
            detector=convert_to_numpy(table["detector"], np.int16)[jobs],
            input_count=convert_to_numpy(table["input_count"], np.int64)[jobs] if has_inputs else 0,
            input_digest=convert_to_numpy(table["input_digest"], DIGEST_DTYPE)[jobs] if has_inputs else None,
        )
        finished_at = convert_to_numpy(table["finished_at"], np.float64)[jobs]
        return build_completion(
            Outcomes(jobs, provenance, outputs, attempt=1, finished_at=finished_at, exclusions=exclusions),
            campaign=request.first_manifest.campaign,
            block=request.block,
            epoch=request.epoch,
            inputs_digest=request.inputs_digest,
            slot_seconds=0.0,
            worker="",
            pipeline=request.pipeline,
            stage=request.stage,
            ring_position=request.first_manifest.ring_position,
        )
