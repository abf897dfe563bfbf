"""The `[[rerun]]` tables of a campaign file."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from skyledger.config.schema import Section
from skyledger.specs.reuse import RerunRule
from skyledger.specs.stages import Dimension

_Names = str | Annotated[tuple[str, ...], Meta(min_length=1, max_length=1000)] | None
_ExposureIds = int | str | Annotated[tuple[int | str, ...], Meta(min_length=1, max_length=100_000)] | None


class RerunConfig(Section, frozen=True):
    stage: str | None = None
    exposure: _ExposureIds = None
    site: _Names = None
    version: _Names = None
    band: _Names = None

    def __post_init__(self) -> None:
        if (self.stage, self.exposure, self.site, self.version, self.band) == (None,) * 5:
            raise ValueError("set at least one of stage, exposure, band, site and version")

    def build_spec(self, *, is_shorthand: bool) -> RerunRule:
        exposures, sites, versions, bands = map(
            _list_values, (self.exposure, self.site, self.version, self.band)
        )
        rule = RerunRule(self.stage, exposures, sites, versions, bands=bands)
        if self.stage is not None or not rule.selects_images:
            return rule
        # Only detector jobs read raw images. Another job runs anyway if its input comes out differently.
        return replace(rule, stage="image") if is_shorthand else replace(rule, dimension=Dimension.DETECTOR)


def _list_values(values: _ExposureIds) -> tuple[str, ...]:
    if values is None:
        return ()
    return tuple(map(str, values if isinstance(values, tuple) else [values]))
