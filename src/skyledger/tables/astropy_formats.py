"""Reads the formats that astropy parses: FITS, VOTable, ECSV, IPAC and Source Extractor's text."""

import io
import re
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, BinaryIO

import astropy.table
import numpy as np
from astropy.io import fits, votable
from astropy.time import Time, TimeDelta

from skyledger.tables.columns import Column, Request, TableChoiceError, check_query_status, list_keywords
from skyledger.tables.fits_checks import check_fits_columns
from skyledger.tables.frames import check_coordinate_systems, check_frame_keywords
from skyledger.tables.strict_warnings import raise_warnings
from skyledger.tables.text_checks import check_inferred_floats, check_lines

# Archives' files often break their standard in these ways, none of which changes a value.
_HARMLESS_WARNINGS = "(?s).*({})".format(
    "|".join(
        (
            r"\bW(0[1-9]|1[0-357]|2[0-26-9]|3[1245]|4[0-578]|5[02-57]): ",  # VOTable ids and attributes.
            r"\bE(0[89]|1[124568]|2[23]): ",  # VOTable display formats, parameters and reference systems.
            "did not parse as|contains multiple slashes|has been deprecated",  # Such a unit is kept as text.
            r"header keyword is invalid|non-ASCII characters are present in the FITS file header|\(TDISPn\)",
            "recommended that column names|extra padding|null bytes instead of spaces",
        )
    )
)
_EARLY_VOTABLE_VERSION = re.compile(rb"""(<VOTABLE\b[^>]*?\sversion\s*=\s*["'])v?1\.[012]\b""")
_LDAC_TABLE = "LDAC_OBJECTS"
_ASTROPY_NULL = 999_999  # astropy's default fill value, which it truncates to a column's width.


def read_columns(path: Path, file_format: str, request: Request) -> tuple[list[Column], list[Column]]:
    """Return all columns of the requested table, and its header's keywords. Raises `ValueError`."""
    with _translate_errors(file_format):
        keywords = list[Column]()
        if file_format == "fits":
            table, keywords = _read_fits(path, request)
        elif file_format == "votable":
            table, keywords = _read_votable(path, request)
        else:
            lines = path.read_text(encoding="utf-8-sig").split("\n")
            if file_format == "sextractor" and all(line.strip()[:1] in "#" for line in lines):
                return [], []  # No source was detected. astropy cannot read such a file.
            check_lines(lines, file_format)
            table = astropy.table.Table.read(lines, format=f"ascii.{file_format}", guess=False)
            if file_format != "ecsv":
                check_inferred_floats(lines, table)
            if file_format == "ipac":
                keywords = _read_ipac_keywords(table)
            elif not request.is_output:
                keywords = list_keywords(table.meta)
        return _convert_table(table), keywords


def read_serialized_columns(parquet_file: BinaryIO) -> list[Column]:
    """Reassemble the masks, times and coordinates that astropy stores as several Parquet columns each."""
    with _translate_errors("parquet"):
        return _convert_table(astropy.table.Table.read(parquet_file, format="parquet"))


@contextmanager
def _translate_errors(file_format: str) -> Iterator[None]:
    try:
        with raise_warnings(_HARMLESS_WARNINGS):
            yield
    except TableChoiceError:
        raise
    except Exception as error:  # astropy's parsers have no common exception type.
        raise ValueError(f"{file_format}: {error}") from error


def _label_tables(names: Sequence[str | None]) -> list[str]:
    """Return each table's name or, unless that is unique, its number from 1."""
    return [name if name and names.count(name) == 1 else str(number) for number, name in enumerate(names, 1)]


def _read_ipac_keywords(table: Any) -> list[Column]:
    keywords = {name: keyword["value"] for name, keyword in table.meta.get("keywords", {}).items()}
    if (row_count := int(keywords.get("RowsRetrieved", 0))) > len(table):
        raise ValueError(f"the table is truncated to {len(table)} rows; RowsRetrieved is {row_count}")
    check_frame_keywords(keywords)
    return list_keywords(keywords)


def _read_fits(path: Path, request: Request) -> tuple[Any, list[Column]]:
    with path.open("rb") as file, fits.open(file, memmap=False, lazy_load_hdus=False, checksum=True) as hdus:
        labels = _label_tables([hdu.name for hdu in hdus[1:]])
        tables = {
            label: hdu
            for label, hdu in zip(labels, hdus[1:], strict=True)
            if isinstance(hdu, fits.BinTableHDU | fits.TableHDU) and not isinstance(hdu, fits.CompImageHDU)
        }
        # Source Extractor writes one such table for each extension of its image.
        selected = [hdu for hdu in tables.values() if hdu.name == _LDAC_TABLE]
        if request.table_name is not None or not selected:
            selected = [tables[request.choose_table({key: hdu.columns.names for key, hdu in tables.items()})]]
        if len({(*hdu.columns.names, *hdu.columns.formats, *hdu.columns.units) for hdu in selected}) > 1:
            raise ValueError(f"the {_LDAC_TABLE} tables differ in their columns, types or units")
        for hdu in selected:
            check_frame_keywords(hdu.header, hdus[0].header)
        table = astropy.table.vstack(list(map(_read_hdu, selected)), metadata_conflicts="silent")
        # Unlike the table's header, `meta` omits the NAXISn of the table itself.
        return table, [] if request.is_output else list_keywords(table.meta, hdus[0].header)


def _read_hdu(hdu: Any) -> Any:
    header = hdu.header
    if header.get("ZTABLE"):
        raise ValueError(
            "tiled table compression (ZTABLE) is not supported; decompress the file with funpack"
        )
    if isinstance(hdu, fits.TableHDU) and not header["NAXIS2"]:  # astropy fails on it.
        return astropy.table.Table(names=hdu.columns.names)
    check_fits_columns(hdu)
    # astropy ignores the conventional keywords for UCDs and descriptions.
    annotations = {
        name: (header.get(f"TUCD{number}"), header.get(f"TCOMM{number}") or header.comments[f"TTYPE{number}"])
        for number, name in enumerate(hdu.columns.names, start=1)
    }
    time_scales = {
        name: scale
        for number, name in enumerate(hdu.columns.names, start=1)
        if header.get("JDREF") == 0 and (scale := str(header.get(f"TCTYP{number}")).lower()) in Time.SCALES
    }
    masks = {
        column.name: _extract_null_mask(hdu, column, number)
        for number, column in enumerate(hdu.data.columns, 1)
    }
    table = astropy.table.Table.read(hdu, mask_invalid=False, unit_parse_strict="silent")
    for name, (ucd, description) in annotations.items():
        if not isinstance(column := table.columns.get(name), astropy.table.Column):
            continue  # The column is part of a serialized object.
        column.description = column.description or description
        column.meta = {"ucd": ucd, **column.meta}
        if column.dtype.kind in "SU":  # Trailing spaces are padding.
            np.asarray(column)[...] = np.char.rstrip(np.asarray(column))
        if re.match(r"1?[PQ]A", hdu.columns[name].format):  # astropy returns arrays of characters.
            table[name] = column.copy(data=np.array([_join_characters(each) for each in column], str))
        if np.any(masks[name]):
            table[name] = astropy.table.MaskedColumn(column, mask=masks[name])
        if name in time_scales and column.shape[1:] == (2,):  # astropy stores a Julian date in two parts.
            parts = np.ma.masked_invalid(np.asarray(column, float))
            table[name] = Time(parts[:, 0], parts[:, 1], format="jd", scale=time_scales[name])
    return table


def _join_characters(characters: Any) -> str:
    return "".join(np.asarray(characters).astype(str)).rstrip()  # Iterating over a chararray drops spaces.


def _extract_null_mask(hdu: Any, column: Any, number: int) -> Any:
    """Return a column's nulls, and hide them from astropy.

    It would compare TNULL with scaled values instead of stored ones, and read a null logical value as false.
    """
    stored = hdu.data.view(np.ndarray)[column.name]
    is_binary = isinstance(hdu, fits.BinTableHDU)
    if is_binary and column.format.format == "L":
        is_null = stored == 0
        stored[is_null] = ord("F")
        return is_null
    null = hdu.header.get(f"TNULL{number}")
    if null is None or (is_binary and null == ""):
        return False
    values = hdu.data[column.name]
    column.null = None
    if values.dtype.hasobject:
        raise ValueError(f"TNULL is not supported in the variable-length column {column.name!r}")
    if not is_binary:
        return np.char.strip(stored) == str(null).strip().encode()
    is_astropy_null = values.dtype.kind == "u" and null == _ASTROPY_NULL % (1 << 8 * values.itemsize)
    # Contrary to the standard, astropy also writes TNULL as a scaled value.
    is_scaled = is_astropy_null or null > np.iinfo(stored.dtype).max
    return (values if is_scaled else stored.reshape(values.shape)) == null


def _read_votable(path: Path, request: Request) -> tuple[Any, list[Column]]:
    if _count_matches(rb"STREAM\s[^>]*href", path):  # astropy would download it.
        raise ValueError("a STREAM with an href is not supported; save the table with inline data")
    # Before version 1.3, astropy reads an empty integer cell as 0 instead of null.
    contents = _EARLY_VOTABLE_VERSION.sub(rb"\g<1>1.3", path.read_bytes(), count=1)
    document = votable.parse(io.BytesIO(contents), verify="warn", filename=str(path))
    for info in document.iter_info():
        check_query_status(f"{info.name}={info.value}")
    elements = list(document.iter_tables())
    tables = dict(zip(_label_tables([element.name for element in elements]), elements, strict=True))
    element = tables[
        request.choose_table({key: [field.name for field in table.fields] for key, table in tables.items()})
    ]
    references = {field.ID: {field.ref} for field in element.fields}
    for group in (*element.iter_groups(), *document.iter_groups()):
        for entry in group.entries:
            references.get(entry.ref, set()).add(group.ref)
    positions = [references[field.ID] for field in element.fields if request.count_matches([field.name])]
    systems = {system.ID: (system.system, system.equinox) for system in document.iter_coosys()}
    check_coordinate_systems(systems, set().union(*references.values()), set().union(*positions))
    table = element.to_table(use_names_over_ids=True)  # An ID is often "col1".
    _check_float_overflow(table, path)
    if request.is_output:
        return table, []
    # A table's PARAM is a column with one value. Those of a resource may describe a query or a service.
    return table, [
        Column(str(item.name), [np.ma.asarray(item.value).tolist()], str(item.unit or ""))
        for item in element.params
    ]


def _check_float_overflow(table: Any, path: Path) -> None:
    """astropy parses a VOTable's text into masked arrays, which overflow without a warning."""
    counts = {
        column.name: count
        for column in table.itercols()
        if column.dtype.kind == "f" and (count := np.isinf(np.asarray(column)).sum())
    }
    if (
        counts
        and _count_matches(rb"TABLEDATA>", path)
        and sum(counts.values()) > _count_matches(rb"(?i)\binf(inity)?\b", path)
    ):
        raise ValueError(f"a value overflows its datatype in one of the columns {list(counts)}")


def _count_matches(pattern: bytes, path: Path) -> int:
    return len(re.findall(pattern, path.read_bytes()))


def _convert_table(table: Any) -> list[Column]:
    check_query_status(str(table.meta))
    check_frame_keywords(table.meta)
    return [column for name in table.colnames for column in _convert_column(name, table[name])]


def _convert_column(name: str, column: Any) -> Iterator[Column]:
    if isinstance(column, Time):
        is_text = column.format in ("iso", "isot", "fits")
        values = np.ma.array(np.asarray(column.value if is_text else column.mjd), mask=column.mask)
        yield Column(name, values, "" if is_text else "d", description=f"Time scale: {column.scale.upper()}")
    elif isinstance(column, TimeDelta):
        yield from _convert_column(name, column.to("s"))
    elif hasattr(column, "frame"):  # A SkyCoord, whose module takes long to import.
        position = column.icrs
        position.representation_type = "spherical"
        components = ["ra", "dec", "distance"] if str(position.distance.unit) else ["ra", "dec"]
        if position.data.differentials:
            raise ValueError(f"the SkyCoord {name!r} has velocities; store them as separate columns")
        for component in components:
            yield from _convert_column(f"{name}.{component}", getattr(position, component))
    else:
        data, info = np.asarray(column), column.info
        data = data.astype(str) if data.dtype.kind == "S" else data
        unit, ucd = str(getattr(column, "unit", None) or ""), (info.meta or {}).get("ucd")
        values = np.ma.array(data, mask=getattr(column, "mask", False))
        yield Column(name, values, unit, str(ucd or ""), str(info.description or ""))
