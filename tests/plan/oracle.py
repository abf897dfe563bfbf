"""Brute-force geometry from libm and cdshealpix. It shares no code with the planner."""

from collections import defaultdict

import astropy.units
import cdshealpix
import numpy as np
from astropy.coordinates import Latitude, Longitude


def compute_reference_cells(ra, dec, order):
    """`ra` and `dec` are in radians."""
    position = Longitude(ra, astropy.units.rad), Latitude(dec, astropy.units.rad)
    return cdshealpix.lonlat_to_healpix(*position, order, num_threads=1).astype(np.int64)


def deproject_offsets(ra, dec, rotation, x, y):
    """The inverse gnomonic projection of camera offsets, in radians."""
    east = x * np.cos(rotation) + y * np.sin(rotation)
    north = y * np.cos(rotation) - x * np.sin(rotation)
    radial = np.cos(dec) - north * np.sin(dec)
    return ra + np.arctan2(east, radial), np.arctan2(
        np.sin(dec) + north * np.cos(dec), np.hypot(east, radial)
    )


def project_positions(ra, dec, rotation, point_ra, point_dec):
    depth = np.sin(dec) * np.sin(point_dec) + np.cos(dec) * np.cos(point_dec) * np.cos(point_ra - ra)
    east = np.cos(point_dec) * np.sin(point_ra - ra) / depth
    north = (
        np.cos(dec) * np.sin(point_dec) - np.sin(dec) * np.cos(point_dec) * np.cos(point_ra - ra)
    ) / depth
    return east * np.cos(rotation) - north * np.sin(rotation), east * np.sin(rotation) + north * np.cos(
        rotation
    )


def get_pointing(plan, exposure_index):
    exposures = plan.exposures
    return [
        column[exposure_index] * (np.pi / 2**31)
        for column in (exposures.ra, exposures.dec, exposures.rotation)
    ]


def collect_patches_by_image(expander):
    patches_by_image = defaultdict(set)
    for shard in range(expander.plan.graph.shard_count):
        inputs = expander.expand_shard(shard)
        patches = np.repeat(inputs.patches, np.diff(inputs.offsets))
        rows = np.array([inputs.exposure_index[inputs.images], inputs.detector[inputs.images], patches])
        for exposure_index, detector, patch in rows.T.tolist():
            patches_by_image[exposure_index, detector].add(patch)
    return patches_by_image


def sample_overlapping_patches(plan, exposure_index, detector, edge_sample_count=500):
    """Returns the patches of points on the edges and in the interior of a rectangular detector."""
    (left, bottom), _, (right, top), _ = plan.camera.corners[detector].astype(np.float64)
    steps = np.linspace(0, 1, edge_sample_count)
    grid_size = int(3 * max(right - left, top - bottom) * 2**plan.patch_order) + 2
    grid_x, grid_y = np.indices((grid_size, grid_size)).reshape(2, -1) / grid_size
    x = left + (right - left) * np.concatenate([steps, steps, steps * 0, steps * 0 + 1, grid_x])
    y = bottom + (top - bottom) * np.concatenate([steps * 0, steps * 0 + 1, steps, steps, grid_y])
    ra, dec = deproject_offsets(*get_pointing(plan, exposure_index), x, y)
    return set(compute_reference_cells(ra, dec, plan.patch_order).tolist())


def measure_distance_arcsec(plan, exposure_index, detector, patch):
    """Returns the distance between a rectangular detector and a patch's boundary."""
    sample_count = max(2 ** (15 - plan.patch_order), 8)
    ra, dec = cdshealpix.vertices(np.array([patch]), plan.patch_order, step=sample_count, num_threads=1)
    x, y = project_positions(*get_pointing(plan, exposure_index), ra.rad, dec.rad)
    (left, bottom), _, (right, top), _ = plan.camera.corners[detector]
    return np.degrees(np.hypot(x - np.clip(x, left, right), y - np.clip(y, bottom, top)).min()) * 3600


def measure_separation_arcsec(plan, exposure_index, detector, patch):
    """Returns the angle between any convex detector and a patch's boundary, or 0 if that enters it."""
    sample_count = max(2 ** (15 - plan.patch_order), 8)
    ra, dec = cdshealpix.vertices(np.array([patch]), plan.patch_order, step=sample_count, num_threads=1)
    x, y = project_positions(*get_pointing(plan, exposure_index), ra.rad.ravel(), dec.rad.ravel())
    points = np.stack([x, y, np.ones_like(x)], axis=1)
    starts = np.column_stack([plan.camera.corners[detector].astype(float), np.ones(4)])
    points, starts = (item / np.linalg.norm(item, axis=1, keepdims=True) for item in (points, starts))
    ends = np.roll(starts, -1, axis=0)
    poles = np.cross(starts, ends)
    poles /= np.linalg.norm(poles, axis=1, keepdims=True)
    if (points @ poles.T >= 0).all(axis=1).any():
        return 0.0
    is_beside = (points @ np.cross(poles, starts).T >= 0) & (points @ np.cross(ends, poles).T >= 0)
    corner_angles = 2 * np.arcsin(np.linalg.norm(points[:, None] - starts, axis=2) / 2)
    return np.degrees(np.where(is_beside, np.arcsin(np.abs(points @ poles.T)), corner_angles).min()) * 3600
