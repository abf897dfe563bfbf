"""Fits relative zero points to the stars that exposures share. Usage: fit_zero_points.py EXPORT_DIRECTORY

Prints, as JSON by exposure id, the correction to add to its magnitudes. The median correction is 0.
"""

import itertools
import json
import sys
from pathlib import Path

import numpy as np
import pyarrow.parquet as pq

MIN_STAR_COUNT = 10  # A pair of exposures that shares fewer is ignored.


def fit_corrections(rows):
    magnitudes = {}
    for row in rows:
        if row["flux"] > 0:
            magnitudes.setdefault(row["exposure_id"], {})[row["object_id"]] = -2.5 * np.log10(row["flux"])
    exposure_ids = np.array(sorted(magnitudes))
    coefficients, offsets = [], []
    for first_id, second_id in itertools.combinations(exposure_ids, 2):
        first, second = magnitudes[first_id], magnitudes[second_id]
        pairs = sorted(((first[key], second[key]) for key in first.keys() & second.keys()), key=sum)
        if len(pairs) >= MIN_STAR_COUNT:
            coefficients.append(1.0 * (exposure_ids == first_id) - (exposure_ids == second_id))
            offsets.append(np.median(np.diff(pairs[: len(pairs) // 2])))  # The brighter half.
    if not offsets or np.linalg.matrix_rank(coefficients) < len(exposure_ids) - 1:
        sys.exit(f"overlaps of {MIN_STAR_COUNT} stars do not connect all exposures")
    corrections = np.linalg.lstsq(coefficients, offsets)[0]
    return dict(
        zip(exposure_ids.tolist(), (corrections - np.median(corrections)).round(4).tolist(), strict=True)
    )


if __name__ == "__main__":
    table = pq.read_table(Path(sys.argv[1], "tables/forced_source/dataset"))
    print(json.dumps(fit_corrections(table.to_pylist()), indent=2))
