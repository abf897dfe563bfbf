"""A pipeline as plans and logs store it.

Decoding runs these checks, so they can never become stricter. A new check belongs in `config.pipeline`.
"""

import re
from collections.abc import Mapping
from pathlib import PurePosixPath
from typing import Annotated, Any, NamedTuple

from msgspec import Meta
from msgspec.structs import replace

from skyledger.specs.stages import SHORTHAND_STAGES, Dimension, Stage, check_stage_table
from skyledger.specs.stored import AddedIn, StoredMap

AllowedPipeline = str | tuple[str, ...]  # A module or a package, or a whole command.

SYNTHETIC_MODULE = "skyledger.pipeline.synthetic"
GATHERING_MODULE = "skyledger.pipeline.gathering"
UNLOCATED_SUFFIX = "_unlocated"  # Ends the name of the output that has a table's rows without a position.
LOG_OUTPUT = "log"  # A command's output of this name is its stdout and stderr.
REFERENCE_COLUMN = "catalog_row"  # In one of `tables`, the index of a row of the same job's catalog.
CONTAINER_DIGEST = re.compile(r"(.*@)?sha\d+:[0-9a-f]+")
UNRECORDED_ENVIRONMENT = "unrecorded"  # Stands for the null `environment_digest` of rows before version 3.
UNOBSERVED_ENVIRONMENT = "unobserved"  # In `reuse_environments`, stands for all rows before version 5.
# In code digest version 4, this many final digits of an environment digest depend only on its software.
SOFTWARE_DIGEST_LENGTH = 16
CHANGED_ENVIRONMENT = "changed"  # Recorded if a library's data file changed around a job's attempt.
_OUTPUT_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,63}")
_FILE_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.+-]{0,127}")
_CATALOG_TYPES = "bool|string|float32|float64|int8|int16|int32|int64|uint8|uint16|uint32|uint64"
_CATALOG_TYPES += "|date|timestamp|timestamp_utc"
_CATALOG_COLUMN = re.compile(rf"(.*\S) *: *((?:{_CATALOG_TYPES})(?:\[\])?)")
_FUNCTION_REFERENCE = re.compile(r"\w+(\.\w+)*:\w+")


class ExternalInputSpec(StoredMap, frozen=True):
    """A file outside skyledger that each job of a stage reads."""

    path: str | dict[str, str]  # With placeholders. A table has one for each site.
    sha256_column: str | None = None  # The name of a column of the exposure table.

    def list_paths(self) -> list[str]:
        return [self.path] if isinstance(self.path, str) else list(self.path.values())


class StageSpec(StoredMap, frozen=True):
    """One stage. It has a `command`, or else a `function` or a `batch_function` as "module:name"."""

    outputs: Annotated[tuple[str, ...], Meta(min_length=1, max_length=64)]
    function: str | None = None
    batch_function: str | None = None
    inputs: tuple[str, ...] = ()  # Each is "STAGE.OUTPUT". The shorthand omits the stage.
    publish: tuple[str, ...] = ()
    command: Annotated[tuple[str, ...], Meta(min_length=1, max_length=1024)] | None = None
    timeout_s: Annotated[float, Meta(gt=0, le=1e9)] | None = None
    max_file_bytes: Annotated[int, Meta(ge=1, le=1 << 60)] = 16 << 30  # For a child process's writes.
    # The file names of a command's outputs and inputs. The default is the output's or input's name.
    file_names: dict[str, str] = {}
    exclude_exit_code: Annotated[int, Meta(ge=1, le=255)] | None = None
    catalog_columns: tuple[str, ...] = ()  # Patch stage only. Each is "name: type".
    cores: Annotated[int | None, AddedIn(2)] = None  # `cores`, `memory_gb` and `max_memory_gb` are per job.
    memory_gb: Annotated[float | None, AddedIn(2)] = None
    max_memory_gb: Annotated[float | None, AddedIn(2)] = None  # For a job that was killed for its memory.
    tables: Annotated[tuple[str, ...], AddedIn(2)] = ()  # Published outputs that become HATS catalogs too.
    # The columns of each of `tables`, in the form of `catalog_columns`.
    table_columns: Annotated[dict[str, tuple[str, ...]], AddedIn(2)] = {}
    external_inputs: Annotated[dict[str, ExternalInputSpec], AddedIn(2)] = {}
    # The stage's `parameters` extend and override the pipeline's.
    parameters: Annotated[dict[str, Any], AddedIn(2)] = {}
    files: Annotated[tuple[str, ...], AddedIn(2)] = ()  # Like the pipeline's, but only this stage reads them.
    # The two parts of the pipeline's `code_digest` that this stage depends on (R17.4).
    code_digest: Annotated[str, AddedIn(2)] = ""
    files_digest: Annotated[str, AddedIn(2)] = ""
    # A container digest or the path of a lock file. Without one, workers inspect their software (R18.1).
    environment: Annotated[str | None, AddedIn(3)] = None
    # Environment digests, or `UNRECORDED_ENVIRONMENT`, whose results are reusable without such a worker.
    reuse_environments: Annotated[tuple[str, ...], AddedIn(3)] = ()
    # True saves an async function up to 0.5 ms of CPU time per job, but its crash then ends the worker.
    # Set it for thousands of jobs per second that write no file. See journal/attempt-isolation.md.
    in_worker: Annotated[bool, AddedIn(3)] = False
    # Paths, "row.COLUMN", "env.NAME" and "network.HOST:PORT" that are neither recorded nor compared (R18).
    unchecked_inputs: Annotated[tuple[str, ...], AddedIn(4)] = ()
    # Whether other jobs may see what a function's job has changed in the pipeline's modules, such as a cache.
    shares_module_state: Annotated[bool, AddedIn(4)] = False
    # The SHA-256 of each further script that a name from data may select, by its relative path.
    reachable_scripts: Annotated[dict[str, str], AddedIn(4)] = {}
    # Jobs get only these environment variables and PATH. None passes all.
    variables: Annotated[tuple[str, ...] | None, AddedIn(5)] = None
    observe: Annotated[bool, AddedIn(5)] = True  # False records nothing that the jobs read.
    # Whether a job fails whenever one of its subprocesses does. An unobserved job then needs no tracer.
    checks_exit_codes: Annotated[bool, AddedIn(5)] = False

    @property
    def is_synthetic(self) -> bool:
        """The synthetic pipeline is part of skyledger and reads no file, so its results need no record."""
        return self.module_name == SYNTHETIC_MODULE

    @property
    def is_gathering(self) -> bool:
        return self.module_name == GATHERING_MODULE

    @property
    def is_builtin(self) -> bool:
        return self.is_synthetic or self.is_gathering

    @property
    def is_observable(self) -> bool:
        return self.observe and not (self.in_worker or self.is_builtin)

    @property
    def returned_outputs(self) -> tuple[str, ...]:
        """The outputs that the stage's code produces. The worker derives the others from them."""
        derived = {name + UNLOCATED_SUFFIX for name in (*self.tables, "catalog")}.intersection(self.tables)
        return tuple(name for name in self.outputs if name not in derived)

    @property
    def is_batch(self) -> bool:
        """A gathering stage is stored with a `function`, which is part of the pipeline's version."""
        return self.batch_function is not None or self.is_gathering

    @property
    def module_name(self) -> str:
        return (self.function or self.batch_function or "").partition(":")[0]

    def __post_init__(self) -> None:
        if [self.function, self.batch_function, self.command].count(None) != 2:
            raise ValueError("set exactly one of function, batch_function and command")
        for key, reference in (("function", self.function), ("batch_function", self.batch_function)):
            if reference is not None and not _FUNCTION_REFERENCE.fullmatch(reference):
                raise ValueError(f'{key} = {reference!r} must have the form "module:name"')
        for key, names in (
            ("outputs", self.outputs),
            ("inputs", self.inputs),
            ("publish", self.publish),
            ("external_inputs", tuple(self.external_inputs)),
        ):
            if len(set(names)) != len(names):
                raise ValueError(f"{key} = {list(names)} contains a duplicate")
            for name in names:
                if not all(map(_OUTPUT_NAME.fullmatch, name.split(".", key == "inputs"))):
                    raise ValueError(
                        f"{key}: {name!r} must be a letter and at most 63 letters, digits or '_'"
                    )
        for name in self.publish:
            if name not in self.outputs:
                raise ValueError(f"publish: {name!r} is not in outputs")
        self._validate_command_keys()
        types = self.parse_table_columns("catalog")
        if types and not ("catalog" in self.outputs and types.keys() >= {"ra", "dec"}):
            raise ValueError("catalog_columns requires the output 'catalog', and the columns 'ra' and 'dec'")

    def parse_table_columns(self, output: str) -> dict[str, str]:
        """Return each declared column's type by its name, for the catalog or one of `tables`."""
        key, columns = "catalog_columns", self.catalog_columns
        if output != "catalog":
            key, columns = f"table_columns.{output}", self.table_columns.get(output, ())
        types: dict[str, str] = {}
        for column in columns:
            if not (match := _CATALOG_COLUMN.fullmatch(column)) or match[1] in types:
                raise ValueError(
                    f'{key}: {column!r} must be "name: type" or "name: type[]", with a distinct '
                    f"name and one of the types {_CATALOG_TYPES}"
                )
            types[match[1]] = match[2]
        return types

    def is_unchecked_script(self, name: str) -> bool:
        return any(map(PurePosixPath("{pipeline}", name).is_relative_to, self.unchecked_inputs))

    def get_file_name(self, name: str) -> str:
        return self.file_names.get(name, name)

    def _validate_command_keys(self) -> None:
        if self.command is None and (self.file_names.keys() - set(self.publish) or self.exclude_exit_code):
            raise ValueError(
                "file_names and exclude_exit_code require command, except to name a published output's file"
            )
        for name, file_name in self.file_names.items():
            if name not in self.outputs + self.inputs:
                raise ValueError(f"file_names: {name!r} is not in outputs or inputs")
            if not _FILE_NAME.fullmatch(file_name):
                raise ValueError(f"file_names.{name} = {file_name!r} must match {_FILE_NAME.pattern}")
        for names in (self.outputs, self.inputs):
            if len(set(map(self.get_file_name, names))) != len(names):
                raise ValueError(f"file_names gives two of {list(names)} the same file name")


class StageInput(NamedTuple):
    name: str  # Its key in `job.inputs`.
    stage: str
    output: str


class PipelineSpec(StoredMap, frozen=True):
    """`[pipeline.synthetic]` resolves to one of these like any other."""

    version: str
    image: StageSpec  # The first stage. Read every stage through `stages`.
    patch: StageSpec  # The stage with the catalog.
    parameters: dict[str, Any] = {}
    files: tuple[str, ...] = ()  # More files or directories that `code_digest` covers.
    code_digest: str = ""  # SHA-256 in hexadecimal, from `pipeline.versions.pin_pipeline`.
    # Version 1 covers neither `imported_modules` nor the files under a symbolic link to a directory.
    code_digest_version: Annotated[int, AddedIn(2)] = 1
    imported_modules: Annotated[tuple[str, ...], AddedIn(2)] = ()  # More modules that `code_digest` covers.
    # The encoded `software.records.Record` of the pipeline's own files, as the submitter had them.
    submitted_files: Annotated[bytes, AddedIn(5)] = b""
    stage_table: Annotated[tuple[Stage, ...], AddedIn(5)] = SHORTHAND_STAGES
    other_stages: Annotated[dict[str, StageSpec], AddedIn(5)] = {}  # By name.

    def __post_init__(self) -> None:
        check_stage_table(self.stage_table)
        if self.other_stages.keys() != {
            stage.name for stage in self.stage_table[1:] if not stage.has_catalog
        }:
            raise ValueError("stages must be those of stage_table")
        for path in map(PurePosixPath, self.list_files()):
            if path.is_absolute() or ".." in path.parts:
                raise ValueError(f"files: {str(path)!r} must be a relative path without '..'")

    @property
    def has_records(self) -> bool:
        """False if an earlier build submitted it, whose results have no record of what they read."""
        return self.code_digest_version >= 5

    @property
    def has_checked_tables(self) -> bool:
        """False for a graph that an earlier build submitted, which guessed tables' units and layout."""
        return self.code_digest_version >= 6 or self.is_shorthand

    @property
    def stages(self) -> dict[str, StageSpec]:
        """By name, in the order of `stage_table`."""
        return {
            stage.name: self.patch if stage.has_catalog else self.other_stages.get(stage.name, self.image)
            for stage in self.stage_table
        }

    @property
    def is_shorthand(self) -> bool:
        """Whether it has the two stages of `[pipeline.image]` and `[pipeline.patch]`, under any names."""
        return not self.other_stages and not any("." in name for name in self.patch.inputs)

    @property
    def catalog_stage(self) -> StageSpec:
        """The stage with the release's main catalog."""
        return self.patch

    def replace_stages(self, stages: Mapping[str, StageSpec]) -> "PipelineSpec":
        """Return a copy with other specs for the named stages."""
        return replace(self, **arrange_stage_fields(self.stage_table, {**self.stages, **stages}))

    def format_stage_key(self, name: str) -> str:
        """Return the stage's table in a campaign file."""
        return f"pipeline.{name}" if self.is_shorthand else f"pipeline.stages.{name}"

    def get_stage(self, name: str) -> Stage:
        return next(stage for stage in self.stage_table if stage.name == name)

    def list_read_outputs(self, source: Stage) -> list[str]:
        """Return the outputs of `source` that a later stage reads."""
        readers = (stage.name for stage in self.stage_table if source.name in stage.sources)
        return list(
            dict.fromkeys(name for reader in readers for name in self.get_inputs(reader)[source.name])
        )

    def list_inputs(self, stage_name: str) -> list[StageInput]:
        """Return the stage's inputs in the order of its `inputs` key."""
        sources = self.get_stage(stage_name).sources
        return [
            StageInput(name, *name.split(".")) if "." in name else StageInput(name, sources[0], name)
            for name in (self.stages[stage_name].inputs if sources else ())
        ]

    def get_inputs(self, stage_name: str) -> dict[str, tuple[str, ...]]:
        """Return the outputs that the stage reads of each source, in the order of its `sources`."""
        inputs = self.list_inputs(stage_name)
        return {
            source: tuple(item.output for item in inputs if item.stage == source)
            for source in self.get_stage(stage_name).sources
        }

    def list_table_stages(self) -> dict[str, Stage]:
        """Return the stage that publishes each of the release's tables. The main catalog is first."""
        gathered, tables = {stage.gathers for stage in self.stage_table}, dict[str, Stage]()
        for stage in sorted(self.stage_table, key=lambda stage: not stage.has_catalog):
            spec = self.stages[stage.name]
            for name in (*["catalog"] * stage.has_catalog, *spec.tables):
                if name in spec.publish and (stage.name not in gathered or name not in spec.returned_outputs):
                    # A detector stage publishes its unlocated rows, so its gathering stage has none.
                    tables.setdefault(name, stage)
        return tables

    def is_flat_table(self, stage: Stage, name: str) -> bool:
        """Whether an item of `list_table_stages` is not partitioned by position."""
        return stage.dimension is not Dimension.PATCH or name not in self.stages[stage.name].returned_outputs

    def list_files(self) -> list[str]:
        return [*self.files, *(path for stage in self.stages.values() for path in stage.files)]

    def list_external_inputs(self) -> list[tuple[str, ExternalInputSpec]]:
        return [item for stage in self.stages.values() for item in stage.external_inputs.items()]

    def get_parameters(self, stage_name: str) -> dict[str, Any]:
        """Return the stage's `job.parameters`."""
        return self.parameters | self.stages[stage_name].parameters

    def list_permissions(self) -> tuple[AllowedPipeline, ...]:
        """Return the entries that a site's `allowed_pipelines` needs for this pipeline."""
        stages = (stage for stage in self.stages.values() if not stage.is_gathering)
        return tuple(dict.fromkeys(stage.command or stage.module_name for stage in stages))


def arrange_stage_fields(table: tuple[Stage, ...], stages: Mapping[str, StageSpec]) -> dict[str, Any]:
    """Return the fields of a `PipelineSpec` that hold `stages`."""
    return {
        "image": stages[table[0].name],
        "patch": next(stages[stage.name] for stage in table if stage.has_catalog),
        "stage_table": table,
        "other_stages": {stage.name: stages[stage.name] for stage in table[1:] if not stage.has_catalog},
    }
