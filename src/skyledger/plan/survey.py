"""Resolves `[exposures]` and `[camera]` to an exposure table and a camera."""

from typing import NamedTuple

from skyledger.config.campaign import CameraConfig, ExposuresConfig
from skyledger.plan.camera import Camera, build_lsstcam
from skyledger.plan.exposures import Exposures
from skyledger.plan.synthetic import generate_exposures
from skyledger.system.errors import InputError


class Survey(NamedTuple):
    exposures: Exposures
    camera: Camera


def load_survey(config: ExposuresConfig, camera_config: CameraConfig) -> Survey:
    if config.synthetic is None or camera_config.path or camera_config.detector_size_deg:
        raise InputError("only [exposures.synthetic] with the built-in camera is supported")
    return Survey(generate_exposures(config.synthetic), build_lsstcam())
