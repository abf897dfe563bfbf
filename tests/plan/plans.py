"""Builds small plans from explicit pointings."""

import re
from pathlib import Path

import numpy as np
import pytest

from skyledger.config.campaign import SkyConfig, load_campaign
from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline, resolve_pipeline
from skyledger.plan.builder import assemble_plan, build_plan
from skyledger.plan.camera import build_lsstcam
from skyledger.plan.exposures import Exposures
from skyledger.plan.plan import decode_plan, encode_plan
from skyledger.plan.sphere import quantize_angles
from tests.plan.oracle import deproject_offsets

DATA_DIRECTORY = Path(__file__).parents[3] / "shared" / "data"
requires_survey_data = pytest.mark.skipif(
    not DATA_DIRECTORY.exists(), reason="the public survey data is absent"
)
PIPELINE_CONFIG = PipelineConfig(synthetic=SyntheticPipeline())
CAP_BOUNDARY_DEC = np.degrees(np.arcsin(2 / 3))
SPECIAL_POSITIONS = {
    "north-pole": (0, 90),
    "south-pole": (0, -90),
    "ra-zero": (0, -10),
    "polar-face-border-at-ra-zero": (0, -70),
    "four-face-vertex": (135, 0),
    "three-face-vertex": (90, CAP_BOUNDARY_DEC),
    "cap-boundary": (200, -CAP_BOUNDARY_DEC),
}


def build_plan_around(center, exposure_count, *, camera=None, seed=0, spread_deg=1.0, **sky):
    random = np.random.default_rng(seed)
    x, y = np.radians(random.uniform(-spread_deg, spread_deg, (2, exposure_count)))
    x[0] = y[0] = 0
    ra, dec = deproject_offsets(*np.radians(center), 0.0, x, y)
    rotation = random.uniform(0, 360, exposure_count)
    rotation[0] = 0
    exposures = Exposures(
        ids=np.arange(exposure_count),
        ra=quantize_angles(np.degrees(ra)),
        dec=quantize_angles(np.degrees(dec)),
        rotation=quantize_angles(rotation),
        mjd=np.full(exposure_count, np.nan),
        band_codes=np.zeros(exposure_count, np.uint16),
        band_names=("r",),
    )
    return assemble_plan(
        exposures, camera or build_lsstcam(), SkyConfig(**sky), resolve_pipeline(PIPELINE_CONFIG)
    )


def write_campaign(directory, table_text, keys=""):
    """Writes a campaign with the top-level `keys`, and its table "visits" unless `table_text` is None."""
    if table_text is not None:
        (directory / "visits").write_text(table_text)
    if "camera" not in keys:
        keys = f'camera.name = "lsstcam"\n{keys}'
    if not re.search(r"(?i)rot|angle", f"{keys}{table_text}"):
        keys = f'exposures.columns.rotation = ""\n{keys}'
    path = directory / "campaign.toml"
    path.write_text(f'name = "test"\nexposures.path = "visits"\n{keys}\n[pipeline.synthetic]\n')
    return path


def build_table_plan(directory, table_text, keys=""):
    """Returns the plan as a worker would decode it."""
    return decode_plan(encode_plan(build_plan(load_campaign(write_campaign(directory, table_text, keys)))))


def format_corner_table(centers):
    """Returns square detectors of 0.2 degrees, given the (x, y) of each name."""
    return "detector,x,y\n" + "".join(
        f"{name},{x + dx},{y + dy}\n"
        for name, (x, y) in centers.items()
        for dx in (-0.1, 0.1)
        for dy in (-0.1, 0.1)
    )


def build_detector_plan(directory, names, has_corner_table):
    """Plans the exposures 60 and 500 from one row per detector, whose path is "EXPOSURE-NAME"."""
    centers = {name: (0, 0.3 * index) for index, name in enumerate(names)}
    (directory / "camera.csv").write_text(format_corner_table(centers))
    text = "expnum,ccdnum,ra,dec,path\n" + "".join(
        f"{expnum},{name},10,{20 + y},{expnum}-{name}\n"
        for expnum in (500, 60)
        for name, (_, y) in centers.items()
    )
    camera = (
        'path = "camera.csv", parity = "x_east"' if has_corner_table else "detector_size_deg = [0.2, 0.2]"
    )
    return build_table_plan(directory, text, f"camera = {{ {camera} }}")
