"""Reads the file of `--ids-from`. An exclusion is permanent, so a file with two readings is refused."""

import csv
import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import NamedTuple

from skyledger.client.lookup import JobName, find_exposure, is_patch
from skyledger.plan.plan import Plan
from skyledger.plan.tables.selection import COLUMN_NAMES
from skyledger.system.errors import InputError
from skyledger.tables.columns import normalize_name
from skyledger.tables.reader import read_table

_SELECTING_KEYS = ("id", "detector", "patch", "band", "stage")
_NOTE_PREFIXES = ("note", "comment", "reason", "remark")  # Of the columns that select nothing.
_CANONICAL_NAMES = {"id": "exposure_id", "detector": "detector"}  # As in the commands' own output.
_DEFAULT_KEYS = {"patch": "patch", "stage": "stage"} | {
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
_COMMENT = re.compile(r"#(?!N/A|[A-Z/0]+[!?])")  # A spreadsheet's error value takes the place of an id.


class _Row(NamedTuple):
    line_number: int
    cells: list[str]
    is_comment: bool


class IdsFile(NamedTuple):
    path: Path
    rows: list[_Row]


class ListedJobs(NamedTuple):
    location: str
    name: JobName  # With an exposure id or a patch.


def read_ids_file(path: Path) -> IdsFile:
    rows = []
    try:
        for number, line in enumerate(path.read_text(encoding="utf-8-sig").split("\n"), 1):
            is_comment = bool(_COMMENT.match(line))
            rows.append(_Row(number, _split_line(line.lstrip("#") if is_comment else line), is_comment))
    except (OSError, UnicodeError, csv.Error) as error:
        raise InputError(f"cannot read {path}: {error}") from error
    return IdsFile(path, [row for row in rows if any(row.cells)])


def parse_ids_file(file: IdsFile, plan: Plan, key_columns: Mapping[str, str] | None) -> list[ListedJobs]:
    """A file with a header is a table. Any other has an exposure id and an optional detector in each line."""
    if key_columns is None:  # The campaign's table may have had any names.
        key_columns = _CANONICAL_NAMES
    keys, rows = ["id", "detector"], [row for row in file.rows if not row.is_comment]
    if header := _find_header(file, key_columns):
        keys, rows = _read_table_rows(file, plan, key_columns)
    if not rows:
        raise InputError(f"{file.path} lists no jobs")
    _check_comments(file, header, keys, plan, key_columns)
    return [_parse_row(f"{file.path}, line {row.line_number}", row.cells, keys) for row in rows]


def _read_table_rows(
    file: IdsFile, plan: Plan, key_columns: Mapping[str, str]
) -> tuple[list[str], list[_Row]]:
    """Return each column's key, and the rows."""
    table = read_table(file.path, [*_DEFAULT_KEYS, *key_columns.values()], read_all=True)
    if not table.delimiter:
        raise InputError(f"{file.path}: expected a list of ids or delimited text; save it as CSV")
    names = [column.name for column in table.columns]
    keys = _parse_header(names, key_columns)
    _check_header(file.path, names, keys, key_columns)
    for column, key in zip(table.columns, keys, strict=True):
        is_note = normalize_name(column.name).startswith(_NOTE_PREFIXES)
        if key not in _SELECTING_KEYS and not is_note and any(column.values):
            raise InputError(
                f"{file.path}: column {column.name!r} may restrict the selection, but is not an exposure id, "
                "`detector`, `patch`, `band` or `stage`; rename it to one of those, remove it, or start its "
                "name with `note`"
            )
    records = zip(table.line_numbers, *(column.values for column in table.columns), strict=True)
    rows = [_Row(line_number, cells, is_comment=False) for line_number, *cells in records]
    first_line_number = rows[0].line_number if rows else 0
    for row in file.rows:
        if row.line_number < first_line_number and not row.is_comment and _is_data_row(row, plan):
            raise InputError(
                f"{file.path}, line {row.line_number}: {row.cells} precedes the header; "
                "move it below, or start it with #"
            )
    return keys, rows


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
    may_be_swapped = has_unnamed_pairs and all(_has_exposure(plan, [cell]) for cell in second_cells)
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


def _parse_row(location: str, cells: list[str], keys: list[str]) -> ListedJobs:
    if any(cells[len(keys) :]):
        raise InputError(f"{location}: got {cells}; expected {len(keys)} column(s)")
    values = {key: cell for key, cell in zip(keys, cells, strict=False) if cell}
    exposure_id, patch = values.get("id"), values.get("patch")
    if (exposure_id is None) == (patch is None) or not (patch is None or patch.isdecimal()):
        raise InputError(f"{location}: got {cells}; expected either an exposure id or a patch's index")
    patch_index = None if patch is None else int(patch)
    return ListedJobs(
        location,
        JobName(values.get("stage"), exposure_id, values.get("detector"), patch_index, values.get("band")),
    )


def _is_data_row(row: _Row, plan: Plan) -> bool:
    """Distinguish a row of ids from a title."""
    return row.cells[0].isdigit() or _has_exposure(plan, row.cells)


def _has_exposure(plan: Plan, values: Iterable[str]) -> bool:
    for value in filter(None, values):
        try:
            find_exposure(plan, value)
        except InputError:
            continue
        return True
    return False


def _split_line(line: str) -> list[str]:
    delimiter = next((character for character in "\t;," if character in line), " ")
    reader = csv.reader([line.strip(" ")], delimiter=delimiter, skipinitialspace=True)
    return [cell.strip() for cell in next(reader)]
