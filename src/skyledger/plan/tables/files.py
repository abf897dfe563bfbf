"""Reads the requested columns of a delimited text, ECSV, FITS, Parquet, SQLite or VOTable file.

pyarrow and astropy take long to import, so each is imported only for a file that needs it.
"""

import csv
import itertools
import sqlite3
import warnings
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path

from skyledger.plan.tables.columns import Column, Table, normalize_name
from skyledger.system.errors import InputError

_DELIMITERS = ",;\t| "
_MAX_HEADER_LINE = 200
_SIGNATURE_BYTES = 4096


def read_table(path: Path, column_names: Iterable[str], sqlite_table: str | None = None) -> Table:
    """Reads those of `column_names` that the file has. The file's content determines its format."""
    requested = frozenset(map(normalize_name, column_names))
    try:
        with path.open("rb") as file:
            signature = file.read(_SIGNATURE_BYTES)
        if signature.startswith(b"SQLite format 3\0"):
            return _read_sqlite(path, requested, sqlite_table)
        if sqlite_table is not None:
            raise InputError(f"{path}: exposures.table is set, but this is not an SQLite file")
        if signature.startswith(b"PAR1"):
            return _read_parquet(path, requested)
        if signature.startswith(b"SIMPLE  =") or path.name.lower().endswith(".fits.gz"):
            return _read_with_astropy(path, requested, "fits")
        if signature.startswith(b"# %ECSV"):
            return _read_with_astropy(path, requested, "ascii.ecsv")
        if b"<VOTABLE" in signature or signature.startswith(b"<?xml"):
            return _read_with_astropy(path, requested, "votable")
        return _read_delimited_text(path, requested)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: expected UTF-8 text, FITS, Parquet, SQLite or VOTable: {error}") from error
    except (ValueError, csv.Error, sqlite3.Error) as error:
        raise InputError(f"{path}: cannot read the table: {error}") from error


def _select_names(names: Iterable[str], requested: frozenset[str]) -> list[str]:
    return [name for name in names if normalize_name(name) in requested]


def _read_parquet(path: Path, requested: frozenset[str]) -> Table:
    import pyarrow.parquet

    with pyarrow.parquet.ParquetFile(path) as file:
        names = file.schema_arrow.names
        data = file.read(_select_names(names, requested))
    return Table(path, names, [Column(name, values) for name, values in data.to_pydict().items()])


def _read_with_astropy(path: Path, requested: frozenset[str], file_format: str) -> Table:
    import astropy.table

    with warnings.catch_warnings():
        warnings.simplefilter("ignore")  # Archives' files often break their standard in harmless ways.
        try:
            data = astropy.table.Table.read(path, format=file_format)
        except Exception as error:  # astropy's parsers have no common exception type.
            raise InputError(f"{path}: cannot read the table as {file_format}: {error}") from error
    columns = [
        # A Time column has no unit attribute.
        Column(name, data[name].value.tolist(), str(getattr(data[name], "unit", None) or ""))
        for name in _select_names(data.colnames, requested)
    ]
    return Table(path, data.colnames, columns)


def _read_sqlite(path: Path, requested: frozenset[str], table: str | None) -> Table:
    with closing(sqlite3.connect(f"{path.resolve().as_uri()}?mode=ro", uri=True)) as connection:
        tables = connection.execute("SELECT name FROM sqlite_master WHERE type IN ('table', 'view')")
        schemas = {
            name: [row[0] for row in connection.execute("SELECT name FROM pragma_table_info(?)", (name,))]
            for (name,) in tables.fetchall()
        }
        scores = {name: len(_select_names(names, requested)) for name, names in schemas.items()}
        best_tables = [name for name, score in scores.items() if score == max(scores.values())]
        if table is None and len(best_tables) == 1:
            table = best_tables[0]
        if table is None or table not in schemas:
            raise InputError(f"{path}: set exposures.table to one of {list(schemas)}")
        names = _select_names(schemas[table], requested)
        query = f"SELECT {', '.join(map(_quote_identifier, names))} FROM {_quote_identifier(table)}"
        rows = connection.execute(query).fetchall() if names else []
    columns = [Column(name, [row[index] for row in rows]) for index, name in enumerate(names)]
    return Table(path, schemas[table], columns)


def _quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'


def _read_delimited_text(path: Path, requested: frozenset[str]) -> Table:
    """Skips the lines above the header, and then empty rows, comments and repeated headers."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        header_line, delimiter, names = _find_header(itertools.islice(file, _MAX_HEADER_LINE), requested)
        values: dict[int, list[str]] = {
            index: [] for index, name in enumerate(names) if normalize_name(name) in requested
        }
        line_numbers = []
        file.seek(0)
        reader = csv.reader(
            itertools.islice(file, header_line, None), delimiter=delimiter, skipinitialspace=True
        )
        for row in reader:
            fields = [field.strip() for field in row]
            if (
                not any(fields)
                or fields == names
                or (fields[0].startswith("#") and len(fields) != len(names))
            ):
                continue
            line_number = header_line + reader.line_num
            if any(fields[len(names) :]) or len(fields) <= max(values, default=0):
                raise InputError(
                    f"{path}: line {line_number} has {len(fields)} fields, but the header has {len(names)}"
                )
            line_numbers.append(line_number)
            for index, column_values in values.items():
                column_values.append(fields[index])
    return Table(path, names, [Column(names[index], values[index]) for index in values], line_numbers)


def _find_header(lines: Iterable[str], requested: frozenset[str]) -> tuple[int, str, list[str]]:
    """Returns the line number, delimiter and names of the first line with the most requested names.

    A space is the delimiter only if no other one matches two names, since a title can contain names too.
    """
    candidates: list[tuple[int, str, list[str]]] = []
    for line_number, line in enumerate(lines, start=1):
        for delimiter in _DELIMITERS:
            fields = next(csv.reader([line.removeprefix("#")], delimiter=delimiter, skipinitialspace=True))
            candidates.append((line_number, delimiter, [field.strip() for field in fields]))

    def rank_candidate(candidate: tuple[int, str, list[str]]) -> tuple[bool, int]:
        _, delimiter, names = candidate
        match_count = len(_select_names(names, requested))
        return match_count >= 2 and delimiter != " ", match_count

    return max(candidates, key=rank_candidate, default=(0, ",", []))
