"""Types that the tables of several configuration files share."""

import re
from typing import Annotated, TypeVar

import msgspec
from msgspec import Meta

SpecT = TypeVar("SpecT", bound=msgspec.Struct)

# Every float has both bounds, which also rejects TOML's inf and nan.
Seconds = Annotated[float, Meta(ge=0, le=1e9)]
PositiveSeconds = Annotated[float, Meta(gt=0, le=1e9)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
PositiveInt = Annotated[int, Meta(ge=1)]
CoreCount = Annotated[int, Meta(ge=1, le=1_000_000)]
Gigabytes = Annotated[float, Meta(ge=0.001, le=1e6)]

SITE_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,31}")  # No "-": it separates the parts of a node name.
SITE_NAME_RULE = "a site name is a letter and up to 31 letters, digits or underscores"


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table in which an unknown key is an error."""


def convert_section(section: Section, spec_type: type[SpecT], **overrides: object) -> SpecT:
    """Return the stored form of `section`: the keys that `spec_type` has a field for."""
    names = [name for name in section.__struct_fields__ if name in spec_type.__struct_fields__]
    return spec_type(**{name: getattr(section, name) for name in names} | overrides)
