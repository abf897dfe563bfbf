"""The file names of jobs' published outputs in an export, which contain their exposure ids and bands."""

from urllib.parse import quote

from skyledger.plan.exposures import Exposures
from skyledger.plan.graph import BlockGraph
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError

MAX_FILE_NAME_BYTES = 255
MIN_ARCHIVED_JOBS = (
    20_000  # An export may concatenate the outputs of a detector or exposure stage this large.
)


def format_key_name(column: str, value: object) -> str:
    return f"{column}={quote(str(value), safe='')}"


def list_output_suffixes(pipeline: PipelineSpec) -> dict[str, dict[str, str]]:
    """Return the file name suffix of each published output that is no table, by stage and output."""
    table_stages = {name: stage.name for name, stage in pipeline.list_table_stages().items()}
    suffixes: dict[str, dict[str, str]] = {}
    for stage, spec in pipeline.stages.items():
        for name in spec.publish:
            if table_stages.get(name) != stage and name in spec.returned_outputs:
                suffix = "." + (spec.get_file_name(name).partition(".")[2] or "bin")
                suffixes.setdefault(stage, {})[name] = suffix
    return suffixes


def find_long_names(pipeline: PipelineSpec, exposures: Exposures) -> dict[str, str]:
    """Return a file name that exceeds `MAX_FILE_NAME_BYTES` for each stage that would have one."""
    long_names = {}
    for stage, suffixes in list_output_suffixes(pipeline).items():
        dimension = pipeline.get_stage(stage).dimension
        if dimension is Dimension.PATCH_BAND:
            names = (format_key_name("band", band) for band in exposures.band_names)
        elif "exposure_id" in dimension.key_columns and exposures.ids.dtype.kind != "i":
            suffix = max(suffixes.values(), key=len) if dimension is Dimension.EXPOSURE else ""
            names = (format_key_name("exposure_id", value) + suffix for value in exposures.ids.tolist())
        else:
            continue
        if name := next((name for name in names if len(name) > MAX_FILE_NAME_BYTES), None):
            long_names[stage] = name
    return long_names


def check_output_names(pipeline: PipelineSpec, exposures: Exposures, graph: BlockGraph) -> None:
    """Raises `InputError` if a stage that would be exported as one file for each job cannot be."""
    for stage, name in find_long_names(pipeline, exposures).items():
        has_band = pipeline.get_stage(stage).dimension is Dimension.PATCH_BAND
        if has_band or graph.stage_job_counts[stage] < MIN_ARCHIVED_JOBS:
            raise InputError(
                f"{pipeline.format_stage_key(stage)}.publish: an export would need the file name "
                f"{name[:60]!r}... of {len(name)} bytes, but the limit is {MAX_FILE_NAME_BYTES}; "
                f"set exposures.columns.{'band' if has_band else 'id'} to a column with shorter values"
            )
