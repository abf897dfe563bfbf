"""Rows and manifests of every dimension."""

import hashlib

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.formats.digests import DIGEST_DTYPE, combine_input_digests
from skyledger.formats.input_digests import hash_block_inputs
from skyledger.formats.manifest import Manifest
from skyledger.formats.rows import Outcomes, Provenance, build_completion
from skyledger.formats.rows_header import decode_rows, encode_rows, get_record_dtype, validate_completion
from skyledger.formats.sealing import build_manifest
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.storage import SealRequest
from tests.plan.stage_plans import build_stage_plan

PLAN = build_stage_plan()
PIPELINE = PLAN.pipeline
DIGEST = bytes(range(32))
KEYS = {"exposure_id": np.array([7, 9]), "detector": [3, 4], "patch": [5, 5], "band": np.array(["r", "g"])}


def complete_jobs(stage_name, jobs, provenance, exclusions=None):
    stage = PIPELINE.get_stage(stage_name)
    values = pa.array([f"{stage_name} {job}".encode() for job in jobs], pa.large_binary())
    outputs = dict.fromkeys(PIPELINE.stages[stage_name].outputs, values)
    completion, _ = build_completion(
        Outcomes(jobs, provenance, outputs, 1, 1.8e9, exclusions or {}),
        campaign="dr1",
        block=0,
        epoch=1,
        inputs_digest=hash_manifests([]),
        slot_seconds=1.0,
        worker="a",
        pipeline=PIPELINE,
        stage=stage,
    )
    validate_completion(completion, max(jobs) + 1, PIPELINE, stage)
    return completion


def seal_block(stage_name, job_count, completions):
    stage = PIPELINE.get_stage(stage_name)
    request = SealRequest("dr1", 0, 1, "lyra", stage, job_count, b"p" * 32, PIPELINE, [], [], [])
    return build_manifest(request, completions)


@pytest.mark.parametrize("stage", PIPELINE.stage_table, ids=lambda stage: stage.name)
def test_manifest_has_the_keys_inputs_and_published_outputs_of_its_stage(stage):
    job_count = 2 if stage.dimension.key_columns else 1
    completions = [
        complete_jobs(
            stage.name,
            [job],
            Provenance(
                input_count=6, input_digest=[DIGEST], **{key: KEYS[key][job : job + 1] for key in KEYS}
            ),
        )
        for job in reversed(range(job_count))
    ]
    seal, contents = seal_block(stage.name, job_count, completions)
    columns = Manifest(contents).file.read().to_pydict()
    expected = {key: list(KEYS[key]) for key in stage.dimension.key_columns}
    if stage.sources:
        expected |= {"input_count": [6] * job_count, "input_digest": [DIGEST] * job_count}
    assert {key: columns[key] for key in columns.keys() & {*KEYS, "input_count", "input_digest"}} == expected
    assert ("catalog_row_count" in columns) == stage.has_catalog
    assert ("forced_source_row_count" in columns) == (stage.name == "force")
    assert bool(seal.published_bytes) == bool(PIPELINE.stages[stage.name].publish)


def test_input_that_all_jobs_share_costs_no_bytes_for_each_job():
    assert "input_digest" not in get_record_dtype(PIPELINE, PIPELINE.get_stage("reprocess")).names
    jobs = np.arange(1000)
    provenance = Provenance(exposure_id=jobs, detector=0, input_count=1, input_digest=[DIGEST])
    _, contents = seal_block("reprocess", len(jobs), [complete_jobs("reprocess", jobs, provenance)])
    file = Manifest(contents).file
    assert (
        file.metadata.row_group(0).column(file.schema.names.index("input_digest")).total_compressed_size < 200
    )


@pytest.mark.parametrize(
    ("stage_name", "changes", "message"),
    [
        ("reprocess", {"shared_input": None}, "shared_input must be set"),
        ("coadd", {"string_ids": []}, "0 string_ids"),
    ],
)
def test_rows_that_could_not_be_sealed_are_refused(stage_name, changes, message):
    completion = complete_jobs(stage_name, [0, 1], Provenance(input_digest=[DIGEST], **KEYS))
    rows = encode_rows(replace(decode_rows(completion.rows), **changes))
    with pytest.raises(ValueError, match=message):
        validate_completion(replace(completion, rows=rows), 2, PIPELINE, PIPELINE.get_stage(stage_name))


def test_exclusion_of_a_survey_job_is_refused():
    with pytest.raises(ValueError, match="cannot be excluded"):
        complete_jobs("fit", [0], Provenance(input_digest=[DIGEST]), {0: "diverged"})


def test_digests_of_several_sources_are_hashed_in_order():
    own, shared = np.frombuffer(b"a" * 32 + b"b" * 32, DIGEST_DTYPE), np.frombuffer(DIGEST, DIGEST_DTYPE)
    counts, digests = combine_input_digests([(np.array([1]), shared), (np.array([2, 3]), own)])
    assert counts.tolist() == [3, 4]
    assert digests.tolist() == [hashlib.sha256(DIGEST + item * 32).digest() for item in (b"a", b"b")]


def test_input_digest_skips_excluded_inputs_and_finds_jobs_without_one():
    expander, graph = PlanExpander(PLAN), PLAN.graph
    block = graph.stage_blocks["summarize"][0]
    inputs = expander.expand_inputs(block, "calibrate")
    (row,) = inputs.get_rows(0)  # The camera has one detector.

    def read_locations(source, names):
        jobs = np.arange(graph.job_counts[source])
        exclusions = {inputs.job.item(row): "cloud"} if source == inputs.block[row] else {}
        completion = complete_jobs("calibrate", jobs, Provenance(exposure_id=jobs, detector=0), exclusions)
        return Manifest(seal_block("calibrate", len(jobs), [completion])[1]).read_locations(names)

    counts, digests, lacks_input = hash_block_inputs(expander, block, read_locations)
    assert len(counts) > 1 and counts.tolist() == [0] + [1] * (len(counts) - 1)
    assert lacks_input.tolist() == (counts == 0).tolist()
    output = f"calibrate {inputs.job[inputs.get_rows(1)[0]]}".encode()
    assert digests[1].tobytes() == hashlib.sha256(hashlib.sha256(output).digest()).digest()
