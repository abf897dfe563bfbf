"""Resolves `[exposures]` and `[camera]` to an exposure table and a camera."""

from pathlib import Path
from typing import NamedTuple

from skyledger.config.campaign import CameraConfig, ExposuresConfig
from skyledger.plan.camera import Camera, build_lsstcam, build_single_detector_camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.synthetic import generate_exposures
from skyledger.plan.tables.camera_table import read_camera_table
from skyledger.plan.tables.exposure_table import read_exposure_table


class Survey(NamedTuple):
    exposures: Exposures
    camera: Camera
    column_names: dict[str, str]  # The table column that was used for each key; empty if synthetic.


def load_survey(config: ExposuresConfig, camera_config: CameraConfig) -> Survey:
    if config.synthetic is not None:
        return Survey(generate_exposures(config.synthetic), _load_camera(camera_config), {})
    assert config.path is not None
    table = read_exposure_table(Path(config.path), config, infer_camera=camera_config == CameraConfig())
    if table.detector_size_deg is not None:
        camera_config = CameraConfig(detector_size_deg=table.detector_size_deg)
    return Survey(table.exposures, _load_camera(camera_config), table.column_names)


def _load_camera(config: CameraConfig) -> Camera:
    if config.path is not None:
        return read_camera_table(Path(config.path), config)
    if config.detector_size_deg is not None:
        return build_single_detector_camera(config.name or "single-detector", *config.detector_size_deg)
    return build_lsstcam()
