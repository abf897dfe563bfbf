"""The astronomers' libraries read an exported catalog."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

CONES = [(0.0, 0.0, 1.0), (359.2, 0.3, 1.5), (0.0, 90.0, 1.2), (170.0, 89.5, 1.0), (0.0, -90.0, 1.5)]


def compute_separations(ra, dec, center_ra, center_dec):
    ra, dec, center_ra, center_dec = map(np.radians, (ra, dec, center_ra, center_dec))
    cosine = np.sin(dec) * np.sin(center_dec) + np.cos(dec) * np.cos(center_dec) * np.cos(ra - center_ra)
    return np.degrees(np.arccos(cosine))


def test_strict_validation_passes(intact_release):
    validation = pytest.importorskip("hats.io.validation")
    assert validation.is_valid_catalog(intact_release / "catalog", strict=True)


@pytest.mark.filterwarnings("ignore:The inplace keyword")
def test_cone_searches_match_brute_force(campaign, intact_release):
    lsdb = pytest.importorskip("lsdb")
    catalog = lsdb.open_catalog(intact_release / "catalog")
    table = pa.concat_tables(campaign.catalogs)
    ra, dec, flux = (table[name].to_numpy() for name in ("ra", "dec", "flux"))
    assert catalog.compute()["object_id"].nunique() == len(catalog) == table.num_rows
    for center_ra, center_dec, radius in CONES:
        expected = flux[compute_separations(ra, dec, center_ra, center_dec) < radius]
        found = catalog.cone_search(center_ra, center_dec, radius * 3600).compute()
        assert len(expected) > 0
        assert sorted(found["flux"]) == sorted(expected)


def test_schema_has_units_and_ucds(intact_release):
    schema = pq.read_schema(intact_release / "catalog/dataset/_common_metadata")
    assert schema.field("ra").metadata == {
        b"unit": b"deg",
        b"ucd": b"pos.eq.ra;meta.main",
        b"description": b"Right ascension (ICRS)",
    }
