"""The built-in pipelines: real photometry on tiny images of a seeded sky, and stages of any graph."""

from skyledger.pipeline.synthetic.sky import compute_true_flux
from skyledger.pipeline.synthetic.stages import (
    calibrate_images,
    calibrate_images_with_sleep,
    run_stage,
    run_stage_with_sleep,
    stack_patches,
    stack_patches_with_sleep,
)

__all__ = [
    "calibrate_images",
    "calibrate_images_with_sleep",
    "compute_true_flux",
    "run_stage",
    "run_stage_with_sleep",
    "stack_patches",
    "stack_patches_with_sleep",
]
