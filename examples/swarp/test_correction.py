"""Fit zero points to a candidate, veto one exposure, add a late one, and publish."""

import contextlib
import json
import shutil
import subprocess
import sys
from pathlib import Path

import pyarrow.parquet as pq
import pytest
import tomlkit
from astropy.io import fits

from examples.swarp import test_catalog
from examples.swarp.test_catalog import EXAMPLE_DIRECTORY, IMAGE_PATHS
from skyledger.testbed.ports import reserve_address
from tests.end_to_end.commands import run_command

pytestmark = [*test_catalog.pytestmark, pytest.mark.timeout(1200)]
ZERO_POINT_ERROR = 0.3  # Added to one header. The true zero points are those of 2MASS.


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "example"))
    with contextlib.ExitStack() as stack:
        document = tomlkit.loads(Path("cluster.toml").read_text())
        for site in document["sites"].values():
            for key, node_count in (("registry", 3), ("stores", 2)):
                site[key] = [stack.enter_context(reserve_address()) for _ in range(node_count)]
        Path("cluster.toml").write_text(tomlkit.dumps(document))
        run_command("cluster", "init")
        stack.callback(run_command, "cluster", "down")
        run_command("cluster", "up")
        run_command("cluster", "check", "--wait-seconds", "120", "--samples", "0")
        yield


def run_script(*arguments, output_path):
    Path(output_path).write_bytes(subprocess.check_output([sys.executable, *arguments]))


def submit_campaign(header, *options):
    Path("next.toml").write_text(Path("campaign.toml").read_text().replace('name = "m17"', header))
    run_command("submit", "next.toml", *options)
    run_command("status", "--watch")


def read_table_checksums(directory):
    lines = Path(directory, "SHA256SUMS").read_text().splitlines()
    return sorted(line for line in lines if "/dataset/" in line)


@pytest.mark.usefixtures("cluster")
def test_successor_runs_only_the_late_image_and_equals_a_run_from_scratch():
    kept_path, vetoed_path, original_path, late_path = IMAGE_PATHS
    miscalibrated_path = Path(original_path.name).resolve()
    pixels, header = fits.getdata(original_path, header=True)
    header["MAGZP"] += ZERO_POINT_ERROR
    fits.writeto(miscalibrated_path, pixels, header)
    kept_id, vetoed_id, miscalibrated_id, late_id = (path.name.partition(".")[0] for path in IMAGE_PATHS)

    run_script("list_exposures.py", kept_path, vetoed_path, miscalibrated_path, output_path="exposures.csv")
    submit_campaign('name = "m17"')
    run_command("release", "export", "--candidate", "--output", "candidate")
    assert "CANDIDATE" in run_command("verify", "candidate").stdout
    run_script("fit_zero_points.py", "candidate", output_path="zero_points.json")
    expected = {kept_id: 0, vetoed_id: 0, miscalibrated_id: -ZERO_POINT_ERROR}
    assert json.loads(Path("zero_points.json").read_text()) == pytest.approx(expected, abs=0.03)

    run_script("list_exposures.py", kept_path, miscalibrated_path, late_path, output_path="exposures.csv")
    submit_campaign('name = "m17b"\nreuse_from = "m17"', "--supersede")
    run_command("release", "publish", "--wait")
    run_command("release", "export", "--output", "release")
    run_command("verify", "release")
    rows = pq.read_table("release/provenance/images").to_pylist()
    origins = {row["exposure_id"]: row["reused_from"] for row in rows}
    assert origins == {kept_id: "m17", miscalibrated_id: "m17", late_id: None}
    (image,) = json.loads(run_command("trace", "--file", miscalibrated_path, "--json").stdout)["images"]
    assert (image["exposure_id"], image["is_exposure_verified"]) == (miscalibrated_id, True)
    patch = max(
        pq.read_table("release/provenance/patches").to_pylist(), key=lambda row: row["catalog_row_count"]
    )
    outputs = json.loads(run_command("jobs", "run", "--patch", str(patch["patch"]), "--json").stdout)[
        "outputs"
    ]
    assert outputs["catalog"]["sha256"] == patch["catalog_sha256"].hex()
    run_script("fit_zero_points.py", "release", output_path="residuals.json")
    assert json.loads(Path("residuals.json").read_text()) == pytest.approx(
        dict.fromkeys(origins, 0), abs=0.03
    )

    submit_campaign('name = "scratch"')
    run_command("release", "export", "--candidate", "--output", "scratch")
    assert json.loads(Path("scratch/release.json").read_text())["catalog_row_count"] > 3000
    assert read_table_checksums("release") == read_table_checksums("scratch") != []
