"""The example publishes through the loss of the fit's site, and its release matches the simulated truth."""

import json
import os
import re
import runpy
import shutil
import subprocess
import sys
from collections import Counter
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from tests.end_to_end.commands import read_report, run_command, runs_cluster

pytestmark = runs_cluster

EXAMPLE_DIRECTORY = Path(__file__).parent
photometry = runpy.run_path(str(EXAMPLE_DIRECTORY / "photometry.py"))
SITE_LOSS = """
[policy]
fence_after_s = 8
reassign = "all"

[testbed]
slots_per_worker = 1

[[faults]]
at_stage = "fit"
action = "destroy_site"
site = "owner"
"""
# No attempt of the fit ends before the latest status shows that its first site is lost.
BLOCKING_FIT = """
def fit_zero_points(job, fit=fit_zero_points):
    import pathlib, time
    while '"fenced":true' not in pathlib.Path({path!r}).read_text().splitlines()[-1]:
        time.sleep(0.5)
    return fit(job)
"""


@pytest.fixture(scope="module")
def directory(tmp_path_factory):
    directory = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path_factory.mktemp("data_release") / "example")
    status_path = str(directory / "out/status.jsonl")
    subprocess.run([sys.executable, "simulate.py"], cwd=directory, check=True)
    campaign = (directory / "campaign.toml").read_text()
    fit_key = 'function = "survey:fit_zero_points"\n'
    campaign = campaign.replace(fit_key, f'{fit_key}unchecked_inputs = ["{status_path}"]\n')
    (directory / "campaign.toml").write_text(campaign + SITE_LOSS)
    with (directory / "survey.py").open("a") as file:
        file.write(BLOCKING_FIT.format(path=status_path))
    run_command("run", directory / "campaign.toml", "--output", directory / "out")
    return directory


@pytest.fixture(scope="module")
def raw_images(directory):
    rows = Table.read(directory / "exposures.csv")
    return {(row["exposure_id"], row["detector"]): photometry["read_raw_image"](row["path"]) for row in rows}


def read_table(directory, name):
    path = directory / "out/release" / (name if name == "catalog" else f"tables/{name}")
    paths = (path / "dataset" if (path / "dataset").exists() else path).rglob("*.parquet")
    return pa.concat_tables(pq.ParquetFile(path).read() for path in paths)


def count_rows(table, *names):
    return Counter(zip(*(table[name].to_pylist() for name in names), strict=True))


def match_true_stars(directory, table):
    """Return the true star of each row."""
    stars = Table.read(directory / "truth/stars.csv")
    ra, dec = table["ra"].to_numpy()[:, None], table["dec"].to_numpy()[:, None]
    separations_arcsec = 3600 * np.hypot(ra - stars["ra"].data, dec - stars["dec"].data)
    assert separations_arcsec.min(axis=1).max() < 0.5
    return stars[separations_arcsec.argmin(axis=1)]


def test_release_verifies_with_a_fit_from_a_surviving_site(directory):
    (fault,) = read_report(directory / "out")["faults"]
    (fit,) = pq.read_table(directory / "out/release/provenance/fit").to_pylist()
    assert fault["site"] in ("lyra", "westhaven", "northmoor") and fault["site"] != fit["site"]
    assert fault["started_at"] < fit["finished_at"]
    run_command("verify", directory / "out/release")


def test_zero_points_match_the_truth(directory):
    fitted, truth = read_table(directory, "zero_point"), Table.read(directory / "truth/exposures.csv")
    assert fitted.sort_by("exposure_id")["exposure_id"].to_pylist() == truth["exposure_id"].tolist()
    np.testing.assert_allclose(fitted.sort_by("exposure_id")["zero_point"], truth["zero_point"], atol=0.005)


@pytest.mark.parametrize("band", ["g", "r"])
def test_coadded_and_forced_fluxes_match_the_truth(directory, band):
    objects, forced = read_table(directory, "catalog"), read_table(directory, "forced_source")
    objects = objects.filter(np.isfinite(objects[f"{band}_flux"].to_numpy()))
    forced = forced.filter(forced["band"].to_numpy() == band)
    for table, column in ((objects, f"{band}_flux"), (forced, "flux")):
        true_flux, flux = match_true_stars(directory, table)[f"{band}_flux"].data, table[column].to_numpy()
        assert len(table) > 100
        assert np.median(flux / true_flux) == pytest.approx(1, abs=0.005)
        assert np.std((flux - true_flux) / table[f"{column}_error"].to_numpy()) == pytest.approx(1, abs=0.25)


def test_catalog_has_each_star_of_the_images_once(directory):
    objects = read_table(directory, "catalog")
    object_counts = Counter(match_true_stars(directory, objects)["ra"])
    assert set(object_counts.values()) == {1} and len(set(objects["patch"].to_pylist())) > 3
    # The coadd loses one pixel at an image's edge, so a star there needs a second image.
    source_counts = Counter(match_true_stars(directory, read_table(directory, "source"))["ra"])
    assert {ra for ra, count in source_counts.items() if count > 1} <= object_counts.keys()


def test_source_tables_have_every_detection_once(directory, raw_images):
    located, unlocated = Counter(), Counter()
    for key, image in raw_images.items():
        for ra, dec in zip(*photometry["detect_stars"](image, 10), strict=True):
            if np.isnan(ra):
                unlocated[key] += 1
            else:
                located[*key, ra, dec] += 1
    assert located and unlocated
    assert count_rows(read_table(directory, "source"), "exposure_id", "detector", "ra", "dec") == located
    assert count_rows(read_table(directory, "source_unlocated"), "exposure_id", "detector") == unlocated


def test_visit_table_has_every_exposure_once(directory, raw_images):
    expected = {(exposure_id, 2): 1 for exposure_id, _ in raw_images}
    assert count_rows(read_table(directory, "visit"), "exposure_id", "detector_count") == expected


def test_forced_sources_are_each_object_on_each_image_that_covers_it(directory, raw_images):
    objects, expected = read_table(directory, "catalog"), Counter()
    for key, image in raw_images.items():
        flux, _ = photometry["measure_fluxes"](image, objects["ra"].to_numpy(), objects["dec"].to_numpy())
        expected.update((object_id, *key) for object_id in objects["object_id"].to_numpy()[np.isfinite(flux)])
    forced = read_table(directory, "forced_source")
    assert count_rows(forced, "object_id", "exposure_id", "detector") == expected


def test_trace_leads_from_a_forced_source_through_the_fit_to_raw_images(directory):
    row = read_table(directory, "forced_source").to_pylist()[0]
    options = ["--table", "forced_source", "--release", directory / "out/release", "--json"]
    trace = json.loads(run_command("trace", "--object", str(row["object_id"]), *options).stdout)
    jobs = {stage["name"]: stage["jobs"] for stage in trace["stages"]}

    def list_inputs(job, stage):
        return [jobs[stage][index] for index in job["inputs"][stage]]

    def find_image(images):
        key = row["exposure_id"], row["detector"]
        return next(image for image in images if (image["exposure_id"], image["detector"]) == key)

    (force,) = jobs["force"]
    (fit,) = list_inputs(find_image(list_inputs(force, "reprocess")), "fit")
    exposures = list_inputs(fit, "summarize")
    image = find_image(image for exposure in exposures for image in list_inputs(exposure, "calibrate"))
    raw_path = directory.resolve() / f"raw/{row['exposure_id']}-{row['detector']}.fits"
    assert image["result"]["external_inputs"]["raw"]["path"] == str(raw_path)
    assert image["is_exposure_verified"]


def test_tutorial_commands_read_the_release(directory):
    tutorial = (EXAMPLE_DIRECTORY.parents[1] / "docs/tutorial.md").read_text()
    section = tutorial[tutorial.index("## Run a data release") : tutorial.index("## Correct a campaign")]
    commands = "".join(re.findall(r"```sh\n(.*?)```", section, re.DOTALL))
    output = subprocess.check_output(
        ["sh", "-ec", commands.partition("skyledger run campaign.toml --output out\n")[2]],
        cwd=directory,
        env=os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        text=True,
    )
    assert "Verified dr2" in output and "zero_point" in output and ".fits" in output
