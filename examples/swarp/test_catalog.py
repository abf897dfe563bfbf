"""The example at three sites gives the catalog that its tools give on one machine.

It costs three CPU-minutes, so .ci/run runs it and `make test` does not.
"""

import contextlib
import json
import runpy
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import SkyCoord
from astropy.table import Table

from tests.end_to_end.commands import run_command, runs_cluster

REPOSITORY = Path(__file__).parents[2]
EXAMPLE_DIRECTORY = Path(__file__).parent
IMAGE_PATHS = sorted((REPOSITORY.parent / "shared/data/images").glob("2mass_j/*.fits.gz"))

pytestmark = [
    runs_cluster,
    pytest.mark.skipif(not IMAGE_PATHS, reason="../shared/data/images is absent"),
    pytest.mark.skipif(
        not all(map(shutil.which, ["SWarp", "source-extractor"])),
        reason="the Debian packages swarp and source-extractor are not installed",
    ),
]


def measure_whole_mosaic(directory):
    """Stack all images into one mosaic, and measure it with one run of Source Extractor."""
    parameters = tomllib.loads((EXAMPLE_DIRECTORY / "campaign.toml").read_text())["pipeline"]["parameters"]
    for path in IMAGE_PATHS:
        (directory / path.name).mkdir(parents=True)
        with contextlib.chdir(directory / path.name):
            runpy.run_path(str(EXAMPLE_DIRECTORY / "calibrate.py"))["calibrate_image"](path, parameters)
    (directory / "images.txt").write_text("".join(f"{path.name}/warp.fits\n" for path in IMAGE_PATHS))
    with contextlib.chdir(directory):
        stack = runpy.run_path(str(EXAMPLE_DIRECTORY / "stack.py"))
        stack["write_coadd_header"](
            f"{IMAGE_PATHS[0].name}/warp.fits", [(parameters["ra"], parameters["dec"])], 1200
        )
        stack["measure_images"]("images.txt", parameters)
    return Table.read(directory / "catalog.ecsv")


def get_positions(catalog):
    return SkyCoord(np.asarray(catalog["ra"]), np.asarray(catalog["dec"]), unit="deg")


def test_catalog_matches_one_mosaic_with_no_object_twice(tmp_path):
    example = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "example")
    table = subprocess.check_output([sys.executable, example / "list_exposures.py", *IMAGE_PATHS])
    (example / "exposures.csv").write_bytes(table)
    run_command("run", example / "campaign.toml", "--output", tmp_path / "output")

    release = tmp_path / "output/release"
    assert len(set(pq.read_table(release / "provenance/patches")["site"].to_pylist())) == 3
    account = json.loads((release / "release.json").read_text())["row_accounts"]["catalog"]
    assert account["matched_count"] == account["dropped_count"] > 100
    catalog, expected = pq.read_table(release / "catalog/dataset"), measure_whole_mosaic(tmp_path / "mosaic")
    matches, separations, _ = get_positions(catalog).match_to_catalog_sky(get_positions(expected))
    assert len(expected) > 3000 and separations.arcsec.max() < 0.01
    assert sorted(matches) == list(range(len(expected)))
    np.testing.assert_array_equal(catalog["peak_flux"], expected["peak_flux"][matches])
    # On identical pixels, Source Extractor's aperture sums vary slightly with the origin of the image.
    np.testing.assert_allclose(catalog["mag"], expected["mag"][matches], atol=0.01)
