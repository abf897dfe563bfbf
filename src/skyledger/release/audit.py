"""Checks an export's manifests against its plan, its ownership history and each other."""

from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from numpy.typing import NDArray

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.columns import convert_to_numpy, encode_strings, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE, Digests, compute_input_digests
from skyledger.formats.manifest import OUTCOMES, Manifest
from skyledger.formats.rows_header import get_output_kinds
from skyledger.plan.expansion import PlanExpander, ShardInputs
from skyledger.plan.plan import decode_plan
from skyledger.release import hats, layout
from skyledger.release.ownership import Assignment
from skyledger.system.errors import SkyledgerError

# What parsing a malformed file can raise.
PARSE_ERRORS = (ValueError, LookupError, OSError, pa.ArrowException, SkyledgerError)


@dataclass(frozen=True)
class AuditContext:
    directory: Path
    campaign: str
    plan_digest: bytes
    manifest_digests: list[bytes]  # Indexed by block.
    assignments: list[Assignment]  # Indexed by block.


@dataclass
class AuditResult:
    problems: list[str] = field(default_factory=list)
    published_checksums: dict[str, bytes] = field(default_factory=dict)
    exclusion_lines: dict[int, bytes] = field(default_factory=dict)  # By block.
    leaf_patches: list[int] = field(default_factory=list)
    excluded_job_count: int = 0
    output_row_count: int = 0
    catalog_row_count: int = 0

    def add_result(self, other: "AuditResult") -> None:
        self.problems += other.problems
        self.published_checksums |= other.published_checksums
        self.exclusion_lines |= other.exclusion_lines
        self.leaf_patches += other.leaf_patches
        self.excluded_job_count += other.excluded_job_count
        self.output_row_count += other.output_row_count
        self.catalog_row_count += other.catalog_row_count


def audit_shards(context: AuditContext, shards: list[int]) -> tuple[AuditResult, NDArray[np.int64]]:
    """Check each shard's patch block, and the image blocks that it is the first reader of.

    The array has `exposure_index * detector_count + detector` for each image job found.
    """
    auditor = _Auditor(context)
    graph = auditor.plan.graph
    for shard in shards:
        for block in (shard, *(block for block in graph.inputs[shard] if graph.readers[block][0] == shard)):
            try:
                auditor.check_block(block)
            except PARSE_ERRORS as error:
                auditor.result.problems.append(
                    f"{layout.format_manifest_path(block, block == shard)}: {error}"
                )
    return auditor.result, np.concatenate(auditor.image_keys)


class _Auditor:
    """Each `check` method raises `ValueError` for the first discrepancy."""

    def __init__(self, context: AuditContext) -> None:
        self.plan = decode_plan((context.directory / layout.PLAN_PATH).read_bytes())
        self.result = AuditResult()
        self.image_keys = [np.empty(0, np.int64)]
        self._context = context
        self._expander = PlanExpander(self.plan)

    def check_block(self, block: int) -> None:
        is_patch_block = self.plan.graph.is_patch_block(block)
        manifest = self._open_manifest(block)
        self._check_header(block, manifest)
        excluded_job_count = self._check_outcomes(manifest)
        if is_patch_block:
            self._check_patch_jobs(block, manifest)
            self._check_published_outputs(manifest)
        else:
            self._check_image_jobs(block, manifest)
        if excluded_job_count:
            self.result.exclusion_lines[block] = layout.encode_exclusions(manifest, is_patch_block)
        self.result.excluded_job_count += excluded_job_count
        self.result.output_row_count += (manifest.job_count - excluded_job_count) * len(
            manifest.header.outputs
        )

    def _open_manifest(self, block: int) -> Manifest:
        path = layout.format_manifest_path(block, self.plan.graph.is_patch_block(block))
        with pa.memory_map(f"{self._context.directory}/{path}") as file:
            return Manifest(file.read_buffer())

    def _check_header(self, block: int, manifest: Manifest) -> None:
        context, graph, header = self._context, self.plan.graph, manifest.header
        _check_value("campaign", header.campaign, context.campaign)
        _check_value("plan digest", header.plan_digest.hex(), context.plan_digest.hex())
        _check_value("block", header.block, block)
        _check_value("site", header.site, context.assignments[block].owner)
        _check_value("epoch", header.epoch, context.assignments[block].epoch)
        _check_value("job count", manifest.job_count, graph.job_counts[block])
        _check_value(
            "outputs", header.outputs, get_output_kinds(self.plan.pipeline, graph.is_patch_block(block))
        )
        _check_value("input blocks", [file.block for file in header.inputs], graph.inputs[block])
        for file in header.inputs:
            _check_value(
                f"input manifest of block {file.block} (epoch, digest)",
                (file.epoch, file.digest.hex()),
                (context.assignments[file.block].epoch, context.manifest_digests[file.block].hex()),
            )

    def _check_outcomes(self, manifest: Manifest) -> int:
        """Return the number of excluded jobs."""
        header = manifest.header
        digest_columns = [f"{name}_sha256" for name in header.outputs]
        table = manifest.read_columns(["site", "epoch", "outcome", "exclusion_reason", *digest_columns])
        _check_value("column site", table["site"].unique().to_pylist(), [header.site])
        _check_value("column epoch", table["epoch"].unique().to_pylist(), [header.epoch])
        is_excluded = ~get_null_mask(table["exclusion_reason"])
        outcomes = encode_strings(is_excluded.view(np.int8), OUTCOMES).dictionary_decode()
        if not table["outcome"].equals(pa.chunked_array([outcomes])):
            raise ValueError("column outcome disagrees with column exclusion_reason")
        for name in digest_columns:
            _check_column(f"is_null({name})", get_null_mask(table[name]), is_excluded)
        return int(is_excluded.sum())

    def _check_image_jobs(self, block: int, manifest: Manifest) -> None:
        jobs = self._expander.expand_image_block(block)
        table = manifest.read_columns(["exposure_id", "detector"])
        ids = table["exposure_id"]
        _check_column(
            "exposure_id",
            np.array(ids.to_pylist()) if pa.types.is_string(ids.type) else convert_to_numpy(ids, np.int64),
            self.plan.exposures.ids[jobs.exposure_index],
        )
        _check_column("detector", convert_to_numpy(table["detector"], np.int16), jobs.detector)
        self.image_keys.append(
            jobs.exposure_index.astype(np.int64) * self.plan.camera.detector_count + jobs.detector
        )

    def _check_patch_jobs(self, shard: int, manifest: Manifest) -> None:
        inputs = self._expander.expand_shard(shard)
        input_counts, input_digests = self._hash_inputs(shard, inputs)
        table = manifest.read_columns(["patch", "input_count", "input_digest"])
        _check_column("patch", convert_to_numpy(table["patch"], np.int64), inputs.patches)
        _check_column("input_count", convert_to_numpy(table["input_count"], np.int64), input_counts)
        _check_column("input_digest", convert_to_numpy(table["input_digest"], DIGEST_DTYPE), input_digests)

    def _hash_inputs(self, shard: int, inputs: ShardInputs) -> tuple[NDArray[np.int64], Digests]:
        names, blocks = self.plan.pipeline.patch.inputs, self.plan.graph.inputs[shard]
        sources = [self._open_manifest(block).read_locations(names) for block in blocks]
        first_rows = np.cumsum([0, *(len(source.is_excluded) for source in sources)])
        rows = first_rows[np.searchsorted(blocks, inputs.block)] + inputs.job
        digests = {
            name: np.concatenate([source.outputs[name].sha256 for source in sources]).take(rows)
            for name in names
        }
        is_excluded = np.concatenate([source.is_excluded for source in sources])[rows]
        return compute_input_digests(digests, is_excluded, inputs.offsets, inputs.images)

    def _check_published_outputs(self, manifest: Manifest) -> None:
        directory, order = self._context.directory, self.plan.patch_order
        for output in layout.list_published_outputs(manifest, order):
            self.result.published_checksums[output.path] = output.digest
        patches, row_counts = manifest.read_columns(["patch", "catalog_row_count"]).to_pydict().values()
        self.result.catalog_row_count += sum(row_counts)
        if CATALOG_OUTPUT not in self.plan.pipeline.patch.publish:
            return
        schema = pq.read_schema(directory / hats.SCHEMA_PATH)
        for patch, row_count in zip(patches, row_counts, strict=True):
            path = hats.format_leaf_path(hats.format_partition(patch, order))
            if row_count or path in self.result.published_checksums:
                with pa.OSFile(f"{directory}/{path}") as file:
                    leaf = pq.ParquetFile(file)
                    _check_value(f"row count of {path}", leaf.metadata.num_rows, row_count)
                    _check_value(f"schema of {path}", leaf.schema_arrow, schema)
                self.result.leaf_patches.append(patch)


def _check_value(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise ValueError(f"{name} is {actual!r}; expected {expected!r}")


def _check_column(name: str, actual: NDArray[Any], expected: NDArray[Any]) -> None:
    rows = np.flatnonzero(actual != expected)
    if len(rows):
        values = (column[rows[0]].item() for column in (actual, expected))
        _check_value(
            f"{name} of row {rows[0]}",
            *(value.hex() if isinstance(value, bytes) else value for value in values),
        )
