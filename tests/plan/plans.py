"""Builds small plans from explicit pointings."""

import numpy as np

from skyledger.config.campaign import SkyConfig, load_campaign
from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline, resolve_pipeline
from skyledger.plan.builder import assemble_plan, build_plan
from skyledger.plan.camera import build_lsstcam
from skyledger.plan.exposures import Exposures
from skyledger.plan.plan import decode_plan, encode_plan
from skyledger.plan.sphere import quantize_angles
from tests.plan.oracle import deproject_offsets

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
    path = directory / "campaign.toml"
    path.write_text(f'name = "test"\nexposures.path = "visits"\n{keys}\n[pipeline.synthetic]\n')
    return path


def build_table_plan(directory, table_text, keys=""):
    """Returns the plan as a worker would decode it."""
    return decode_plan(encode_plan(build_plan(load_campaign(write_campaign(directory, table_text, keys)))))
