"""Single rows of a manifest, as messages."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from skyledger.formats.columns import convert_to_numpy
from skyledger.formats.external import find_file_readers, list_search_columns, read_external_files
from skyledger.formats.manifest import Manifest, format_pack_column
from skyledger.formats.row_groups import RowGroups
from skyledger.formats.software import USE_COLUMNS, factorize_uses
from skyledger.protocol.trace import JobRecord, OutputRecord, RowSelection, RowsState, SelectedRows
from skyledger.software.search import RecordSearch


def list_index_columns(manifest: Manifest, selection: RowSelection) -> list[str]:
    """Return the columns that `find_jobs` and `select_rows` read whole."""
    return [
        *(("exposure_id", "detector") if selection.images else ()),
        *(("catalog_row_count",) if selection.counted_jobs else ()),
        *(list_search_columns(manifest.file.schema.names, key) if (key := selection.external_file) else ()),
        *(name for name in USE_COLUMNS if key and name in manifest.file.schema.names),
    ]


def find_jobs(manifest: Manifest, selection: RowSelection) -> list[int]:
    """Raises `KeyError` for an image that is not in the manifest."""
    if not selection.images:
        return selection.jobs
    ids, detectors = manifest.read_image_keys()
    jobs = np.flatnonzero(np.isin(ids, [exposure_id for exposure_id, _ in selection.images]))
    jobs_by_image = {(ids[job].item(), int(detectors[job])): job for job in jobs.tolist()}
    return [jobs_by_image[image] for image in selection.images]


def select_rows(
    manifest: Manifest,
    selection: RowSelection,
    jobs: list[int],
    state: RowsState,
    searches: Mapping[str, RecordSearch] | None = None,
) -> SelectedRows:
    """`jobs` is from `find_jobs`. `searches` has each record's answer for `external_file`, by digest."""
    rows = SelectedRows(
        state, read_records(manifest, jobs), _count_catalog_rows(manifest, selection.counted_jobs)
    )
    if not (key := selection.external_file):
        return rows
    table = manifest.read_all_columns(USE_COLUMNS)
    uses, indexes = factorize_uses(table, manifest.records, manifest.header.site, "")
    results = [
        (searches or {}).get(use.digest) or RecordSearch({}, is_complete=not use.is_label) for use in uses
    ]
    # The last items are for `NO_USE`.
    is_reader = np.array([*(bool(result.files) for result in results), False])[indexes]
    is_complete = np.array([*(result.is_complete for result in results), True])[indexes]
    if not key.startswith("{"):  # Only records have such names.
        input_columns = manifest.read_columns(list_search_columns(manifest.file.schema.names, key))
        is_reader[find_file_readers(input_columns, key)] = True
    return replace(
        rows,
        file_readers=np.flatnonzero(is_reader).tolist(),
        recorded_files=sorted({item for result in results for item in result.files.items()}),
        unobserved_job_count=int((~is_reader & ~is_complete).sum()),
    )


def _count_catalog_rows(manifest: Manifest, jobs: Sequence[int]) -> list[int]:
    if not jobs:
        return []
    row_counts: list[int] = (
        convert_to_numpy(manifest.read_columns(["catalog_row_count"])[0], np.int64).take(jobs).tolist()
    )
    return row_counts


def read_records(manifest: Manifest, jobs: Sequence[int]) -> list[JobRecord]:
    packs, records = manifest.header.list_packs(), []
    for row in RowGroups(manifest).read_rows(jobs):
        outputs = {}
        for name, kind in manifest.header.outputs.items():
            if digest := row[f"{name}_sha256"]:
                pack = packs[row[format_pack_column(kind)]] if row[f"{name}_size"] else None
                outputs[name] = OutputRecord(digest, row[f"{name}_size"], pack, row[f"{name}_offset"])
        fields = {name: row[name] for name in JobRecord.__struct_fields__ if name in row}
        tables = [
            name for name in manifest.header.outputs if f"{name}_schema_id" in row and name != "catalog"
        ]
        fields["table_row_counts"] = {name: row[f"{name}_row_count"] for name in tables} or None
        records.append(JobRecord(outputs=outputs, external_inputs=read_external_files(row) or None, **fields))
    return records
