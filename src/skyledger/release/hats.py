"""The metadata files that make a directory of leaves a HATS catalog."""

import re
from collections.abc import Iterable, Mapping

import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import ADDED_COLUMNS, CATALOG_OUTPUT, INDEX_COLUMN, INDEX_ORDER
from skyledger.plan.healpix import FACE_COUNT
from skyledger.release.collection.partitions import Cell
from skyledger.tables.arrow import get_column_metadata

PROPERTIES_PATH = "catalog/hats.properties"
PARTITIONS_PATH = "catalog/partition_info.csv"
SCHEMA_PATH = "catalog/dataset/_common_metadata"
METADATA_PATHS = (PROPERTIES_PATH, PARTITIONS_PATH, SCHEMA_PATH)  # Stored documents in version 1.

EMPTY_CATALOG_SCHEMA = pa.schema(
    [*((name, pa.int64()) for name in ADDED_COLUMNS), ("ra", pa.float64()), ("dec", pa.float64())]
)

_PATCHES_PER_DIRECTORY = 10_000
_PARTITION_PATH = re.compile(r"(.+)/(Norder=([0-9]{1,2})/Dir=[0-9]+/Npix=([0-9]{1,10}))(\..*)")
_DEFAULT_METADATA = {
    INDEX_COLUMN: {"ucd": "pos.healpix", "description": f"Nested HEALPix index of order {INDEX_ORDER}"},
    "object_id": {"ucd": "meta.id;meta.main", "description": "Identifier that is unique in this release"},
    "patch": {
        "ucd": "pos.healpix",
        "description": "Nested HEALPix index of the patch job that made this row",
    },
    "ra": {"unit": "deg", "ucd": "pos.eq.ra;meta.main", "description": "Right ascension (ICRS)"},
    "dec": {"unit": "deg", "ucd": "pos.eq.dec;meta.main", "description": "Declination (ICRS)"},
}


def format_partition(patch: int, order: int) -> str:
    return f"Norder={order}/Dir={patch - patch % _PATCHES_PER_DIRECTORY}/Npix={patch}"


def format_table_directory(table: str) -> str:
    return table if table == CATALOG_OUTPUT else f"tables/{table}"


def format_margin_directory(table: str) -> str:
    return f"margins/{table}"


def format_partition_path(directory: str, partition: str) -> str:
    return f"{directory}/dataset/{partition}.parquet"


def parse_partition_path(path: str) -> tuple[str, Cell, str] | None:
    """Split `path` into a prefix, a valid result of `format_partition`, and a suffix."""
    if (match := _PARTITION_PATH.fullmatch(path)) is None:
        return None
    order, pixel = int(match[3]), int(match[4])
    is_valid = pixel < FACE_COUNT * 4**order and match[2] == format_partition(pixel, order)
    return (match[1], Cell(order, pixel), match[5]) if is_valid else None


def describe_catalog(name: str, order: int, row_count: int) -> dict[str, object]:
    return {
        "obs_collection": name,
        "dataproduct_type": "object",
        "hats_nrows": row_count,
        "hats_col_ra": "ra",
        "hats_col_dec": "dec",
        "hats_col_healpix": INDEX_COLUMN,
        "hats_col_healpix_order": INDEX_ORDER,
        "hats_order": order,
        "hats_builder": "skyledger",
        "hats_version": "v1.0",
    }


def encode_properties(properties: Mapping[str, object]) -> bytes:
    return "".join(f"{key}={value}\n" for key, value in properties.items()).encode()


def encode_partition_list(cells: Iterable[tuple[int, int]]) -> bytes:
    return "".join(["Norder,Npix\n", *(f"{order},{pixel}\n" for order, pixel in cells)]).encode()


def parse_properties(contents: bytes) -> dict[str, str]:
    return dict(line.split("=", 1) for line in contents.decode().splitlines())


def encode_schema(schema: pa.Schema, *, is_flat: bool = False) -> bytes:
    """Return _common_metadata. The field metadata of `schema` overrides the defaults.

    A flat table has no defaults, since a job may give those names any meaning.
    """
    defaults = {} if is_flat else _DEFAULT_METADATA
    fields = [
        field.with_metadata(defaults.get(field.name, {}) | get_column_metadata(field)) for field in schema
    ]
    sink = pa.BufferOutputStream()
    pq.write_metadata(pa.schema(fields), sink)
    return bytes(sink.getvalue())
