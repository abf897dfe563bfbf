"""A patch without objects gives its readers a catalog with columns."""

import pyarrow as pa
import pytest

from tests.plan.stage_plans import build_stage_plan
from tests.release.stage_campaigns import run_stages

STAGES = f"""
[pipeline.stages.calibrate]
dimension = "detector"
function = "{__name__}:calibrate"
outputs = ["image"]

[pipeline.stages.measure]
dimension = "patch"
function = "{__name__}:measure"
inputs = ["calibrate.image"]
outputs = ["catalog"]
publish = ["catalog"]
catalog_columns = %s

[pipeline.stages.force]
dimension = "patch"
function = "{__name__}:force"
inputs = ["measure.catalog"]
outputs = ["columns"]
publish = ["columns"]
"""


def calibrate(job):
    return {"image": b"pixels"}


def measure(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "flux": [1.0]}).slice(0, 0)}


def force(job):
    objects = job.inputs["measure.catalog"][0].read_table()
    return {"columns": f"<{', '.join(f'{field.name}: {field.type}' for field in objects.schema)}>".encode()}


@pytest.mark.slow
@pytest.mark.parametrize(
    ("declared", "expected"),
    [
        ([], "ra: double, dec: double"),
        (["flux: float32", "ra: float64", "dec: float64"], "flux: float, ra: double, dec: double"),
    ],
)
def test_empty_catalog_has_the_added_and_declared_columns(declared, expected):
    site = run_stages(build_stage_plan(STAGES % declared))
    expected_output = f"<_healpix_29: int64, object_id: int64, patch: int64, {expected}>".encode()
    assert any(expected_output in bytes(contents) for contents in site.files.values())
