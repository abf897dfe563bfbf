"""The `[pipeline]` table of a campaign file."""

import re
from pathlib import PurePosixPath
from typing import Annotated, Any

from msgspec import Meta
from msgspec.structs import asdict

from skyledger.config.command import IMAGE_PLACEHOLDERS, PATCH_PLACEHOLDERS, validate_command
from skyledger.config.schema import Fraction, PositiveSeconds, Seconds, Section

AllowedPipeline = str | tuple[str, ...]  # A module or a package, or a whole command.

LOG_OUTPUT = "log"  # A command's output of this name is its stdout and stderr.
_OUTPUT_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,63}")
_FILE_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_.+-]{0,127}")
_CATALOG_TYPES = "bool|string|float32|float64|int8|int16|int32|int64|uint8|uint16|uint32|uint64"
_CATALOG_COLUMN = re.compile(rf"(.*\S) *: *((?:{_CATALOG_TYPES})(?:\[\])?)")
_FUNCTION_REFERENCE = re.compile(r"\w+(\.\w+)*:\w+")
SYNTHETIC_MODULE = "skyledger.pipeline.synthetic"


class SyntheticPipeline(Section, frozen=True):
    image_pixels: Annotated[int, Meta(ge=1, le=4096)] = 8
    image_bytes: Annotated[int, Meta(ge=0, le=1 << 30)] = 0
    image_seconds: Seconds = 0.0
    patch_seconds: Seconds = 0.0
    duration_sigma: Annotated[float, Meta(ge=0, le=10)] = 0.0
    rows_per_patch: Annotated[int, Meta(ge=0, le=10_000_000)] = 100
    failure_rate: Fraction = 0.0
    straggler_rate: Fraction = 0.0
    deterministic: bool = False


class StageConfig(Section, frozen=True):
    """One stage. It has a `command`, or else a `function` or a `batch_function` as "module:name"."""

    outputs: Annotated[tuple[str, ...], Meta(min_length=1, max_length=64)]
    function: str | None = None
    batch_function: str | None = None
    inputs: tuple[str, ...] = ()  # Patch stage only.
    publish: tuple[str, ...] = ()  # Patch stage only.
    command: Annotated[tuple[str, ...], Meta(min_length=1, max_length=1024)] | None = None
    timeout_s: PositiveSeconds | None = None
    max_file_bytes: Annotated[int, Meta(ge=1, le=1 << 60)] = 16 << 30  # For a child process's writes.
    file_names: dict[str, str] = {}  # Of a command's outputs and inputs. The default is their names.
    exclude_exit_code: Annotated[int, Meta(ge=1, le=255)] | None = None
    catalog_columns: tuple[str, ...] = ()  # Patch stage only. Each is "name: type".

    @property
    def is_batch(self) -> bool:
        return self.batch_function is not None

    @property
    def module_name(self) -> str:
        return (self.function or self.batch_function or "").partition(":")[0]

    def __post_init__(self) -> None:
        if [self.function, self.batch_function, self.command].count(None) != 2:
            raise ValueError("set exactly one of function, batch_function and command")
        for key, reference in (("function", self.function), ("batch_function", self.batch_function)):
            if reference is not None and not _FUNCTION_REFERENCE.fullmatch(reference):
                raise ValueError(f'{key} = {reference!r} must have the form "module:name"')
        for key, names in (("outputs", self.outputs), ("inputs", self.inputs), ("publish", self.publish)):
            if len(set(names)) != len(names):
                raise ValueError(f"{key} = {list(names)} contains a duplicate")
            for name in names:
                if not _OUTPUT_NAME.fullmatch(name):
                    raise ValueError(
                        f"{key}: {name!r} must be a letter and at most 63 letters, digits or '_'"
                    )
        for name in self.publish:
            if name not in self.outputs:
                raise ValueError(f"publish: {name!r} is not in outputs")
        self._validate_command_keys()
        self.parse_catalog_columns()

    def parse_catalog_columns(self) -> dict[str, str]:
        """Return each column's type by its name, in the declared order."""
        types: dict[str, str] = {}
        for column in self.catalog_columns:
            if not (match := _CATALOG_COLUMN.fullmatch(column)) or match[1] in types:
                raise ValueError(
                    f'catalog_columns: {column!r} must be "name: type" or "name: type[]", with a distinct '
                    f"name and one of the types {_CATALOG_TYPES}"
                )
            types[match[1]] = match[2]
        if types and not ("catalog" in self.outputs and types.keys() >= {"ra", "dec"}):
            raise ValueError("catalog_columns requires the output 'catalog', and the columns 'ra' and 'dec'")
        return types

    def get_file_name(self, name: str) -> str:
        return self.file_names.get(name, name)

    def _validate_command_keys(self) -> None:
        if self.command is None and (self.file_names or self.exclude_exit_code):
            raise ValueError("file_names and exclude_exit_code require command")
        for name, file_name in self.file_names.items():
            if name not in self.outputs + self.inputs:
                raise ValueError(f"file_names: {name!r} is not in outputs or inputs")
            if not _FILE_NAME.fullmatch(file_name):
                raise ValueError(f"file_names.{name} = {file_name!r} must match {_FILE_NAME.pattern}")
        for names in (self.outputs, self.inputs):
            if len(set(map(self.get_file_name, names))) != len(names):
                raise ValueError(f"file_names gives two of {list(names)} the same file name")


class PipelineSpec(Section, frozen=True):
    """A pipeline as the plan stores it. `[pipeline.synthetic]` resolves to one of these like any other."""

    version: str
    image: StageConfig
    patch: StageConfig
    parameters: dict[str, Any] = {}  # Passed to jobs as `job.parameters`.
    files: tuple[str, ...] = ()  # More files or directories that `code_digest` covers.
    code_digest: str = ""  # SHA-256 in hexadecimal, from `pipeline.versions.pin_pipeline`.

    def __post_init__(self) -> None:
        _validate_files(self.files)

    @property
    def stages(self) -> dict[str, StageConfig]:
        return {"image": self.image, "patch": self.patch}

    def list_permissions(self) -> tuple[AllowedPipeline, ...]:
        """Return the entries that a site's `allowed_pipelines` needs for this pipeline."""
        return tuple(dict.fromkeys(stage.command or stage.module_name for stage in self.stages.values()))


class PipelineConfig(Section, frozen=True):
    version: Annotated[str, Meta(min_length=1, max_length=128)] = "1"
    image: StageConfig | None = None
    patch: StageConfig | None = None
    parameters: dict[str, Any] = {}
    synthetic: SyntheticPipeline | None = None
    files: tuple[str, ...] = ()

    def __post_init__(self) -> None:
        if self.synthetic is not None:
            if self.image or self.patch or self.parameters or self.files:
                raise ValueError("synthetic cannot be combined with image, patch, parameters or files")
            return
        if self.image is None or self.patch is None:
            raise ValueError("set [pipeline.synthetic], or both [pipeline.image] and [pipeline.patch]")
        if self.image.inputs or self.image.publish:
            raise ValueError("image.inputs and image.publish are not allowed; they belong to the patch stage")
        if self.image.catalog_columns:
            raise ValueError("image.catalog_columns is not allowed; it belongs to the patch stage")
        if not self.patch.inputs:
            raise ValueError("patch.inputs must name at least one of image.outputs")
        for name in self.patch.inputs:
            if name not in self.image.outputs:
                raise ValueError(f"patch.inputs: {name!r} is not in image.outputs")
        _validate_files(self.files)
        self._validate_command("image", self.image, IMAGE_PLACEHOLDERS)
        self._validate_command("patch", self.patch, PATCH_PLACEHOLDERS)

    def _validate_command(self, key: str, stage: StageConfig, job_placeholders: tuple[str, ...]) -> None:
        if stage.command is not None:
            placeholders = [
                *job_placeholders,
                *(f"parameters.{name}" for name in self.parameters),
                *(f"output.{name}" for name in stage.outputs if name != LOG_OUTPUT),
                *(f"{kind}.{name}" for kind in ("inputs", "input_list") for name in stage.inputs),
            ]
            validate_command(f"{key}.command", stage.command, placeholders)


def resolve_pipeline(config: PipelineConfig) -> PipelineSpec:
    synthetic = config.synthetic
    if synthetic is None:
        assert config.image is not None and config.patch is not None
        return PipelineSpec(config.version, config.image, config.patch, config.parameters, config.files)
    image = StageConfig(
        outputs=("image", "variance", "mask", "psf", "sources"),
        batch_function=_format_synthetic_reference("calibrate_images", synthetic.image_seconds),
    )
    patch = StageConfig(
        outputs=("coadd", "catalog"),
        batch_function=_format_synthetic_reference("stack_patches", synthetic.patch_seconds),
        inputs=("image",),
        publish=("catalog",),
    )
    return PipelineSpec(config.version, image, patch, asdict(synthetic))


def _validate_files(files: tuple[str, ...]) -> None:
    for path in map(PurePosixPath, files):
        if path.is_absolute() or ".." in path.parts:
            raise ValueError(f"files: {str(path)!r} must be a relative path without '..'")


def _format_synthetic_reference(function_name: str, sleep_s: float) -> str:
    return f"{SYNTHETIC_MODULE}:{function_name}{'_with_sleep' if sleep_s > 0 else ''}"
