"""The metadata files that make a directory of leaves a HATS catalog."""

import re
from collections.abc import Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import ADDED_COLUMNS, INDEX_COLUMN, INDEX_ORDER
from skyledger.plan.healpix import FACE_COUNT
from skyledger.tables.arrow import get_column_metadata

PROPERTIES_PATH = "catalog/hats.properties"
PARTITIONS_PATH = "catalog/partition_info.csv"
SCHEMA_PATH = "catalog/dataset/_common_metadata"
METADATA_PATHS = (PROPERTIES_PATH, PARTITIONS_PATH, SCHEMA_PATH)

EMPTY_CATALOG_SCHEMA = pa.schema(
    [*((name, pa.int64()) for name in ADDED_COLUMNS), ("ra", pa.float64()), ("dec", pa.float64())]
)

_PATCHES_PER_DIRECTORY = 10_000
_LEAF_NAME = re.compile(r"Npix=([0-9]{1,10})\.parquet$")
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


def format_leaf_path(partition: str) -> str:
    return f"catalog/dataset/{partition}.parquet"


def parse_leaf_path(path: str, order: int) -> int | None:
    """Return the patch whose leaf would have exactly this path."""
    if (match := _LEAF_NAME.search(path)) is None or (patch := int(match[1])) >= FACE_COUNT * 4**order:
        return None
    return patch if path == format_leaf_path(format_partition(patch, order)) else None


def encode_index_files(campaign: str, order: int, patches: Sequence[int], row_count: int) -> dict[str, bytes]:
    """Return the properties and the partition list, by path. `patches` are those with a leaf."""
    properties = {
        "obs_collection": campaign,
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
    return {
        PROPERTIES_PATH: "".join(f"{key}={value}\n" for key, value in properties.items()).encode(),
        PARTITIONS_PATH: "".join(
            ["Norder,Npix\n", *(f"{order},{patch}\n" for patch in sorted(patches))]
        ).encode(),
    }


def parse_properties(contents: bytes) -> dict[str, str]:
    return dict(line.split("=", 1) for line in contents.decode().splitlines())


def encode_schema(schema: pa.Schema) -> bytes:
    """Return _common_metadata. The field metadata of `schema` overrides the defaults."""
    fields = [
        field.with_metadata(_DEFAULT_METADATA.get(field.name, {}) | get_column_metadata(field))
        for field in schema
    ]
    sink = pa.BufferOutputStream()
    pq.write_metadata(pa.schema(fields), sink)
    return bytes(sink.getvalue())
