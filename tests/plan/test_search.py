import math

import numpy as np
import pytest

from skyledger.plan.builder import _compute_shard_centers
from skyledger.plan.graph import BlockGraph
from skyledger.plan.healpix import compute_cell_side, compute_cells, compute_positions
from skyledger.plan.search import compute_separations, find_cone_cells, find_shard_cells
from skyledger.plan.shards import Shards


@pytest.mark.parametrize("order", [0, 2, 4, 9, 13])
def test_cone_that_reaches_only_the_corner_of_a_cell_selects_it(order):
    generator = np.random.default_rng(order)
    side = math.degrees(compute_cell_side(order))
    special_cells = compute_cells([0, 0, 0, 90, 359.999, 0.001], [90, -90, 0, 41.81, -41.82, 80], order)
    for cell in [*special_cells.repeat(4), *generator.integers(12 * 4**order, size=30)]:
        corner = compute_positions(cell, order, *generator.choice([1e-6, 1 - 1e-6], 2))
        ra, dec = corner + generator.normal(size=2) * side * 10 ** generator.uniform(-3, 0.5)
        ra, dec = ra % 360, dec.clip(-90, 90)
        assert cell in find_cone_cells(ra, dec, compute_separations(ra, dec, *corner), order)


def test_small_cone_inside_a_cell_selects_no_neighbour():
    ra, dec = compute_positions(1_234_567, 9, 0.1, 0.1)
    assert find_cone_cells(ra, dec, 5 / 3600, 9).tolist() == [1_234_567]


def test_shard_cells_are_recovered_from_the_graph():
    orders = np.arange(14).repeat(20)
    shards = Shards(np.random.default_rng(0).integers(12 * 4**orders), orders)
    found = find_shard_cells(BlockGraph(_compute_shard_centers(shards), [], []))
    assert (found.cells.tolist(), found.orders.tolist()) == (shards.cells.tolist(), orders.tolist())
