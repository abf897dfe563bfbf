"""Determines the decimal mark of a file, and refuses a number such as 12,345 whose mark may group digits."""

import re
from collections.abc import Iterable

from skyledger.tables.columns import Column, Request, clean_value

_NUMBER = re.compile(r"[+-]?[\d.,]+(?:[eE][+-]?\d+)?")
_SECONDS_MARK = re.compile(r"^[+-]?\d+[:hd ]\d+[:m ]\d+([.,])", re.MULTILINE)
_AMBIGUOUS_NUMBER = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")


def check_decimal_marks(columns: Iterable[Column], request: Request) -> bool:
    """Return whether a comma in a number is a decimal mark. `columns` hold text. Raises `ValueError`."""
    used_marks: set[str] = set()
    trusted_marks: set[str] = set()  # The decimal marks of positions and other known columns.
    sexagesimal_marks: set[str] = set()
    ambiguous_numbers: list[tuple[str, str, str]] = []  # A mark, a column's name and one of its values.
    for column in columns:
        texts = list(filter(None, map(clean_value, column.values)))
        if request.count_matches([column.name]):
            sexagesimal_marks.update(_SECONDS_MARK.findall("\n".join(texts)))
        if column.name in request.text_names or not all(map(_NUMBER.fullmatch, texts)):
            continue
        for mark in ".,":
            if not (numbers := [text for text in texts if text.count(mark) == 1]):
                continue
            used_marks.add(mark)
            if request.count_matches([column.name]):
                trusted_marks.add(mark)
            if all(map(_AMBIGUOUS_NUMBER.fullmatch, numbers)):
                ambiguous_numbers.append((mark, column.name, numbers[0]))
    for mark, name, text in sorted(ambiguous_numbers):
        if len(used_marks) > 1 and trusted_marks != {mark}:
            raise ValueError(
                f"the file has numbers with both '.' and ',', so {text} in column {name!r} may have digit "
                "grouping; write plain numbers with one decimal mark"
            )
    return "," in trusted_marks | sexagesimal_marks or "." not in used_marks | sexagesimal_marks
