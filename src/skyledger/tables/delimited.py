"""Reads delimited text. Every value stays text, because the file declares no types."""

import csv
import itertools
import re
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

from skyledger.tables.columns import Column, Request, Table, check_query_status
from skyledger.tables.units import DEGREES_PER_UNIT

# The csv module reads a smaller file in less time than pyarrow's import takes.
MIN_VECTORIZED_BYTES = 1 << 20

_DELIMITERS = ",;\t| "
_MAX_HEADER_LINE = 1000
_SPREADSHEET_ERROR = re.compile(r"#N/A|#[A-Z/0]+[!?]")
_NUMBER = re.compile(r"[+-]?[.,]?\d[\d.,:eE+-]*")


class _Header(NamedTuple):
    line_number: int
    delimiter: str
    names: list[str]


def read_delimited_text(path: Path, request: Request) -> Table:
    """Skip the lines above the header. The first row below it may hold units, as in VizieR's tables."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        header = _Header(*_find_header(itertools.islice(file, _MAX_HEADER_LINE), request))
        if not header.names:
            raise ValueError("the file is empty or has no header line")
        if path.stat().st_size >= MIN_VECTORIZED_BYTES and (table := _read_plain_rows(path, header, request)):
            return table
        file.seek(0)
        return _read_rows(path, itertools.islice(file, header.line_number, None), header, request)


def _read_plain_rows(path: Path, header: _Header, request: Request) -> Table | None:
    """Read without a Python object per value. Return None unless each line is one complete row of data."""
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.csv

    contents = path.read_bytes()
    if header.delimiter == " " or f'{header.delimiter} "'.encode() in contents or contents.count(b'"') % 2:
        return None
    keys = list(map(str, range(len(header.names))))
    try:
        data = pyarrow.csv.read_csv(
            pa.BufferReader(contents),
            pyarrow.csv.ReadOptions(skip_rows=header.line_number, column_names=keys),
            pyarrow.csv.ParseOptions(delimiter=header.delimiter),
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(keys, pa.string())),
        )
    except pa.ArrowInvalid:
        return None
    line_numbers = range(header.line_number + 1, contents.count(b"\n", 0, -1) + 2)
    if not data.num_rows or data.num_rows != len(line_numbers):
        return None
    special_field = rf'^\s*(#.*|".*|-*|{re.escape(header.names[0])})\s*$'
    if pc.any(pc.match_substring_regex(data[0], special_field)).as_py():
        return None
    if _is_unit_row([values[0].as_py().strip() for values in data.columns]):
        return None
    columns = [
        Column(name, pc.utf8_trim_whitespace(values))
        for name, values in zip(header.names, data.columns, strict=True)
        if request.select_names([name])
    ]
    return Table(path, header.names, columns, line_numbers, header.delimiter)


def _read_rows(path: Path, lines: Iterable[str], header: _Header, request: Request) -> Table:
    names = header.names
    values: dict[int, list[str]] = {
        index: [] for index, name in enumerate(names) if request.select_names([name])
    }
    min_field_count = len(names)
    if request.allow_short_rows:
        min_field_count = max(
            (index + 1 for index in values if request.count_matches([names[index]])), default=1
        )
    units = [""] * len(names)
    line_numbers: list[int] = []
    commented_row_line, is_first_column_numeric, line_number = 0, False, header.line_number
    # Only an unterminated quote consumes the added empty line.
    reader = csv.reader(itertools.chain(lines, ["\n"]), delimiter=header.delimiter, skipinitialspace=True)
    for row in reader:
        start_line, line_number = line_number + 1, header.line_number + reader.line_num
        fields = [field.strip() for field in row]
        if not "".join(fields).strip("-") or fields == names:
            continue
        if not line_numbers and min_field_count <= len(fields) <= len(names) and _is_unit_row(fields):
            units[: len(fields)] = [field.strip("#[]() ") for field in fields]
            continue
        if fields[0].startswith("#") and not _SPREADSHEET_ERROR.fullmatch(fields[0]):
            check_query_status(" ".join(fields))
            if min_field_count <= len(fields) <= len(names) and fields[1:] != names[1:]:
                commented_row_line = line_number
            continue
        if any(fields[len(names) :]) or len(fields) < min_field_count:
            raise ValueError(f"line {start_line} has {len(fields)} fields, but the header has {len(names)}")
        fields += [""] * (len(names) - len(fields))
        if not line_numbers:
            is_first_column_numeric = bool(_NUMBER.fullmatch(fields[0]))
        line_numbers.append(start_line)
        for index, column_values in values.items():
            column_values.append(fields[index])
    if row:
        raise ValueError(f"line {start_line} has an unterminated quote")
    if commented_row_line and not is_first_column_numeric:
        raise ValueError(
            f"line {commented_row_line} starts with '#', and could be a comment or a value of {names[0]!r}; "
            "delete the line, or put a numeric column first"
        )
    columns = [Column(names[index], values[index], units[index]) for index in values]
    return Table(path, names, columns, line_numbers, header.delimiter)


def _is_unit_row(fields: list[str]) -> bool:
    has_unit = any(field.strip("[]()").lower() in (*DEGREES_PER_UNIT, "h:m:s", "mm") for field in fields)
    return has_unit and not any(field.lstrip("+-.")[:1].isdigit() for field in fields)


def _find_header(lines: Iterable[str], request: Request) -> tuple[int, str, list[str]]:
    """Return the line number, delimiter and names of the first line with the most requested names.

    A space is the delimiter only if no other one matches two names, since a title can contain names too.
    """
    candidates: list[tuple[int, str, list[str]]] = []
    for line_number, line in enumerate(lines, start=1):
        check_query_status(line)
        letters = re.sub(r"[\W_]+", "", line).casefold()
        if candidates and not any(name in letters for name in request.known_names):
            continue
        for delimiter in _DELIMITERS:
            fields = next(csv.reader([line.removeprefix("#")], delimiter=delimiter, skipinitialspace=True))
            candidates.append((line_number, delimiter, [field.strip() for field in fields]))

    def rank_candidate(candidate: tuple[int, str, list[str]]) -> tuple[bool, int]:
        _, delimiter, names = candidate
        match_count = request.count_matches(names)
        return match_count >= 2 and delimiter != " ", match_count

    return max(candidates, key=rank_candidate, default=(0, ",", []))
