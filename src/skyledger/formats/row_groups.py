"""Reads single rows of a manifest, and locates the bytes that a read needs."""

from collections.abc import Sequence
from typing import Any

from skyledger.formats.manifest import Manifest
from skyledger.system.disk import Buffer


class RowGroups:
    def __init__(self, manifest: Manifest) -> None:
        self._file = manifest.file
        self._job_count = manifest.job_count
        self._group_size: int = manifest.file.metadata.row_group(0).num_rows

    def read_rows(self, jobs: Sequence[int]) -> list[dict[str, Any]]:
        rows = {}
        for group, group_jobs in self._group_jobs(jobs).items():
            table = self._file.read_row_group(group, use_threads=False)
            for job in group_jobs:
                (rows[job],) = table.slice(job % self._group_size, 1).to_pylist()
        return [rows[job] for job in jobs]

    def locate_rows(self, jobs: Sequence[int]) -> list[tuple[int, int]]:
        """Return the offset and size of each part of the file that `read_rows(jobs)` reads."""
        ranges = []
        for group in self._group_jobs(jobs):
            start, _ = self._locate_chunk(group, 0)
            ranges.append(
                (start, sum(self._locate_chunk(group, self._file.metadata.num_columns - 1)) - start)
            )
        return ranges

    def locate_columns(self, names: Sequence[str]) -> list[tuple[int, int]]:
        """Return the offset and size of each part of the file that `Manifest.read_columns(names)` reads."""
        columns = [self._file.schema.names.index(name) for name in names]
        return [
            self._locate_chunk(group, column)
            for group in range(self._file.num_row_groups)
            for column in columns
        ]

    def _group_jobs(self, jobs: Sequence[int]) -> dict[int, list[int]]:
        groups: dict[int, list[int]] = {}
        for job in jobs:
            if not 0 <= job < self._job_count:
                raise IndexError(f"job {job} is not one of the manifest's {self._job_count} jobs")
            groups.setdefault(job // self._group_size, []).append(job)
        return groups

    def _locate_chunk(self, group: int, column: int) -> tuple[int, int]:
        chunk = self._file.metadata.row_group(group).column(column)
        return chunk.dictionary_page_offset or chunk.data_page_offset, chunk.total_compressed_size


def get_footer_size(suffix: Buffer) -> int:
    """A Parquet file ends with its metadata, the metadata's size in 4 bytes, and 4 magic bytes."""
    return int.from_bytes(suffix[-8:-4], "little") + 8
