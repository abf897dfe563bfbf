import hashlib

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace

from skyledger.formats.manifest import Manifest, list_packs, read_output_locations
from skyledger.formats.rows import MAX_JOINED_JOBS, Outcomes, Provenance
from skyledger.formats.sealing import build_manifest
from skyledger.protocol.files import DroppedRows, FileKind, FileRef, hash_manifests
from tests.formats.builders import (
    BLOCK,
    EPOCH,
    PIPELINE,
    complete_jobs,
    complete_outcomes,
    make_output,
    make_seal_request,
)
from tests.stages import PATCH_STAGE

JOB_COUNT = 12
NAMES = PIPELINE.image.outputs


def read_rows(manifest):
    return pq.ParquetFile(pa.BufferReader(manifest)).read().to_pylist()


@pytest.mark.slow
@settings(max_examples=60, deadline=None, database=None)
@given(st.lists(st.dictionaries(st.integers(0, JOB_COUNT - 1), st.booleans(), min_size=1), max_size=5))
def test_first_outcome_of_each_job_wins_and_is_located(batches):
    batches = [*batches, dict.fromkeys(range(JOB_COUNT), False)]
    completions, files, winners = [], {}, {}
    for index, is_excluded in enumerate(batches):
        worker = f"worker-{index}"
        exclusions = {job: f"reason of {worker}" for job in is_excluded if is_excluded[job]}
        completion, packs = complete_jobs(list(is_excluded), worker, exclusions=exclusions)
        completions.append(completion)
        files.update(packs)
        for job in is_excluded:
            winners.setdefault(job, (worker, exclusions.get(job)))

    seal, manifest = build_manifest(make_seal_request(JOB_COUNT), completions)

    locations = read_output_locations(manifest, NAMES)
    used_packs = set()
    for job, row in enumerate(read_rows(manifest)):
        worker, reason = winners[job]
        assert (row["worker"], row["exclusion_reason"]) == (worker, reason)
        assert row["outcome"] == ("excluded" if reason else "succeeded")
        assert (row["exposure_id"], row["detector"]) == (1000 + job // 3, job % 3)
        assert (row["attempt"], row["finished_at"]) == (1 + job % 2, 1.8e9 + job)
        assert (row["duration_s"], row["peak_memory_mib"]) == (job / 4 or None, job % 5 or None)
        assert (row["site"], row["epoch"], row["pipeline_version"]) == ("lyra", EPOCH, PIPELINE.version)
        assert locations.is_excluded[job] == bool(reason)
        for name in NAMES:
            expected = b"" if reason else make_output(name, job, worker)
            assert row[f"{name}_size"] == len(expected)
            assert row[f"{name}_sha256"] == (None if reason else hashlib.sha256(expected).digest())
            if expected:
                pack, offset, size = locations.get_range(name, job)
                assert files[pack][offset : offset + size] == expected
                used_packs.add(pack)
    assert set(list_packs(manifest)) == used_packs
    assert seal.excluded_job_count == sum(bool(reason) for _, reason in winners.values())
    assert seal.output_row_count == len(NAMES) * (JOB_COUNT - seal.excluded_job_count)
    assert seal.input_bytes == sum(pack.size for pack in used_packs if pack.kind == FileKind.INPUT)


def test_manifest_is_reproducible_and_names_its_origin():
    inputs = [FileRef("dr1", 9, 1, FileKind.MANIFEST, b"i" * 32, 100)]
    request, (completion, _) = make_seal_request(3, inputs=inputs), complete_jobs(range(3))
    completion = replace(completion, inputs_digest=hash_manifests(inputs))
    seal, manifest = build_manifest(request, [completion])
    header = Manifest(manifest).header
    assert (header.campaign, header.block, header.epoch, header.site) == ("dr1", BLOCK, EPOCH, "lyra")
    assert (header.plan_digest, header.inputs) == (request.plan_digest, inputs)
    assert seal.manifest.digest == hashlib.sha256(manifest).digest()
    assert build_manifest(request, [completion, completion]) == (seal, manifest)


def test_string_exposure_ids():
    first, _ = complete_jobs([2, 0], provenance=Provenance(exposure_id=np.array(["c4d_é", "b"]), detector=0))
    second, _ = complete_jobs([1], provenance=Provenance(exposure_id=np.array(["a"], object), detector=0))
    _, manifest = build_manifest(make_seal_request(3), [first, second])
    assert [row["exposure_id"] for row in read_rows(manifest)] == ["b", "a", "c4d_é"]


def test_block_with_a_missing_job_is_not_sealed():
    with pytest.raises(ValueError, match="first job 1"):
        build_manifest(make_seal_request(3), [complete_jobs([0, 2])[0]])


def test_manifest_is_compact_and_its_footer_lists_the_packs():
    completions = [complete_jobs(range(start, start + 1000))[0] for start in range(0, 4000, 1000)]
    _, manifest = build_manifest(make_seal_request(4000), completions)
    assert len(manifest) <= 180 * 4000
    assert set(list_packs(manifest[-8000:])) == {pack for item in completions for pack in item.packs}
    with pytest.raises(ValueError, match="manifest"):
        list_packs(manifest[-100:])


def test_other_parquet_file_is_rejected():
    sink = pa.BufferOutputStream()
    pq.write_table(pa.table({"a": [1]}), sink)
    with pytest.raises(ValueError, match=r"not a skyledger\.manifest\.v3 file"):
        Manifest(sink.getvalue())


def test_completion_from_other_inputs_is_not_sealed():
    completion, _ = complete_jobs(range(JOB_COUNT))
    current_input = FileRef("dr1", 0, 2, FileKind.MANIFEST, bytes(32), 1)
    with pytest.raises(ValueError, match="inputs_digest"):
        build_manifest(make_seal_request(JOB_COUNT, inputs=[current_input]), [completion])


def complete_patch_jobs(jobs, row_counts, dropped_row_counts):
    outputs = dict.fromkeys(PIPELINE.patch.outputs, pa.array([b"x"] * len(jobs), pa.large_binary()))
    provenance = Provenance(jobs, 1, [bytes(32)] * len(jobs), row_counts, 1, dropped_row_counts)
    return complete_outcomes(Outcomes(jobs, provenance, outputs, 1, 1.8e9))[0]


def test_dropped_rows_of_version_1_completions_stay_unknown():
    first, second = complete_patch_jobs([1], [4], [9]), complete_patch_jobs([2, 0, 1], [0, 3, 3], [7, 2, 5])
    request = make_seal_request(3, stage=PATCH_STAGE)
    seal, manifest = build_manifest(request, [first, second])
    assert [row["dropped_row_count"] for row in read_rows(manifest)] == [2, 9, 7]
    assert (seal.dropped_rows, Manifest(manifest).count_dropped_rows()) == (DroppedRows(18, 1, True), 18)

    rows = b"SLR\x01" + msgspec.msgpack.encode(msgspec.msgpack.decode(first.rows[4:])[:5])
    seal, manifest = build_manifest(request, [msgspec.structs.replace(first, rows=memoryview(rows)), second])
    assert [row["dropped_row_count"] for row in read_rows(manifest)] == [2, None, 7]
    assert (seal.dropped_rows, Manifest(manifest).count_dropped_rows()) == (DroppedRows(9, 1, False), None)


def test_outputs_are_located_in_joined_and_in_separate_packs():
    job_count = MAX_JOINED_JOBS + 4
    results = [complete_jobs([0, 1, 2]), complete_jobs(range(3, job_count))]
    files = {file: contents for _, packs in results for file, contents in packs}
    assert [file.kind for file in files] == [FileKind.INPUT, FileKind.INPUT, FileKind.INTERMEDIATE]
    _, manifest = build_manifest(make_seal_request(job_count), [completion for completion, _ in results])
    locations = read_output_locations(manifest, NAMES)
    for name in NAMES:
        for job in range(job_count):
            if expected := make_output(name, job, "a"):
                pack, offset, size = locations.get_range(name, job)
                assert files[pack][offset : offset + size] == expected
