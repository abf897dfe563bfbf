"""The stages of a pipeline in the two-stage shorthand."""

from skyledger.specs.stages import SHORTHAND_STAGES

IMAGE_STAGE, PATCH_STAGE = SHORTHAND_STAGES
