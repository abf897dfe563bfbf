"""Queries of IVOA Simple Cone Search 1.03."""

import asyncio
import math
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import INDEX_COLUMN
from skyledger.formats.columns import convert_to_arrow
from skyledger.plan.arrays import IntArray, sort_unique
from skyledger.plan.healpix import compute_cell_side
from skyledger.plan.search import compute_separations, find_cone_cells
from skyledger.release.serve.catalog import Catalog
from skyledger.release.serve.leaves import LeafReader, RowGroup
from skyledger.release.serve.votable import REQUIRED_FIELDS, encode_table
from skyledger.system.concurrency import run_pipelined
from skyledger.system.errors import InputError

MAX_RADIUS_PATCH_SIDES = 16  # Such a cone reads about 900 leaves.
MAX_RESULT_VALUES = 800_000  # Rows times columns: about 20 MB of XML.
MAX_SMALL_CONE_LEAVES = 4
MAX_CONCURRENT_LARGE_CONES = 8
MAX_INLINE_VALUES = 2000  # A larger result is encoded in a thread, so that it does not delay small ones.
REFINEMENT_ORDERS = 3  # Cells this much finer than a patch select the row groups of a small cone.


class ConeQuery(NamedTuple):
    ra: float
    dec: float
    radius: float
    verbosity: int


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
    """Searches every catalog of one server, through one cache of row groups."""

    def __init__(self, tasks: asyncio.TaskGroup, cache_bytes: int) -> None:
        self._leaves = LeafReader(tasks, cache_bytes)
        self._large_cones = asyncio.Semaphore(MAX_CONCURRENT_LARGE_CONES)
        # Encoding holds the interpreter lock, so a second thread gains nothing.
        self._encoding = asyncio.Lock()

    async def search_cone(self, catalog: Catalog, query: ConeQuery) -> bytes:
        """Return a VOTable in `object_id` order. A radius of 0 requests only the columns' metadata."""
        cover = _cover_cone(query, catalog.order)
        if len(cover.patches) <= MAX_SMALL_CONE_LEAVES:
            return await self._search_patches(catalog, query, cover)
        async with self._large_cones:
            return await self._search_patches(catalog, query, cover)

    async def _search_patches(self, catalog: Catalog, query: ConeQuery, cover: _Cover) -> bytes:
        tables: list[pa.Table] = []
        row_count, max_row_count = 0, compute_max_row_count(catalog)

        async def search_leaf(patch: int) -> list[pa.Table]:
            nonlocal row_count
            if (file := await catalog.files.open_leaf(patch, catalog.order)) is None:
                return []
            key, selections = (catalog.files.campaign, patch), []
            async for group in self._leaves.iterate_row_groups(key, file, cover.cells, cover.cell_order):
                selections.append(_select_rows(group, query))
                if (row_count := row_count + selections[-1].num_rows) > max_row_count:
                    raise InputError(f"SR: the cone has over {max_row_count} rows; reduce SR or use HATS")
            return selections

        await run_pipelined(map(search_leaf, cover.patches), tables.extend)
        fields = _select_fields(catalog.schema, query.verbosity)
        if row_count * len(fields) <= MAX_INLINE_VALUES:
            return encode_table(catalog.files.campaign, fields, tables)
        async with self._encoding:
            return await asyncio.to_thread(encode_table, catalog.files.campaign, fields, tables)


def _cover_cone(query: ConeQuery, patch_order: int) -> _Cover:
    refinement = REFINEMENT_ORDERS if math.radians(query.radius) < compute_cell_side(patch_order) else 0
    cells = find_cone_cells(query.ra, query.dec, query.radius, patch_order + refinement)
    patches = sort_unique(cells >> 2 * refinement).tolist() if query.radius else []
    return _Cover(patches, cells, patch_order + refinement)


def _select_rows(group: RowGroup, query: ConeQuery) -> pa.Table:
    rows = np.flatnonzero(np.abs(group.dec - query.dec) <= query.radius)
    separations = compute_separations(group.ra[rows], group.dec[rows], query.ra, query.dec)
    return group.table.take(convert_to_arrow(rows[separations <= query.radius]))


def _select_fields(schema: pa.Schema, verbosity: int) -> list[pa.Field]:
    if verbosity == 1:
        return [field for field in schema if field.name in REQUIRED_FIELDS]
    return [field for field in schema if verbosity == 3 or field.name not in (INDEX_COLUMN, "patch")]
