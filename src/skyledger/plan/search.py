"""Finds cells by position, for readers of results. It calls libm, so no job or input may depend on it."""

import math

import numpy as np
from numpy.typing import ArrayLike

from skyledger.config.campaign import MAX_PATCH_ORDER
from skyledger.plan.arrays import FloatArray, IntArray, sort_unique
from skyledger.plan.graph import BlockGraph
from skyledger.plan.healpix import (
    FACE_COUNT,
    MAX_CELL_RADIUS,
    compute_cell_side,
    compute_cells,
    compute_centers,
    decode_cells,
)
from skyledger.plan.images import convert_to_ra_dec
from skyledger.plan.shards import Shards

_MIN_CELL_WIDTH = 0.5  # A lower bound on the distance between opposite edges, in cell sides.
_ORDER_STEP = 3
_REFINEMENT_ORDERS = 6  # A point is within MAX_CELL_RADIUS of 3.4 cells, whose descendants rule most out.
_MAX_REFINED_CELLS = 16


def compute_separations(
    ra: ArrayLike, dec: ArrayLike, other_ra: ArrayLike, other_dec: ArrayLike
) -> FloatArray:
    """The haversine formula, which is accurate for small angles. All angles are in degrees."""
    latitude, other_latitude = np.radians(dec), np.radians(other_dec)
    east = np.sin(np.radians(np.subtract(ra, other_ra)) / 2)
    north = np.sin((latitude - other_latitude) / 2)
    haversine = north * north + np.cos(latitude) * np.cos(other_latitude) * east * east
    separations: FloatArray = np.degrees(2 * np.arcsin(np.sqrt(np.minimum(haversine, 1))))
    return separations


def find_cone_cells(ra: float, dec: float, radius: float, order: int) -> IntArray:
    """Return the ascending cells that overlap a cone given in degrees, and a few that nearly do."""
    cells, cell_order = _find_enclosing_cells(ra, dec, radius, order)
    if cell_order == order and len(cells) == 1:
        return cells
    while cell_order < order or (
        cell_order < order + _REFINEMENT_ORDERS and len(cells) <= _MAX_REFINED_CELLS
    ):
        step = (order - cell_order) % _ORDER_STEP or _ORDER_STEP
        cell_order += step
        cells = (cells[:, None] * 4**step + np.arange(4**step)).ravel()
        margin = MAX_CELL_RADIUS * math.degrees(compute_cell_side(cell_order))
        cells = cells[compute_separations(*compute_centers(cells, cell_order), ra, dec) <= radius + margin]
    return sort_unique(cells >> 2 * (cell_order - order))


def _find_enclosing_cells(ra: float, dec: float, radius: float, max_order: int) -> tuple[IntArray, int]:
    """Return the finest cell that is sure to contain the cone, or else all base cells, and the order."""
    fine_order = max_order + _REFINEMENT_ORDERS
    cell = compute_cells(ra, dec, fine_order)
    _, x, y = map(int, decode_cells(cell, fine_order))
    margin = math.ceil(math.radians(radius) / (_MIN_CELL_WIDTH * compute_cell_side(fine_order)))
    for order in range(max_order, -1, -1):
        shift = fine_order - order
        if all((value - margin) >> shift == (value + margin) >> shift for value in (x, y)):
            return np.array([cell >> 2 * shift]), order
    return np.arange(FACE_COUNT), 0


def find_shard_cells(graph: BlockGraph) -> Shards:
    """Recover `Plan.shards` without reading the plan. No two cells of any orders have the same centre."""
    ra, dec = convert_to_ra_dec(np.array(graph.shard_centers).T)
    cells = np.array([compute_cells(ra, dec, order) for order in range(MAX_PATCH_ORDER + 1)])
    errors = [compute_separations(*compute_centers(row, order), ra, dec) for order, row in enumerate(cells)]
    orders = np.argmin(errors, axis=0)
    return Shards(cells[orders, np.arange(len(orders))], orders)


def find_cone_shards(graph: BlockGraph, ra: float, dec: float, radius_deg: float) -> list[int]:
    """Return the shards whose bounding circle overlaps the cone."""
    separations = compute_separations(*convert_to_ra_dec(np.array(graph.shard_centers).T), ra, dec)
    radii = math.degrees(MAX_CELL_RADIUS * compute_cell_side(0)) / 2.0 ** find_shard_cells(graph).orders
    return list(np.flatnonzero(separations <= radius_deg + radii).tolist())
