"""The `[[rerun]]` tables of a campaign file."""

from typing import Annotated, Literal

from msgspec import Meta

from skyledger.config.schema import Section
from skyledger.specs.reuse import RerunRule

_Names = str | Annotated[tuple[str, ...], Meta(min_length=1, max_length=1000)] | None
_ExposureIds = int | str | Annotated[tuple[int | str, ...], Meta(min_length=1, max_length=100_000)] | None


class RerunConfig(Section, frozen=True):
    stage: Literal["image", "patch"] | None = None
    exposure: _ExposureIds = None
    site: _Names = None
    version: _Names = None

    def __post_init__(self) -> None:
        if (self.stage, self.exposure, self.site, self.version) == (None,) * 4:
            raise ValueError("set at least one of stage, exposure, site and version")

    def build_spec(self) -> RerunRule:
        # A patch job runs anyway if an image that it reads comes out differently.
        stage = self.stage or (None if self.exposure is None else "image")
        return RerunRule(stage, *map(_list_values, (self.exposure, self.site, self.version)))


def _list_values(values: _ExposureIds) -> tuple[str, ...]:
    if values is None:
        return ()
    return tuple(map(str, values if isinstance(values, tuple) else [values]))
