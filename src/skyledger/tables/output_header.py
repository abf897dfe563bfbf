"""Finds the header and the unit row of delimited text that a job wrote. No row may be taken for either.

Unlike an exposure table, such a table may have no name that identifies its header.
"""

import contextlib
import csv
import re
from collections.abc import Sequence
from typing import NamedTuple

from skyledger.tables.columns import Request, check_query_status, clean_value
from skyledger.tables.header import DELIMITERS, Header, find_header, is_unit_row, split_line
from skyledger.tables.units import is_unit

_MAX_COMPARED_ROWS = 100
_DECLARATION = "declare the columns in table_columns or catalog_columns"
_VALUE = re.compile(r"(?i)[-+\N{MINUS SIGN}]?([.,]?\d([\d.,:/ +-]|[et](?=[-+\d]))*z?|nan|inf)|true|false")
_PLAIN_NUMBERS = re.compile(r"([-+]?[\d.]+([eE][-+]?\d+)?\s+)+")


class _Record(NamedTuple):
    line_number: int
    fields: list[str]


def find_output_header(lines: Sequence[str], request: Request) -> Header:
    """Raises `ValueError` if the header, the delimiter or the unit row is ambiguous."""
    header = _find_named_header(lines, request) or _infer_header(lines, request)
    names = [name.casefold() for name in header.names]
    records = [
        record
        for record in _split_records(lines, header.delimiter)
        if record.line_number > header.line_number and [field.casefold() for field in record.fields] != names
    ]
    if records and _is_unit_record(records, header, request):
        return header._replace(unit_row=records[0].fields)
    return header


def _find_named_header(lines: Sequence[str], request: Request) -> Header | None:
    """Return the line with the required or the declared names, if there are any."""
    if not _split_records(lines, ","):
        return find_header(lines, request)  # There is no row to lose.
    if request.requires_known_names:
        header = find_header(lines, request)
        if len(header.known_indexes) > 1 or (header.known_indexes and not _may_be_last_row(lines, header)):
            return header
    if not request.declared_names:
        return None
    aliases = request.known_names if request.count_matches(request.declared_names) else ()
    header = find_header(lines, request.with_known_names([*request.declared_names, *aliases]))
    if len(header.known_indexes) < len(request.declared_names):
        raise ValueError(f"no header line has the declared columns {sorted(request.declared_names)}")
    return header


def _may_be_last_row(lines: Sequence[str], header: Header) -> bool:
    """A table that lacks the required names may have one of them as a value, such as the month Dec."""
    records = _split_records(lines, header.delimiter)
    if any(record.line_number > header.line_number for record in records):
        return False
    return any(map(_VALUE.fullmatch, header.names)) or any(any(fields[1:]) for _, fields in records[:-1])


def _infer_header(lines: Sequence[str], request: Request) -> Header:
    """Return the first line that is no comment or title or, if that is a row, the comment with its names."""
    for line in lines:
        check_query_status(line)
    layouts = _list_layouts(lines)
    delimiter, records = next(iter(layouts.items()))
    (line_number, names), rows = records[0], [record.fields for record in records[1:]]
    named_indexes = _list_indexes_above_numbers(names, rows)
    values = [name for name in names if _VALUE.fullmatch(name)]
    if values and not request.count_matches(names[index] for index in named_indexes):
        headers = [header for item in layouts.items() for header in _list_commented_headers(lines, *item)]
        if len({header.line_number for header in headers}) != 1:
            cause = f"{len(headers)} comments above it could be one" if headers else "the file needs a header"
            raise ValueError(
                f"line {line_number} has the value {values[0]}, so it is no header, and {cause}; "
                f"start the file with the columns' names, and if one is a number, {_DECLARATION}"
            )
        return headers[0]
    if rows and len(delimiters := [item for item in layouts if item != " "]) > 1:
        raise ValueError(f"the delimiter could be any of {delimiters}; quote the fields, or {_DECLARATION}")
    if len(named_indexes) < min(len(names), 2):
        for header in _list_commented_headers(lines, delimiter, records):
            if len(names) > 1 or " " not in header.names[0]:
                raise ValueError(
                    f"the header could be line {header.line_number} or line {line_number}; "
                    f"delete the comment or its '#', or {_DECLARATION}"
                )
    for index in range(1, len(names)):
        if not names[index] and _list_values(rows, index):
            raise ValueError(f"the header in line {line_number} has no name for column {index + 1}")
    return Header(line_number, delimiter, names, list(range(len(names))), is_comment=False)


def _list_layouts(lines: Sequence[str]) -> dict[str, list[_Record]]:
    """Return the records after any titles, for each delimiter that may apply. The best is first.

    If no delimiter fits all rows, the result has the likeliest, and the reader names the line at fault.
    """
    layouts = {item: _skip_titles(lines, item) for item in DELIMITERS}
    widths = {item: [len(record.fields) for record in records] for item, records in layouts.items()}
    splitting = [item for item in DELIMITERS if widths[item] and widths[item][0] > 1]
    if fitting := [item for item in splitting if _has_equal_widths(layouts[item])]:
        first_number = min(layouts[item][0].line_number for item in fitting)  # A header is no title.
        return {item: layouts[item] for item in fitting if layouts[item][0].line_number == first_number}
    body = lines[layouts[","][0].line_number :]
    for item in DELIMITERS:
        if item != " ":
            is_likely = item in splitting or min(widths[item][1:], default=0) > 1
        elif item in splitting:
            is_likely = any(" " in line.lstrip() for line in body if not line.lstrip().startswith("#"))
        else:  # Below a title, which spaces cannot tell from the name of a single column.
            rows = [record.fields for record in layouts[item][1:]]
            is_likely = min(widths[item][1:], default=0) > 1 and bool(
                _list_indexes_above_numbers(rows[0], rows[1:])
                or _PLAIN_NUMBERS.fullmatch(" ".join(rows[0]) + " ")
            )
        if is_likely and layouts[item] and item not in splitting:
            first, second, *_ = layouts[item]
            raise ValueError(
                f"line {second.line_number} has {len(second.fields)} fields, so line {first.line_number} "
                f"could be a title or the name of one column; start a title with '#', quote the values that "
                f"have {item!r}, or {_DECLARATION}"
            )
        if is_likely and layouts[item]:
            return {item: layouts[item]}
    return {",": layouts[","]}


def _split_records(lines: Sequence[str], delimiter: str) -> list[_Record]:
    """Omit comments, rulers and lines without a value."""
    texts = ("" if line.lstrip().startswith("#") else line.rstrip(" \r\n") + "\n" for line in lines)
    reader = csv.reader(texts, delimiter=delimiter, skipinitialspace=True)
    records, line_number = list[_Record](), 1
    with contextlib.suppress(csv.Error):  # The delimiter is wrong, or the reader of the rows reports it.
        for row in reader:
            if "".join(fields := [field.strip() for field in row]).strip("-"):
                records.append(_Record(line_number, fields))
            if len(records) > _MAX_COMPARED_ROWS:
                break
            line_number = reader.line_num + 1
    return records


def _skip_titles(lines: Sequence[str], delimiter: str) -> list[_Record]:
    """A title has one field. Only a name above a column of numbers proves that a later line is the header.

    Without padding or a separating line, the bytes could be one column whose values have `delimiter`.
    """
    records = _split_records(lines, delimiter)
    start = next((index for index, record in enumerate(records) if any(record.fields[1:])), 0)
    if delimiter == " " or not start:
        return records
    names, *rows = (record.fields for record in records[start:])
    title_lines = lines[records[0].line_number - 1 : records[start].line_number - 1]
    is_separated = any(len(record.fields) > 1 for record in records[:start]) or any(
        not line.strip().strip("-") or line.lstrip().startswith("#") for line in title_lines
    )
    return records[start:] if is_separated and _list_indexes_above_numbers(names, rows) else records


def _has_equal_widths(records: Sequence[_Record]) -> bool:
    width = len(records[0].fields)
    return all(len(fields) >= width and not any(fields[width:]) for _, fields in records)


def _list_commented_headers(lines: Sequence[str], delimiter: str, records: Sequence[_Record]) -> list[Header]:
    """Return the comments above `records` that could name their columns, as `numpy.savetxt` writes them."""
    headers: list[Header] = []
    for line_number, line in enumerate(lines[: records[0].line_number - 1], start=1):
        names = split_line(line, delimiter) if line.lstrip().startswith("#") else []
        if len(names) != len(records[0].fields) or not any(names) or any(map(_VALUE.fullmatch, names)):
            continue
        follows_header = bool(headers) and headers[-1].line_number == line_number - 1
        if not (follows_header and all(is_unit(name.strip("[]() ")) for name in names)):
            headers.append(Header(line_number, delimiter, names, list(range(len(names))), is_comment=True))
    return headers


def _list_values(rows: Sequence[Sequence[str]], index: int) -> list[str]:
    return [row[index] for row in rows if index < len(row) and clean_value(row[index])]


def _list_indexes_above_numbers(fields: Sequence[str], rows: Sequence[Sequence[str]]) -> list[int]:
    """Return the columns in which `fields` has text, and `rows` have only numbers."""
    return [
        index
        for index, field in enumerate(fields)
        if clean_value(field)
        and not _VALUE.fullmatch(field)
        and (values := _list_values([row for row in rows if row != fields], index))
        and all(map(_VALUE.fullmatch, values))
    ]


def _is_unit_record(records: Sequence[_Record], header: Header, request: Request) -> bool:
    """A word such as "H" or "deg" may be a value, unless its column holds numbers."""
    (line_number, fields), names = records[0], header.names
    words = {
        index: field.strip("[]() ")
        for index, field in enumerate(fields[: len(names)])
        if field.strip("-") and clean_value(field)
    }
    positions = [index for index in words if request.count_matches([names[index]])]
    known_header = header._replace(known_indexes=positions)
    is_above_positions = positions and is_unit_row(fields, known_header, request, is_comment=False)
    if is_above_positions and any(is_unit(words[index]) for index in positions):
        return True
    if not words or any(map(_VALUE.fullmatch, words.values())):
        return False
    if request.declared_names:
        indexes = [index for index in words if names[index] not in request.text_names]
        return len(indexes) == len(words) and any(map(is_unit, words.values()))
    rows = [record.fields for record in records if record.fields != fields]
    indexes = [index for index in _list_indexes_above_numbers(fields, rows) if index in words]
    units = [words[index] for index in (indexes if rows else words) if is_unit(words[index])]
    is_certain = any(len(unit) > 1 for unit in units)
    has_brackets = all(fields[index][0] + fields[index][-1] in ("[]", "()") for index in words)
    if units and (is_certain or has_brackets) and (len(indexes) == len(words) or (has_brackets and not rows)):
        return True
    if (units or len(indexes) > 1) if rows else (is_certain and len(units) == len(words)):
        raise ValueError(
            f"line {line_number} could be a row, units or the header; start any title with '#', "
            f"write units in brackets, or {_DECLARATION}"
        )
    return False
