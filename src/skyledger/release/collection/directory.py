"""Derives a collection's files from the leaves in a directory, as tasks that any process can run."""

import asyncio
import hashlib
import math
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

from skyledger.release.collection.deriving import (
    FileSink,
    FooterMerger,
    PartitionSummaries,
    TableDeriver,
    build_metadata,
    merge_summaries,
)
from skyledger.release.collection.descriptions import describe_margin, list_descriptions
from skyledger.release.collection.flat import FlatTable
from skyledger.release.collection.model import Collection, Table, format_archive_path
from skyledger.system.disk import Buffer

MAX_TASK_CELLS = 4096
TASKS_PER_PROCESS = 4


class DerivationTask(NamedTuple):
    table: str
    is_margin: bool
    cells: range  # Indexes into the table's `partitions` or `margin_cells`, or a flat one's `blocks`.


@dataclass
class DerivationResult:
    checksums: dict[str, bytes] = field(default_factory=dict)
    # `summaries` and `margin_row_counts` are by table.
    summaries: dict[str, PartitionSummaries] = field(default_factory=dict)
    margin_row_counts: Counter[str] = field(default_factory=Counter)

    def record_file(self, write_file: FileSink, path: str, contents: bytes) -> bytes:
        contents = write_file(path, contents)
        self.checksums[path] = hashlib.sha256(contents).digest()
        return contents


def list_derivation_tasks(collection: Collection, process_count: int) -> list[DerivationTask]:
    """A task has adjacent cells, so that its margins share most of their leaves."""
    cell_counts = {(name, False): len(table.blocks) for name, table in collection.flat_tables.items()}
    for name, table in collection.tables.items() if collection.is_indexed else ():
        cell_counts |= {(name, False): len(table.partitions), (name, True): len(table.margin_cells)}
    tasks = []
    for (name, is_margin), cell_count in cell_counts.items():
        step = min(math.ceil(cell_count / (process_count * TASKS_PER_PROCESS)), MAX_TASK_CELLS) or 1
        for start in range(0, cell_count, step):
            tasks.append(DerivationTask(name, is_margin, range(cell_count)[start : start + step]))
    return tasks


async def run_derivation_task(
    directory: Path, collection: Collection, write_file: FileSink, task: DerivationTask
) -> DerivationResult:
    result = DerivationResult()
    if table := collection.flat_tables.get(task.table):
        for block in map(table.blocks.__getitem__, task.cells):
            contents = await asyncio.to_thread(_merge_archive, directory, table, block)
            result.record_file(write_file, table.format_file_path(block), contents)
        return result
    deriver = TableDeriver(collection.tables[task.table], partial(_read_leaves, directory))
    if task.is_margin:
        row_count = await deriver.write_margins(task.cells, partial(result.record_file, write_file))
        result.margin_row_counts[task.table] = row_count
    else:
        summaries = await deriver.write_partitions(task.cells, partial(result.record_file, write_file))
        result.summaries[task.table] = summaries
    return result


def finish_derivation(
    collection: Collection,
    write_file: FileSink,
    results: Iterable[DerivationResult],
    merge_footers: FooterMerger = build_metadata,
) -> dict[str, bytes]:
    """Write the files that describe whole tables. Return the digests of all derived files, by path."""
    total, results = DerivationResult(), list(results)
    for result in results:
        total.checksums |= result.checksums
        total.margin_row_counts += result.margin_row_counts
    for path, encode_file in list_descriptions(collection).items():
        total.record_file(write_file, path, encode_file())
    for name, table in collection.tables.items():
        if table.has_margin:
            total.record_file(write_file, *describe_margin(table, total.margin_row_counts[name]))
        if summaries := [result.summaries[name] for result in results if name in result.summaries]:
            for path, contents in merge_summaries(table, summaries, merge_footers).items():
                total.record_file(write_file, path, contents)
    return total.checksums


def read_file_ranges(directory: Path, ranges: Iterable[tuple[str, int | None, int]]) -> list[Buffer]:
    """Read each path's bytes at an offset and size. An offset of None selects the whole file."""
    values: list[Buffer] = []
    for path, group in groupby(ranges, lambda file_range: file_range[0]):
        with open(directory / path, "rb") as file:
            for _, offset, size in group:
                file.seek(offset or 0)
                values.append(file.read(-1 if offset is None else size))
    return values


async def _read_leaves(directory: Path, table: Table, leaves: Sequence[int]) -> list[Buffer]:
    sizes = table.leaves["size"]
    return read_file_ranges(directory, ((*table.locate_leaf(leaf), sizes.item(leaf)) for leaf in leaves))


def _merge_archive(directory: Path, table: FlatTable, block: int) -> bytes:
    return table.merge_archive(block, (directory / format_archive_path(table.name, block)).read_bytes())
