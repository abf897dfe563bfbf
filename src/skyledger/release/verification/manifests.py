"""Checks the manifests of one shard against the plan, the ownership history and each other."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from skyledger.formats.columns import convert_to_numpy, decode_strings, get_null_mask
from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.input_digests import hash_block_inputs
from skyledger.formats.manifest import OUTCOMES, Manifest, OutputColumns, OutputLocations
from skyledger.formats.reused_rows import count_versions, decode_origins
from skyledger.formats.rows_header import get_output_kinds
from skyledger.formats.software import count_uses
from skyledger.plan.arrays import BoolArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.job_inputs import JobInputs, compute_exposure_inputs
from skyledger.protocol.release import AuditResult, ShardAudit, StageTotal
from skyledger.release.environments import list_use_totals
from skyledger.release.verification.comparison import check_column, check_value
from skyledger.release.verification.job_keys import hash_block_keys
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension, Stage


def list_digest_columns(pipeline: PipelineSpec, stage: Stage) -> list[str]:
    """Return the columns that `add_digests` needs: the outputs read of `stage`, or of a repetition."""
    instances = (item for item in pipeline.stage_table if stage.name in (item.name, item.repeats))
    names = dict.fromkeys(name for item in instances for name in pipeline.list_read_outputs(item))
    return [f"{name}_sha256" for name in names]


class ManifestAuditor:
    def __init__(self, expander: PlanExpander, audit: ShardAudit, result: AuditResult) -> None:
        self._expander = expander
        self._plan = expander.plan
        self._audit = audit
        self._result = result
        self._outputs: dict[int, OutputLocations] = {}  # By block. They have only digests and exclusions.
        # By block and source. A deep field's would not fit the expander's cache.
        self._exposure_inputs: dict[int, dict[str, JobInputs]] = {}

    def expand_exposure_blocks(self, blocks: list[int]) -> None:
        """Adjacent `blocks` of one exposure stage share most of the work."""
        graph = self._plan.graph
        for source in graph.get_stage(blocks[0]).sources:
            if graph.stages_by_name[source].dimension is Dimension.DETECTOR:
                results = compute_exposure_inputs(self._expander, blocks, source)
                for block, inputs in zip(blocks, results, strict=True):
                    self._exposure_inputs.setdefault(block, {})[source] = inputs

    def add_digests(self, block: int, table: pa.Table) -> None:
        unused = np.empty(0, np.int64)
        outputs = {
            name.removesuffix("_sha256"): OutputColumns(
                np.empty(0, np.int32), unused, unused, convert_to_numpy(table[name], DIGEST_DTYPE)
            )
            for name in table.column_names
        }
        self._outputs[block] = OutputLocations([], get_null_mask(table[0]), outputs)

    def check_manifest(self, block: int, manifest: Manifest) -> None:
        """Check and count the jobs, once its inputs are added. Raises `ValueError` for a discrepancy."""
        self._check_header(block, manifest)
        self._check_jobs(block, stage := self._plan.graph.get_stage(block), manifest)
        if names := list_digest_columns(self._plan.pipeline, stage):
            self.add_digests(block, manifest.read_columns(names))

    def _check_jobs(self, block: int, stage: Stage, manifest: Manifest) -> None:
        table = manifest.read_all_columns()
        is_excluded = ~get_null_mask(table["exclusion_reason"])
        run_job_count = self._check_provenance(manifest, table, is_excluded)
        self._check_outcomes(block, manifest, table, is_excluded)
        key_hash = self._check_keys(block, stage, manifest)
        if stage.sources:
            self._check_inputs(block, stage, table, is_excluded)
        if stage.repeats:
            self._check_repeated_jobs(block, stage, table, is_excluded)
        if stage.has_catalog:
            dropped_row_count = manifest.count_dropped_rows()
            self._result.catalog_row_count += int(
                convert_to_numpy(table["catalog_row_count"], np.int64).sum()
            )
            self._result.dropped_row_count += dropped_row_count or 0
            self._result.uncounted_block_count += dropped_row_count is None
        row_counts = {
            name: int(convert_to_numpy(table[f"{name}_row_count"], np.int64).sum())
            for name in self._plan.pipeline.stages[stage.name].tables
        }
        self._result.stage_totals.append(
            StageTotal(stage.name, manifest.job_count, run_job_count, key_hash, row_counts)
        )

    def _check_header(self, block: int, manifest: Manifest) -> None:
        audit, graph, header = self._audit, self._plan.graph, manifest.header
        check_value("campaign", header.campaign, audit.campaign)
        check_value("plan digest", header.plan_digest.hex(), audit.plan_digest.hex())
        check_value("block", header.block, block)
        check_value("site", header.site, audit.blocks[block].owner)
        check_value("epoch", header.epoch, audit.blocks[block].epoch)
        check_value("job count", manifest.job_count, graph.job_counts[block])
        check_value("outputs", header.outputs, get_output_kinds(self._plan.pipeline, graph.get_stage(block)))
        check_value("input blocks", [file.block for file in header.inputs], graph.all_inputs[block])
        for file in header.inputs:
            expected = audit.blocks[file.block]
            check_value(
                f"input manifest of block {file.block} (epoch, digest)",
                (file.epoch, file.digest.hex()),
                (expected.epoch, expected.manifest_digest.hex()),
            )

    def _check_outcomes(
        self, block: int, manifest: Manifest, table: pa.Table, is_excluded: BoolArray
    ) -> None:
        header, stage = manifest.header, self._plan.graph.get_stage(block)
        uses = count_uses(table, manifest.records)
        self._result.software_uses += list_use_totals(uses, header.site, stage.name, block)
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
            if not stage.dimension.key_columns:
                raise ValueError("the job of a survey stage is excluded")
            self._result.blocks_with_exclusions.append(block)
        self._result.excluded_job_count += excluded_job_count
        self._result.output_row_count += (manifest.job_count - excluded_job_count) * len(header.outputs)

    def _check_provenance(self, manifest: Manifest, table: pa.Table, is_excluded: BoolArray) -> int:
        """Return the number of jobs that ran. A reused one keeps its site, epoch and version (R17.7)."""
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
        self._result.reused_job_count += int((is_reused & ~self._find_adopted_jobs(table)).sum())
        return int((~is_reused & ~is_excluded).sum())

    def _find_adopted_jobs(self, table: pa.Table) -> BoolArray:
        campaigns, codes = decode_origins(table)
        return np.array([*(name == self._audit.campaign for name in campaigns), False])[codes]

    def _check_keys(self, block: int, stage: Stage, manifest: Manifest) -> int:
        """Return their hash."""
        keys = self._expander.expand_jobs(block)
        expected = keys.describe_keys(self._plan)
        for name in stage.dimension.key_columns:
            (column,) = manifest.read_columns([name]).columns
            is_text = pa.types.is_string(column.type)
            actual = (
                np.array(column.to_pylist())
                if is_text
                else convert_to_numpy(column.cast(pa.int64()), np.int64)
            )
            check_column(name, actual, expected[name])
        return hash_block_keys(self._plan, block, keys)

    def _check_inputs(self, block: int, stage: Stage, table: pa.Table, is_excluded: BoolArray) -> None:
        expanded = self._exposure_inputs.pop(block, {})
        counts, digests, lacks_input = hash_block_inputs(self._expander, block, self._get_outputs, expanded)
        check_column("input_count", convert_to_numpy(table["input_count"], np.int64), counts)
        check_column("input_digest", convert_to_numpy(table["input_digest"], DIGEST_DTYPE), digests)
        if not self._plan.pipeline.is_shorthand and (has_run := lacks_input & ~is_excluded).any():
            raise ValueError(
                f"row {has_run.argmax()} has no input from one of its sources, but is not excluded"
            )
        self._result.patch_input_count += int(counts.sum()) * stage.dimension.has_patch

    def _get_outputs(self, block: int, _names: Sequence[str]) -> OutputLocations:
        return self._outputs[block]

    def _check_repeated_jobs(self, block: int, stage: Stage, table: pa.Table, is_excluded: BoolArray) -> None:
        """A second instance inherits the first one's exclusions, and an adopted job has its outputs."""
        first = self._outputs[self._plan.graph.get_parallel_block(block, stage.repeats)]
        if (has_run := first.is_excluded & ~is_excluded).any():
            raise ValueError(
                f"row {has_run.argmax()} is not excluded, although it is in stage {stage.repeats}"
            )
        is_adopted = self._find_adopted_jobs(table)
        for name, columns in first.outputs.items():
            if (column := f"{name}_sha256") in table.column_names:
                actual = convert_to_numpy(table[column], DIGEST_DTYPE)
                check_column(f"the adopted {column}", actual, np.where(is_adopted, columns.sha256, actual))


def _list_strings(column: pa.ChunkedArray, rows: BoolArray) -> list[str | None]:
    strings, codes = decode_strings(column)
    return [[*strings, None][code] for code in np.flatnonzero(np.bincount(codes[rows]))]
