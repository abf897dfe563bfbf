"""The campaign file: what to process, with which pipeline and under which policy."""

import math
import re
from pathlib import Path
from typing import Annotated, Literal, TypeVar

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from skyledger.config.credentials import CREDENTIAL_REMEDY, list_document_credentials
from skyledger.config.loading import convert_document, read_toml
from skyledger.config.pipeline import PipelineConfig, resolve_pipeline
from skyledger.config.reuse import RerunConfig
from skyledger.config.schema import (
    SITE_NAME,
    SITE_NAME_RULE,
    Fraction,
    PositiveInt,
    PositiveSeconds,
    Seconds,
    Section,
    convert_section,
)
from skyledger.specs.policy import PolicySpec, find_share_problem
from skyledger.specs.reuse import RerunRule
from skyledger.system.errors import InputError

MAX_PATCH_ORDER = 13
# Without `max_excluded_fraction`, a stage must exceed both of these.
DEFAULT_MAX_EXCLUDED_FRACTION = 0.1
DEFAULT_TOLERATED_EXCLUSION_COUNT = 100
# The two defaults also apply to a plan of version 2, so they cannot change.
DEFAULT_CATALOG_MARGIN_ARCSEC = 5.0
DEFAULT_CATALOG_PARTITION_MIB = 32.0
_MAX_CATALOG_MARGIN_ARCSEC = 102_400  # At order 0: under half a patch side, so only adjacent patches matter.
COLUMN_KEYS = ("id", "ra", "dec", "band", "mjd", "rotation", "detector", "instrument")

_SLUG = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_SLUG_RULE = "must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit"
SCENARIO_KEYS = ("testbed", "faults", "campaigns")


RightAscension = Annotated[float, Meta(ge=0, le=360)]
Declination = Annotated[float, Meta(ge=-90, le=90)]
Order = Annotated[int, Meta(ge=0, le=MAX_PATCH_ORDER)]
DetectorSide = Annotated[float, Meta(ge=0.001, le=10)]
AngleUnit = Literal["deg", "rad"]
ByteCount = Annotated[float, Meta(ge=0, le=1 << 32)]
Sites = tuple[str, ...]


class DeepField(Section, frozen=True):
    ra: RightAscension
    dec: Declination
    fraction: Fraction


class SyntheticExposures(Section, frozen=True):
    count: Annotated[int, Meta(ge=1, le=50_000_000)]
    seed: Annotated[int, Meta(ge=0)] = 0
    ra: tuple[RightAscension, RightAscension] = (0.0, 360.0)
    dec: tuple[Declination, Declination] = (-90.0, 90.0)
    deep_fields: tuple[DeepField, ...] = ()

    def __post_init__(self) -> None:
        if self.dec[0] > self.dec[1]:
            raise ValueError(f"dec = {list(self.dec)} must be ascending")
        total_fraction = math.fsum(field.fraction for field in self.deep_fields)
        if total_fraction > 1:
            raise ValueError(f"the fraction values of deep_fields sum to {total_fraction:g}, more than 1")


class ReadabilityRule(Section, frozen=True):
    """Derives the sites from `column`: by `values` and `prefixes`, or else as a list of site names."""

    column: str
    values: dict[str, Sites] = {}
    prefixes: dict[str, Sites] = {}  # The longest match applies.
    default: Sites | None = None  # For a row whose value is missing or matches nothing.


class ExposuresConfig(Section, frozen=True):
    path: str | None = None
    columns: dict[str, str] = {}
    synthetic: SyntheticExposures | None = None
    table: str | None = None  # Selects one of several tables in an SQLite file.
    angle_unit: AngleUnit | None = None
    keep_columns: tuple[str, ...] | None = None  # The columns that jobs can read; None keeps all.
    readable_at: Sites | ReadabilityRule | None = None  # None means every site.
    unchecked_columns: tuple[str, ...] = ()  # Columns that resemble an image's geometry, but are not.

    @property
    def readability_rule(self) -> ReadabilityRule | None:
        return self.readable_at if isinstance(self.readable_at, ReadabilityRule) else None

    def list_site_sets(self) -> dict[str, Sites]:
        """Return each list of sites in `readable_at`, by its key."""
        rule = self.readable_at
        if not isinstance(rule, ReadabilityRule):
            return {} if rule is None else {"readable_at": rule}
        site_sets = {f"readable_at.values.{value!r}": sites for value, sites in rule.values.items()}
        site_sets |= {f"readable_at.prefixes.{prefix!r}": sites for prefix, sites in rule.prefixes.items()}
        return site_sets if rule.default is None else site_sets | {"readable_at.default": rule.default}

    def __post_init__(self) -> None:
        if (self.path is None) == (self.synthetic is None):
            raise ValueError("set exactly one of path and [exposures.synthetic]")
        if self.synthetic is not None and (self.readability_rule or self.keep_columns):
            raise ValueError("readable_at.column and keep_columns need a table; set path")
        for key in self.columns:
            if key not in COLUMN_KEYS:
                raise ValueError(f"unknown key columns.{key}; expected one of {', '.join(COLUMN_KEYS)}")


class CameraConfig(Section, frozen=True):
    """A built-in camera by `name`, a corner table at `path`, or one detector of `detector_size_deg`."""

    name: str | None = None
    path: str | None = None
    angle_unit: AngleUnit | None = None
    parity: Literal["x_east", "x_west"] | None = None  # Where the corner table's +x points if +y is north.
    detector_size_deg: tuple[DetectorSide, DetectorSide] | None = None

    @property
    def is_specified(self) -> bool:
        return (self.name, self.path, self.detector_size_deg) != (None, None, None)

    def __post_init__(self) -> None:
        if self.path is not None and self.detector_size_deg is not None:
            raise ValueError("set at most one of path and detector_size_deg")
        if self.parity is not None and self.path is None:
            raise ValueError("parity applies only to a corner table; set path")
        is_built_in = self.path is None and self.detector_size_deg is None
        if is_built_in and self.name is not None and self.name.lower() != "lsstcam":
            raise ValueError(
                f'name = {self.name!r} is not built in; use "lsstcam", or set path or detector_size_deg'
            )


class ConeConfig(Section, frozen=True):
    ra: RightAscension
    dec: Declination
    radius_deg: Annotated[float, Meta(gt=0, le=180)]


class SkyConfig(Section, frozen=True):
    patch_order: Order = 9
    shard_order: Order | None = None
    shard_jobs: PositiveInt | None = None  # The target number of image jobs per shard.
    catalog_margin_arcsec: Annotated[float, Meta(ge=0, le=1e6)] = DEFAULT_CATALOG_MARGIN_ARCSEC
    catalog_partition_mib: Annotated[float, Meta(ge=0, le=256)] = DEFAULT_CATALOG_PARTITION_MIB
    input_margin_arcsec: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    cone: ConeConfig | None = None  # Limits the campaign to the patches that overlap it, and their inputs.

    def __post_init__(self) -> None:
        if self.shard_order is not None and self.shard_order > self.patch_order:
            raise ValueError(f"shard_order = {self.shard_order} exceeds patch_order = {self.patch_order}")
        if self.catalog_margin_arcsec > (limit := _MAX_CATALOG_MARGIN_ARCSEC / 2**self.patch_order):
            raise ValueError(
                f"catalog_margin_arcsec = {self.catalog_margin_arcsec:g} exceeds {limit:g}, "
                f"the limit at patch_order = {self.patch_order}"
            )


class Policy(Section, frozen=True):
    fence_after_s: PositiveSeconds = 6 * 3600.0
    reassign: Literal["all", "on_demand"] = "on_demand"
    max_attempts: Annotated[int, Meta(ge=1, le=1000)] = 5
    keep_intermediates: bool = True
    max_unaccepted_jobs: PositiveInt = 20_000_000
    checkpoint_interval_s: Seconds = 0.4
    on_exhausted: Literal["block", "exclude"] = "block"
    max_excluded_fraction: Fraction | None = None
    exclude_after_s: Seconds = 60.0
    allow_distant_rows: bool = False
    allow_rows_outside_survey: bool = False

    def build_spec(self) -> PolicySpec:
        if self.max_excluded_fraction is not None:
            return convert_section(self, PolicySpec)
        spec = convert_section(replace(self, max_excluded_fraction=DEFAULT_MAX_EXCLUDED_FRACTION), PolicySpec)
        return replace(spec, tolerated_exclusion_count=DEFAULT_TOLERATED_EXCLUSION_COUNT)


# The expected bytes per job, by stage and output. Only `skyledger plan` uses them.
OutputSizes = dict[str, dict[str, ByteCount]]


class CampaignConfig(Section, frozen=True):
    name: str
    exposures: ExposuresConfig
    pipeline: PipelineConfig
    camera: CameraConfig = CameraConfig()
    sky: SkyConfig = SkyConfig()
    shares: dict[str, float] = msgspec.field(
        default_factory=lambda: {"lyra": 40.0, "westhaven": 35.0, "northmoor": 25.0}
    )
    share: float = 1.0  # The campaign's weight among the open ones. `shares` divides it among the sites.
    policy: Policy = Policy()
    output_bytes: OutputSizes = {}
    reuse_from: str | None = None
    rerun: RerunConfig | tuple[RerunConfig, ...] = ()
    # Applies to `reuse_from` and the superseded campaign. "unchanged" omits the images whose row changed,
    # and None keeps all unless there is such an image, which `submit` then refuses.
    keep_exclusions: bool | Literal["unchanged"] | None = None
    ignore_reruns_of: tuple[str, ...] = ()  # Earlier campaigns whose `rerun` rules were mistaken.

    def __post_init__(self) -> None:
        # The name becomes a directory name on every store.
        if not _SLUG.fullmatch(self.name):
            raise ValueError(f"name = {self.name!r} {_SLUG_RULE}")
        if problem := find_share_problem(self.share):
            raise ValueError(problem)
        self._validate_shares()
        self._validate_readable_at()
        self._validate_output_bytes()
        if self.reuse_from == self.name:
            raise ValueError(f"reuse_from = {self.name!r} is the campaign's own name; give it a new one")
        if self.reuse_from is None and (self.rerun or self.pipeline.get_reuse_versions()):
            raise ValueError("rerun and reuse_versions require reuse_from")
        stages = resolve_pipeline(self.pipeline).stages
        for rule in self.list_rerun_rules():
            if rule.stage not in (None, *stages):
                raise ValueError(f"rerun.stage = {rule.stage!r} is not one of {', '.join(stages)}")

    def list_rerun_rules(self) -> tuple[RerunRule, ...]:
        sections = self.rerun if isinstance(self.rerun, tuple) else (self.rerun,)
        is_shorthand = resolve_pipeline(self.pipeline).is_shorthand
        return tuple(dict.fromkeys(section.build_spec(is_shorthand=is_shorthand) for section in sections))

    def _validate_shares(self) -> None:
        for site, share in self.shares.items():
            if not SITE_NAME.fullmatch(site):
                raise ValueError(f"shares: the site name {site!r} is invalid; {SITE_NAME_RULE}")
            if not 0 <= share < math.inf:
                raise ValueError(f"shares.{site} = {share} must be finite and at least 0")
        if not any(self.shares.values()):
            raise ValueError("shares must give at least one site a positive share")
        if len({site.lower() for site in self.shares}) != len(self.shares):
            raise ValueError(
                f"shares: names must differ in more than letter case, got {', '.join(self.shares)}"
            )

    def _validate_readable_at(self) -> None:
        for key, sites in self.exposures.list_site_sets().items():
            if unknown_sites := [site for site in sites if site not in self.shares]:
                raise ValueError(f"exposures.{key}: the site {unknown_sites[0]!r} is not in [shares]")
            if not any(self.shares[site] for site in sites):
                raise ValueError(f"exposures.{key} = {list(sites)} has no site with a positive share")

    def _validate_output_bytes(self) -> None:
        stages = resolve_pipeline(self.pipeline).stages
        for stage, sizes in self.output_bytes.items():
            if stage not in stages:
                raise ValueError(f"unknown key output_bytes.{stage}; expected one of {', '.join(stages)}")
            for name in sizes:
                if name not in (outputs := stages[stage].outputs):
                    raise ValueError(f"output_bytes.{stage}: {name!r} is not one of {', '.join(outputs)}")


def load_campaign(path: str | Path) -> CampaignConfig:
    """Read a campaign file, or the campaign of a scenario file. Paths in the result are absolute."""
    document = {key: value for key, value in read_toml(path).items() if key not in SCENARIO_KEYS}
    if description := next(list_document_credentials(document), None):  # Before any error can quote it.
        raise InputError(f"{path}: {description}; {CREDENTIAL_REMEDY}")
    config = convert_document(document, CampaignConfig, path)
    directory = Path(path).parent
    return replace(
        config,
        exposures=_resolve_path(config.exposures, directory),
        camera=_resolve_path(config.camera, directory),
    )


_SectionT = TypeVar("_SectionT", ExposuresConfig, CameraConfig)


def _resolve_path(section: _SectionT, directory: Path) -> _SectionT:
    if section.path is None:
        return section
    return replace(section, path=str((directory / section.path).resolve()))
