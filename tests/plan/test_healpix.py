import cdshealpix
import numpy as np
import pytest

from skyledger.plan.healpix import compute_cells, compute_centers, compute_positions
from tests.plan.oracle import compute_reference_cells
from tests.plan.plans import CAP_BOUNDARY_DEC

ORDERS = [0, 1, 2, 9, 16, 17, 29]


@pytest.mark.parametrize("order", ORDERS)
def test_cells_match_cdshealpix(order):
    random = np.random.default_rng(order)
    ra, dec = random.uniform(-np.pi, 3 * np.pi, 20_000), np.arcsin(random.uniform(-1, 1, 20_000))
    cells = compute_cells(np.degrees(ra), np.degrees(dec), order)
    np.testing.assert_array_equal(cells, compute_reference_cells(ra, dec, order))


@pytest.mark.parametrize("order", ORDERS)
def test_centers_match_cdshealpix(order):
    cells = np.random.default_rng(order).integers(0, 12 * 4**order, 5000)
    ra, dec = cdshealpix.healpix_to_lonlat(cells, order, num_threads=1)
    np.testing.assert_allclose(compute_centers(cells, order), [ra.deg, dec.deg], rtol=0, atol=1e-10)


@pytest.mark.parametrize("order", ORDERS)
def test_positions_lie_in_their_cells(order):
    random = np.random.default_rng(order)
    face_corners = (np.arange(12)[:, None] * 4**order + np.arange(4) * ((4**order - 1) // 3)).ravel()
    cells = np.concatenate([np.repeat(face_corners, 50), random.integers(0, 12 * 4**order, 5000)])
    ra, dec = compute_positions(cells, order, *random.uniform(0.001, 0.999, (2, len(cells))))
    assert ((ra >= 0) & (ra < 360)).all()
    np.testing.assert_array_equal(compute_cells(ra, dec, order), cells)


@pytest.mark.parametrize("dec", [-90, -CAP_BOUNDARY_DEC, 0, CAP_BOUNDARY_DEC, 60, 90])
def test_position_on_a_face_border_maps_to_an_adjacent_cell(dec):
    for ra in (-1e-300, 0, 45, 90, 315, np.nextafter(360, 0), 360):
        center_ra, center_dec = compute_centers(compute_cells(ra, dec, 29), 29)
        ra_offset = (center_ra - ra + 180) % 360 - 180
        assert np.hypot(ra_offset * np.cos(np.radians(dec)), center_dec - dec) < 2e-7, ra
