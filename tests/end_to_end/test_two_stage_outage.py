"""One run of a two-stage campaign, in which Northmoor is cut off, examined through its output directory."""

import itertools
import re
import shutil
import subprocess
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.pipeline.synthetic import compute_true_flux
from tests.end_to_end.commands import read_report, read_statuses, run_command, runs_cluster

pytestmark = runs_cluster

SITES = ("lyra", "westhaven", "northmoor")
LEAF_PATTERN = "catalog/dataset/**/Npix=*.parquet"
IMAGE_MANIFEST_PATTERN = "provenance/images/**/*.parquet"
PATCH_MANIFEST_PATTERN = "provenance/patches/**/*.parquet"


@pytest.fixture(scope="module")
def output_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("outage")
    result = run_command(
        "run", Path(__file__).with_name("two_stage_outage.toml"), "--dashboard", "--output", directory
    )
    assert re.fullmatch(r"makespan_s=\d+\.\d+ accepted_jobs_per_s=\d+", result.stdout.splitlines()[-1])
    return directory


@pytest.fixture(scope="module")
def catalog(output_directory):
    return read_tables(output_directory, LEAF_PATTERN)


def read_tables(output_directory: Path, pattern: str) -> pa.Table:
    return pa.concat_tables(
        pq.ParquetFile(path).read() for path in (output_directory / "release").glob(pattern)
    )


def read_outage_statuses(output_directory: Path, observer: str) -> list[dict]:
    (fault,) = read_report(output_directory)["faults"]
    statuses = read_statuses(output_directory, observer)
    return [status for status in statuses if fault["started_at"] < status["time"] < fault["ended_at"]]


def test_report_matches_the_release(output_directory, catalog):
    report = read_report(output_directory)
    images = read_tables(output_directory, IMAGE_MANIFEST_PATTERN)
    patches = read_tables(output_directory, PATCH_MANIFEST_PATTERN)
    assert report["published"] and report["verified"] and report["refusal_reasons"] == []
    assert (
        report["image_job_count"]
        == len(images)
        == len(images.group_by(["exposure_id", "detector"]).aggregate([]))
    )
    assert report["accepted_job_count"] == len(images) + len(patches)
    assert report["output_row_count"] == 5 * len(images) + 2 * len(patches)
    assert report["catalog_row_count"] == len(catalog) == len(catalog["object_id"].unique())
    assert sorted(report["link_bytes"]) == sorted(map(">".join, itertools.permutations(SITES, 2)))
    assert sum(report["link_bytes"].values()) > report["transfer_bytes"]["published"] > 0
    assert 0 < report["efficiency"] < 1
    assert report["slot_seconds"]["useful"] > 0.95 * report["ideal_s"] * report["slot_count"]
    assert report["slot_seconds"]["idle"] > 0
    assert not (output_directory / "cluster").exists()


def test_isolated_site_keeps_working_under_a_frozen_global_view(output_directory):
    statuses = [status for status in read_outage_statuses(output_directory, "northmoor") if status["stale"]]
    assert statuses[-1]["local_done_job_count"] > statuses[0]["local_done_job_count"]
    assert len({(status["accepted_job_count"], status["done_job_count"]) for status in statuses}) == 1


def test_other_sites_show_the_isolated_site_as_stale_and_fence_it(output_directory):
    statuses = [status for status in read_outage_statuses(output_directory, "lyra") if not status["stale"]]
    northmoor = statuses[-1]["sites"]["northmoor"]
    assert northmoor["stale"] and northmoor["fenced"]


def test_late_results_are_refused(output_directory):
    report = read_report(output_directory)
    assert 0 < report["refused_job_count"] <= report["reassigned_job_count"]
    images = read_tables(output_directory, IMAGE_MANIFEST_PATTERN).select(["site", "finished_at"]).to_pylist()
    (fault,) = report["faults"]
    finish_times = [image["finished_at"] for image in images if image["site"] == "northmoor"]
    assert not [time for time in finish_times if fault["started_at"] < time < fault["ended_at"]]


@pytest.mark.parametrize("observer", SITES)
def test_accepted_count_never_falls_or_exceeds_the_total(output_directory, observer):
    statuses = read_statuses(output_directory, observer)
    accepted_counts = [status["accepted_job_count"] for status in statuses]
    assert accepted_counts == sorted(accepted_counts)
    assert accepted_counts[-1] == statuses[-1]["total_job_count"]
    for status in statuses:
        assert status["accepted_job_count"] <= status["done_job_count"] <= status["total_job_count"]


@pytest.mark.skipif(not shutil.which("sha256sum"), reason="sha256sum is not installed")
def test_checksum_file_covers_every_other_file(output_directory):
    release = output_directory / "release"
    output = subprocess.check_output(["sha256sum", "-c", "SHA256SUMS"], cwd=release)
    assert output.count(b": OK\n") == sum(path.is_file() for path in release.rglob("*")) - 1


def flip_byte(path: Path) -> None:
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def delete_row(path: Path) -> None:
    pq.write_table(pq.ParquetFile(path).read().slice(1), path)


def test_verify_accepts_the_export(output_directory):
    run_command("verify", output_directory / "release", expected_exit_code=0)


@pytest.mark.parametrize(
    ("pattern", "modify_file"),
    [(LEAF_PATTERN, flip_byte), (IMAGE_MANIFEST_PATTERN, delete_row), (LEAF_PATTERN, Path.unlink)],
    ids=["byte", "row", "file"],
)
def test_verify_names_a_modified_file(output_directory, tmp_path, pattern, modify_file):
    release = shutil.copytree(output_directory / "release", tmp_path / "release")
    path = min(release.glob(pattern))
    modify_file(path)
    result = run_command("verify", release, expected_exit_code=1)
    assert path.name in result.stdout + result.stderr


@pytest.mark.parametrize(("ra", "dec", "radius_deg"), [(0.0, -26.0, 0.7), (3.3, -24.1, 0.2)])
def test_lsdb_cone_search_matches_brute_force(output_directory, catalog, ra, dec, radius_deg):
    # Imported here because every pytest-xdist worker collects this module, and these imports take seconds.
    import lsdb
    from astropy.coordinates import angular_separation

    cone = lsdb.open_catalog(output_directory / "release/catalog").cone_search(ra, dec, radius_deg * 3600)
    positions = np.radians([catalog["ra"].to_numpy(), catalog["dec"].to_numpy()])
    is_inside = angular_separation(*positions, *np.radians([ra, dec])) < np.radians(radius_deg)
    expected_ids = catalog["object_id"].to_numpy()[is_inside]
    assert len(expected_ids) > 10
    assert sorted(cone.compute()["object_id"]) == sorted(expected_ids)


def test_fluxes_match_the_injected_ones_and_scatter_falls_with_depth(output_directory, catalog):
    depths = read_tables(output_directory, PATCH_MANIFEST_PATTERN).select(["patch", "input_count"])
    stars = catalog.filter(catalog["injected"]).join(depths, "patch")
    ra, dec, flux, flux_error, input_count = (
        stars[name].to_numpy() for name in ("ra", "dec", "flux", "flux_error", "input_count")
    )
    true_flux = compute_true_flux(ra, dec)
    residuals = flux - true_flux
    assert np.median(flux / true_flux) == pytest.approx(1, abs=0.01)
    assert np.std(residuals / flux_error) == pytest.approx(1, abs=0.15)

    # The shallowest patches are only partly covered, so their input count does not measure depth.
    low, middle, high = np.quantile(input_count, [0.2, 0.4, 0.9])
    is_shallow, is_deep = (low <= input_count) & (input_count <= middle), input_count >= high
    expected_ratio = np.sqrt(np.mean(1 / input_count[is_deep]) / np.mean(1 / input_count[is_shallow]))
    assert expected_ratio < 0.6
    assert np.std(residuals[is_deep]) / np.std(residuals[is_shallow]) == pytest.approx(
        expected_ratio, rel=0.25
    )
