"""Checks a release's documents, divides the audit of its other files by shard, and checks the totals."""

import hashlib
import re
from collections import Counter
from collections.abc import Mapping
from itertools import chain
from typing import TypeVar

import msgspec

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.plan.plan import Plan
from skyledger.protocol.release import AuditResult, ExpectedBlock, ShardAudit
from skyledger.protocol.software import SoftwareUse
from skyledger.release import hats, layout
from skyledger.release.checksums import compare_checksums
from skyledger.release.collection.flat import FlatTable
from skyledger.release.collection.model import (
    SETTINGS_PATH,
    Table,
    format_index_paths,
    load_collection,
)
from skyledger.release.environments import SoftwareReport, UseCounter
from skyledger.release.layout import ReleaseSummary
from skyledger.release.leaf_index import merge_leaf_records
from skyledger.release.operations import Operations, check_operations, list_valid_versions
from skyledger.release.ownership import Ownership, check_history
from skyledger.release.verification.assignment import assign_blocks
from skyledger.release.verification.comparison import VerificationError, raise_problems
from skyledger.release.verification.job_keys import HASH_MODULUS, describe_stage_keys
from skyledger.release.verification.software import check_software_report
from skyledger.specs.pipeline import UNLOCATED_SUFFIX
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError

DocumentT = TypeVar("DocumentT")


class VerificationReport(msgspec.Struct, frozen=True):
    problems: list[str]  # Empty if the release is intact.
    summary: ReleaseSummary | None  # None unless the release is intact.


class ReleaseAuditor:
    """The constructor and the `check` methods raise `VerificationError`."""

    def __init__(
        self,
        summary: ReleaseSummary,
        plan: Plan,
        checksums: Mapping[str, bytes],
        documents: Mapping[str, bytes],
    ) -> None:
        """`checksums` have passed `check_root_digest`. Both mappings are by path in an export."""
        self.total = AuditResult()
        self._uses = UseCounter()
        self._summary = summary
        self._documents = documents
        self._plan = plan
        self._checksums = checksums
        graph, blocks = plan.graph, list(range(plan.graph.block_count))
        if summary.is_candidate:
            contents = documents.get(layout.CANDIDATE_PATH, b"")
            blocks = decode_document(layout.CANDIDATE_PATH, contents, layout.CandidateExtent).list_blocks(
                graph
            )
        self._shard_blocks = assign_blocks(plan, blocks)
        self.shards = sorted(self._shard_blocks)
        self.manifest_paths = {
            block: layout.format_manifest_path(block, graph.get_stage(block)) for block in blocks
        }
        self._check_root_paths()
        self.collection = load_collection(documents, plan.patch_order)
        self.operations = decode_document(
            layout.OPERATIONS_PATH, documents[layout.OPERATIONS_PATH], Operations
        )
        self._versions = {
            stage.name: list_valid_versions(self.operations, stage, summary.campaign)
            for stage in graph.stages
        }
        ownership = decode_document(layout.OWNERSHIP_PATH, documents[layout.OWNERSHIP_PATH], Ownership)
        self._assignments = {item.block: item for item in ownership.accepted}
        problems = {
            layout.OWNERSHIP_PATH: check_history(ownership, blocks),
            layout.OPERATIONS_PATH: check_operations(self.operations, plan),
        }
        raise_problems([f"{path}: {problem}" for path in problems for problem in problems[path]])

    def describe_shard(self, shard: int) -> ShardAudit:
        blocks, counted_blocks = {}, set(self._shard_blocks[shard])
        for block in sorted(
            counted_blocks.union(*map(self._plan.graph.all_inputs.__getitem__, counted_blocks))
        ):
            accepted, digest = self._assignments[block], self._checksums[self.manifest_paths[block]]
            blocks[block] = ExpectedBlock(accepted.owner, accepted.epoch, digest, block in counted_blocks)
        plan_digest = self._checksums[layout.PLAN_PATH]
        settings = msgspec.json.encode(self.collection.settings)
        schemas = {name: table.schema_file for name, table in self._get_tables().items()}
        return ShardAudit(
            self._summary.campaign, plan_digest, shard, blocks, self._versions, settings, schemas
        )

    def add_result(self, result: AuditResult) -> None:
        self._uses.add_totals(result.software_uses)
        for name, value in msgspec.structs.asdict(msgspec.structs.replace(result, software_uses=[])).items():
            total = getattr(self.total, name)
            total += value
            setattr(self.total, name, total)

    def check_totals(self) -> None:
        """Call it once every shard's result is added."""
        plan, total = self._plan, self.total
        raise_problems(sorted(set(total.problems)))  # Each reader reports an unreadable input manifest.
        job_counts, run_job_counts, key_hashes = Counter[str](), Counter[str](), Counter[str]()
        for item in total.stage_totals:
            job_counts[item.stage] += item.job_count
            run_job_counts[item.stage] += item.run_job_count
            key_hashes[item.stage] += item.key_hash
        for stage in plan.graph.stages if len(self.manifest_paths) == plan.graph.block_count else ():
            job_count, key_hash, description = describe_stage_keys(plan, stage)
            if job_counts[stage.name] != job_count or (key_hashes[stage.name] - key_hash) % HASH_MODULUS:
                raise VerificationError(
                    f"the manifests' {job_counts[stage.name]} {stage.name} jobs are not one for each of "
                    + description
                )
        expected_summary = msgspec.structs.replace(
            self._summary.with_document_counts(self._documents).with_stage_counts(
                plan.graph, job_counts, run_job_counts
            ),
            plan_digest=self._checksums[layout.PLAN_PATH].hex(),
            exposure_count=plan.exposure_count,
            excluded_job_count=total.excluded_job_count,
            output_row_count=total.output_row_count,
            catalog_row_count=total.catalog_row_count,
        ).with_version_2_counts(
            None if total.uncounted_block_count else total.dropped_row_count, total.reused_job_count
        )
        expected_summary = expected_summary.with_required_site_count(self.operations.required_site_count)
        raise_problems(compare_summaries(self._summary, expected_summary) + self._compare_index_files())
        raise_problems(self._compare_row_accounts())

    def check_software_uses(self) -> list[SoftwareUse]:
        """Return the uses whose records the caller must compare. Call it after `check_totals`."""
        if self._summary.version < 5:
            return []
        path, totals = layout.SOFTWARE_PATH, self._uses.list_totals()
        check_software_report(decode_document(path, self._documents[path], SoftwareReport), totals)
        return [total.use for total in totals]

    def _check_root_paths(self) -> None:
        stage, release_format = self._plan.pipeline.catalog_stage, self._summary.format
        paths = [*layout.REQUIRED_PATHS, *self.manifest_paths.values()]
        paths += [layout.SOFTWARE_PATH] * (self._summary.version >= 5)
        paths += [layout.CANDIDATE_PATH] * self._summary.is_candidate
        paths += [layout.ROW_ACCOUNTS_PATH] * (layout.ROW_ACCOUNTS_PATH in self._checksums)
        if release_format == layout.FORMATS[1]:
            paths += hats.METADATA_PATHS * (CATALOG_OUTPUT in stage.publish)
        else:
            paths += [
                SETTINGS_PATH,
                *chain.from_iterable(map(format_index_paths, self._plan.pipeline.list_table_stages())),
            ]
        actual = {path: b"" for path in self._checksums if layout.is_root_path(path, release_format)}
        raise_problems(compare_checksums(actual, dict.fromkeys(paths, b""), "the plan"))

    def _compare_row_accounts(self) -> list[str]:
        """Publication took these counts from the seals. Only rows dropped by patch jobs are not recounted."""
        row_counts, problems = Counter[tuple[str, str]](), []
        for item in self.total.stage_totals:
            row_counts.update({(item.stage, name): count for name, count in item.table_row_counts.items()})
        pipeline, tables = self._plan.pipeline, self._get_tables()
        for name, account in (self._summary.row_accounts or {}).items():
            stage, unlocated = pipeline.list_table_stages()[name], tables.get(name + UNLOCATED_SUFFIX)
            expected = {"row_count": tables[name].row_count}
            if not pipeline.is_shorthand:
                expected["unlocated_count"] = unlocated.row_count if unlocated else 0
            if stage.gathers and pipeline.get_stage(stage.gathers).dimension is Dimension.DETECTOR:
                expected["dropped_count"] = row_counts[stage.gathers, name] - tables[name].row_count
            elif stage.gathers and self._summary.version >= 6:
                returned_count = row_counts[stage.gathers, name] - expected["unlocated_count"]
                expected["dropped_count"] = returned_count - tables[name].row_count
            problems += [
                f"{layout.ROW_ACCOUNTS_PATH}: {key} of {name} is {getattr(account, key)}; expected {count}"
                for key, count in expected.items()
                if getattr(account, key) != count
            ]
        return problems

    def _get_tables(self) -> dict[str, Table | FlatTable]:
        return {**self.collection.tables, **self.collection.flat_tables}

    def _compare_index_files(self) -> list[str]:
        problems = []
        for name, table in self._get_tables().items():
            leaves = merge_leaf_records(records for owner, records in self.total.leaves if owner == name)
            if not self.collection.is_indexed:
                problems += self._compare_version_1_files(leaves["patch"].tolist())
            elif leaves.tobytes() != table.leaves.tobytes():
                problems.append(f"{format_index_paths(name)[1]}: its leaves are not those of the provenance")
        return problems

    def _compare_version_1_files(self, patches: list[int]) -> list[str]:
        order = self._plan.patch_order
        properties = hats.describe_catalog(self._summary.campaign, order, self.total.catalog_row_count)
        files = {
            hats.PROPERTIES_PATH: hats.encode_properties(properties),
            hats.PARTITIONS_PATH: hats.encode_partition_list((order, patch) for patch in patches),
        }
        expected = {path: hashlib.sha256(contents).digest() for path, contents in files.items()}
        return compare_checksums({path: self._checksums[path] for path in files}, expected, "the provenance")


def parse_root_digest(text: str | None) -> str | None:
    if text is not None and not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise InputError(f"root digest {text!r} is not 64 hexadecimal digits")
    return text and text.lower()


def check_root_digest(checksums: Mapping[str, bytes], summary: ReleaseSummary, expected: str | None) -> None:
    recorded = summary.root_digest
    if expected not in (None, recorded):
        raise VerificationError(f"the release's root_digest is {recorded}; expected {expected}")
    root_digest = layout.compute_root_digest(checksums, summary.format).hex()
    if root_digest != recorded:
        raise VerificationError(
            f"the plan, manifests and metadata files have root digest {root_digest}; "
            f"the release records {recorded}"
        )


def decode_document(path: str, contents: bytes, document_type: type[DocumentT]) -> DocumentT:
    try:
        return msgspec.json.decode(contents, type=document_type)
    except (UnicodeError, msgspec.DecodeError) as error:
        raise VerificationError(f"{path}: {error}") from error


def compare_summaries(actual: ReleaseSummary, expected: ReleaseSummary) -> list[str]:
    return [
        f"{layout.SUMMARY_PATH}: {name} is {getattr(actual, name)!r}; expected {value!r}"
        for name, value in msgspec.structs.asdict(expected).items()
        if getattr(actual, name) != value
    ]
