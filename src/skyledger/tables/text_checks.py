"""Refuses the lines of ECSV, IPAC and Source Extractor text that astropy would silently drop or cut."""

import re
from collections.abc import Iterator
from typing import Any

import numpy as np

from skyledger.tables.header import is_numeric, split_line


def check_lines(lines: list[str], file_format: str) -> None:
    """`lines` ends with "" if the file ends with a newline. Raises `ValueError`."""
    if file_format == "ecsv":
        _check_ecsv_comments(lines)
    elif file_format == "ipac":
        _check_repeated_headers(lines, r"\|")
        _check_ipac_rows(lines)
    else:
        _check_repeated_headers(lines, r"#[ \d]{3}\d [A-Z_]{2}")


def check_inferred_floats(lines: list[str], table: Any) -> None:
    """One "nan" among integers makes astropy infer floats. Raises `ValueError` if that rounded one."""
    for column in table.itercols():
        values = np.asarray(column)
        if values.dtype.kind == "f" and (large_values := set(values[np.abs(values) >= 2.0**53].tolist())):
            for text in re.findall(r"(?<!\S)[+-]?\d{16,20}(?!\S)", "\n".join(lines)):
                if float(text) in large_values and int(text) != float(text):
                    raise ValueError(
                        f"the floats of column {column.name!r} would round {text}; write only integers"
                    )


def _list_uncommented_lines(lines: list[str], marks: str) -> Iterator[tuple[int, str]]:
    return ((number, line) for number, line in enumerate(lines, start=1) if line.strip()[:1] not in marks)


def _check_repeated_headers(lines: list[str], pattern: str) -> None:
    """astropy skips a concatenated table's header as comments."""
    headers: dict[int, list[str]] = {}  # By the number of their first line.
    start_number = 1
    for number, line in enumerate(lines, start=1):
        if re.match(pattern, line):
            headers.setdefault(start_number, []).append(line.rstrip())
        elif line.strip()[:1] not in "#\\":
            start_number = number + 1
    for number, header in headers.items():
        if header != headers[min(headers)]:
            raise ValueError(
                f"the header from line {number} differs from the first; give all rows one header"
            )


def _check_ecsv_comments(lines: list[str]) -> None:
    """astropy writes a value that starts with "#" without quotes, and reads its row as a comment."""
    names_number, names_line = next(_list_uncommented_lines(lines, "#"), (len(lines), ""))
    metadata = "\n".join(lines[:names_number])
    delimiter = "," if re.search(r"(?m)^# delimiter: ['\"]?,", metadata) else " "
    if not (first_type := re.search(r"datatype: (\w+)", metadata)) or first_type[1] != "string":
        return
    names = split_line(names_line, delimiter)
    for number, line in enumerate(lines[names_number:], start=names_number + 1):
        if line.lstrip().startswith("#"):
            fields = split_line("_" + line.lstrip(), delimiter)
            if len(fields) == len(names) and any(map(is_numeric, fields)):
                raise ValueError(
                    f"line {number} starts with '#', and could be a comment or a value of {names[0]!r}; "
                    "delete the line, quote the value, or put a numeric column first"
                )


def _check_ipac_rows(lines: list[str]) -> None:
    names_line = next((line for line in lines if line.startswith("|")), "")
    if len(bars := [index for index, character in enumerate(names_line) if character == "|"]) < 2:
        return
    rows = dict(_list_uncommented_lines(lines, "|\\"))
    for number, row in rows.items():
        if ("".join(row[index : index + 1] for index in bars) + row[bars[-1] :]).strip(" |\t"):
            raise ValueError(
                f"line {number} has a character below or beyond the header's bars; widen the column"
            )
    if last_row := rows.pop(len(lines), None):  # It has no newline.
        is_padded = rows and all(len(row) >= bars[-1] for row in rows.values())
        if len(last_row) < (bars[-1] if is_padded else bars[-2] + 2):
            raise ValueError(f"the table is truncated inside line {len(lines)}")
