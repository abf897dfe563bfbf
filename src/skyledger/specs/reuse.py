"""What a successor may reuse, as the ledger and a release store it (R17)."""

from collections.abc import Sequence
from typing import Annotated, Any

import msgspec
from msgspec.structs import asdict, replace

from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.stages import Dimension
from skyledger.specs.stored import AddedIn, StoredMap

StageName = str

# A fingerprint has every field of `PipelineSpec` and `StageSpec` but these, so a new field forbids reuse
# until it is listed here.
_LIMIT_FIELDS = ("timeout_s", "max_file_bytes", "cores", "memory_gb", "max_memory_gb")
_DIGEST_FIELDS = ("code_digest", "code_digest_version", "imported_modules", "files", "files_digest")
_IGNORED_FIELDS = frozenset(
    (
        "version",
        "reuse_environments",
        "unchecked_inputs",
        "reachable_scripts",
        "in_worker",
        "shares_module_state",
        "variables",
        "observe",
        "checks_exit_codes",
        "submitted_files",
        "image",
        "patch",
        "stage_table",
        "other_stages",
        *_LIMIT_FIELDS,
        *_DIGEST_FIELDS,
    )
)
_ORDERED_FIELDS = ("parameters", "external_inputs")  # A job can iterate over these tables (R18.4).
# `[pipeline.synthetic]` is one table for both stages.
_SYNTHETIC_PATCH_PARAMETERS = ("patch_seconds", "rows_per_patch")


class RerunRule(StoredMap, frozen=True):
    """Forbids the reuse of the results that match every field that is set."""

    stage: StageName | None = None
    exposures: tuple[str, ...] = ()  # A job matches if it covers an image of these exposures and `bands`.
    sites: tuple[str, ...] = ()
    versions: tuple[str, ...] = ()
    # The campaigns that ran the jobs. Set for a source that is later than the rule's campaign.
    campaigns: Annotated[tuple[str, ...], AddedIn(4)] = ()
    bands: Annotated[tuple[str, ...], AddedIn(5)] = ()
    dimension: Annotated[Dimension | None, AddedIn(5)] = None  # Selects all such stages, under any name.

    @property
    def selects_images(self) -> bool:
        return bool(self.exposures or self.bands)

    def matches_stage(self, pipeline: PipelineSpec, name: StageName) -> bool:
        """A rule for any instance of a stage applies to all, because they share their results."""
        stage = pipeline.get_stage(name)
        if self.stage == "image" and self.selects_images and "image" not in pipeline.stages:
            return stage.dimension is Dimension.DETECTOR  # The shorthand's rule for changed raw images.
        first = self.select_first_instance(pipeline).stage
        return first in (None, stage.repeats or name) and self.dimension in (None, stage.dimension)

    def select_first_instance(self, pipeline: PipelineSpec) -> "RerunRule":
        """If `stage` repeats another stage of `pipeline`, return the same rule for that one."""
        first = next((item.repeats for item in pipeline.stage_table if item.name == self.stage), "")
        return replace(self, stage=first) if first else self

    def matches_origin(self, campaign: str, site: str, version: str) -> bool:
        pairs = ((campaign, self.campaigns), (site, self.sites), (version, self.versions))
        return all(value in values for value, values in pairs if values)


class ReuseSource(StoredMap, frozen=True):
    campaign: str
    rerun: tuple[RerunRule, ...] = ()  # From every later related campaign (R18.5).

    def list_rules(self, pipeline: PipelineSpec, stage: StageName) -> list[RerunRule]:
        return [rule for rule in self.rerun if rule.matches_stage(pipeline, stage)]


class Origin(StoredMap, frozen=True):
    """A pipeline version under which an ancestor ran jobs."""

    campaign: str
    pipeline: PipelineSpec
    waived_stages: tuple[StageName, ...] = ()  # The stages whose code `reuse_versions` accepts.


class ReuseSpec(StoredMap, frozen=True):
    sources: tuple[ReuseSource, ...]  # Nearest first, starting with `reuse_from`.
    origins: tuple[Origin, ...]  # Nearest first. A source may hold results of a pruned ancestor.
    reuse_versions: dict[StageName, tuple[str, ...]] = {}  # As the campaign file has them.
    # The campaign file's own rules. None if they are exactly the rules of the first source.
    rerun: Annotated[tuple[RerunRule, ...] | None, AddedIn(3)] = None

    def list_own_rules(self) -> tuple[RerunRule, ...]:
        return self.sources[0].rerun if self.rerun is None else self.rerun

    def get_origin(self, campaign: str, version: str) -> Origin:
        return next(
            item for item in self.origins if (item.campaign, item.pipeline.version) == (campaign, version)
        )

    def list_equivalent_pipelines(
        self, pipeline: PipelineSpec, origin: Origin, stage: StageName
    ) -> list[PipelineSpec]:
        """A result of `origin` must agree with the files of one of these: `pipeline`, and those it waives.

        Successors may repeat a label for other code, so it names that of the nearest ancestor.
        """
        nearest = {item.pipeline.version: item.pipeline for item in reversed(self.origins)}
        labels = self.reuse_versions.get(stage, ()) if stage in origin.waived_stages else ()
        return [pipeline, *(nearest[label] for label in labels)]

    def list_reusable_versions(self, pipeline: PipelineSpec, stage: StageName) -> list[tuple[str, str]]:
        """Return the campaign and version of each origin whose results `pipeline` would reproduce."""
        return [
            (origin.campaign, origin.pipeline.version)
            for origin in self.origins
            if not self.list_differences(pipeline, origin, stage)
        ]

    def list_adoptable_versions(
        self, pipeline: PipelineSpec, used_pipelines: Sequence[PipelineSpec], first_stage: StageName
    ) -> list[tuple[str, str]]:
        """Return the origins of the results of `first_stage` that a second instance may adopt.

        Their records were checked under one of `used_pipelines`, and an adoption does not check them again.
        """
        terms = _get_record_terms(pipeline.stages[first_stage])
        if any(_get_record_terms(item.stages[first_stage]) != terms for item in used_pipelines):
            return []
        return self.list_reusable_versions(pipeline, first_stage)

    def list_differences(self, pipeline: PipelineSpec, origin: Origin, stage: StageName) -> list[str]:
        """R17.4: name the parts of the stage's fingerprint that differ.

        A pipeline with an earlier `code_digest_version` ignores the version and the order of tables, so that
        its release still verifies.
        """
        if _describe_role(origin.pipeline, stage) != _describe_role(pipeline, stage):
            return ["stages"]
        is_strict, version = pipeline.code_digest_version >= 3, origin.pipeline.version
        settings, earlier = (
            _encode_settings(item, stage, is_strict, pipeline.has_records)
            for item in (pipeline, origin.pipeline)
        )
        spec, earlier_spec = pipeline.stages[stage], origin.pipeline.stages[stage]
        if spec.reuse_environments or (origin.pipeline.has_records and not spec.is_builtin):
            del settings["environment"]  # Each row's digest decides (R18).
        differences = [name for name in settings if settings[name] != earlier[name]]
        if pipeline.has_records and not spec.is_builtin:
            differences += _list_removed_waivers(earlier_spec, spec)
        if origin.pipeline.has_records:  # Its records omit the files that these columns locate.
            removed = sorted(set(earlier_spec.unchecked_inputs) - set(spec.unchecked_inputs))
            differences += [
                f"unchecked_inputs, which had {name}" for name in removed if name.startswith("row.")
            ]
        if pipeline.code_digest_version >= 6 and _reads_catalog(pipeline, stage):
            # An empty catalog has no bytes, so its reader takes the columns from this key.
            catalogs = pipeline.catalog_stage, origin.pipeline.catalog_stage
            if len({tuple(item.parse_table_columns("catalog").items()) for item in catalogs}) > 1:
                differences.append("the catalog_columns that it reads")
        if is_strict and version not in (pipeline.version, *self.reuse_versions.get(stage, ())):
            differences.append("version")  # R18.2
        return differences + _list_code_differences(pipeline, origin, stage)


def _reads_catalog(pipeline: PipelineSpec, stage: StageName) -> bool:
    return any(item.output == "catalog" for item in pipeline.list_inputs(stage))


def _get_record_terms(spec: StageSpec) -> object:
    """Return the keys that decide whether a result's record holds."""
    return spec.environment, spec.reuse_environments, spec.unchecked_inputs, spec.variables


def _list_removed_waivers(earlier: StageSpec, spec: StageSpec) -> list[str]:
    """Results remain valid when such a key is added, but removing it may be meant to correct them."""
    # With either of the first two, a job may have seen another's state.
    keys = [] if spec.shares_module_state or spec.in_worker else ["shares_module_state", "in_worker"]
    return [key for key in (*keys, "checks_exit_codes") if getattr(earlier, key) > getattr(spec, key)]


def _describe_role(pipeline: PipelineSpec, name: StageName) -> object:
    """Return what the table of stages decides for a job. Its phase and its readers are not part of that."""
    if pipeline.is_shorthand:
        return pipeline.stage_table
    if name not in pipeline.stages:
        return None
    stage = pipeline.get_stage(name)
    sources = [(source, pipeline.get_stage(source).dimension) for source in stage.sources]
    return stage.dimension, stage.has_catalog, stage.repeats, stage.gathers, sources


def _list_code_differences(pipeline: PipelineSpec, origin: Origin, stage: StageName) -> list[str]:
    earlier, differences = origin.pipeline, []
    # Version 1 lost or changed the rows of some catalogs that a correct pipeline returned (CHANGELOG.md).
    has_leaves = earlier.get_stage(stage).has_catalog and "catalog" in earlier.stages[stage].outputs
    if has_leaves and not _is_split(earlier) and stage not in origin.waived_stages:
        differences.append("catalog encoding")
    if pipeline.has_checked_tables and _may_have_guessed_tables(origin, stage):
        differences.append("table encoding")
    if pipeline.code_digest and pipeline.code_digest == earlier.code_digest and not _is_split(earlier):
        return differences
    if not (stage in origin.waived_stages or has_same_code(pipeline, earlier, stage)):
        differences.append("code")
    spec, earlier_spec = pipeline.stages[stage], earlier.stages[stage]
    # Earlier builds added the scripts that they found to `files`, so those digests cannot be compared.
    waives_scripts = pipeline.has_records > earlier.has_records and stage in origin.waived_stages
    has_added_files = {*earlier.files, *earlier_spec.files} > {*pipeline.files, *spec.files}
    if (
        _is_split(earlier)
        and spec.files_digest != earlier_spec.files_digest
        and not (waives_scripts and has_added_files)
    ):
        differences.append("files")
    changed_scripts = spec.reachable_scripts.items() ^ earlier_spec.reachable_scripts.items()
    if not waives_scripts and (
        names := [name for name, _ in changed_scripts if not spec.is_unchecked_script(name)]
    ):
        differences.append(f"script {min(names)}")
    return differences


def _may_have_guessed_tables(origin: Origin, stage: StageName) -> bool:
    """Return whether an earlier build may have mixed the stage's units, or misread its table's text."""
    pipeline, spec = origin.pipeline, origin.pipeline.stages[stage]
    if pipeline.has_checked_tables or spec.is_synthetic:
        return False
    if spec.is_gathering or stage in origin.waived_stages:
        return spec.is_gathering  # Only a comparison of its inputs shows that their units agree.
    role, has_table = pipeline.get_stage(stage), not set(spec.tables).isdisjoint(spec.returned_outputs)
    if has_table and role.dimension in (Dimension.EXPOSURE, Dimension.SURVEY):
        return True  # No position identified its header.
    # A replaced column inherited the unit of an input's.
    return (has_table or role.has_catalog) and any(
        item.output in ("catalog", *pipeline.stages[item.stage].tables)
        for item in pipeline.list_inputs(stage)
    )


def has_same_code(first: PipelineSpec, second: PipelineSpec, stage: StageName) -> bool:
    specs = first.stages.get(stage), second.stages.get(stage)
    return _is_split(first) and bool(specs[0] and specs[1] and specs[0].code_digest == specs[1].code_digest)


def _is_split(pipeline: PipelineSpec) -> bool:
    """A pipeline of cluster version 1 has one digest for the code and the files of both stages."""
    return bool(pipeline.image.code_digest)


def _encode_settings(
    pipeline: PipelineSpec, stage: StageName, keeps_order: bool, can_repack: bool
) -> dict[str, bytes]:
    """Encoding distinguishes 1 from 1.0 and true, and makes NaN equal to itself."""
    spec, parameters = pipeline.stages[stage], pipeline.get_parameters(stage)
    settings: dict[str, Any] = asdict(pipeline) | asdict(spec) | {"parameters": parameters}
    if not can_repack:  # The outputs that others read have their own packs, which earlier builds kept.
        key = (
            f"{pipeline.stage_table[1].name}.inputs" if pipeline.is_shorthand else "the outputs that are read"
        )
        settings[key] = sorted(set(pipeline.list_read_outputs(pipeline.get_stage(stage))) - set(spec.publish))
    if pipeline.is_shorthand and spec.is_synthetic and stage == pipeline.stage_table[0].name:
        settings["parameters"] = parameters | dict.fromkeys(_SYNTHETIC_PATCH_PARAMETERS)
    return {
        name: msgspec.msgpack.encode(
            value, order=None if keeps_order and name in _ORDERED_FIELDS else "deterministic"
        )
        for name, value in settings.items()
        if name not in _IGNORED_FIELDS
    }
