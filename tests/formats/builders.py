"""Completions and seal requests with predictable contents."""

from collections.abc import Sequence

import numpy as np
import pyarrow as pa

from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline, resolve_pipeline
from skyledger.formats.rows import Outcomes, Provenance, build_completion
from skyledger.formats.table_leaves import encode_table_leaves, index_returned_objects
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.storage import SealRequest
from skyledger.specs.pipeline import REFERENCE_COLUMN
from tests.stages import IMAGE_STAGE, PATCH_STAGE

PIPELINE = resolve_pipeline(PipelineConfig(synthetic=SyntheticPipeline()))
BLOCK = 7
EPOCH = 2


def make_output(name: str, job: int, worker: str) -> bytes:
    """Return 0 to 3 repetitions of a value that is unique to the arguments."""
    return f"{name}/{job}/{worker};".encode() * ((job + len(name)) % 4)


def make_outcomes(jobs: Sequence[int], worker: str = "a", **overrides) -> Outcomes:
    job_array = np.array(jobs, np.int64)
    fields = {
        "jobs": job_array,
        "provenance": Provenance(exposure_id=1000 + job_array // 3, detector=job_array % 3),
        "outputs": {
            name: pa.array([make_output(name, job, worker) for job in jobs], pa.large_binary())
            for name in PIPELINE.image.outputs
        },
        "attempt": 1 + job_array % 2,
        "finished_at": 1.8e9 + job_array,
        "duration_s": job_array / 4,
        "peak_memory_mib": job_array % 5,
    }
    return Outcomes(**fields | overrides)


def complete_outcomes(outcomes: Outcomes, worker: str = "a"):
    return build_completion(
        outcomes,
        campaign="dr1",
        block=BLOCK,
        epoch=EPOCH,
        inputs_digest=hash_manifests([]),
        slot_seconds=1.0,
        worker=worker,
        pipeline=PIPELINE,
        stage=IMAGE_STAGE if outcomes.provenance.patch is None else PATCH_STAGE,
    )


def complete_jobs(jobs: Sequence[int], worker: str = "a", **overrides):
    return complete_outcomes(make_outcomes(jobs, worker, **overrides), worker)


def make_seal_request(job_count: int, *, stage=IMAGE_STAGE, inputs=()) -> SealRequest:
    return SealRequest(
        "dr1", BLOCK, EPOCH, "lyra", stage, job_count, b"p" * 32, PIPELINE, list(inputs), [], []
    )


def encode_table_leaf(table, catalog, patch, order):
    """`catalog` is the table that the job gave to `encode_leaf`."""
    is_dependent = REFERENCE_COLUMN in table.schema.names
    objects = index_returned_objects(catalog, patch, order) if is_dependent else None
    return encode_table_leaves(table, objects, patch, order, allows_unlocated=False).leaf
