"""Checks one shard's manifests against the plan, the ownership history and each other."""

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.formats.columns import convert_to_numpy, decode_strings, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE, Digests, compute_input_digests
from skyledger.formats.manifest import OUTCOMES, Manifest
from skyledger.formats.reused_rows import count_versions, decode_origins
from skyledger.formats.rows_header import get_output_kinds
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.plan.expansion import PlanExpander, ShardInputs
from skyledger.protocol.release import AuditResult, ShardAudit
from skyledger.release.audit.comparison import check_column, check_value
from skyledger.release.environments import count_uses

RESIDUE_MODULUS = 1 << 64


class ManifestAuditor:
    """Each `check` method raises `ValueError` for the first discrepancy, and else adds to `result`."""

    def __init__(self, expander: PlanExpander, audit: ShardAudit, result: AuditResult) -> None:
        self._expander = expander
        self._plan = expander.plan
        self._audit = audit
        self._result = result
        self._input_digests: dict[int, pa.Table] = {}  # By image block; one column per input name.

    def check_input_block(self, block: int, manifest: Manifest) -> None:
        """Keep the digests that patch jobs read. Only the block's first reader checks and counts its jobs."""
        if self._audit.blocks[block].is_counted:
            self._check_header(block, manifest)
            self._check_outcomes(block, manifest)
            self._check_image_jobs(block, manifest)
        names = [f"{name}_sha256" for name in self._plan.pipeline.catalog_stage.inputs]
        self._input_digests[block] = manifest.read_columns(names)

    def check_patch_block(self, manifest: Manifest, inputs: ShardInputs) -> None:
        """Call it after `check_input_block` has passed for every input block."""
        self._check_header(self._audit.shard, manifest)
        self._check_outcomes(self._audit.shard, manifest)
        input_counts, input_digests = self._hash_inputs(inputs)
        table = manifest.read_columns(["patch", "input_count", "input_digest"])
        check_column("patch", convert_to_numpy(table["patch"], np.int64), inputs.patches)
        check_column("input_count", convert_to_numpy(table["input_count"], np.int64), input_counts)
        check_column("input_digest", convert_to_numpy(table["input_digest"], DIGEST_DTYPE), input_digests)
        self._result.patch_job_count += manifest.job_count
        self._result.patch_input_count += int(input_counts.sum())
        dropped_row_count = manifest.count_dropped_rows()
        self._result.dropped_row_count += dropped_row_count or 0
        self._result.uncounted_block_count += dropped_row_count is None

    def _check_header(self, block: int, manifest: Manifest) -> None:
        audit, graph, header = self._audit, self._plan.graph, manifest.header
        check_value("campaign", header.campaign, audit.campaign)
        check_value("plan digest", header.plan_digest.hex(), audit.plan_digest.hex())
        check_value("block", header.block, block)
        check_value("site", header.site, audit.blocks[block].owner)
        check_value("epoch", header.epoch, audit.blocks[block].epoch)
        check_value("job count", manifest.job_count, graph.job_counts[block])
        check_value("outputs", header.outputs, get_output_kinds(self._plan.pipeline, graph.get_stage(block)))
        check_value("input blocks", [file.block for file in header.inputs], graph.inputs[block])
        for file in header.inputs:
            expected = audit.blocks[file.block]
            check_value(
                f"input manifest of block {file.block} (epoch, digest)",
                (file.epoch, file.digest.hex()),
                (expected.epoch, expected.manifest_digest.hex()),
            )

    def _check_outcomes(self, block: int, manifest: Manifest) -> None:
        header, table = manifest.header, manifest.read_all_columns()
        is_excluded = ~get_null_mask(table["exclusion_reason"])
        self._check_provenance(manifest, table, is_excluded)
        self._result.software_uses += count_uses(manifest, table, self._plan.graph.get_stage_name(block))
        outcomes, codes = decode_strings(table["outcome"])
        outcome_indexes = np.array(
            [OUTCOMES.index(name) if name in OUTCOMES else -1 for name in (*outcomes, "")]
        )
        if (outcome_indexes.take(codes) != is_excluded).any():
            raise ValueError("column outcome disagrees with column exclusion_reason")
        for name in header.outputs:
            check_column(f"is_null({name}_sha256)", get_null_mask(table[f"{name}_sha256"]), is_excluded)
        excluded_job_count = int(is_excluded.sum())
        if excluded_job_count:
            self._result.blocks_with_exclusions.append(block)
        self._result.excluded_job_count += excluded_job_count
        self._result.output_row_count += (manifest.job_count - excluded_job_count) * len(header.outputs)

    def _check_provenance(self, manifest: Manifest, table: pa.Table, is_excluded: BoolArray) -> None:
        """A reused job keeps the site, epoch and version of the campaign that ran it (R17.7)."""
        header = manifest.header
        campaigns, codes = decode_origins(table)
        is_reused = codes < len(campaigns)
        if not is_reused.all():
            check_value("column site", _list_strings(table["site"], ~is_reused), [header.site])
        epochs = np.where(is_reused, header.epoch, convert_to_numpy(table["epoch"], np.int32))
        check_column("epoch", epochs, header.epoch)
        check_value("the null count of pipeline_version", table["pipeline_version"].null_count, 0)
        valid_versions = self._audit.pipeline_versions[self._plan.graph.get_stage_name(header.block)]
        for item in count_versions(table):
            expected = [version for campaign, version in valid_versions if campaign == item.reused_from]
            if item.version not in expected:
                origin = f", reused from {item.reused_from!r}," if item.reused_from else ""
                raise ValueError(f"pipeline_version {item.version!r}{origin} is not in {expected}")
        if (is_reused & is_excluded).any():
            raise ValueError("column reused_from is set for an excluded job")
        self._result.reused_job_count += int(is_reused.sum())

    def _check_image_jobs(self, block: int, manifest: Manifest) -> None:
        graph, jobs = self._plan.graph, self._expander.expand_image_block(block)
        exposure_ids, detectors = manifest.read_image_keys()
        check_column("exposure_id", exposure_ids, self._plan.exposures.ids[jobs.exposure_index])
        check_column(
            "detector", detectors, self._plan.get_detector_numbers(jobs.exposure_index, jobs.detector)
        )
        keys = jobs.exposure_index.astype(np.int64) * self._plan.camera.detector_count + jobs.detector
        first_key = sum(graph.job_counts[graph.shard_count : block])
        residue = self._result.image_key_residue + compute_key_residue(keys, first_key)
        self._result.image_key_residue = residue % RESIDUE_MODULUS
        self._result.image_job_count += len(keys)

    def _hash_inputs(self, inputs: ShardInputs) -> tuple[NDArray[np.int64], Digests]:
        names, blocks = self._plan.pipeline.catalog_stage.inputs, self._plan.graph.inputs[self._audit.shard]
        tables = [self._input_digests[block] for block in blocks]
        first_rows = np.cumsum([0, *map(len, tables)])
        rows = first_rows[np.searchsorted(blocks, inputs.block)] + inputs.job
        table = pa.concat_tables(tables).combine_chunks()
        digests = {name: convert_to_numpy(table[f"{name}_sha256"], DIGEST_DTYPE).take(rows) for name in names}
        return compute_input_digests(digests, get_null_mask(table[0])[rows], inputs.offsets, inputs.images)


def compute_key_residue(keys: IntArray, first_key: int) -> int:
    """Return a multiset hash of `keys`, minus that of as many consecutive keys from `first_key`.

    The blocks' consecutive keys partition `range(image_job_count)`. Their residues therefore sum to 0
    modulo `RESIDUE_MODULUS` if each image appears once, and otherwise with a probability of 2**-64.
    This recount catches an error in the plan's expansion, which would affect workers and audit alike.
    """
    return _hash_multiset(keys) - _hash_multiset(np.arange(first_key, first_key + len(keys)))


def _hash_multiset(keys: IntArray) -> int:
    """Sum the SplitMix64 finalizer of each key."""
    hashes = keys.astype(np.uint64)
    for shift, multiplier in ((30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB)):
        hashes = (hashes ^ (hashes >> shift)) * np.uint64(multiplier)
    return int((hashes ^ (hashes >> 31)).sum())


def _list_strings(column: pa.ChunkedArray, rows: BoolArray) -> list[str | None]:
    strings, codes = decode_strings(column)
    return [[*strings, None][code] for code in np.flatnonzero(np.bincount(codes[rows]))]
