"""The `[pipeline]` table of a campaign file."""

import re
from typing import Annotated, Any

from msgspec import Meta
from msgspec.structs import replace

from skyledger.config.command import (
    COMMAND_PLACEHOLDERS,
    JOB_PLACEHOLDERS,
    list_input_files,
    list_placeholders,
    validate_command,
)
from skyledger.config.schema import (
    CoreCount,
    Gigabytes,
    PositiveSeconds,
    Section,
    convert_section,
)
from skyledger.config.stage_graph import StageDraft, resolve_stages, validate_repeats
from skyledger.config.synthetic import SyntheticPipeline
from skyledger.specs.pipeline import (
    CONTAINER_DIGEST,
    LOG_OUTPUT,
    REFERENCE_COLUMN,
    UNOBSERVED_ENVIRONMENT,
    UNRECORDED_ENVIRONMENT,
    ExternalInputSpec,
    PipelineSpec,
    StageSpec,
    arrange_stage_fields,
)
from skyledger.specs.reuse import StageName
from skyledger.specs.stages import MAX_STAGES, SHORTHAND_STAGES, Dimension, Stage

Environment = Annotated[str, Meta(min_length=1, max_length=1024)]
EnvironmentDigest = Annotated[
    str, Meta(pattern=f"^([0-9a-f]{{12,64}}|{UNRECORDED_ENVIRONMENT}|{UNOBSERVED_ENVIRONMENT})$")
]
VariableNames = Annotated[tuple[Annotated[str, Meta(pattern="^[^=*\\s]+$")], ...], Meta(max_length=1024)]

_UNCHECKED_INPUT = re.compile(
    r"(/|\{(pipeline|package|prefix|base_prefix|home)\}/|row\.|env\.).*|network\..+:(\d+|\*)"
    r"|other_jobs\.external_inputs",
    re.DOTALL,
)


class StageConfig(Section, frozen=True):
    """A stage's table. `StageSpec` describes and checks the keys that are stored."""

    outputs: Annotated[tuple[str, ...], Meta(min_length=1, max_length=64)]
    function: str | None = None
    batch_function: str | None = None
    inputs: tuple[str, ...] = ()
    publish: tuple[str, ...] = ()
    command: Annotated[tuple[str, ...], Meta(min_length=1, max_length=1024)] | None = None
    timeout_s: PositiveSeconds | None = None
    max_file_bytes: Annotated[int, Meta(ge=1, le=1 << 60)] = 16 << 30
    file_names: dict[str, str] = {}
    exclude_exit_code: Annotated[int, Meta(ge=1, le=255)] | None = None
    catalog_columns: tuple[str, ...] = ()
    cores: CoreCount | None = None
    memory_gb: Gigabytes | None = None
    max_memory_gb: Gigabytes | None = None
    parameters: dict[str, Any] = {}
    files: tuple[str, ...] = ()
    reuse_versions: tuple[str, ...] = ()  # A successor accepts results of these versions despite other code.
    tables: tuple[str, ...] = ()
    table_columns: dict[str, tuple[str, ...]] = {}
    external_inputs: Annotated[dict[str, ExternalInputSpec], Meta(max_length=32)] = {}
    # These four replace the values in `[pipeline]`.
    environment: Environment | None = None
    reuse_environments: tuple[EnvironmentDigest, ...] = ()
    variables: VariableNames | None = None
    observe: bool | None = None
    in_worker: bool = False
    unchecked_inputs: Annotated[tuple[str, ...], Meta(max_length=256)] = ()
    shares_module_state: bool = False
    checks_exit_codes: bool = False

    def __post_init__(self) -> None:
        self._validate_settings()
        _validate_tables(self.build_spec())

    def _validate_settings(self) -> None:
        list_input_files(self.inputs, self.file_names)
        if self.max_memory_gb and not 0 < (self.memory_gb or 0) <= self.max_memory_gb:
            raise ValueError(f"max_memory_gb = {self.max_memory_gb:g} requires a memory_gb of at most that")
        for item in self.unchecked_inputs:
            if not _UNCHECKED_INPUT.fullmatch(item):
                raise ValueError(
                    f'unchecked_inputs: {item!r} must be an absolute path, "{{pipeline}}/PATH", '
                    '"row.COLUMN", "env.NAME", "network.HOST:PORT" or "other_jobs.external_inputs"'
                )

    def _convert_to_spec(self) -> StageSpec:
        return convert_section(self, StageSpec, observe=self.observe is not False)

    def build_spec(self) -> StageSpec:
        spec = self._convert_to_spec()
        implied = (name for name in self.outputs if name in self.tables and name not in self.publish)
        return replace(spec, publish=(*self.publish, *implied))


def _validate_tables(stage: StageSpec) -> None:
    if stage.tables and "catalog" not in stage.publish:
        raise ValueError("tables requires a patch stage that publishes 'catalog'")
    for name in stage.tables:
        if name == "catalog" or name not in stage.outputs or stage.tables.count(name) > 1:
            raise ValueError(f"tables: {name!r} must appear once, and be one of outputs other than 'catalog'")
        if name in (LOG_OUTPUT, "dropped"):  # Manifests have both NAME_row_count and dropped_row_count.
            raise ValueError(f"tables: the name {name!r} is reserved")
    for name in stage.table_columns:
        columns = stage.parse_table_columns(name).keys()
        if name not in stage.tables or not (REFERENCE_COLUMN in columns or columns >= {"ra", "dec"}):
            raise ValueError(
                f"table_columns.{name} requires {name!r} in tables, and the column {REFERENCE_COLUMN!r} or "
                "the columns 'ra' and 'dec'"
            )


def _validate_table_columns(stage: StageSpec) -> None:
    for name in stage.table_columns:
        stage.parse_table_columns(name)
        if name not in stage.tables:
            raise ValueError(f"table_columns.{name} requires {name!r} in tables")


class NamedStageConfig(StageConfig, frozen=True):
    """`[pipeline.stages.NAME]`. `config.stage_graph` checks the keys that involve other stages."""

    outputs: Annotated[tuple[str, ...], Meta(max_length=64)] = ()
    dimension: Dimension | None = None
    repeats: str | None = None
    needs_approval: bool = False

    def __post_init__(self) -> None:
        if self.repeats is not None:
            validate_repeats(self)
        elif self.dimension is None or not self.outputs:
            raise ValueError("set dimension and outputs, or else repeats")
        else:
            self._validate_settings()
            _validate_table_columns(self._convert_to_spec())

    def build_spec(self) -> StageSpec:
        return self._convert_to_spec()


class PipelineConfig(Section, frozen=True):
    version: Annotated[str, Meta(min_length=1, max_length=128)] = "1"
    image: StageConfig | None = None
    patch: StageConfig | None = None
    stages: Annotated[dict[str, NamedStageConfig], Meta(max_length=MAX_STAGES)] = {}
    parameters: dict[str, Any] = {}
    synthetic: SyntheticPipeline | None = None
    files: tuple[str, ...] = ()
    environment: Environment | None = None
    reuse_environments: tuple[EnvironmentDigest, ...] = ()
    variables: VariableNames | None = None
    observe: bool = True

    def __post_init__(self) -> None:
        if self.synthetic is not None:
            if self.image or self.patch or self.stages or self.parameters or self.files:
                raise ValueError(
                    "synthetic cannot be combined with image, patch, stages, parameters or files"
                )
        elif not self.stages:
            self._validate_shorthand()
        elif self.image or self.patch:
            raise ValueError("stages cannot be combined with image or patch, its shorthand for two stages")
        pipeline = resolve_pipeline(self)
        for name, stage in self.list_stages().items():
            key = pipeline.format_stage_key(name).removeprefix("pipeline.")
            self._validate_placeholders(key, stage, pipeline.get_stage(name).dimension)

    def list_stages(self) -> dict[str, StageConfig]:
        """Return the table of each stage that the file gives code to. A second instance has the first's."""
        if self.image and self.patch:
            return {"image": self.image, "patch": self.patch}
        return {name: self.stages[stage.repeats or name] for name, stage in self.stages.items()}

    def get_reuse_versions(self) -> dict[StageName, tuple[str, ...]]:
        """A stage that gathers tables has those of the stage that returns them."""
        versions = {
            name: item.reuse_versions for name, item in self.list_stages().items() if item.reuse_versions
        }
        table = resolve_pipeline(self).stage_table if versions else ()
        return versions | {
            stage.name: versions[stage.gathers] for stage in table if stage.gathers in versions
        }

    def _validate_shorthand(self) -> None:
        if self.image is None or self.patch is None:
            raise ValueError(
                "set [pipeline.synthetic], or both [pipeline.image] and [pipeline.patch], "
                "or [pipeline.stages.NAME] for each stage"
            )
        if self.image.inputs or self.image.publish:
            raise ValueError("image.inputs and image.publish are not allowed; they belong to the patch stage")
        if self.image.catalog_columns:
            raise ValueError("image.catalog_columns is not allowed; it belongs to the patch stage")
        if not self.patch.inputs:
            raise ValueError("patch.inputs must name at least one of image.outputs")
        for name in self.patch.inputs:
            if name not in self.image.outputs:
                raise ValueError(f"patch.inputs: {name!r} is not in image.outputs")

    def _validate_placeholders(self, key: str, stage: StageConfig, dimension: Dimension) -> None:
        parameters = [f"parameters.{name}" for name in self.parameters | stage.parameters]
        _validate_external_inputs(key, stage, dimension, [*JOB_PLACEHOLDERS[dimension], *parameters])
        if stage.command is not None:
            placeholders = [
                *JOB_PLACEHOLDERS[dimension],
                *COMMAND_PLACEHOLDERS,
                *(f"external_inputs.{name}" for name in stage.external_inputs),
                *parameters,
                *(f"output.{name}" for name in stage.outputs if name != LOG_OUTPUT),
                *(f"{kind}.{name}" for kind in ("inputs", "input_list") for name in stage.inputs),
            ]
            validate_command(f"{key}.command", stage.command, placeholders)


def _validate_external_inputs(
    stage_key: str, stage: StageConfig, dimension: Dimension, placeholders: list[str]
) -> None:
    for name, spec in stage.external_inputs.items():
        key = f"{stage_key}.external_inputs.{name}"
        if f"external_{name}" in stage.outputs:
            raise ValueError(f"{key} and the output external_{name} would have the same provenance columns")
        if spec.sha256_column is not None and dimension is not Dimension.DETECTOR:
            raise ValueError(
                f"{key}.sha256_column is not allowed; a {dimension} job has no row of the exposure table"
            )
        for path in spec.list_paths():
            if not path.startswith(("/", "{")):
                raise ValueError(f"{key}.path = {path!r} must be absolute")
            for item in list_placeholders(path):
                if ("row.COLUMN" if item.startswith("row.") else item) not in placeholders:
                    raise ValueError(
                        f"{key}.path: unknown placeholder {{{item}}}; "
                        f"expected one of {', '.join(placeholders)}"
                    )


def resolve_pipeline(config: PipelineConfig) -> PipelineSpec:
    table: tuple[Stage, ...] = SHORTHAND_STAGES
    parameters = config.parameters
    if synthetic := config.synthetic:
        table, specs, parameters = synthetic.build_stages()
        specs = {
            name: spec if spec.is_gathering else _set_environment(spec, config)
            for name, spec in specs.items()
        }
    elif config.stages:
        drafts = {
            name: StageDraft(stage.dimension, _resolve_stage(stage, config), stage.needs_approval)
            for name, stage in config.stages.items()
            if stage.dimension and not stage.repeats
        }
        repeats = {name: stage.repeats for name, stage in config.stages.items() if stage.repeats is not None}
        table, specs = resolve_stages(drafts, repeats)
    else:
        specs = {name: _resolve_stage(stage, config) for name, stage in config.list_stages().items()}
    fields = arrange_stage_fields(table, specs)
    return PipelineSpec(config.version, parameters=parameters, files=config.files, **fields)


def _resolve_stage(stage: StageConfig, defaults: PipelineConfig) -> StageSpec:
    return replace(
        _set_environment(stage.build_spec(), defaults),
        variables=defaults.variables if stage.variables is None else stage.variables,
        observe=defaults.observe if stage.observe is None else stage.observe,
    )


def _set_environment(stage: StageSpec, defaults: PipelineConfig) -> StageSpec:
    environment = stage.environment or defaults.environment
    if environment and ":" in environment and not CONTAINER_DIGEST.fullmatch(environment):
        raise ValueError(
            f'environment = {environment!r} must be a container digest, as in "name@sha256:HEX", '
            "or the path of a lock file; a tag may name another image later"
        )
    if environment and not environment.startswith("/") and ".." in environment.split("/"):
        raise ValueError(
            f"environment = {environment!r} must be an absolute path, or a relative one without '..'"
        )
    accepted = stage.reuse_environments or defaults.reuse_environments
    return replace(stage, environment=environment, reuse_environments=accepted)
