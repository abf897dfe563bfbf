"""The options that select a candidate instead of a release."""

from typing import Annotated

import typer

from skyledger.protocol.release import CandidateSelection, SkyCone
from skyledger.system.errors import InputError

CandidateOption = Annotated[
    bool, typer.Option("--candidate", help="Use the shards that are accepted so far, instead of the release.")
]
ConeOption = Annotated[
    str | None,
    typer.Option(
        "--cone", metavar="RA,DEC,RADIUS", help="Limit --candidate to the shards near it. In degrees."
    ),
]


def parse_candidate(is_candidate: bool, cone: str | None) -> CandidateSelection | None:
    if cone is None:
        return CandidateSelection() if is_candidate else None
    if not is_candidate:
        raise InputError("--cone requires --candidate")
    return CandidateSelection(parse_cone(cone))


def parse_cone(cone: str) -> SkyCone:
    try:
        ra, dec, radius = map(float, cone.split(","))
    except ValueError:
        raise InputError(f"--cone is {cone!r}; expected RA,DEC,RADIUS in degrees") from None
    if not (-360 <= ra <= 360 and -90 <= dec <= 90 and 0 <= radius <= 180):
        raise InputError(f"--cone is {cone!r}; expected |RA| <= 360, |DEC| <= 90 and RADIUS from 0 to 180")
    return SkyCone(ra, dec, radius)
