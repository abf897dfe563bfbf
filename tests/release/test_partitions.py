"""Partitions and margins against cdshealpix and brute force, on every face border and at the poles."""

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import offset_by

from skyledger.plan.healpix import NO_CELL, compute_cells, compute_positions
from skyledger.release.collection.partitions import (
    choose_margin_cells,
    choose_partitions,
    find_near_borders,
    find_neighbors,
)


@pytest.mark.parametrize("order", [0, 1, 3])
def test_neighbors_equal_those_of_cdshealpix(order):
    cells = np.arange(12 * 4**order)
    expected = pytest.importorskip("cdshealpix.nested").neighbours(cells, order)
    assert (np.sort(np.column_stack([find_neighbors(cells, order), cells])) == np.sort(expected)).all()


@pytest.mark.parametrize(
    ("order", "margin_arcsec"), [(0, 102_400), (2, 25_600), (2, 2000), (6, 1600), (6, 100)]
)
def test_position_within_the_margin_of_a_patch_is_near_its_border(order, margin_arcsec):
    generator, count = np.random.default_rng(order), 200_000
    offsets = generator.beta(0.3, 0.3, (2, count)).clip(1e-9, 1 - 1e-9)  # Mostly near the faces' edges.
    ra, dec = compute_positions(generator.integers(0, 12, count), 0, *offsets)
    angles = generator.uniform(0, 360, count)
    moved = offset_by(*[ra, dec, angles] * units.deg, margin_arcsec * units.arcsec)
    cells, targets = compute_cells(ra, dec, 29), compute_cells(moved[0].deg, moved[1].deg, order)
    patches = cells >> 2 * (29 - order)
    reached = np.where(
        find_near_borders(cells, order, margin_arcsec), find_neighbors(patches, order), NO_CELL
    )
    assert ((targets == patches) | (reached == targets[:, None]).any(axis=1)).all()


@pytest.mark.parametrize(("leaf_count", "max_size"), [(1, 5), (30, 0), (30, 5), (400, 20), (400, 1000)])
def test_partitions_and_margin_cells_cover_every_leaf_and_neighbor(leaf_count, max_size):
    patches = np.sort(np.random.default_rng(0).choice(768, leaf_count, replace=False))
    partitions = choose_partitions(patches, np.ones(leaf_count, int), 3, max_size)
    margins = choose_margin_cells(partitions, patches)
    leaf_counts = patches.searchsorted(partitions.stops) - patches.searchsorted(partitions.starts)
    assert leaf_counts.sum() == leaf_count and leaf_counts.max() <= max(max_size, 1)
    assert len(partitions) == 12 or max_size < 1000
    spans = [set(zip(cells.starts, cells.stops, strict=True)) for cells in (partitions, margins)]
    assert (np.diff(np.ravel(sorted(spans[0] | spans[1]))) >= 0).all()  # No two cells overlap.
    pairs = {
        (patch, neighbor)
        for patch, neighbors in zip(patches, find_neighbors(patches, 3), strict=True)
        for neighbor in neighbors[neighbors != NO_CELL]
    }
    for start, stop in spans[0]:
        pairs -= {pair for pair in pairs if start <= min(pair) and max(pair) < stop}
    for index, (start, stop) in enumerate(sorted(spans[1])):
        covered = {pair for pair in pairs if start <= pair[1] < stop}
        assert (
            set(margins.list_adjacent_patches(index)) & set(patches) == {pair[0] for pair in covered} != set()
        )
        pairs -= covered
    assert not pairs
