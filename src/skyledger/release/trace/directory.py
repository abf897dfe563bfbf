"""Traces in an exported release. It checks no digest; `skyledger verify` does."""

import functools
from pathlib import Path

import msgspec
import pyarrow as pa

from skyledger.formats.manifest import Manifest
from skyledger.formats.records import find_jobs, select_rows
from skyledger.formats.software import format_record_path
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import decode_plan
from skyledger.protocol.trace import RowSelection, SelectedRows
from skyledger.release import layout
from skyledger.release.operations import Operations
from skyledger.release.trace.tracer import Tracer
from skyledger.software.records import Record
from skyledger.software.search import RecordSearch, search_record
from skyledger.system.errors import InputError


def open_tracer(directory: Path) -> Tracer:
    try:
        summary = msgspec.json.decode(
            (directory / layout.SUMMARY_PATH).read_bytes(), type=layout.ReleaseSummary
        )
        operations = msgspec.json.decode((directory / layout.OPERATIONS_PATH).read_bytes(), type=Operations)
        plan = decode_plan((directory / layout.PLAN_PATH).read_bytes())
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise InputError(f"{directory} is not an exported release: {error}") from error

    @functools.cache
    def search_exported_record(digest: str, key: str) -> RecordSearch:
        return search_record(Record.decode((directory / format_record_path(digest)).read_bytes()), key)

    def read_selection(selection: RowSelection) -> SelectedRows:
        path = directory / layout.format_manifest_path(selection.block, plan.graph.get_stage(selection.block))
        if summary.is_candidate and not path.exists():
            return SelectedRows("unaccepted")
        try:
            with pa.memory_map(str(path)) as file:
                manifest = Manifest(file.read_buffer())
            searches = {}
            if key := selection.external_file:
                digests = (record.digest.hex() for record in manifest.records)
                searches = {digest: search_exported_record(digest, key) for digest in digests}
            return select_rows(manifest, selection, find_jobs(manifest, selection), "accepted", searches)
        except (OSError, ValueError, LookupError) as error:
            raise InputError(f"cannot read the manifest {path}: {error}") from error

    async def read_rows(selections: list[RowSelection]) -> list[SelectedRows]:
        return list(map(read_selection, selections))

    root_digest = None if summary.is_candidate else summary.root_digest
    origins = operations.reuse.origins if operations.reuse else ()
    return Tracer(summary.campaign, root_digest, operations.pipelines, PlanExpander(plan), read_rows, origins)
