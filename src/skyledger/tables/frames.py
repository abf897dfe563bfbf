"""Refuses positions that a file declares in another coordinate frame than ICRS."""

import re
from collections.abc import Collection, Mapping
from typing import Any

_FRAME_KEYWORDS = ("RADESYS", "RADECSYS", "EQUINOX")
_OTHER_FRAME = re.compile(r"(?i)[BJ]?(?<!\d)1[89]\d\d(?!\d)|FK4|galactic|ecliptic|apparent|of date")


def check_frame_keywords(*metadata: Mapping[Any, Any]) -> None:
    """The first of `metadata` with a frame applies. FITS keywords survive conversion to other formats."""
    for each in metadata:
        if values := {str(key).upper(): each[key] for key in each if str(key).upper() in _FRAME_KEYWORDS}:
            _check_frame(str(values.get("RADESYS") or values.get("RADECSYS") or ""), values.get("EQUINOX"))
            return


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
    is_j2000 = bool(re.fullmatch(r"(?i)J?2000(\.0*)?", str(equinox or 2000).strip()))
    name = (frame or "").strip().upper()
    return name == "ICRS" or (name in ("", "FK5", "EQ_FK5") and is_j2000)
