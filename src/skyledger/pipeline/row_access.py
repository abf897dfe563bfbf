"""The columns of the exposure table that the image stage may read."""

from pathlib import Path

from skyledger.specs.pipeline import PipelineSpec

ID_COLUMN = "{exposure_id}"  # Stands for the id column, whose name the pipeline does not state.


def find_accessed_columns(spec: PipelineSpec, directory: Path) -> set[str] | None:
    """None stands for all columns."""
    return None
