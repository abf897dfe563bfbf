"""The metadata files that make a directory of leaves a HATS catalog."""

from collections.abc import Sequence

import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.catalog import ADDED_COLUMNS, INDEX_COLUMN, INDEX_ORDER

PROPERTIES_PATH = "catalog/hats.properties"
PARTITIONS_PATH = "catalog/partition_info.csv"
SCHEMA_PATH = "catalog/dataset/_common_metadata"
METADATA_PATHS = (PROPERTIES_PATH, PARTITIONS_PATH, SCHEMA_PATH)

EMPTY_CATALOG_SCHEMA = pa.schema(
    [*((name, pa.int64()) for name in ADDED_COLUMNS), ("ra", pa.float64()), ("dec", pa.float64())]
)

_PATCHES_PER_DIRECTORY = 10_000
_FIELD_METADATA = {
    INDEX_COLUMN: {"ucd": "pos.healpix"},
    "object_id": {"ucd": "meta.id;meta.main"},
    "patch": {"ucd": "pos.healpix"},
    "ra": {"unit": "deg", "ucd": "pos.eq.ra;meta.main"},
    "dec": {"unit": "deg", "ucd": "pos.eq.dec;meta.main"},
}


def format_partition(patch: int, order: int) -> str:
    return f"Norder={order}/Dir={patch - patch % _PATCHES_PER_DIRECTORY}/Npix={patch}"


def format_leaf_path(partition: str) -> str:
    return f"catalog/dataset/{partition}.parquet"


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


def encode_schema(schema: pa.Schema) -> bytes:
    """Return _common_metadata. Only it carries units and UCDs, which would double a small leaf."""
    sink = pa.BufferOutputStream()
    pq.write_metadata(
        pa.schema(field.with_metadata(_FIELD_METADATA.get(field.name, {})) for field in schema), sink
    )
    return bytes(sink.getvalue())
