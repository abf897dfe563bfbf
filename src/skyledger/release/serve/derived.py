"""Derives the files of a collection on request, for a server that reads the stores."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from functools import partial

from skyledger.release import hats, layout
from skyledger.release.collection.deriving import (
    METADATA_NAME,
    STATISTICS_NAME,
    LeafReader,
    TableDeriver,
    merge_summaries,
)
from skyledger.release.collection.descriptions import describe_margin, list_descriptions
from skyledger.release.collection.model import Collection, Table
from skyledger.release.serve.cache import LoadingCache
from skyledger.release.serve.catalog import CatalogFile, ReleaseFiles, iterate_public_exclusions
from skyledger.release.serve.spooling import spool_chunks, spool_contents
from skyledger.system.disk import Buffer

MAX_SPOOLED_BYTES = 1 << 30
MIN_SPOOLED_FILE_BYTES = 1 << 20  # Bounds the number of open files.
# Limits on `Table.scan_cost`. Beyond them, only an export has the statistics, or the margin's row count.
MAX_STATISTICS_COST = 4 << 30
MAX_MARGIN_COUNT_COST = 64 << 20  # Every reader that opens the collection waits for this scan.
MAX_CONCURRENT_BUILDS = 2

_Builder = Callable[[], Awaitable[dict[str, Buffer]]]  # Returns files by path.


class DerivedFiles:
    """Keeps results in unlinked temporary files, because a reader requests many ranges of each."""

    def __init__(self, tasks: asyncio.TaskGroup) -> None:
        self._builds = asyncio.Semaphore(MAX_CONCURRENT_BUILDS)
        self._files = LoadingCache[dict[str, CatalogFile]](
            tasks,
            MAX_SPOOLED_BYTES,
            lambda files: max(MIN_SPOOLED_FILE_BYTES, sum(file.size for file in files.values())),
        )

    async def open_exclusions(self, release: ReleaseFiles) -> CatalogFile:
        async def spool_exclusions() -> dict[str, CatalogFile]:
            return {path: await spool_chunks(iterate_public_exclusions(release))}

        path = layout.EXCLUSIONS_PATH
        return (await self._files.get_value((release.root_digest, path), spool_exclusions))[path]

    async def open_file(
        self, release_key: Hashable, collection: Collection, path: str, read_leaves: LeafReader
    ) -> CatalogFile | None:
        async def spool_description() -> dict[str, CatalogFile]:
            return {path: await spool_contents(await asyncio.to_thread(descriptions[path]))}

        if path in (descriptions := list_descriptions(collection)):
            return (await self._files.get_value((release_key, path), spool_description))[path]
        for table in collection.tables.values():
            if found := await asyncio.to_thread(_find_builder, table, path, read_leaves):
                name, build = found
                return await self.open_built_file(release_key, path, build, name)
        return None

    async def open_built_file(
        self, release_key: Hashable, path: str, build: _Builder, cache_key: str | None = None
    ) -> CatalogFile | None:
        """`cache_key` is shared by all the files of `build`."""

        async def spool_files() -> dict[str, CatalogFile]:
            async with self._builds:
                files = await build()
                return {name: await spool_contents(files[name]) for name in files}

        return (await self._files.get_value((release_key, cache_key or path), spool_files)).get(path)


def _find_builder(table: Table, path: str, read_leaves: LeafReader) -> tuple[str, _Builder] | None:
    """Return a cache key and the function that builds `path`, if it is a derived file of `table`."""
    deriver, directory = TableDeriver(table, read_leaves), hats.format_table_directory(table.name)

    async def build_summaries() -> dict[str, Buffer]:
        summaries = await deriver.write_partitions(range(len(table.partitions)), _skip_write)
        return dict(await asyncio.to_thread(merge_summaries, table, [summaries]))

    async def build_partition(index: int) -> dict[str, Buffer]:
        return {path: (await deriver.build_partition(index))[1]}

    async def build_margin(index: int) -> dict[str, Buffer]:
        return {path: await deriver.build_margin(index)}

    async def build_margin_properties() -> dict[str, Buffer]:
        row_count = None
        if table.scan_cost <= MAX_MARGIN_COUNT_COST:
            row_count = await deriver.write_margins(range(len(table.margin_cells)), _skip_write)
        return dict([await asyncio.to_thread(describe_margin, table, row_count)])

    if table.has_margin and path == f"{hats.format_margin_directory(table.name)}/hats.properties":
        return path, build_margin_properties
    if path in (f"{directory}/{METADATA_NAME}", f"{directory}/{STATISTICS_NAME}"):
        return (directory, build_summaries) if 0 < table.scan_cost <= MAX_STATISTICS_COST else None
    if (parts := hats.parse_partition_path(path)) is None or parts[2] != ".parquet":
        return None
    if parts[0] == f"{directory}/dataset":
        index, build = table.partitions.find_cell(parts[1]), build_partition
    elif parts[0] == f"{hats.format_margin_directory(table.name)}/dataset":
        index, build = table.margin_cells.find_cell(parts[1]), build_margin
    else:
        return None
    return None if index is None else (path, partial(build, index))


def _skip_write(_path: str, contents: bytes) -> bytes:
    return contents
