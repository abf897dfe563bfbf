"""Random completions of image jobs, as large as those of the synthetic pipeline."""

import time
from typing import NamedTuple

import numpy as np
from pyroaring import BitMap

from skyledger.config.pipeline import PipelineConfig, SyntheticPipeline, resolve_pipeline
from skyledger.config.scenario import Scenario
from skyledger.formats.rows_header import DIGEST_BYTES, USAGE_DTYPE, Rows, encode_rows, get_record_dtype
from skyledger.protocol.files import FileKind, FileRef, hash_manifests
from skyledger.protocol.work import Completion

OUTPUT_COUNT = 5
_PIPELINE = resolve_pipeline(PipelineConfig(synthetic=SyntheticPipeline()))
RECORD_DTYPE = get_record_dtype(_PIPELINE, _PIPELINE.stage_table[0])
DETECTOR_COUNT = 189


class Batch(NamedTuple):
    block: int
    jobs: range  # Within the block.
    first_job_id: int  # Within the campaign.


def draw_records(batch: Batch, random: np.random.Generator) -> np.ndarray:
    records = np.empty(len(batch.jobs), RECORD_DTYPE)
    words = random.bit_generator.random_raw((len(records), OUTPUT_COUNT * DIGEST_BYTES // 8))
    records["sha256"] = words.view(f"V{DIGEST_BYTES}")
    records["size"] = random.integers(1, 512, records["size"].shape)
    job_ids = batch.first_job_id + np.arange(len(records))
    records["exposure_id"], records["detector"] = np.divmod(job_ids, DETECTOR_COUNT)
    records["finished_at"], records["attempt"] = time.time(), 1
    return records


def draw_completion(scenario: Scenario, epoch: int, batch: Batch, random: np.random.Generator) -> Completion:
    """The packs that the completion names are never written: only rows are measured."""
    records, campaign = draw_records(batch, random), scenario.campaign
    input_bytes, *other_bytes = records["size"].sum(axis=0).tolist()
    packs = [
        FileRef(campaign.name, batch.block, epoch, kind, random.bytes(DIGEST_BYTES), size)
        for kind, size in ((FileKind.INPUT, input_bytes), (FileKind.INTERMEDIATE, sum(other_bytes)))
    ]
    usage = np.ones(len(records), USAGE_DTYPE).tobytes()
    rows = encode_rows(
        Rows("generator", campaign.pipeline.version, [], {}, records.view(np.uint8).data, [], usage)
    )
    jobs = BitMap(batch.jobs).serialize()
    return Completion(campaign.name, batch.block, epoch, jobs, hash_manifests([]), 0.0, packs, rows)
