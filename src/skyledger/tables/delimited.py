"""Reads delimited text. Every value stays text, because the file declares no types."""

import csv
import itertools
import re
from collections.abc import Iterable, Iterator
from dataclasses import replace
from functools import partial
from pathlib import Path

from skyledger.tables.columns import Column, Request, Table, check_query_status, clean_value, list_keywords
from skyledger.tables.decimal_marks import check_decimal_marks
from skyledger.tables.header import Header, find_header, is_numeric, is_other_header, is_unit_row, split_line
from skyledger.tables.output_header import find_output_header

# The csv module reads a smaller file in less time than pyarrow's import takes.
MIN_VECTORIZED_BYTES = 1 << 20

_MAX_HEADER_LINE = 1000
_SPREADSHEET_ERROR = re.compile(r"#N/A|#[A-Z/0]+[!?]")
_KEYWORD = re.compile(r'[#\s"]*([\w.-]+)\s*[=:](.*)')  # In a comment or a title.
_NUMBER = re.compile(r"[+-]?[.,]?\d[\d.,:eE+-]*")


def read_delimited_text(path: Path, request: Request) -> Table:
    """Skip titles above the header. The first row below it may hold units, as in VizieR's tables."""
    with path.open(encoding="utf-8-sig", newline="") as file:
        lines = itertools.islice(file, _MAX_HEADER_LINE + 1)
        header = (
            find_output_header(list(lines), request) if request.is_output else find_header(lines, request)
        )
        if request.sample_row_count:
            file.seek(0)
            return _sample_lines(path, header, file, request.sample_row_count)
        # Without required names, the header's own identify another header further down.
        row_request = request if request.requires_known_names else request.with_known_names(header.names)
        is_large = path.stat().st_size >= MIN_VECTORIZED_BYTES
        table = _read_plain_rows(path, header, row_request) if is_large else None
        if table is None:
            file.seek(0)
            table = _RowReader(header, row_request).read_table(
                path, itertools.islice(file, header.line_number, None)
            )
        if not request.is_output:
            file.seek(0)
            matches = filter(None, map(_KEYWORD.match, itertools.islice(file, header.line_number - 1)))
            values = {match[1]: match[2].strip("'\",;\t\r ") for match in matches}
            table = replace(table, keywords=list_keywords(values))
    if header.delimiter == "," or b"," not in (contents := path.read_bytes()):
        return table
    if b"." in contents and not check_decimal_marks(table.columns, request):
        return table
    return replace(table, columns=[replace(column, allows_decimal_comma=True) for column in table.columns])


def _sample_lines(path: Path, header: Header, lines: Iterable[str], line_count: int) -> Table:
    """Validate nothing, since a column that is otherwise unread may have any values."""
    sample = itertools.islice(lines, header.line_number, header.line_number + line_count)
    rows = [split_line(line, header.delimiter) for line in sample if not line.lstrip().startswith("#")]
    columns = [
        Column(name, [row[index] for row in rows if index < len(row)])
        for index, name in enumerate(header.names)
    ]
    return Table(path, header.names, columns)


def _read_plain_rows(path: Path, header: Header, request: Request) -> Table | None:
    """Read without a Python object per value. Return None unless each line is one complete row of data."""
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.csv

    contents = path.read_bytes()
    if header.has_ambiguous_mark or header.unit_row:
        return None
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
    special_field = rf'(?i)^\s*(#.*|".*|-*|{"|".join(map(re.escape, header.names))})\s*$'
    if pc.any(pc.match_substring_regex(data[0], special_field)).as_py():
        return None
    first_row = [values[0].as_py().strip() for values in data.columns]
    if is_unit_row(first_row, header, request, is_comment=False):
        return None
    for index in header.list_numeric_indexes(first_row)[:1]:
        if pc.any(pc.match_substring_regex(data[index], r"^\s*\pL")).as_py():  # Possibly another header.
            return None
    columns = [
        Column(name, pc.utf8_trim_whitespace(values))
        for name, values in zip(header.names, data.columns, strict=True)
        if request.select_names([name])
    ]
    return Table(path, header.names, columns, line_numbers, header.delimiter)


class _RowReader:
    """Accounts for each line below the header as a row, a comment, units or the same header again."""

    def __init__(self, header: Header, request: Request) -> None:
        self._header = header
        self._request = request
        self._min_field_count = len(header.names)
        if not request.is_output:
            self._min_field_count = max(header.known_indexes, default=0) + 1
        self._units: list[str] | None = None  # None until the first row or unit row.
        self._follows_header = True
        self._last_line = ""
        self._commented_row_line = 0
        self._null_row_line = 0
        self._short_rows: dict[int, int] = {}  # Their field counts, by row index.

    def read_table(self, path: Path, lines: Iterable[str]) -> Table:
        names, delimiter = self._header.names, self._header.delimiter
        selected = [index for index, name in enumerate(names) if self._request.select_names([name])]
        checked = range(self._min_field_count - 1, len(names)) if delimiter == " " else ()
        values: dict[int, list[str]] = {index: [] for index in (0, *selected, *checked)}
        line_numbers: list[int] = []
        has_last_value = False
        for line_number, fields in self._split_records(lines):
            if self._is_row(line_number, fields):
                has_last_value = has_last_value or any(fields[len(names) - 1 :])
                if len(fields) < len(names):
                    self._record_short_row(len(line_numbers), line_number, len(fields))
                    fields += [""] * (len(names) - len(fields))
                line_numbers.append(line_number)
                for index, column_values in values.items():
                    column_values.append(fields[index])
        if self._header.has_ambiguous_mark and line_numbers and not has_last_value:
            raise ValueError(
                f"the header in line {self._header.line_number} has a delimiter after '#', and no row has a "
                f"value for {names[-1]!r}; remove that delimiter, or name the first column"
            )
        if self._commented_row_line and not _is_numeric_column(values[0]):
            raise ValueError(
                f"line {self._commented_row_line} starts with '#', and could be a comment or a value of "
                f"{names[0]!r}; delete the line, or put a numeric column first"
            )
        if self._null_row_line and len(line_numbers) > 1:
            raise ValueError(
                f"line {self._null_row_line} has no value, and could be a row of nulls or an empty line; "
                "write NaN for a null, or delete the line"
            )
        if delimiter == " " and self._short_rows:
            self._check_omitted_fields(values, line_numbers)
        units = self._units or [""] * len(names)
        columns = [Column(names[index], values[index], units[index]) for index in selected]
        return Table(path, names, columns, line_numbers, delimiter)

    def _split_records(self, lines: Iterable[str]) -> Iterator[tuple[int, list[str]]]:
        """Yield each record's first line number and fields."""
        delimiter, line_number = self._header.delimiter, self._header.line_number + 1
        record_lines: list[str] = []

        def feed_lines() -> Iterator[str]:
            for line in lines:
                is_comment = not record_lines and line.lstrip().startswith("#")
                record_lines.append(line)
                has_open_quote = is_comment and "\n" in "".join(next(create_reader([line.rstrip() + "\n"])))
                yield line.replace('"', "") if has_open_quote else line
            if record_lines:
                raise ValueError(f"line {line_number} has an unterminated quote")

        create_reader = partial(csv.reader, delimiter=delimiter, skipinitialspace=True)
        for row in create_reader(feed_lines()):
            fields, self._last_line = [field.strip() for field in row], record_lines[-1]
            unquoted_rows = (split_line(line.replace('"', "_"), delimiter) for line in record_lines)
            if len(record_lines) > 1 and sum(map(self._header.has_row_values, unquoted_rows)) > 1:
                raise ValueError(f"a quote in line {line_number} encloses the following rows")
            if delimiter == " " and (text := self._last_line.rstrip("\r\n")).endswith(" "):
                # Unless spaces align the columns, each trailing one is an empty cell, as for a pandas NaN.
                is_aligned = "  " in f" {text.rstrip()}"
                fields[-1:] = [""] * (0 if is_aligned else len(text) - len(text.rstrip()))
            yield line_number, fields
            line_number += len(record_lines)
            record_lines.clear()

    def _is_row(self, line_number: int, fields: list[str]) -> bool:
        names = self._header.names
        if not "".join(fields).strip("-"):
            return self._is_null_row(line_number, fields)
        is_comment = fields[0].startswith("#") and not _SPREADSHEET_ERROR.fullmatch(fields[0])
        is_data = self._header.list_numeric_indexes(fields) and fields != self._header.unit_row
        if (is_comment or not is_data) and self._read_header_line(line_number, fields, is_comment):
            return False
        has_row_width = len(fields) >= self._min_field_count and not any(fields[len(names) :])
        if is_comment:
            check_query_status(" ".join(fields))
            self._commented_row_line = line_number if has_row_width else self._commented_row_line
            return False
        if not has_row_width:
            raise ValueError(f"line {line_number} has {len(fields)} fields, but the header has {len(names)}")
        self._follows_header, self._units = False, self._units or [""] * len(names)
        return True

    def _is_null_row(self, line_number: int, fields: list[str]) -> bool:
        """pandas writes a row of NaN as bare delimiters, and a spreadsheet an empty line."""
        if self._request.requires_known_names or not self._last_line.strip(" \r\n"):
            return False
        if len(fields) != len(self._header.names) or max(map(len, fields)) > len("--"):  # A ruler.
            return False
        self._null_row_line = line_number
        return True

    def _is_unit_row(self, fields: list[str], is_comment: bool) -> bool:
        if fields == self._header.unit_row:
            return True
        if self._request.is_output and not is_comment and self._units is None:
            return False  # `find_output_header` has compared it with the rows below.
        return is_unit_row(fields, self._header, self._request, is_comment=is_comment)

    def _read_header_line(self, line_number: int, fields: list[str], is_comment: bool) -> bool:
        """Return whether the line repeats the header or gives units."""
        header, names = self._header, self._header.names
        if is_comment:
            fields = [fields[0].lstrip("# "), *fields[1:]]
        if header.delimiter == " ":
            fields = fields[1:] if is_comment and not fields[0] else fields
            fields = fields[:-1] if fields and not fields[-1] and len(fields) > len(names) else fields
        if list(map(str.casefold, fields)) == list(map(str.casefold, names)):
            self._follows_header = True
            return True
        if self._follows_header and self._is_unit_row(fields, is_comment):
            if any(fields[len(names) :]) or (header.delimiter == " " and len(fields) < len(names)):
                raise ValueError(
                    f"line {line_number} has {len(fields)} units for {len(names)} columns; "
                    "write '-' for no unit"
                )
            units = [field.strip("[]() ") if field.strip("-") else "" for field in fields + [""] * len(names)]
            if self._units not in (None, units[: len(names)]):
                raise ValueError(f"the units in line {line_number} differ from those of the lines above")
            self._units = units[: len(names)]
            return True
        if is_other_header(fields, header, self._request, is_comment=is_comment):
            raise ValueError(
                f"the header in line {line_number} differs from that in line {header.line_number}; "
                "give all rows one header"
            )
        return False

    def _record_short_row(self, row_index: int, line_number: int, field_count: int) -> None:
        if not self._last_line.endswith(("\n", "\r")):
            earlier_counts = list(self._short_rows.values())
            if not row_index or earlier_counts != [field_count] * row_index:
                raise ValueError(f"the table is truncated inside line {line_number}")
        self._short_rows[row_index] = field_count

    def _check_omitted_fields(self, values: dict[int, list[str]], line_numbers: list[int]) -> None:
        """Spaces do not mark an empty cell, so a row may omit only text columns that follow a number."""
        column_count = min_field_count = len(self._header.names)
        while min_field_count > self._min_field_count:
            if not any(texts := values[min_field_count - 1]) or any(map(is_numeric, texts)):
                break
            min_field_count -= 1
        for row_index, field_count in self._short_rows.items():
            if field_count < min_field_count or not is_numeric(values[field_count - 1][row_index]):
                raise ValueError(
                    f"line {line_numbers[row_index]} has {field_count} fields, but the header has "
                    f"{column_count}; write '-' for an empty cell, and quote a name that has a space"
                )


def _is_numeric_column(texts: list[str]) -> bool:
    values = list(filter(None, map(clean_value, texts)))
    return bool(values) and all(map(_NUMBER.fullmatch, values))
