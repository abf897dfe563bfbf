"""Refuses a number such as 12,345 where its file shows that the mark may group digits."""

import re
from collections.abc import Iterable

from skyledger.tables.columns import Column, clean_value

_NUMBER = re.compile(r"[+-]?[\d.,]+(?:[eE][+-]?\d+)?")
_AMBIGUOUS_NUMBER = re.compile(r"[+-]?[1-9]\d{0,2}[.,]\d{3}")


def check_decimal_marks(columns: Iterable[Column]) -> None:
    """`columns` hold text. Raises `ValueError`."""
    decimal_marks: set[str] = set()
    ambiguous_numbers: dict[str, tuple[str, str]] = {}  # A column's name and value, by mark.
    for column in columns:
        texts = list(filter(None, map(clean_value, column.values)))
        if not all(map(_NUMBER.fullmatch, texts)):
            continue
        for mark in ".,":
            numbers = [text for text in texts if text.count(mark) == 1]
            if not all(map(_AMBIGUOUS_NUMBER.fullmatch, numbers)):
                decimal_marks.add(mark)
            elif numbers:
                ambiguous_numbers[mark] = column.name, numbers[0]
    if ambiguous_numbers and len(decimal_marks | ambiguous_numbers.keys()) > 1:
        mark = min(ambiguous_numbers, key=lambda mark: (mark in decimal_marks, mark))
        name, text = ambiguous_numbers[mark]
        raise ValueError(
            f"the file has numbers with both '.' and ',', so {text} in column {name!r} may have digit "
            "grouping; write plain numbers with one decimal mark"
        )
