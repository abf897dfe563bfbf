"""A catalog of 1,000 columns of mixed types, with a dependent table."""

import numpy as np
import pyarrow as pa


def calibrate_image(job):
    return {"image": b"x"}


def stack_patch(job):
    generator = np.random.default_rng(job.patch)
    row_count = int(generator.integers(3000, 12_000))
    columns = {name: getattr(job, name) + generator.uniform(-0.06, 0.06, row_count) for name in ("ra", "dec")}
    for index in range(1000):
        if index % 10 == 0:
            values = generator.random(row_count) < 0.1
        elif index % 10 == 1:
            values = generator.integers(0, 50, row_count, np.int32)
        else:
            values = generator.random(row_count, np.float32) * (index % 10 < 5)
        columns[f"c{index}"] = values
    forced = {"catalog_row": generator.integers(0, row_count, 300), "flux": generator.random(300)}
    return {"catalog": pa.table(columns), "forced": pa.table(forced)}
