"""The files of a collection that derive from its index alone."""

from collections.abc import Callable
from functools import partial

import numpy as np

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.table_leaves import get_position_columns, is_dependent_table
from skyledger.plan.arrays import IntArray
from skyledger.plan.healpix import FACE_COUNT
from skyledger.release import hats
from skyledger.release.collection.model import Collection, Table
from skyledger.release.collection.partitions import CellList

COLLECTION_PATH = "collection.properties"
MAX_SKY_MAP_ORDER = 10  # A reader expands the map to the whole sky: 100 MB at this order.
MAX_POINT_MAP_ORDER = 7  # lsdb downloads this map, of 1.6 MB, whenever it opens a catalog.

_FITS_BLOCK_BYTES = 2880


def list_descriptions(collection: Collection) -> dict[str, Callable[[], bytes]]:
    """Return the function that encodes each file, by path."""
    encoders: dict[str, Callable[[], bytes]] = {}
    for table in collection.tables.values() if collection.is_indexed else ():
        encoders |= _list_table_descriptions(table)
    return encoders


def _count_rows_by_cell(table: Table, order: int) -> tuple[IntArray, IntArray]:
    """Return the cells of `order` that have a leaf, and their row counts."""
    cells, starts = np.unique(table.patches >> 2 * (table.settings.patch_order - order), return_index=True)
    return cells, np.add.reduceat(table.leaves["row_count"].astype(np.int64), starts)


def _list_table_descriptions(table: Table) -> dict[str, Callable[[], bytes]]:
    directory, margin = hats.format_table_directory(table.name), hats.format_margin_directory(table.name)
    encoders: dict[str, Callable[[], bytes]] = {
        f"{directory}/hats.properties": partial(_encode_table_properties, table),
        f"{directory}/partition_info.csv": lambda: _encode_cells(table.partitions),
        f"{directory}/dataset/_common_metadata": lambda: table.schema_file,
        f"{directory}/skymap.fits": partial(_encode_sky_map, table),
        f"{directory}/point_map.fits": partial(_encode_point_map, table),
    }
    if table.has_margin:
        encoders[f"{margin}/partition_info.csv"] = lambda: _encode_cells(table.margin_cells)
        encoders[f"{margin}/dataset/_common_metadata"] = lambda: table.schema_file
    if table.name == CATALOG_OUTPUT:
        encoders[COLLECTION_PATH] = partial(encode_collection, table)
    return encoders


def encode_collection(primary: Table) -> bytes:
    directory, margin = hats.format_table_directory(primary.name), hats.format_margin_directory(primary.name)
    properties = {"obs_collection": primary.settings.name, "hats_primary_table_url": directory}
    properties |= {"all_margins": margin, "default_margin": margin} if primary.has_margin else {}
    return hats.encode_properties(properties)


def _encode_cells(cells: CellList) -> bytes:
    return hats.encode_partition_list(map(cells.get_cell, range(len(cells))))


def _describe_table(table: Table, cells: CellList) -> dict[str, object]:
    settings = table.settings
    name = settings.name if table.name == CATALOG_OUTPUT else f"{settings.name}_{table.name}"
    order = settings.patch_order - (int(cells.depths.min()) if len(cells) else 0)
    ra, dec = get_position_columns(table.name, table.schema)
    return hats.describe_catalog(name, order, table.row_count) | {"hats_col_ra": ra, "hats_col_dec": dec}


def _encode_table_properties(table: Table) -> bytes:
    patch_order = table.settings.patch_order
    properties = _describe_table(table, table.partitions) | {
        "hats_skymap_order": min(patch_order, MAX_SKY_MAP_ORDER),
        "hats_estsize": int(table.leaves["size"].sum()) // 1024 + 1,
        "moc_sky_fraction": f"{len(table.leaves) / (FACE_COUNT * 4**patch_order):.9f}",
    }
    if is_dependent_table(table.name, table.schema):
        properties["dataproduct_type"] = "source"
    return hats.encode_properties(properties)


def describe_margin(table: Table, row_count: int | None) -> tuple[str, bytes]:
    """Return the path and contents of the margin's properties. Only a scan gives `row_count`."""
    properties = _describe_table(table, table.margin_cells) | {"hats_nrows": row_count}
    if row_count is None:
        del properties["hats_nrows"]
    properties |= {
        "obs_collection": f"{properties['obs_collection']}_margin",
        "dataproduct_type": "margin",
        "hats_primary_table_url": hats.format_table_directory(table.name),
        "hats_margin_threshold": table.settings.margin_arcsec,
    }
    return f"{hats.format_margin_directory(table.name)}/hats.properties", hats.encode_properties(properties)


def _encode_sky_map(table: Table) -> bytes:
    order = min(table.settings.patch_order, MAX_SKY_MAP_ORDER)
    cells, row_counts = _count_rows_by_cell(table, order)
    return _encode_healpix_fits(order, {"PIXEL": cells.astype(">i4"), "VALUE": row_counts.astype(">i8")})


def _encode_point_map(table: Table) -> bytes:
    order = min(table.settings.patch_order, MAX_POINT_MAP_ORDER)
    cells, row_counts = _count_rows_by_cell(table, order)
    values = np.zeros(FACE_COUNT * 4**order, ">i8")
    values[cells] = row_counts
    return _encode_healpix_fits(order, {"T": values})


def _encode_healpix_fits(order: int, columns: dict[str, IntArray]) -> bytes:
    """Written without astropy, so that the bytes do not depend on its version."""
    rows, is_partial = np.rec.fromarrays(list(columns.values())), "PIXEL" in columns
    cards: dict[str, str | int] = {"XTENSION": "BINTABLE", "BITPIX": 8, "NAXIS": 2, "NAXIS1": rows.itemsize}
    cards |= {"NAXIS2": len(rows), "PCOUNT": 0, "GCOUNT": 1, "TFIELDS": len(columns)}
    for number, (name, values) in enumerate(columns.items(), start=1):
        cards |= {f"TTYPE{number}": name, f"TFORM{number}": "J" if values.itemsize == 4 else "K"}
    cards |= {"PIXTYPE": "HEALPIX", "ORDERING": "NESTED", "COORDSYS": "C", "NSIDE": 1 << order}
    if is_partial:
        cards |= {"INDXSCHM": "EXPLICIT", "OBJECT": "PARTIAL", "OBS_NPIX": len(rows)}
    else:
        cards |= {"INDXSCHM": "IMPLICIT", "OBJECT": "FULLSKY", "FIRSTPIX": 0, "LASTPIX": len(rows) - 1}
    primary = _encode_fits_header({"SIMPLE": True, "BITPIX": 8, "NAXIS": 0, "EXTEND": True})
    return primary + _encode_fits_header(cards) + rows.tobytes() + bytes(-rows.nbytes % _FITS_BLOCK_BYTES)


def _encode_fits_header(cards: dict[str, str | int]) -> bytes:
    def format_value(value: str | int) -> str:
        return f"'{value:8}'" if isinstance(value, str) else f"{'T' if value is True else value:>20}"

    lines = [f"{key:8}= {format_value(value):70}" for key, value in cards.items()]
    return "".join([*lines, "END"]).ljust(_FITS_BLOCK_BYTES).encode()
