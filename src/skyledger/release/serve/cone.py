"""Queries of IVOA Simple Cone Search 1.03."""

import asyncio
import math
from collections.abc import Iterable
from functools import partial
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import INDEX_COLUMN, read_degrees
from skyledger.formats.columns import convert_to_arrow
from skyledger.plan.arrays import FloatArray
from skyledger.plan.healpix import compute_cell_side
from skyledger.plan.search import compute_separations, find_cone_cells
from skyledger.release.pipelining import run_pipelined
from skyledger.release.serve.cache import ByteSemaphore, LoadingCache
from skyledger.release.serve.catalog import Catalog, CatalogFile
from skyledger.release.serve.votable import REQUIRED_FIELDS, encode_table
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError, SkyledgerError

MAX_RADIUS_PATCH_SIDES = 16  # Such a cone reads about 900 leaves.
MAX_RESULT_VALUES = 800_000  # Rows times columns: about 20 MB of XML.
MAX_LOADING_BYTES = 128 << 20
MAX_SMALL_CONE_LEAVES = 4
MAX_CONCURRENT_LARGE_CONES = 8
# Larger work runs in a thread, so that it does not delay other requests. For smaller work, passing the
# interpreter lock costs as much as the thread gains.
MAX_INLINE_LEAF_BYTES = 1 << 20
MAX_INLINE_VALUES = 2000


class ConeQuery(NamedTuple):
    ra: float
    dec: float
    radius: float
    verbosity: int


class _DecodedLeaf(NamedTuple):
    table: pa.Table
    ra: FloatArray
    dec: FloatArray

    def select_rows(self, query: ConeQuery) -> pa.Table:
        rows = np.flatnonzero((self.dec >= query.dec - query.radius) & (self.dec <= query.dec + query.radius))
        separations = compute_separations(self.ra[rows], self.dec[rows], query.ra, query.dec)
        return self.table.take(convert_to_arrow(rows[separations <= query.radius]))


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

    def parse_number(name: str, minimum: float, maximum: float, number_type: type[float] = float) -> float:
        texts = values.get(name, [])
        if len(texts) != 1:
            raise InputError(f"{name}: expected one value, got {len(texts)}")
        try:
            number = number_type(texts[0])
        except ValueError:
            number = math.nan
        if not minimum <= number <= maximum:
            kind = "decimal degrees" if number_type is float else "an integer"
            raise InputError(f"{name}: expected {kind} from {minimum:g} to {maximum:g}, got {texts[0]!r}")
        return number

    return ConeQuery(
        ra=parse_number("RA", 0, 360),
        dec=parse_number("DEC", -90, 90),
        radius=parse_number("SR", 0, max_radius),
        verbosity=int(parse_number("VERB", 1, 3, int)),
    )


class ConeSearcher:
    """Searches every catalog of one server, through one cache of decoded leaves."""

    def __init__(self, tasks: asyncio.TaskGroup, cache_bytes: int) -> None:
        self._leaves = LoadingCache[_DecodedLeaf](tasks, cache_bytes, _estimate_size)
        self._loading = ByteSemaphore(MAX_LOADING_BYTES)
        self._large_cones = asyncio.Semaphore(MAX_CONCURRENT_LARGE_CONES)
        self._encoding = (
            asyncio.Lock()
        )  # Encoding holds the interpreter lock, so a second thread gains nothing.

    async def search_cone(self, catalog: Catalog, query: ConeQuery) -> bytes:
        """Return a VOTable in `object_id` order. A radius of 0 requests only the columns' metadata."""
        patches = find_cone_cells(*query[:3], catalog.order).tolist() if query.radius else []
        if len(patches) <= MAX_SMALL_CONE_LEAVES:
            return await self._search_patches(catalog, query, patches)
        async with self._large_cones:
            return await self._search_patches(catalog, query, patches)

    async def _search_patches(self, catalog: Catalog, query: ConeQuery, patches: list[int]) -> bytes:
        tables: list[pa.Table] = []
        row_count, max_row_count = 0, compute_max_row_count(catalog)

        def append_rows(table: pa.Table | None) -> None:
            nonlocal row_count
            if table is not None:
                tables.append(table)
                row_count += table.num_rows
            if row_count > max_row_count:
                raise InputError(
                    f"SR: the cone has over {max_row_count} rows; reduce SR or read the HATS catalog"
                )

        await run_pipelined((self._search_leaf(catalog, query, patch) for patch in patches), append_rows)
        fields = _select_fields(catalog.schema, query.verbosity)
        if row_count * len(fields) <= MAX_INLINE_VALUES:
            return encode_table(catalog.files.campaign, fields, tables)
        async with self._encoding:
            return await asyncio.to_thread(encode_table, catalog.files.campaign, fields, tables)

    async def _search_leaf(self, catalog: Catalog, query: ConeQuery, patch: int) -> pa.Table | None:
        if (file := await catalog.files.open_leaf(patch, catalog.order)) is None:
            return None
        key = (catalog.files.campaign, patch)
        return (await self._leaves.get_value(key, partial(self._load_leaf, file, patch))).select_rows(query)

    async def _load_leaf(self, file: CatalogFile, patch: int) -> _DecodedLeaf:
        async with self._loading.reserve_bytes(file.size):
            contents = await file.read_contents()
            if file.size <= MAX_INLINE_LEAF_BYTES:
                return _decode_leaf(contents, patch)
            return await asyncio.to_thread(_decode_leaf, contents, patch)


def _decode_leaf(contents: Buffer, patch: int) -> _DecodedLeaf:
    try:
        table = pq.ParquetFile(pa.BufferReader(contents), pre_buffer=False).read(use_threads=False)
    except (OSError, pa.ArrowException) as error:
        raise SkyledgerError(f"the leaf of patch {patch} is corrupt: {error}") from error
    return _DecodedLeaf(table, read_degrees(table, "ra"), read_degrees(table, "dec"))


def _estimate_size(leaf: _DecodedLeaf) -> int:
    """Arrow's objects take about 1 KiB per column, which dominates in a small leaf."""
    return int(leaf.table.get_total_buffer_size() + 1024 * leaf.table.num_columns)


def _select_fields(schema: pa.Schema, verbosity: int) -> list[pa.Field]:
    if verbosity == 1:
        return [field for field in schema if field.name in REQUIRED_FIELDS]
    return [field for field in schema if verbosity == 3 or field.name not in (INDEX_COLUMN, "patch")]
