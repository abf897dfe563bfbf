"""Copies reused rows from their source manifests into a successor's manifest (R17.7)."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from pyroaring import BitMap

from skyledger.formats.columns import (
    convert_to_arrow,
    convert_to_numpy,
    decode_optional_strings,
    decode_strings,
    encode_strings,
)
from skyledger.formats.external import list_external_columns
from skyledger.formats.merge import NO_PACK, MergedRows
from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.protocol.files import FileRef, VersionCount
from skyledger.protocol.work import Completion, PackCopy

REUSED_FROM = "reused_from"
_PUBLISHED_PACK = "published_pack"
# With those of external inputs, these columns describe the attempt that gave a result.
_ATTEMPT_COLUMNS = (
    *("site", "epoch", "worker", "attempt", "finished_at", "pipeline_version", "environment_digest"),
    *("duration_s", "peak_memory_mib"),
)


class SourceRows(NamedTuple):
    """The contents of a source's manifest."""

    campaign: str
    packs: list[FileRef]
    pack_columns: dict[str, list[str]]  # The outputs that each `KIND_pack` column locates.
    table: pa.Table
    records: Sequence[FileRef] = ()  # See `Manifest.records`.

    def select_published_outputs(self) -> "SourceRows":
        """Return the rows without the locations of other outputs, which a successor has repacked."""
        others = {column: names for column, names in self.pack_columns.items() if column != _PUBLISHED_PACK}
        offsets = [f"{name}_offset" for names in others.values() for name in names]
        return self._replace(
            pack_columns={
                column: names for column, names in self.pack_columns.items() if column not in others
            },
            table=self.table.drop_columns([*others, *offsets]),
        )


def insert_reused_rows(
    table: pa.Table,
    merged: MergedRows,
    completions: Sequence[Completion],
    sources: Mapping[FileRef, SourceRows],
) -> tuple[pa.Table, list[FileRef]]:
    """Replace the placeholder rows of `table`. Return it with all the packs that it indexes."""
    packs = {pack: index for index, pack in enumerate(merged.packs)}
    parts, rows, row_count = [table], np.arange(len(table)), len(table)
    for index, completion in enumerate(completions):
        if (reused := completion.reused) is None:
            continue
        jobs = np.array(BitMap.deserialize(completion.jobs).to_array())
        if winner_count := int((is_winner := merged.source_index[jobs] == index).sum()):
            source_jobs = np.frombuffer(reused.source_jobs, "<u4")[is_winner]
            if (source := sources[reused.manifest]).campaign == completion.campaign:
                parts.append(_take_adopted_rows(table, source, source_jobs))
            elif merged.sources[index].records:  # Its unpublished outputs are in packs of its own.
                part = _take_rows(source.select_published_outputs(), source_jobs, reused.copies, packs)
                for name in table.column_names:
                    if name.endswith(("_pack", "_offset")) and name not in part.column_names:
                        part = part.append_column(name, table[name].take(convert_to_arrow(jobs[is_winner])))
                parts.append(part)
            else:
                parts.append(_take_rows(source, source_jobs, reused.copies, packs))
            rows[jobs[is_winner]] = np.arange(row_count, row_count + winner_count)
            row_count += winner_count
    if len(parts) > 1:
        # Promotion gives nulls to the columns that an earlier manifest version lacks.
        combined = pa.concat_tables(parts, promote_options="default").unify_dictionaries().combine_chunks()
        table = combined.take(convert_to_arrow(rows))
    return table, list(packs)


def factorize_versions(table: pa.Table) -> tuple[list[tuple[str | None, str]], IntArray]:
    """Return pairs of `reused_from` and `pipeline_version`, and each row's index into them."""
    campaigns, campaign_codes = decode_origins(table)
    versions, version_codes = decode_strings(table["pipeline_version"])
    pairs = [(campaign, version) for campaign in (*campaigns, None) for version in versions]
    return pairs, campaign_codes * len(versions) + version_codes


def decode_origins(table: pa.Table) -> tuple[list[str], IntArray]:
    return decode_optional_strings(table, REUSED_FROM)


def count_versions(table: pa.Table) -> tuple[VersionCount, ...]:
    pairs, codes = factorize_versions(table)
    job_counts = np.bincount(codes).tolist()
    return tuple(VersionCount(*pairs[code], count) for code, count in enumerate(job_counts) if count)


def _take_adopted_rows(table: pa.Table, source: SourceRows, jobs: IntArray) -> pa.Table:
    """An adopted job has its own packs in `table`, and the attempt of the first instance's job."""
    own, first = (item.take(convert_to_arrow(jobs)) for item in (table, source.table))
    columns = dict(zip(own.column_names, own.columns, strict=True))
    columns |= {name: first[name] for name in (*_ATTEMPT_COLUMNS, *list_external_columns(first.column_names))}
    campaigns, codes = decode_origins(first)
    columns[REUSED_FROM] = encode_strings(codes, [*campaigns, source.campaign])
    return pa.table(columns)


def _take_rows(
    source: SourceRows, jobs: IntArray, copies: Mapping[int, PackCopy], packs: dict[FileRef, int]
) -> pa.Table:
    """Add the packs of `jobs` to `packs`, and return their rows with indexes into those."""
    table = source.table.take(convert_to_arrow(jobs))
    columns = dict(zip(table.column_names, table.columns, strict=True))
    # Parquet stores a whole dictionary, and the reason of another row may have a credential.
    reasons = columns["exclusion_reason"]
    columns["exclusion_reason"] = reasons.cast(pa.string()).dictionary_encode()
    campaigns, codes = decode_origins(table)
    columns[REUSED_FROM] = encode_strings(codes, [*campaigns, source.campaign])
    for column, names in source.pack_columns.items():
        source_indexes = convert_to_numpy(table[column], np.int32)
        offsets = {name: convert_to_numpy(table[f"{name}_offset"], np.int64).copy() for name in names}
        new_indexes = np.full(len(source.packs) + 1, NO_PACK, np.int32)  # NO_PACK selects the last item.
        for index in sort_unique(source_indexes[source_indexes != NO_PACK]).tolist():
            copy = copies.get(index)
            new_indexes[index] = packs.setdefault(copy.pack if copy else source.packs[index], len(packs))
            if copy:
                rows = np.flatnonzero(source_indexes == index)
                for values in offsets.values():
                    values[rows] = _translate_offsets(copy, values[rows])
        columns[column] = convert_to_arrow(new_indexes[source_indexes])
        columns |= {f"{name}_offset": convert_to_arrow(values) for name, values in offsets.items()}
    return pa.table(columns)


def _translate_offsets(copy: PackCopy, offsets: IntArray) -> IntArray:
    """Return the number of copied bytes before each of `offsets`."""
    starts, sizes = np.array(copy.ranges, np.int64).T
    indexes = np.maximum(starts.searchsorted(offsets, "right") - 1, 0)
    return np.asarray((sizes.cumsum() - sizes)[indexes] + (offsets - starts[indexes]).clip(0, sizes[indexes]))
