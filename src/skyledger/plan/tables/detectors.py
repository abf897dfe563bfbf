"""Orders and numbers the detectors that a table's column names."""

import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.camera import parse_detector_name
from skyledger.plan.tables.values import normalize_integers
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table

_MAX_NUMBER = np.iinfo(np.int16).max  # The type of `detector` in provenance.


class Detectors(NamedTuple):
    names: tuple[str, ...]
    numbers: tuple[int, ...]  # Ascending.
    codes: NDArray[np.uint16]  # For each row, an index into `names` and `numbers`.


def parse_detectors(table: Table, column: Column) -> Detectors:
    """An integer name is its own number. Other names follow, in order of first appearance."""
    labels = table.parse_column(normalize_integers(table, column), parse_detector_name)
    integers = sorted({label for label in labels if isinstance(label, int)})
    texts = dict.fromkeys(label for label in labels if isinstance(label, str))
    numbers: dict[int | str, int] = {number: number for number in integers}
    numbers.update(zip(texts, itertools.count(max(integers, default=-1) + 1)))
    if max(map(abs, numbers.values()), default=0) > _MAX_NUMBER or len(numbers) > _MAX_NUMBER:
        raise InputError(
            f"{table.path}: {column.name} has a detector number or a detector count above {_MAX_NUMBER}; "
            "prefix large numbers with a letter"
        )
    codes = {label: code for code, label in enumerate(numbers)}
    return Detectors(
        tuple(map(str, numbers)), tuple(numbers.values()), np.fromiter(map(codes.get, labels), np.uint16)
    )
