"""The accounting's searches agree with their definitions, also on the borders of HEALPix faces."""

import asyncio

import numpy as np
import pytest

from skyledger.formats.position_samples import MATCH_ORDER, MATCH_RADIUS_ARCSEC, get_parent_cells
from skyledger.plan.healpix import compute_cells, encode_cells
from skyledger.release.accounting.chance_pairs import summarize_pairs
from skyledger.release.accounting.matching import BorderPairs, find_nearest, measure_separations
from skyledger.release.accounting.neighborhoods import list_neighborhoods, locate_cells
from skyledger.release.collection.partitions import find_neighbors


@pytest.mark.parametrize("order", [1, MATCH_ORDER - 1, MATCH_ORDER])
def test_neighborhood_has_the_parent_and_its_neighbors(order):
    side = 1 << order
    coordinates = np.array([0, 1, side // 2 - 1, side // 2, side - 2, side - 1])
    parents = encode_cells(*np.meshgrid(range(12), coordinates, coordinates), order).ravel()
    cells = parents << 2 * (29 - order) | 5
    expected = np.column_stack([parents, find_neighbors(parents, order)])
    assert np.array_equal(list_neighborhoods(cells, order).T, expected)


@pytest.mark.parametrize("parents", [[], [0], [0, 0, 3], [4, 6, 6, 6, 9], [4, 4, 10**9]])
def test_cells_are_located_in_dense_and_sparse_parents(parents):
    cells = range(-1, 13)
    starts, counts = locate_cells(np.array(cells), np.array(parents, np.int64))
    assert starts.tolist() == [sum(parent < cell for parent in parents) for cell in cells]
    assert counts.tolist() == list(map(parents.count, cells))


@pytest.mark.parametrize(("ra", "dec"), [(150, 2), (0, 0), (45, 0), (90, 41.8103)])
def test_nearest_candidate_is_that_of_an_exhaustive_search(ra, dec):
    offsets = np.random.default_rng(0).uniform(-8, 8, (2, 2, 200)) / 3600
    cells, candidates = np.sort(compute_cells((ra + offsets[0]) % 360, dec + offsets[1], 29))
    distances = measure_separations(cells.repeat(200), np.tile(candidates, 200)).reshape(200, 200)
    distances[(distances > MATCH_RADIUS_ARCSEC) | (np.arange(200) % 3 == 0)] = np.inf
    nearest, nearest_distances = find_nearest(cells, candidates, lambda _, other: other % 3 > 0)
    assert 50 < np.count_nonzero(nearest >= 0) < 200
    assert np.array_equal(nearest, np.where(np.isinf(distances).all(axis=1), -1, distances.argmin(axis=1)))
    assert np.allclose(nearest_distances, distances.min(axis=1))


def test_border_pair_is_omitted_only_if_a_leaf_has_one_about_as_close():
    async def process_leaves(patches, process):
        for index in range(len(patches)):
            process(index, leaf)

    offsets = np.random.default_rng(0).uniform(0, 30, (2, 300)) / 3600
    leaf = np.unique(compute_cells(150 + offsets[0], 2 + offsets[1], 29))
    closest = measure_separations(*leaf[np.array(np.triu_indices(len(leaf), 1))]).min()
    patches = get_parent_cells(leaf[:1], 9) + np.arange(2)[:, None]
    for ratio, expected_count in ((0.49, 1), (0.51, 0), (5, 0)):
        pairs = BorderPairs(leaf[:1], patches, np.array([ratio * closest]))
        summary = asyncio.run(summarize_pairs(pairs, np.zeros(8), process_leaves))
        assert summary.counts[0] == expected_count
