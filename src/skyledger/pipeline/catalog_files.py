"""Reads the catalog file that a program wrote."""

import warnings
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

_SIGNATURE_BYTES = 16
_ASTROPY_FORMATS = {
    b"SIMPLE  =": "fits",
    b"# %ECSV": "ascii.ecsv",
    b"<?xml": "votable",
    b"<VOTABLE": "votable",
    b"#   1 ": "ascii.sextractor",
}
_POSITION_NAMES = {"ra": ("RA", "Ra", "ALPHA_J2000"), "dec": ("DEC", "Dec", "DELTA_J2000")}


def read_catalog(path: str | Path, csv_types: Mapping[str, pa.DataType] | None = None) -> pa.Table:
    """Read a FITS, CSV, ECSV, VOTable or Parquet table. Raises `ValueError` or `OSError`.

    The contents determine the format. Fields keep their "unit", "ucd" and "description" as metadata.
    """
    with open(path, "rb") as file:
        signature = file.read(_SIGNATURE_BYTES)
    if astropy_format := next(
        (name for start, name in _ASTROPY_FORMATS.items() if signature.startswith(start)), None
    ):
        table = _read_with_astropy(path, astropy_format)
    else:
        try:
            table = (
                pyarrow.parquet.ParquetFile(path).read()
                if signature.startswith(b"PAR1")
                else pyarrow.csv.read_csv(
                    path, convert_options=pyarrow.csv.ConvertOptions(column_types=csv_types)
                )
            )
        except pa.ArrowException as error:
            raise ValueError(f"cannot read the table: {error}") from error
    names = table.column_names
    for name, aliases in _POSITION_NAMES.items():
        matches = [index for index, candidate in enumerate(names) if candidate in (name, *aliases)]
        if len(matches) == 1:
            field = table.field(matches[0]).with_name(name)
            table = table.set_column(matches[0], field, table.column(matches[0]))
    return table


def _read_with_astropy(path: str | Path, file_format: str) -> pa.Table:
    import astropy.io.fits  # Deferred, because most workers never need it.
    import astropy.table

    try:
        with warnings.catch_warnings(action="ignore"):
            if file_format == "fits":
                with astropy.io.fits.open(path, memmap=False) as hdus:
                    table = _read_fits_table(hdus["LDAC_OBJECTS" if "LDAC_OBJECTS" in hdus else 1])
            else:
                options = {"use_names_over_ids": True} if file_format == "votable" else {}
                table = astropy.table.Table.read(path, format=file_format, **options)
            arrays = [_convert_values(column) for column in table.itercols()]
            fields = [
                pa.field(column.info.name, array.type, metadata=_get_metadata(column))
                for column, array in zip(table.itercols(), arrays, strict=True)
            ]
    except Exception as error:  # astropy's parsers have no common exception type.
        raise ValueError(f"cannot read the table as {file_format}: {error}") from error
    return pa.Table.from_arrays(arrays, schema=pa.schema(fields))


def _read_fits_table(hdu: Any) -> Any:
    """astropy ignores the conventional keywords for UCDs and descriptions."""
    import astropy.table

    table = astropy.table.Table.read(hdu, mask_invalid=False, unit_parse_strict="silent")
    for number, column in enumerate(table.itercols(), start=1):
        description = hdu.header.get(f"TCOMM{number}") or hdu.header.comments[f"TTYPE{number}"]
        column.info.description = column.info.description or description
        column.info.meta = {"ucd": hdu.header.get(f"TUCD{number}"), **(column.info.meta or {})}
    return table


def _convert_values(column: Any) -> pa.Array:
    values, is_null = np.asarray(column), np.ma.getmaskarray(column)
    values = values.astype(str if values.dtype.kind == "S" else values.dtype.newbyteorder("="))
    array = pa.array(values.ravel(), mask=is_null.ravel())
    for size in reversed(values.shape[1:]):
        array = pa.FixedSizeListArray.from_arrays(array, size)
    return array


def _get_metadata(column: Any) -> dict[str, str] | None:
    info = column.info
    values = {"unit": info.unit, "ucd": (info.meta or {}).get("ucd"), "description": info.description}
    return {key: str(value) for key, value in values.items() if value is not None and str(value)} or None
