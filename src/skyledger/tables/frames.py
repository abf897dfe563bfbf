"""Refuses positions that a file declares in another coordinate frame than ICRS."""

import re
from collections.abc import Collection, Mapping
from typing import Any

_FRAME_KEYWORDS = ("RADESYS", "RADECSYS", "EQUINOX")


def check_frame_keywords(metadata: Mapping[Any, Any]) -> None:
    """FITS keywords survive a table's conversion to ECSV, IPAC or Parquet."""
    values = {str(key).upper(): metadata[key] for key in metadata if str(key).upper() in _FRAME_KEYWORDS}
    _check_frame(str(values.get("RADESYS") or values.get("RADECSYS") or ""), values.get("EQUINOX"))


def check_coordinate_systems(
    systems: Mapping[str | None, tuple[str | None, object]],
    references: Collection[str | None],
    position_references: Collection[str | None],
) -> None:
    """`systems` has each VOTable COOSYS's frame and equinox by id. A sole unreferenced one is the default."""
    for system_id, (frame, equinox) in systems.items():
        if system_id in position_references or (len(systems) == 1 and system_id not in references):
            _check_frame(frame or "", equinox)


def _check_frame(frame: str, equinox: object) -> None:
    """Accept ICRS, and FK5 at J2000, which is within 0.03 arcseconds of it."""
    is_j2000 = re.fullmatch(r"(?i)J?2000(\.0*)?", str(equinox or 2000).strip())
    name = frame.strip().upper()
    if name != "ICRS" and not (name in ("", "FK5", "EQ_FK5") and is_j2000):
        raise ValueError(
            f"the positions have the frame {frame!r} and the equinox {equinox}; convert them to ICRS"
        )
