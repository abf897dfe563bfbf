"""Reads the file of `--ids-from`. An exclusion is permanent, so a file with two readings is refused."""

import csv
import re
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from skyledger.client.lookup import find_detector, find_exposure, is_patch
from skyledger.plan.plan import Plan
from skyledger.plan.tables.selection import COLUMN_NAMES
from skyledger.system.errors import InputError
from skyledger.tables.columns import normalize_name

_SELECTING_KEYS = ("id", "detector", "patch")
_CANONICAL_NAMES = {"id": "exposure_id", "detector": "detector"}  # As in the commands' own output.
_DEFAULT_KEYS = {"patch": "patch"} | {
    normalize_name(name): key
    for key, groups in COLUMN_NAMES.items()
    for names in groups
    for name in names
    if name != "id"  # A column named "id" may hold row numbers.
}
# Parts of normalized names. They only cause refusals, and never select a column.
_NAME_PATTERNS = {
    "detector": re.compile(
        r"detector|det(s|num|id|no|name|$)|ccd|chip|sensor|^raft|camcol|^(sca|hdu|ext)s?$"
    ),
    "id": re.compile(r"^(id|visit|exposure|exp|frame)s?$"),
    "patch": re.compile(r"^patch(es|ids?|num(ber)?s?|no|index)?$|^healpix"),
}
_LABELLED_DETECTOR = re.compile(r"(det(ector)?|ccd|chip|sensor|sca|hdu|ext)[\W_]*\d+", re.IGNORECASE)


class _Row(NamedTuple):
    line_number: int
    cells: list[str]
    is_comment: bool


class IdsFile(NamedTuple):
    path: Path
    rows: list[_Row]


def read_ids_file(path: Path) -> IdsFile:
    try:
        lines = enumerate(path.read_text(encoding="utf-8-sig").splitlines(), 1)
        rows = [_Row(number, _split_line(line.lstrip("#")), line.startswith("#")) for number, line in lines]
    except (OSError, UnicodeError, csv.Error) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    return IdsFile(path, [row for row in rows if any(row.cells)])


def parse_ids_file(
    file: IdsFile, plan: Plan, key_columns: Mapping[str, str] | None
) -> tuple[list[tuple[str, str | None]], list[int]]:
    """Return the exposure ids, each with one detector or None, and the patches."""
    if key_columns is None:  # The campaign's table may have had any names.
        key_columns = _CANONICAL_NAMES
    header = _find_header(file, key_columns)
    rows = [row for row in file.rows if not row.is_comment]
    keys = ["id", "detector"]
    if header:
        for row in rows:
            if row.line_number < header.line_number and _is_data_row(row, plan):
                raise InputError(
                    f"{file.path}, line {row.line_number}: {row.cells} precedes the header in line "
                    f"{header.line_number}; move it below, or start it with #"
                )
        rows = [row for row in rows if row.line_number > header.line_number]
        keys = _parse_header(header.cells, key_columns)
        _check_header(file.path, header.cells, keys, key_columns)
        if "id" in keys and "detector" not in keys:
            _check_unknown_columns(file.path, header.cells, keys, rows, plan)
    if not rows:
        raise InputError(f"{file.path} lists no jobs")
    _check_comments(file, header, keys, plan, key_columns)
    exposures, patches = [], []
    for row in rows:
        try:
            values = _select_values(row.cells, keys)
            if "patch" in values:
                patches.append(int(values["patch"]))
            else:
                exposures.append((values["id"], values.get("detector")))
        except ValueError as error:
            raise InputError(f"{file.path}, line {row.line_number}: got {row.cells}; {error}") from None
    return exposures, patches


def _find_header(file: IdsFile, key_columns: Mapping[str, str]) -> _Row | None:
    """The last comment before the data also counts if it has one known name for each column."""
    rows = [row for row in file.rows if not row.is_comment]
    if rows and (index := file.rows.index(rows[0])):
        comment = file.rows[index - 1]
        is_complete = len(comment.cells) == max(len(row.cells) for row in rows)
        if is_complete and all(_parse_header(comment.cells, key_columns)):
            rows.append(comment)
    return next((row for row in rows if {"id", "patch"} & set(_parse_header(row.cells, key_columns))), None)


def _parse_header(names: list[str], key_columns: Mapping[str, str]) -> list[str]:
    """Return each column's key, or "". A name in `key_columns` overrides the default names of its key."""
    own_keys = {normalize_name(name): key for key, name in key_columns.items()}
    normalized_names = list(map(normalize_name, names))
    overridden_keys = {own_keys.get(name) for name in normalized_names}
    default_keys = (_DEFAULT_KEYS.get(name, "") for name in normalized_names)
    return [
        own_keys.get(name, "" if key in overridden_keys else key)
        for name, key in zip(normalized_names, default_keys, strict=True)
    ]


def _check_header(path: Path, names: list[str], keys: list[str], key_columns: Mapping[str, str]) -> None:
    normalized_names = list(map(normalize_name, names))
    if "patch" in keys and any(name.startswith("tract") for name in normalized_names):
        raise InputError(
            f"{path}: `patch` must be a HEALPix index, but a column 'tract' suggests a number within a tract"
        )
    for key in filter(keys.__contains__, _SELECTING_KEYS):
        name = normalized_names[keys.index(key)]
        # An exposure table with both columns has its ids in `id`, and exposure times in `exposure`.
        if keys.count(key) > 1 or (
            name == "exposure" and "id" in normalized_names and key not in key_columns
        ):
            raise InputError(f"{path}: the header {names} has several columns for the {key}; keep one")
        if key in key_columns and name not in map(normalize_name, (key_columns[key], _CANONICAL_NAMES[key])):
            raise InputError(
                f"{path}: the campaign's {key} column is {key_columns[key]!r}; "
                f"rename {names[keys.index(key)]!r} to that if it has the same values"
            )


def _check_unknown_columns(
    path: Path, names: list[str], keys: list[str], rows: list[_Row], plan: Plan
) -> None:
    """Without a detector column, each row selects a whole exposure."""
    # A part of a name, such as the raft in "R22_S11", selects a subset of the detectors.
    name_parts = {
        normalize_name(part)
        for name in plan.camera.detector_names
        for part in (name, *re.split(r"[\W_]+", name))
        if any(map(str.isalpha, part))
    }
    for index, key in enumerate(keys):
        cells = {cell for row in rows for cell in row.cells[index : index + 1] if cell}
        if key or not cells:
            continue
        tokens = cells.union(*map(_split_tokens, cells))
        joined_cells = {"".join(row.cells[index : index + 2]) for row in rows}
        if (
            _guess_key(names[index], {}) == "detector"
            or not name_parts.isdisjoint(map(normalize_name, tokens | joined_cells))
            or _has_match(find_detector, plan, tokens)
            or any(map(_LABELLED_DETECTOR.fullmatch, tokens))
        ):
            raise InputError(
                f"{path}: column {names[index]!r} may hold detectors; list one in each row of a column "
                "`detector` to select those images, or remove the column to select whole exposures"
            )


def _split_tokens(cell: str) -> list[str]:
    """Split lists, and ranges such as "1-3", but not decimal numbers, dates or times."""
    tokens = [token.strip(".:") for token in re.findall(r"[\w.:-]+", cell)]
    ranges = (re.fullmatch(r"(\w+)(?:-|:|\.\.)(\w+)", token) for token in tokens)
    return tokens + [bound for match in ranges if match for bound in match.groups()]


def _guess_key(name: str, key_columns: Mapping[str, str]) -> str:
    """Return the key that a column called `name` may have, or ""."""
    matching_keys = (key for key, pattern in _NAME_PATTERNS.items() if pattern.search(normalize_name(name)))
    return _parse_header([name], key_columns)[0] or next(matching_keys, "")


def _check_comments(
    file: IdsFile, header: _Row | None, keys: list[str], plan: Plan, key_columns: Mapping[str, str]
) -> None:
    """Refuse a comment that may be a header with other columns than `keys`."""
    second_cells = {"".join(row.cells[1:2]) for row in file.rows if not row.is_comment}
    has_unnamed_pairs = header is None and all(second_cells)
    may_be_swapped = has_unnamed_pairs and all(
        _has_match(find_exposure, plan, [cell]) for cell in second_cells
    )
    may_be_patches = header is None and all(
        any(cell.isdecimal() and is_patch(plan, int(cell)) for cell in row.cells)
        for row in file.rows
        if not row.is_comment
    )
    for row in file.rows[file.rows.index(header) + 1 if header else 0 :]:
        if not row.is_comment:
            continue
        cell_keys = [_guess_key(cell, key_columns) for cell in row.cells]
        words = re.findall(r"\w+", " ".join(row.cells))
        word_keys = [key for word in words if (key := _guess_key(word, key_columns))]
        if (
            (all(cell_keys) and {"id", "patch"} & set(cell_keys) and cell_keys != keys[: len(cell_keys)])
            or (may_be_patches and "patch" in word_keys)
            or (has_unnamed_pairs and cell_keys in (["id", ""], ["detector", ""], ["", "patch"]))
            or (may_be_swapped and (cell_keys == ["", "id"] or word_keys[:1] == ["detector"]))
        ):
            raise InputError(
                f"{file.path}, line {row.line_number}: the comment {row.cells} may name other columns than "
                f"{keys}; remove it, or replace it with a first line such as `exposure_id,detector`"
            )


def _select_values(cells: list[str], keys: list[str]) -> dict[str, str]:
    """Return the non-empty cells that select jobs, by key. Raise `ValueError` if they are ambiguous."""
    # A short row may lack any of its cells, unless the header has no other optional column.
    may_be_shifted = len(keys) > 2 and not set(keys[1:]).isdisjoint(_SELECTING_KEYS)
    if any(cells[len(keys) :]) or (len(cells) < len(keys) and may_be_shifted):
        raise ValueError(f"expected {len(keys)} column(s)")
    values = {key: cell for key, cell in zip(keys, cells, strict=False) if cell and key in _SELECTING_KEYS}
    if values.keys() not in ({"id"}, {"id", "detector"}, {"patch"}):
        raise ValueError("expected either an exposure id with an optional detector, or a patch")
    return values


def _is_data_row(row: _Row, plan: Plan) -> bool:
    """Distinguish a row of ids from a title."""
    return row.cells[0].isdigit() or _has_match(find_exposure, plan, row.cells)


def _has_match(find_value: Callable[[Plan, str], object], plan: Plan, values: Iterable[str]) -> bool:
    for value in filter(None, values):
        try:
            find_value(plan, value)
        except InputError:
            continue
        return True
    return False


def _split_line(line: str) -> list[str]:
    delimiter = next((character for character in "\t;," if character in line), " ")
    reader = csv.reader([line.strip(" ")], delimiter=delimiter, skipinitialspace=True)
    return [cell.strip() for cell in next(reader)]
