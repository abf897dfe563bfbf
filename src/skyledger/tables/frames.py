"""Refuses positions that a file declares in another coordinate frame than ICRS."""

import re
from collections.abc import Collection, Mapping
from itertools import zip_longest
from typing import Any

from skyledger.tables.columns import Table, clean_value, parse_number

_FRAME_KEYWORDS = ("RADESYS", "RADECSYS", "EQUINOX")
FRAME_COLUMN_NAMES = (*_FRAME_KEYWORDS, "EPOCH")
# EPOCH is the former name of EQUINOX, but more often a date of observation.
_FORMER_EQUINOXES = (1855, 1875, 1900, 1950)
# An astropy `Time` is read as a date or a modified Julian date, in any time scale.
_J2000_DATE = re.compile(r"2000-01-01([T ].*)?|51544\.[45]\d*|2451545(\.0*)?")
_MISSING_VALUE = re.compile(r"-.*|0([.,]0*)?([eE][-+]?\d+)?|(?i:unknown|indef|none|undefined)")
_OTHER_FRAME = re.compile(r"(?i)[BJ]?(?<!\d)1[89]\d\d(?!\d)|FK4|galactic|ecliptic|apparent|of date")


def check_frame_keywords(*metadata: Mapping[Any, Any]) -> None:
    """The first of `metadata` with a frame applies. FITS keywords survive conversion to other formats."""
    for each in metadata:
        values = {str(key).upper(): each[key] for key in each if str(key).upper() in FRAME_COLUMN_NAMES}
        if _parse_year(epoch := str(values.pop("EPOCH", "")).strip("\"' ")) in _FORMER_EQUINOXES:
            values.setdefault("EQUINOX", epoch)
        if values:
            _check_frame(str(values.get("RADESYS") or values.get("RADECSYS") or ""), values.get("EQUINOX"))
            return


def check_frame_columns(table: Table, position_names: Collection[str], *, reads_epoch: bool) -> None:
    """Refuse a row that states another frame, unless the names of the positions state theirs.

    With `reads_epoch`, a column `epoch` counts as the equinox if it has only standard ones.
    """
    if all(re.search(r"(?i)ICRS|2000", name) for name in position_names):
        return

    def read_column(*names: str) -> tuple[list[str], list[str]]:
        columns = table.find_columns(names)[:1]
        texts = (str(clean_value(value) or "") for column in columns for value in column.values)
        return [item.name for item in columns], [
            "" if _MISSING_VALUE.fullmatch(text) else text for text in texts
        ]

    frame_names, frames = read_column("RADESYS", "RADECSYS")
    equinox_names, equinoxes = read_column("EQUINOX")
    if reads_epoch and not equinox_names:
        names, epochs = read_column("EPOCH")
        if all(_parse_year(item) in (*_FORMER_EQUINOXES, 2000) for item in set(epochs) - {""}):
            equinox_names, equinoxes = names, epochs
    for frame, equinox in dict.fromkeys(zip_longest(frames, equinoxes)):
        if not _is_icrs(frame, equinox):
            raise ValueError(
                f"a row has the frame {frame or ''!r} and the equinox {equinox} in the columns "
                f"{frame_names + equinox_names}; "
                "convert the positions to ICRS, and rename a column that does not describe them"
            )


def check_position_name(name: str) -> None:
    if "ICRS" not in name.upper() and (match := _OTHER_FRAME.search(name)):
        raise ValueError(
            f"column {name!r} has the frame or equinox {match[0]}; convert its positions to ICRS"
        )


def check_coordinate_systems(
    systems: Mapping[str | None, tuple[str | None, object]],
    references: Collection[str | None],
    position_references: Collection[str | None],
) -> None:
    """`systems` has each VOTable COOSYS's frame and equinox by id. A field's GROUP may refer to one.

    If the positions refer to none, one of the systems that nothing refers to must be acceptable.
    """
    position_ids = [system_id for system_id in systems if system_id and system_id in position_references]
    for system_id in position_ids:
        _check_frame(*systems[system_id])
    defaults = [
        system for key, system in systems.items() if not (position_ids or (key and key in references))
    ]
    if defaults and not any(_is_icrs(*system) for system in defaults):
        _check_frame(*defaults[0])


def _check_frame(frame: str | None, equinox: object) -> None:
    if not _is_icrs(frame, equinox):
        raise ValueError(
            f"the positions have the frame {frame or ''!r} and the equinox {equinox}; convert them to ICRS"
        )


def _is_icrs(frame: str | None, equinox: object) -> bool:
    """FK5 at J2000 counts too, since it is within 0.03 arcseconds."""
    text = str(equinox or 2000).strip().upper()
    is_j2000 = text == "ICRS" or bool(_J2000_DATE.fullmatch(text))
    is_j2000 |= _parse_year(text) == 2000 and not text.startswith("B")
    name = (frame or "").strip().upper()
    return name == "ICRS" or (name in ("", "FK5", "EQ_FK5", "J2000") and is_j2000)


def _parse_year(text: str) -> float | None:
    try:
        return parse_number(re.sub(r"(?i)^[BJ]", "", text))
    except ValueError:
        return None
