"""Open bugs of table files."""

import contextlib

import pytest
from astropy.table import Table
from skyledger.config.campaign import load_campaign
from skyledger.pipeline.catalog_files import RowKey, read_catalog
from skyledger.plan.builder import build_plan
from skyledger.system.errors import InputError

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="W3: its bytes are also a title and a header")
def test_single_column_is_read_or_refused(tmp_path):
    (path := tmp_path / "table").write_text("flags\nSAT|CR\n1|2\n")
    with contextlib.suppress(ValueError):
        assert read_catalog(path, None, RowKey.NONE).column_names == ["flags"]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="W4: only columns are searched for a footprint")
def test_footprint_in_the_header_is_planned_or_refused(tmp_path):
    footprint = "POLYGON ICRS 149 1 151 1 151 3 149 3"
    Table({"visit": [1], "ra": [150.0], "dec": [2.0]}, meta={"S_REGION": footprint}).write(
        tmp_path / "v.fits"
    )
    (path := tmp_path / "campaign.toml").write_text(
        'name = "dr1"\nexposures.path = "v.fits"\ncamera.detector_size_deg = [0.1, 0.1]\n'
        "sky.patch_order = 9\n[pipeline.synthetic]"
    )
    with contextlib.suppress(InputError):
        assert len(build_plan(load_campaign(path)).patches) > 200  # 4 square degrees have over 300.
