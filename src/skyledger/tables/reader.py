"""Reads the requested columns of a delimited text, ECSV, FITS, Parquet, SQLite or VOTable file.

pyarrow and astropy take long to import, so each is imported only for a file that needs it.
"""

import csv
import itertools
import sqlite3
import warnings
from collections.abc import Iterable
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from skyledger.system.errors import InputError
from skyledger.tables.columns import DEGREES_PER_UNIT, Column, Table, normalize_name

_DELIMITERS = ",;\t| "
_MAX_HEADER_LINE = 200
_SIGNATURE_BYTES = 4096


@dataclass(frozen=True)
class _Request:
    known_names: frozenset[str]  # Normalised. They identify the header line and the SQLite table.
    read_all: bool

    def count_matches(self, names: Iterable[str]) -> int:
        return sum(normalize_name(name) in self.known_names for name in names)

    def select_names(self, names: Iterable[str]) -> list[str]:
        return [name for name in names if self.read_all or normalize_name(name) in self.known_names]


def read_table(
    path: Path, column_names: Iterable[str], sqlite_table: str | None = None, *, read_all: bool = False
) -> Table:
    """Read those of `column_names` that the file has, or all. The file's content determines its format."""
    request = _Request(frozenset(map(normalize_name, column_names)), read_all)
    try:
        with path.open("rb") as file:
            signature = file.read(_SIGNATURE_BYTES)
        if signature.startswith(b"SQLite format 3\0"):
            return _read_sqlite(path, request, sqlite_table)
        if sqlite_table is not None:
            raise InputError(f"{path}: exposures.table is set, but this is not an SQLite file")
        if signature.startswith(b"PAR1"):
            return _read_parquet(path, request)
        if signature.startswith(b"SIMPLE  =") or path.name.lower().endswith(".fits.gz"):
            return _read_with_astropy(path, request, "fits")
        if signature.startswith(b"# %ECSV"):
            return _read_with_astropy(path, request, "ascii.ecsv")
        if b"<VOTABLE" in signature or signature.startswith(b"<?xml"):
            return _read_with_astropy(path, request, "votable")
        return _read_delimited_text(path, request)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: expected UTF-8 text, FITS, Parquet, SQLite or VOTable: {error}") from error
    except (ValueError, csv.Error, sqlite3.Error) as error:
        raise InputError(f"{path}: cannot read the table: {error}") from error


def _read_parquet(path: Path, request: _Request) -> Table:
    import pyarrow.parquet

    with pyarrow.parquet.ParquetFile(path) as file:
        names = file.schema_arrow.names
        data = file.read(request.select_names(names))
    columns = []
    for name, values in zip(data.column_names, data.columns, strict=True):
        if pyarrow.types.is_timestamp(values.type):  # A datetime cannot hold nanoseconds.
            values = values.cast(pyarrow.timestamp("us", values.type.tz), safe=False)
        columns.append(Column(name, values.to_pylist()))
    return Table(path, names, columns)


def _read_with_astropy(path: Path, request: _Request, file_format: str) -> Table:
    import astropy.coordinates
    import astropy.table

    options = {"use_names_over_ids": True} if file_format == "votable" else {}  # An ID is often "col1".
    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Archives' files often break their standard in harmless ways.
        try:
            data = astropy.table.Table.read(path, format=file_format, **options)
        except Exception as error:  # astropy's parsers have no common exception type.
            raise InputError(f"{path}: cannot read the table as {file_format}: {error}") from error
    for name in data.colnames:
        if isinstance(data[name], astropy.coordinates.SkyCoord):
            position = data.columns.pop(name).icrs
            data[f"{name}.ra"], data[f"{name}.dec"] = position.ra, position.dec
    columns = [_convert_astropy_column(name, data[name]) for name in request.select_names(data.colnames)]
    return Table(path, data.colnames, columns)


def _convert_astropy_column(name: str, column: Any) -> Column:
    values = column.value
    if values.dtype.kind == "S":  # FITS text.
        values = values.astype(str)
    return Column(name, values.tolist(), str(getattr(column, "unit", None) or ""))  # A Time has no unit.


def _read_sqlite(path: Path, request: _Request, table: str | None) -> Table:
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as connection:
        tables = connection.execute("SELECT name FROM sqlite_master WHERE type IN ('table', 'view')")
        schemas = {
            name: [row[0] for row in connection.execute("SELECT name FROM pragma_table_info(?)", (name,))]
            for (name,) in tables.fetchall()
        }
        scores = {name: request.count_matches(names) for name, names in schemas.items()}
        best_tables = [name for name, score in scores.items() if score == max(scores.values())]
        if table is None and len(best_tables) == 1:
            table = best_tables[0]
        if table is None or table not in schemas:
            raise InputError(f"{path}: set exposures.table to one of {list(schemas)}")
        names = request.select_names(schemas[table])
        query = f"SELECT {', '.join(map(_quote_identifier, names))} FROM {_quote_identifier(table)}"
        rows = connection.execute(query).fetchall() if names else []
    columns = [Column(name, [row[index] for row in rows]) for index, name in enumerate(names)]
    return Table(path, schemas[table], columns)


def _quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _read_delimited_text(path: Path, request: _Request) -> Table:
    """Skip the lines above the header. The first row below it may hold units, as in VizieR's tables."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        header_line, delimiter, names = _find_header(itertools.islice(file, _MAX_HEADER_LINE), request)
        if not names:
            raise InputError(f"{path}: the file is empty or has no header line")
        values: dict[int, list[str]] = {
            index: [] for index, name in enumerate(names) if request.select_names([name])
        }
        last_known_index = max(
            (index for index in values if request.count_matches([names[index]])), default=0
        )
        units = [""] * len(names)
        line_numbers: list[int] = []
        file.seek(0)
        reader = csv.reader(
            itertools.islice(file, header_line, None), delimiter=delimiter, skipinitialspace=True
        )
        for row in reader:
            fields = [field.strip() for field in row]
            if _is_ignored_row(fields, names):
                continue
            line_number = header_line + reader.line_num
            if any(fields[len(names) :]) or len(fields) <= last_known_index:
                raise InputError(
                    f"{path}: line {line_number} has {len(fields)} fields, but the header has {len(names)}"
                )
            fields += [""] * (len(names) - len(fields))
            if not line_numbers and _is_unit_row(fields):
                units = [field.strip("[]()") for field in fields]
                continue
            line_numbers.append(line_number)
            for index, column_values in values.items():
                column_values.append(fields[index])
    columns = [Column(names[index], values[index], units[index]) for index in values]
    return Table(path, names, columns, line_numbers, delimiter)


def _is_ignored_row(fields: list[str], names: list[str]) -> bool:
    """True for an empty row, a row of hyphens, a repeated header or a comment."""
    if not "".join(fields).strip("-") or fields == names:
        return True
    return fields[0].startswith("#") and len(fields) != len(names)


def _is_unit_row(fields: list[str]) -> bool:
    has_unit = any(field.strip("[]()").lower() in (*DEGREES_PER_UNIT, "h:m:s") for field in fields)
    return has_unit and not any(field.lstrip("+-.")[:1].isdigit() for field in fields)


def _find_header(lines: Iterable[str], request: _Request) -> tuple[int, str, list[str]]:
    """Return the line number, delimiter and names of the first line with the most requested names.

    A space is the delimiter only if no other one matches two names, since a title can contain names too.
    """
    candidates: list[tuple[int, str, list[str]]] = []
    for line_number, line in enumerate(lines, start=1):
        for delimiter in _DELIMITERS:
            fields = next(csv.reader([line.removeprefix("#")], delimiter=delimiter, skipinitialspace=True))
            candidates.append((line_number, delimiter, [field.strip() for field in fields]))

    def rank_candidate(candidate: tuple[int, str, list[str]]) -> tuple[bool, int]:
        _, delimiter, names = candidate
        match_count = request.count_matches(names)
        return match_count >= 2 and delimiter != " ", match_count

    return max(candidates, key=rank_candidate, default=(0, ",", []))
