"""Exactly reproducible vector arithmetic on the unit sphere (R1).

IEEE 754 fixes the results of elementwise +, -, *, / and sqrt. It does not fix those of libm, and matrix
products and sums vary in their order and their use of fused multiply-add, so none of these appear here.
Axis 0 of a vector array is (x, y, z). A quantised angle is an int32 in units of 2**-32 turns.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyledger.plan.arrays import FloatArray, IntArray

ARCSECOND = math.pi / (180 * 3600)

_UNITS_PER_TURN = 1 << 32
# Taylor series, accurate to 1e-14 on [-pi, pi].
_SINE_COEFFICIENTS = tuple((-1) ** index / math.factorial(2 * index + 1) for index in range(13))
_COSINE_COEFFICIENTS = tuple((-1) ** index / math.factorial(2 * index) for index in range(14))


def quantize_angles(degrees: ArrayLike) -> NDArray[np.int32]:
    """Round to 0.3 milliarcseconds and wrap to [-180, 180) degrees."""
    units = np.rint(np.asarray(degrees, np.float64) / 360 * _UNITS_PER_TURN)
    return np.asarray(units, np.int64).astype(np.int32)


def convert_to_degrees(angles: IntArray) -> NDArray[np.float64]:
    return angles.astype(np.float64) * (360 / _UNITS_PER_TURN)


def evaluate_polynomial(coefficients: Sequence[float], values: FloatArray) -> FloatArray:
    """Horner's method. `coefficients` starts with the constant term."""
    result = values * coefficients[-1]
    for coefficient in coefficients[-2:0:-1]:
        result += coefficient
        result *= values
    result += coefficients[0]
    return result


def compute_sine_cosine(turns: FloatArray) -> tuple[FloatArray, FloatArray]:
    radians = (turns - np.rint(turns)) * math.tau
    squares = radians * radians
    sine = radians * evaluate_polynomial(_SINE_COEFFICIENTS, squares)
    return sine, evaluate_polynomial(_COSINE_COEFFICIENTS, squares)


def compute_unit_vectors(ra: IntArray, dec: IntArray) -> FloatArray:
    (sin_ra, sin_dec), (cos_ra, cos_dec) = compute_sine_cosine(np.array([ra, dec]) / _UNITS_PER_TURN)
    return np.array([cos_dec * cos_ra, cos_dec * sin_ra, sin_dec])


def compute_camera_axes(ra: IntArray, dec: IntArray, rotation: IntArray) -> FloatArray:
    """Return the sky vectors of the camera's x axis, y axis and boresight, with shape (3, 3, count).

    `rotation` is the position angle of the y axis, east of north. At 0 the x axis points east.
    """
    sines, cosines = compute_sine_cosine(np.array([ra, dec, rotation]) / _UNITS_PER_TURN)
    (sin_ra, sin_dec, sin_rotation), (cos_ra, cos_dec, cos_rotation) = sines, cosines
    east = np.array([-sin_ra, cos_ra, np.zeros_like(sin_ra)])
    north = np.array([-sin_dec * cos_ra, -sin_dec * sin_ra, cos_dec])
    boresight = np.array([cos_dec * cos_ra, cos_dec * sin_ra, sin_dec])
    x_axis = east * cos_rotation - north * sin_rotation
    y_axis = east * sin_rotation + north * cos_rotation
    return np.array([x_axis, y_axis, boresight])


def compute_dot_products(left: FloatArray, right: FloatArray) -> FloatArray:
    """Contract axis 0 of both arrays, in a fixed order, and broadcast the other axes."""
    result: FloatArray = left[0] * right[0]
    result += left[1] * right[1]
    result += left[2] * right[2]
    return result


def compute_lengths(vectors: FloatArray) -> FloatArray:
    return np.sqrt(compute_dot_products(vectors, vectors))


def normalize_vectors(vectors: FloatArray) -> FloatArray:
    return vectors / compute_lengths(vectors)


def compute_quad_centers(corners: FloatArray) -> FloatArray:
    """Return the centres of quadrilaterals whose `corners` have the shape (3, 4, count)."""
    return normalize_vectors(corners[:, 0] + corners[:, 1] + corners[:, 2] + corners[:, 3])


def compute_edges(corners: FloatArray) -> FloatArray:
    """Return the vector from each corner of a quadrilateral to the next. Axis 1 has the four corners."""
    return corners.take((1, 2, 3, 0), axis=1) - corners
