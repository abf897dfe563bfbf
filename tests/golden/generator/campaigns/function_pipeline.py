import time
from pathlib import Path

import numpy as np
import pyarrow as pa

import skyledger


def calibrate(job):
    time.sleep(0.05)
    if job.detector == 7:
        raise skyledger.ExcludeJob("dead amplifier")
    if job.detector == 11 and job.exposure_id > 2:
        raise ValueError("truncated raw file")
    flat = float(Path(job.external_inputs["flat"]).read_text())
    return {"image": np.full(4, flat / job.row["seeing"] ** 2, np.float32).tobytes(), "psf": b"psf"}


def stack(job):
    weight = sum(float(np.frombuffer(image.read("image"), np.float32).mean()) for image in job.inputs)
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "weight": [float(weight)]})}
