"""Builds batches for the synthetic pipeline without a plan or a worker."""

import msgspec
import numpy as np

from skyledger import ImageBatch, PatchBatch
from skyledger.config.pipeline import SyntheticPipeline
from skyledger.pipeline.columns import PackedColumn
from skyledger.pipeline.inputs import BatchInputs, InputTable, SourceInputs
from skyledger.pipeline.synthetic import calibrate_images
from skyledger.pipeline.synthetic.sky import compute_frames
from skyledger.plan.healpix import compute_centers
from skyledger.plan.images import convert_to_ra_dec


def scatter_positions(ra, dec, half_width_deg, generator):
    """Return a random position in a square around each of the given ones."""
    east, north, outward = compute_frames(ra, dec)
    dx, dy = np.radians(generator.uniform(-half_width_deg, half_width_deg, (2, len(ra))))
    return convert_to_ra_dec(outward + dx * east + dy * north)


def build_image_batch(ra, dec, rotation, **parameters):
    job_count = len(ra)
    exposure_id, detector = np.divmod(np.arange(job_count), 189)
    return ImageBatch(
        exposure_id=exposure_id,
        detector=detector.astype(np.int16),
        band=np.full(job_count, "r"),
        ra=ra,
        dec=dec,
        rotation=np.broadcast_to(rotation, job_count),
        mjd=np.zeros(job_count),
        site="lyra",
        attempt=1,
        parameters=msgspec.structs.asdict(SyntheticPipeline(**{"deterministic": True, **parameters})),
    )


def build_random_images(job_count, **parameters):
    generator = np.random.default_rng(0)
    ra, dec = scatter_positions(np.full(job_count, 10.0), np.full(job_count, -30.0), 0.5, generator)
    return build_image_batch(ra, dec, generator.uniform(0, 360, job_count), **parameters)


def build_patch_batch(patches, order, images):
    """Calibrate `images`, and give each patch an equal run of them as its inputs."""
    records = calibrate_images(images).outputs["image"]
    rows = np.arange(len(records))
    column = PackedColumn(bytearray(records.tobytes()), np.arange(len(rows) + 1) * records.itemsize, rows)
    table = InputTable(images.exposure_id, images.detector, images.band, {"image": column})
    inputs = BatchInputs([SourceInputs(table, np.split(rows, len(patches)))], patches, is_shorthand=True)
    return PatchBatch(patches, *compute_centers(patches, order), inputs, order, "lyra", 1, images.parameters)
