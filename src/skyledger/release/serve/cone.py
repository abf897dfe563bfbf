"""Queries of IVOA Simple Cone Search 1.03."""

import asyncio
import contextlib
import functools
import math
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_ORDER
from skyledger.plan.arrays import FloatArray, IntArray, sort_unique
from skyledger.plan.healpix import compute_cell_side
from skyledger.plan.search import compute_separations, find_cone_cells
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.release.serve.blocks import ColumnBlock, count_bytes, merge_blocks
from skyledger.release.serve.catalog import Catalog
from skyledger.release.serve.leaves import ColumnWindow, LeafFile, LeafReader
from skyledger.release.serve.projection import select_columns
from skyledger.release.serve.responses import iterate_chunks, iterate_file
from skyledger.release.serve.row_cache import RowCache
from skyledger.release.serve.spooling import spool_chunks
from skyledger.release.serve.votable import encode_table
from skyledger.system.concurrency import process_items, run_pipelined
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError

MAX_RADIUS_PATCH_SIDES = 16  # Such a cone reads about 900 leaves.
MAX_RESULT_VALUES = 800_000  # Rows times columns: about 20 MB of XML.
MAX_RESULT_BYTES = 32 << 20  # Decoded, which limits lists and text. One row may have more.
MAX_UNSENT_BYTES = 32 << 20  # Of all results that wait in memory for their clients.
MAX_EXCLUSIVE_SEARCHES = 2  # Searches whose results do not count towards `MAX_UNSENT_BYTES`.
MAX_SMALL_CONE_LEAVES = 4
MAX_CONCURRENT_LARGE_CONES = 8
MAX_CACHED_PROJECTIONS = 32
REFINEMENT_ORDERS = 3  # Cells this much finer than a patch select the row groups of a small cone.

_ESTIMATED_BYTES_PER_VALUE = 8


class ConeQuery(NamedTuple):
    ra: float
    dec: float
    radius: float
    verbosity: int = 2
    columns: tuple[str, ...] = ()  # If not empty, `columns` replaces the selection by `verbosity`.


class ConeResult(NamedTuple):
    fields: list[pa.Field]
    header: bytes  # The VOTable up to its first row.
    batches: list[list[ColumnBlock]]  # In `object_id` order. Each has at least one row, and every field.


class TooManyRowsError(InputError):
    pass


class _UnsentLimitError(Exception):
    pass


class _Match(NamedTuple):
    leaf: LeafFile
    group: int
    rows: IntArray
    blocks: list[ColumnBlock]  # The values of `rows` in the first column window.


@dataclass
class _ResultSize:
    record_bytes: Callable[[int], None]
    row_count: int = 0
    byte_count: int = 0

    def add_blocks(self, blocks: list[ColumnBlock]) -> None:
        byte_count = count_bytes(blocks)
        self.byte_count += byte_count
        if self.byte_count > MAX_RESULT_BYTES and self.row_count > 1:
            raise InputError(
                f"SR: the cone has over {MAX_RESULT_BYTES >> 20} MiB; reduce SR, select COLUMNS or use HATS"
            )
        self.record_bytes(byte_count)


class _Cover(NamedTuple):
    patches: list[int]
    cells: IntArray
    cell_order: int


def compute_max_radius(catalog: Catalog) -> float:
    return min(180.0, round(MAX_RADIUS_PATCH_SIDES * math.degrees(compute_cell_side(catalog.order)), 2))


def compute_max_row_count(catalog: Catalog) -> int:
    return MAX_RESULT_VALUES // len(catalog.schema)


def parse_query(parameters: Iterable[tuple[str, str]], max_radius: float) -> ConeQuery:
    """Names are case-insensitive, and unknown ones are ignored, as the standard requires."""
    values: dict[str, list[str]] = {}
    for name, value in parameters:
        values.setdefault(name.upper(), []).append(value)
    values.setdefault("VERB", ["2"])

    return ConeQuery(
        ra=parse_number("RA", values.get("RA", []), 0, 360),
        dec=parse_number("DEC", values.get("DEC", []), -90, 90),
        radius=parse_number("SR", values.get("SR", []), 0, max_radius),
        verbosity=int(parse_number("VERB", values["VERB"], 1, 3, "an integer", int)),
        columns=tuple(name.strip() for text in values.get("COLUMNS", ()) for name in text.split(",") if name),
    )


def parse_number(
    name: str,
    texts: Sequence[str],
    minimum: float,
    maximum: float,
    kind: str = "decimal degrees",
    number_type: type[float] = float,
) -> float:
    if len(texts) != 1:
        raise InputError(f"{name}: expected one value, got {len(texts)}")
    try:
        number = number_type(texts[0])
    except ValueError:
        number = math.nan
    if not minimum <= number <= maximum:
        raise InputError(f"{name}: expected {kind} from {minimum:g} to {maximum:g}, got {texts[0]!r}")
    return number


class ConeSearcher:
    """Searches every catalog of one server, through one cache of row groups."""

    def __init__(self, tasks: asyncio.TaskGroup, cache_bytes: int, row_cache: RowCache | None = None) -> None:
        self._leaves = LeafReader(tasks, cache_bytes, row_cache)
        self._row_cache_bytes = row_cache.total_bytes if row_cache else 0
        self._large_cones = asyncio.Semaphore(MAX_CONCURRENT_LARGE_CONES)
        self._exclusive_searches = asyncio.Semaphore(MAX_EXCLUSIVE_SEARCHES)
        self._unsent_bytes = 0
        self._select_columns = functools.lru_cache(MAX_CACHED_PROJECTIONS)(select_columns)

    @contextlib.asynccontextmanager
    async def open_votable(
        self, catalog: Catalog, query: ConeQuery
    ) -> AsyncIterator[AsyncGenerator[Buffer, None]]:
        """Yield a reply's chunks. If memory is short they come from a file, so no search awaits a client."""
        reserved_bytes = 0

        def reserve_bytes(size: int) -> None:
            nonlocal reserved_bytes
            if self._unsent_bytes + size > MAX_UNSENT_BYTES:
                raise _UnsentLimitError
            self._unsent_bytes += size
            reserved_bytes += size

        async def search_chunks(record_bytes: Callable[[int], None]) -> AsyncGenerator[Buffer, None]:
            result = await self._search_rows(catalog, query, 0, record_bytes)
            return iterate_chunks(encode_table(result.header, result.batches))

        try:
            chunks = None
            with contextlib.suppress(_UnsentLimitError):
                chunks = await search_chunks(reserve_bytes)
            if chunks is not None:
                yield chunks
                return
        finally:
            self._unsent_bytes -= reserved_bytes
        async with self._exclusive_searches:
            file = await spool_chunks(await search_chunks(lambda _: None))
        yield iterate_file(file, 0, file.size)

    async def search_cone(self, catalog: Catalog, query: ConeQuery, max_row_count: int = 0) -> ConeResult:
        """The caller must not keep the result while it waits."""
        async with self._exclusive_searches:
            return await self._search_rows(catalog, query, max_row_count, lambda _: None)

    async def _search_rows(
        self, catalog: Catalog, query: ConeQuery, max_row_count: int, record_bytes: Callable[[int], None]
    ) -> ConeResult:
        """A radius of 0 requests only the columns' metadata."""
        size = _ResultSize(record_bytes)
        projection = self._select_columns(catalog, query.verbosity, query.columns)
        is_subset = query.columns or query.verbosity == 1
        max_row_count = max_row_count or MAX_RESULT_VALUES // len(
            projection.fields if is_subset else catalog.schema
        )
        cover = _cover_cone(query, catalog.order)
        result = ConeResult(projection.fields, projection.header, [])
        async with (
            self._large_cones if len(cover.patches) > MAX_SMALL_CONE_LEAVES else contextlib.nullcontext()
        ):
            matches = await self._find_rows(catalog, query, cover, projection.windows[0], max_row_count, size)
            reads = (self._read_rows(match, projection.windows[1:], size.add_blocks) for match in matches)
            await run_pipelined(reads, result.batches.append)
        return result

    async def read_object(self, catalog: Catalog, object_id: int, verbosity: int = 2) -> ConeResult:
        """Return the row of an object that the catalog has."""
        (patch, row), projection = (
            divmod(object_id, OBJECTS_PER_PATCH),
            self._select_columns(catalog, verbosity, ()),
        )
        leaf, group = await _open_leaf(catalog, patch), 0
        assert leaf is not None
        row_counts = (await self._leaves.list_row_groups(leaf))[:, 2].tolist()
        while row >= row_counts[group]:
            row, group = row - row_counts[group], group + 1
        blocks = await self._read_rows(_Match(leaf, group, np.array([row]), []), projection.windows)
        return ConeResult(projection.fields, projection.header, [blocks])

    async def fill_row_cache(self, catalog: Catalog) -> None:
        """Decode every leaf of a wide catalog, if they all fit in the row cache."""
        table = catalog.collection.tables[CATALOG_OUTPUT]
        windows = self._select_columns(catalog, 2, ()).windows
        size = await catalog.count_rows() * len(table.schema) * _ESTIMATED_BYTES_PER_VALUE

        async def read_leaf(patch: int) -> None:
            if leaf := await _open_leaf(catalog, patch):
                for group in range(len(await self._leaves.list_row_groups(leaf))):
                    await self._read_rows(_Match(leaf, group, np.array([0]), []), windows)

        if len(windows) > 1 and size <= self._row_cache_bytes:
            # In random order, the server's processes mostly decode different leaves.
            await process_items(read_leaf, np.random.default_rng().permutation(table.patches).tolist(), 1)

    async def _find_rows(
        self,
        catalog: Catalog,
        query: ConeQuery,
        cover: _Cover,
        window: ColumnWindow,
        max_row_count: int,
        size: _ResultSize,
    ) -> list[_Match]:
        async def search_leaf(patch: int) -> list[_Match]:
            if (leaf := await _open_leaf(catalog, patch)) is None:
                return []
            matches = []
            for group in _select_row_groups(await self._leaves.list_row_groups(leaf), cover):
                blocks, (ra, dec) = await self._leaves.read_window(leaf, group, window)
                rows = _select_rows(ra, dec, query)
                size.row_count += len(rows)
                if size.row_count > max_row_count:
                    raise TooManyRowsError(
                        f"SR: the cone has over {max_row_count} rows; reduce SR or use HATS"
                    )
                if len(rows):
                    matches.append(_Match(leaf, group, rows, [block.take_rows(rows) for block in blocks]))
                    size.add_blocks(matches[-1].blocks)
            return matches

        all_matches: list[_Match] = []
        await run_pipelined(map(search_leaf, cover.patches), all_matches.extend)
        return all_matches

    async def _read_rows(
        self,
        match: _Match,
        windows: list[ColumnWindow],
        record_blocks: Callable[[list[ColumnBlock]], None] = lambda _: None,
    ) -> list[ColumnBlock]:
        def add_blocks(blocks: list[ColumnBlock]) -> None:
            record_blocks(blocks)
            match.blocks.extend(blocks)

        reads = (self._leaves.read_rows(match.leaf, match.group, window, match.rows) for window in windows)
        await run_pipelined(reads, add_blocks)
        if windows:
            match.blocks[:] = merge_blocks(match.blocks)
        return match.blocks


async def _open_leaf(catalog: Catalog, patch: int) -> LeafFile | None:
    file = await catalog.files.open_leaf(catalog.collection, patch)
    return LeafFile((catalog.files.root_digest, patch), file, len(catalog.schema)) if file else None


def _select_row_groups(groups: IntArray, cover: _Cover) -> list[int]:
    first_cells, last_cells, _ = groups.T >> 2 * (INDEX_ORDER - cover.cell_order)
    overlaps = cover.cells.searchsorted(first_cells) < cover.cells.searchsorted(last_cells, "right")
    return list(map(int, np.flatnonzero(overlaps)))


def _cover_cone(query: ConeQuery, patch_order: int) -> _Cover:
    refinement = REFINEMENT_ORDERS if math.radians(query.radius) < compute_cell_side(patch_order) else 0
    cells = find_cone_cells(query.ra, query.dec, query.radius, patch_order + refinement)
    patches = sort_unique(cells >> 2 * refinement).tolist() if query.radius else []
    return _Cover(patches, cells, patch_order + refinement)


def _select_rows(ra: FloatArray, dec: FloatArray, query: ConeQuery) -> IntArray:
    rows = np.flatnonzero(np.abs(dec - query.dec) <= query.radius)
    return rows[compute_separations(ra[rows], dec[rows], query.ra, query.dec) <= query.radius]
