"""Fluxes measured on the synthetic stack agree with the injected ones."""

import numpy as np
import pyarrow as pa
import pytest

from skyledger.pipeline.synthetic import compute_true_flux, sky, stack_patches
from skyledger.plan.healpix import compute_cells
from tests.pipeline.batches import (
    build_image_batch,
    build_patch_batch,
    build_random_images,
    scatter_positions,
)

FIELDS = [(0.0, 0.0), (0.0, 90.0), (0.0, -90.0), (90.0, 70.0), (200.0, -41.8)]


def sample_fields(position_count, half_width_deg):
    ra, dec = np.repeat(FIELDS, position_count // len(FIELDS), axis=0).T
    return scatter_positions(ra, dec, half_width_deg, np.random.default_rng(1))


def measure_stars(order, depth, *, is_dithered=True, star_count=300, **parameters):
    """Return flux, flux_error and true flux of stars that are each inside exactly `depth` images."""
    cells = np.unique(compute_cells(*sample_fields(star_count, 6), min(order, sky.STAR_ORDER)))
    stars = sky.generate_stars(cells << 2 * max(0, sky.STAR_ORDER - order))
    generator = np.random.default_rng(2)
    ra, dec = scatter_positions(
        stars.ra.repeat(depth), stars.dec.repeat(depth), 0.04 * is_dithered, generator
    )
    images = build_image_batch(
        ra, dec, generator.uniform(0, 360 * is_dithered, len(ra)), rows_per_patch=1, **parameters
    )
    batch = build_patch_batch(compute_cells(stars.ra, stars.dec, order), order, images)
    catalog = pa.concat_tables(stack_patches(batch).outputs["catalog"])
    assert all(catalog["injected"].to_pylist())
    return (
        catalog["flux"].to_numpy(),
        catalog["flux_error"].to_numpy(),
        compute_true_flux(catalog["ra"], catalog["dec"]),
    )


@pytest.mark.parametrize("order", [7, 8, 9, 10])
@pytest.mark.parametrize("is_dithered", [False, True])
def test_fluxes_are_unbiased_and_their_errors_match_the_scatter(order, is_dithered):
    flux, flux_error, true_flux = measure_stars(order, 30, is_dithered=is_dithered, star_count=600)
    assert np.mean(flux / true_flux) == pytest.approx(1, abs=0.005)
    assert np.std((flux - true_flux) / flux_error) == pytest.approx(1, abs=0.15)


def test_scatter_falls_as_the_square_root_of_depth():
    scatter = {}
    for depth in (4, 256):
        flux, _, true_flux = measure_stars(9, depth)
        scatter[depth] = np.sqrt(np.mean(np.square(flux - true_flux)))
    assert scatter[4] / scatter[256] == pytest.approx(8, rel=0.2)


def test_search_finds_every_star_that_can_light_a_detector():
    centers = sky.compute_vectors(*sample_fields(1000, 0.3))
    stars = sky.generate_stars(np.unique(compute_cells(*sample_fields(50_000, 0.8), sky.STAR_ORDER)))
    distances = np.linalg.norm(
        centers[:, :, None] - sky.compute_vectors(stars.ra, stars.dec)[:, None], axis=0
    )
    is_near = distances < sky.DETECTOR_SIDE / np.sqrt(2) + sky.PSF_RADIUS
    _, found_fluxes = sky.find_nearby_stars(centers)
    for found, is_expected in zip(found_fluxes, is_near, strict=True):
        assert np.isin(found, stars.flux[is_expected].astype(np.float32)).sum() == is_expected.sum() > 0


@pytest.mark.parametrize(
    ("order", "row_count", "pixel_count"), [(0, 3, 8), (7, 2500, 8), (9, 100, 33), (13, 1, 1)]
)
def test_catalog_has_exactly_the_requested_rows_inside_the_patch(order, row_count, pixel_count):
    images = build_random_images(60, rows_per_patch=row_count, image_pixels=pixel_count)
    patches = compute_cells([10, 0, 0], [-30, 90, 0], order)
    catalogs = stack_patches(build_patch_batch(patches, order, images)).outputs["catalog"]
    for patch, catalog in zip(patches, catalogs, strict=True):
        assert compute_cells(catalog["ra"], catalog["dec"], order).tolist() == [patch] * row_count
        assert catalog.schema.types == [pa.float64(), pa.float64(), pa.float32(), pa.float32(), pa.bool_()]
        assert np.isfinite(catalog["flux"]).all() and (catalog["flux_error"].to_numpy() > 0).all()
    assert not any(catalogs[1]["injected"].to_pylist()), "no image covers this patch"


def test_true_flux_is_zero_away_from_a_star():
    stars = sky.generate_stars(np.arange(100))
    assert np.array_equal(compute_true_flux(stars.ra, stars.dec), stars.flux)
    assert not compute_true_flux(stars.ra, stars.dec + 0.001).any()
