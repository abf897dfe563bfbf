"""Finds the header of delimited text, and classifies the lines around it."""

import csv
import re
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from skyledger.tables.columns import Request, check_query_status
from skyledger.tables.units import DEGREES_PER_UNIT, is_unit

DELIMITERS = ",;\t| "
_NUMBER_START = re.compile(r"[+\-\N{MINUS SIGN}]?[.,]?\d")
_NUMBER = re.compile(r"[-+.,:\d]+")
_PROSE_WORDS = frozenset(
    ["and", "are", "as", "at", "by", "for", "from", "in", "is", "of", "or", "the", "to", "with"]
)
_UNIT_ROW_MARKS = frozenset((*DEGREES_PER_UNIT, "h:m:s", "mm"))


class Header(NamedTuple):
    line_number: int
    delimiter: str
    names: list[str]
    known_indexes: list[int]  # Of the names that the request knows.
    is_comment: bool
    unit_row: list[str] | None = None  # Set by `find_output_header`, if the first row below has units.

    @property
    def has_ambiguous_mark(self) -> bool:
        """Whether "#" may be a comment mark, or the name of the first column."""
        return self.is_comment and self.names[:1] == [""] and len(self.names) > 1

    def resembles_row(self, fields: Sequence[str], row: Sequence[str]) -> bool:
        """Return whether `fields` has a number in each known column in which `row` has one."""
        indexes = self.list_numeric_indexes(row)
        return bool(indexes) and set(indexes) <= set(self.list_numeric_indexes(fields))

    def has_row_values(self, fields: Sequence[str]) -> bool:
        return len(self.list_numeric_indexes(fields)) >= min(len(self.known_indexes), 2) > 0

    def list_numeric_indexes(self, fields: Sequence[str]) -> list[int]:
        return [index for index in self.known_indexes if index < len(fields) and is_numeric(fields[index])]


def is_numeric(field: str) -> bool:
    """Dates and sexagesimal angles count too."""
    return bool(_NUMBER_START.match(field))


def split_line(line: str, delimiter: str) -> list[str]:
    """Return the fields of one line, without its comment mark."""
    text = line.lstrip(" ").lstrip("#").rstrip(" \r\n")
    return [field.strip() for field in next(csv.reader([text], delimiter=delimiter, skipinitialspace=True))]


def find_header(lines: Iterable[str], request: Request) -> Header:
    """Return the line above the first row of data that has the most known names. Raises `ValueError`."""
    candidates: list[Header] = []
    read_lines: list[str] = []
    for line in lines:
        check_query_status(line)
        read_lines.append(line)
        is_comment = line.lstrip().startswith("#")
        for header in () if is_comment else candidates:
            if _is_first_row(row := split_line(line, header.delimiter), header):
                _check_skipped_lines(read_lines[: header.line_number - 1], header, row)
                return header
        letters = re.sub(r"[\W_]+", "", line).casefold()
        if candidates and not any(name in letters for name in request.known_names):
            continue
        for delimiter in DELIMITERS:
            names = split_line(line, delimiter)
            indexes = [index for index, name in enumerate(names) if request.count_matches([name])]
            candidates.append(Header(len(read_lines), delimiter, names, indexes, is_comment))
        candidates = _select_candidates(candidates)
    if not (candidates and candidates[0].names):
        raise ValueError("the file is empty or has no header line")
    return candidates[0]


def _select_candidates(candidates: list[Header]) -> list[Header]:
    """Return the best first, then the others with as many known names and another layout.

    A space is the delimiter only if no other one matches two names, since a title can contain names too.
    """

    def rank_candidate(header: Header) -> tuple[bool, int, bool]:
        match_count = len(header.known_indexes)
        return match_count >= 2 and header.delimiter != " ", match_count, not header.is_comment

    best, *others = sorted(candidates, key=rank_candidate, reverse=True)
    layouts = {(best.delimiter, len(best.names)): best}
    for header in others:
        if (
            header.line_number != best.line_number
            and len(header.known_indexes) >= len(best.known_indexes) > 0
        ):
            layouts.setdefault((header.delimiter, len(header.names)), header)
    return list(layouts.values())


def _is_first_row(fields: list[str], header: Header) -> bool:
    if header.delimiter == " " and len(fields) != len(header.names):
        return False
    return header.has_row_values(fields)


def _check_skipped_lines(lines: list[str], header: Header, row: list[str]) -> None:
    for line_number, line in enumerate(lines, start=1):
        if line.lstrip().startswith("#"):
            continue
        fields = split_line(line, header.delimiter)
        number_count = sum(map(is_numeric, fields))
        # The second test finds the rows of a table with other columns.
        if header.resembles_row(fields, row) or number_count >= max(3, len(list(filter(None, fields))) - 1):
            raise ValueError(
                f"line {line_number} looks like a row, but the header is line {header.line_number}; "
                "give all rows one header, or start that line with '#'"
            )


def is_unit_row(fields: list[str], header: Header, request: Request, *, is_comment: bool) -> bool:
    words = [field.strip("[]() ") for field in fields]
    indexes = {index for index, word in enumerate(words) if word.lower() in _UNIT_ROW_MARKS}
    if not indexes or header.list_numeric_indexes(fields) or set(fields) <= set(header.names):
        return False
    if len(fields) == len(header.names) and len(indexes.intersection(header.known_indexes)) >= 2:
        return True
    if request.count_matches(fields) >= 2 or any(map(is_numeric, fields)):
        return False
    if not is_comment or (header.delimiter != " " and len(fields) == len(header.names)):
        return True
    return len(words) > 1 and 2 * sum(map(is_unit, words)) > len(words)  # Unlike "# positions in degrees".


def is_other_header(fields: list[str], header: Header, request: Request, *, is_comment: bool) -> bool:
    """Return whether a line that differs from `header` names the columns of the rows below it."""
    new_words = {field.lower() for field in fields if field not in header.names}
    if any(_NUMBER.fullmatch(word) for word in new_words) or not header.known_indexes:
        return False
    if is_comment and not _PROSE_WORDS.isdisjoint(new_words):
        return False
    has_same_width = len(fields) == len(header.names)
    name_count = sum(field in header.names or request.count_matches([field]) for field in fields)
    if is_comment and not has_same_width and name_count < len(fields):
        return False
    return request.count_matches(fields) >= min(len(header.known_indexes), 2)
