"""Column encodings of the plan format, chosen for the speed of decoding, which every process repeats."""

import zlib

import numpy as np
from numpy.typing import NDArray

from skyledger.plan.arrays import IntArray
from skyledger.specs.stored import StoredArray

_LEVEL = 4


class CompressedIntegers(StoredArray):
    """Each value after `first` is its predecessor plus `min_step` plus a residual, modulo 2**64."""

    count: int
    first: int
    min_step: int
    residual_bytes: int  # The size of each residual; 0 if all are zero.
    residuals: memoryview  # Deflated little-endian unsigned integers.


class CompressedTexts(StoredArray):
    width: int
    code_point_bytes: int
    code_points: memoryview  # Deflated, little-endian and padded with zeros to `width` per text.


def compress_integers(values: IntArray) -> CompressedIntegers:
    steps = np.diff(values.astype(np.int64, copy=False))
    min_step = int(steps.min()) if len(steps) else 0
    residuals = (steps - min_step).view(np.uint64)
    size, data = _deflate_unsigned(residuals) if residuals.any() else (0, memoryview(b""))
    return CompressedIntegers(len(values), int(values[0]), min_step, size, data)


def decompress_integers(column: CompressedIntegers) -> NDArray[np.int64]:
    values = np.zeros(column.count, np.int64)
    if column.residual_bytes:
        values[1:] = _inflate_unsigned(column.residual_bytes, column.residuals)
    values += column.min_step
    values[0] = column.first
    return np.cumsum(values, out=values)


def compress_texts(texts: NDArray[np.str_]) -> CompressedTexts:
    code_points = np.ascontiguousarray(texts).view(np.uint32)
    return CompressedTexts(len(code_points) // len(texts), *_deflate_unsigned(code_points))


def decompress_texts(column: CompressedTexts) -> NDArray[np.str_]:
    code_points = _inflate_unsigned(column.code_point_bytes, column.code_points)
    return code_points.astype(np.uint32).view(f"U{column.width}")


def compress_codes(codes: NDArray[np.uint16]) -> bytes:
    return zlib.compress(codes.astype("<u2").data, _LEVEL)


def decompress_codes(data: bytes) -> NDArray[np.uint16]:
    return np.frombuffer(zlib.decompress(data), "<u2")


def _deflate_unsigned(values: IntArray) -> tuple[int, memoryview]:
    """Return the smallest item size that holds `values`, and the values deflated at that size."""
    size = np.min_scalar_type(int(values.max())).itemsize
    return size, memoryview(zlib.compress(values.astype(f"<u{size}").data, _LEVEL))


def _inflate_unsigned(size: int, data: memoryview) -> IntArray:
    return np.frombuffer(zlib.decompress(data), f"<u{size}")
