"""lsdb's crossmatches, joins, samples and statistics equal brute force, from a directory and by URL."""

import asyncio

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests

from skyledger.release.publish import publish_release
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.system.errors import ReleaseRefusedError
from tests.release.campaigns import MARGIN_ARCSEC, PATCH_ORDER, FakeCampaign, TableCampaign
from tests.release.servers import serve_release
from tests.release.test_hats import compute_separations

pytestmark = pytest.mark.filterwarnings("ignore:The inplace keyword")


@pytest.fixture(scope="module")
def lsdb():
    return pytest.importorskip("lsdb")


@pytest.fixture(scope="module", params=["directory", "url"])
def location(request, table_campaign, table_release):
    with serve_release(table_campaign) as url:
        yield url if request.param == "url" else str(table_release)


@pytest.fixture(scope="module")
def objects(table_campaign):
    return pa.concat_tables(table_campaign.catalogs).to_pandas()


def test_collection_passes_strict_validation_and_verification(table_campaign, table_release):
    validation = pytest.importorskip("hats.io.validation")
    assert validation.is_valid_collection(table_release, strict=True)
    for path in ("tables/forced", "margins/forced"):
        assert validation.is_valid_catalog(table_release / path, strict=True)
    report = verify_release(table_release)
    assert report.problems == asyncio.run(verify_stored_release(table_campaign))[0].problems == []
    metadata = pq.read_metadata(table_release / "tables/forced/dataset/_metadata")
    assert metadata.num_rows == 2 * report.summary.catalog_row_count


@pytest.mark.slow
def test_crossmatch_in_either_direction_equals_brute_force(lsdb, location, objects):
    # Some of these positions are in patches that have no leaf.
    others = objects[objects["dec"].abs() < 10].assign(ra=lambda rows: (rows["ra"] + 0.2) % 360)
    other = lsdb.from_dataframe(others, lowest_order=3, highest_order=3, margin_threshold=2 * MARGIN_ARCSEC)
    ra, dec, flux = (objects[name].to_numpy() for name in ("ra", "dec", "flux"))
    separations = compute_separations(ra[:, None], dec[:, None], others["ra"].values, others["dec"].values)
    rows, other_rows = np.nonzero(separations < MARGIN_ARCSEC / 3600)
    expected = sorted(zip(flux[rows], others["flux"].values[other_rows], strict=True))
    catalog = lsdb.open_catalog(location)
    options = {"n_neighbors": 20, "radius_arcsec": MARGIN_ARCSEC, "suffix_method": "all_columns"}
    for left, right, suffixes in [(other, catalog, ("_b", "_a")), (catalog, other, ("_a", "_b"))]:
        pairs = left.crossmatch(right, suffixes=suffixes, **options).compute()
        assert sorted(zip(pairs["flux_a"], pairs["flux_b"], strict=True)) == expected


@pytest.mark.slow
def test_dependent_table_joins_on_object_id(lsdb, location, objects):
    forced = lsdb.open_catalog(f"{location}/tables/forced", margin_cache=f"{location}/margins/forced")
    options = {"left_on": "object_id", "right_on": "object_id", "suffix_method": "overlapping_columns"}
    joined = lsdb.open_catalog(location).join(forced, **options).compute()
    assert sorted(joined["flux"]) == sorted(2 * objects["flux"].tolist())
    assert (joined["flux"] == joined["forced_flux"]).all()
    assert set(joined["visit"].fillna(0)) == {0, 7}


@pytest.mark.slow
def test_samples_statistics_and_maps(lsdb, location, objects):
    catalog = lsdb.open_catalog(location)
    assert len(catalog.random_sample(50)) == 50
    expected = [objects["flux"].min(), objects["flux"].max(), 0, len(objects)]
    assert catalog.aggregate_column_statistics().loc["flux"].tolist() == expected
    patches = catalog.compute()["patch"].to_numpy(int)
    row_counts = catalog.per_partition_statistics()["flux: row_count"]
    assert list(row_counts.index) == list(catalog.get_healpix_pixels())  # `random_sample` assumes it.
    for pixel, row_count in row_counts.items():
        assert row_count == np.count_nonzero(patches >> 2 * (PATCH_ORDER - pixel.order) == pixel.pixel)
    sky_map = pytest.importorskip("hats.io.skymap").read_skymap(catalog.hc_structure, None)
    assert sky_map.tolist() == np.bincount(patches, minlength=12 * 4**PATCH_ORDER).tolist()
    assert catalog.hc_structure.moc.flatten().tolist() == np.unique(patches).tolist()


def test_tables_and_outputs_are_served_as_exported(table_url, table_release):
    coadds = list(table_release.glob("outputs/coadd/*/*/*"))
    assert {path.name.partition(".")[2] for path in coadds} == {"fits.fz"}
    for path in [*coadds, *(path for path in table_release.glob("tables/**/*") if path.is_file())]:
        response = requests.get(f"{table_url}/{path.relative_to(table_release)}")
        assert (response.status_code, response.content) == (200, path.read_bytes())


@pytest.mark.slow
def test_every_column_type_survives_merging(lsdb, plan, tmp_path):
    columns = {
        "nan": pa.array([np.nan, None]),
        "name": pa.array(["a", None]),
        "flag": pa.array([True, None]),
        "mask": pa.array([2**64 - 1, None], pa.uint64()),
        "time": pa.array([10**18 + 1, None], pa.timestamp("ns", "UTC")),
        "second": pa.array([1, None], pa.timestamp("s")),
        "half": pa.array(np.float16([1, 2])),
        "token": pa.array([bytes(16), None], pa.uuid()),
        "fluxes": pa.array([[1.0], None]),
        "shape": pa.array([{"a": 1}, None]),
    }

    class ManyTypes(FakeCampaign):
        def make_catalog(self, patch):
            table = super().make_catalog(patch)
            for name, values in columns.items():
                table = table.append_column(name, values.take(np.full(len(table), patch % 2)))
            return table

    directory = ManyTypes(plan).publish_and_export(tmp_path / "release")
    report, catalog = verify_release(directory), lsdb.open_catalog(directory)
    assert report.problems == []
    assert pq.read_metadata(directory / "catalog/dataset/_metadata").num_rows == len(catalog)
    assert len(catalog.random_sample(3)) == 3
    assert catalog.aggregate_column_statistics().loc["name", "max_value"] == "a"
    with serve_release(directory) as url:
        assert "2001-09-09 01:46:40.000000001Z" in requests.get(f"{url}/cone?RA=0&DEC=0&SR=3").text


def test_table_without_a_lossless_common_type_is_refused(table_campaign):
    class MixedTypes(TableCampaign):
        def make_forced_table(self, patch, catalog):
            return pa.table({"catalog_row": [0], "visit": [2**60 + 1 if patch % 2 else 0.5]})[: len(catalog)]

    with pytest.raises(ReleaseRefusedError, match=r"table 'forced' has no common schema.*visit: int64"):
        asyncio.run(publish_release(MixedTypes(table_campaign.plan)))


def test_empty_table_opens_with_its_margin(lsdb, table_campaign, tmp_path):
    class EmptyTable(TableCampaign):
        def make_forced_table(self, patch, catalog):
            return catalog[:0]

    directory = (campaign := EmptyTable(table_campaign.plan)).publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    with serve_release(campaign) as url:
        for location in (directory, url):
            forced = lsdb.open_catalog(f"{location}/tables/forced", margin_cache=f"{location}/margins/forced")
            assert forced.compute().empty
