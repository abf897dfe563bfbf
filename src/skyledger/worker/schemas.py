"""Tells the registry which catalog schemas a completion has, and converts the leaves that it refuses."""

import contextlib
import itertools
from collections import Counter
from collections.abc import Iterator, Sequence

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from skyledger.formats.catalog import ADDED_COLUMNS, CATALOG_OUTPUT, decode_table, read_leaf_schema
from skyledger.formats.catalog_schema import convert_leaf, extract_schema, hash_schema
from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.work import Completion
from skyledger.worker.failures import OutputError, check_value_size
from skyledger.worker.leases import LeaseState
from skyledger.worker.results import ByteColumn, LeafSummary, Results, join_values


def declare_schemas(completion: Completion, parts: Sequence[Results], *, with_candidate: bool) -> Completion:
    leaf_counts = Counter(schema_id for results in parts for _, schema_id in _iterate_leaves(results))
    schema_ids = tuple(schema_id for schema_id, _ in leaf_counts.most_common())
    candidate = _select_candidate(parts, schema_ids) if with_candidate else None
    return replace(completion, catalog_schema_ids=schema_ids, candidate_schema=candidate)


def convert_results(lease: LeaseState, refused: Results, schema: CatalogSchema | None) -> Results:
    """Return the rows that had not failed. Each leaf now declares `schema`, or else its job fails.

    Without a `schema`, the jobs fail whose leaves cannot provide one.
    """
    results = _remove_failures(refused)
    leaves = _split_values(results.outputs[CATALOG_OUTPUT])
    for row, schema_id in list(_iterate_leaves(results)):
        try:
            if schema is None:
                results.leaves[row] = results.leaves[row]._replace(declared_schema_id=0)
                extract_schema(leaves[row], results.leaves[row].schema_id)
            elif schema_id != schema.schema_id:
                check_value_size(len(converted := convert_leaf(leaves[row], schema)))
                leaves[row] = converted
                results.leaves[row] = _describe_converted_leaf(results.leaves[row], leaves[row], schema)
        except (ValueError, pa.ArrowException) as error:
            patch = lease.provenance["patch"][results.indexes[row]]
            problem = "differs from earlier patches" if schema else "cannot define the schema"
            results.add_error(row, OutputError(f"the catalog of patch {patch} {problem}: {error}"))
    results.outputs[CATALOG_OUTPUT] = join_values(leaves)
    return results


def _describe_converted_leaf(leaf: LeafSummary, contents: bytes, schema: CatalogSchema) -> LeafSummary:
    digest = hash_schema(read_leaf_schema(contents))
    catalog, *tables = leaf.table_summaries
    own_columns = decode_table(contents).drop_columns(list(ADDED_COLUMNS))
    catalog = replace(catalog, large_integer_columns=list_large_integer_columns(own_columns))
    return leaf._replace(
        schema_id=schema.schema_id if digest == schema.digest else int.from_bytes(digest) >> 1,
        declared_schema_id=schema.schema_id,
        table_summaries=(catalog, *tables),
    )


def _iterate_leaves(results: Results) -> Iterator[tuple[int, int]]:
    """Yield the row and declared schema id of each successful job that has a leaf."""
    for row, leaf in results.leaves.items():
        if leaf.row_count and row not in results.failures:
            yield row, leaf.declared_schema_id or leaf.schema_id


def _select_candidate(parts: Sequence[Results], schema_ids: Sequence[int]) -> CatalogSchema | None:
    """Return the first of `schema_ids` that other leaves can adopt."""
    samples: dict[int, bytes] = {}
    for results in parts:
        leaves = _split_values(results.outputs[CATALOG_OUTPUT])
        samples.update((results.leaves[row].schema_id, leaves[row]) for row, _ in _iterate_leaves(results))
    for schema_id in filter(samples.__contains__, schema_ids):
        with contextlib.suppress(ValueError):
            return extract_schema(samples[schema_id], schema_id)
    return None


def _remove_failures(results: Results) -> Results:
    rows = [row for row in range(len(results.indexes)) if row not in results.failures]
    selected = Results(
        results.indexes[rows],
        duration_s=results.duration_s,
        peak_memory_mib=results.peak_memory_mib,
        record=results.record,
    )
    for name, column in results.outputs.items():
        values = _split_values(column)
        selected.outputs[name] = join_values([values[row] for row in rows])
    for index, row in enumerate(rows):
        if row in results.exclusions:
            selected.exclusions[index] = results.exclusions[row]
        if row in results.leaves:
            selected.leaves[index] = results.leaves[row]
    return selected


def _split_values(column: ByteColumn) -> list[bytes]:
    offsets = [0, *np.frombuffer(column.sizes, np.int64).cumsum().tolist()]
    return [bytes(column.data[start:end]) for start, end in itertools.pairwise(offsets)]
