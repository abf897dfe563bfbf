import hashlib
import subprocess
import sys
import zlib

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.formats.digests import DIGEST_DTYPE, compute_input_digests
from skyledger.formats.manifest import read_output_locations
from skyledger.formats.rows import Provenance
from skyledger.formats.rows_header import (
    COMPRESSED_ROWS_MAGIC,
    MIN_COMPRESSED_JOBS,
    CompressedRows,
    decode_rows,
    encode_rows,
    validate_completion,
)
from skyledger.formats.sealing import build_manifest
from skyledger.protocol.files import FileKind
from skyledger.protocol.work import MAX_COMPLETION_JOBS
from tests.formats.builders import PIPELINE, complete_jobs, make_outcomes, make_output, make_seal_request
from tests.history.checker.rows import fingerprint_reported_rows
from tests.stages import IMAGE_STAGE


@pytest.mark.parametrize("exceeded_limit", [None, "MAX_JOINED_BYTES", "MAX_JOINED_JOBS"])
def test_pack_holds_each_output_contiguously_in_job_order(monkeypatch, exceeded_limit):
    if exceeded_limit:
        monkeypatch.setattr(f"skyledger.formats.rows.{exceeded_limit}", 2)
    completion, packs = complete_jobs([5, 0, 2])

    def join_outputs(*names):
        return b"".join(make_output(name, job, "a") for name in names for job in (0, 2, 5))

    inputs, intermediates = join_outputs("image"), join_outputs("variance", "mask", "psf", "sources")
    assert {file.kind: contents for file, contents in packs} == (
        {FileKind.INPUT: inputs, FileKind.INTERMEDIATE: intermediates}
        if exceeded_limit
        else {FileKind.INPUT: inputs + intermediates}
    )
    assert [file.digest for file in completion.packs] == [hashlib.sha256(data).digest() for _, data in packs]
    assert validate_completion(completion, 6, PIPELINE, IMAGE_STAGE) == BitMap([0, 2, 5])


def test_sliced_output_arrays_give_the_same_completion():
    outputs = {name: values[3:7] for name, values in make_outcomes(range(10)).outputs.items()}
    assert complete_jobs(range(3, 7), outputs=outputs) == complete_jobs(range(3, 7))


def test_completion_of_only_excluded_jobs_has_no_packs():
    completion, packs = complete_jobs([0], exclusions={0: "\udcff" + "x" * 10_000})
    assert packs == []
    assert validate_completion(completion, 1, PIPELINE, IMAGE_STAGE) == BitMap([0])


@pytest.mark.slow
def test_output_over_100_megabytes():
    value = bytes(101 << 20)
    outputs = {**make_outcomes([0, 1]).outputs, "image": pa.array([value, b"x"], pa.large_binary())}
    completion, _ = complete_jobs([0, 1], outputs=outputs)
    _, manifest = build_manifest(make_seal_request(2), [completion])
    image = read_output_locations(manifest, ["image"]).outputs["image"]
    assert image.offset.tolist() == [0, len(value)]
    assert image.sha256[0].tobytes() == hashlib.sha256(value).digest()


@pytest.mark.parametrize("job_count", [8, MAX_COMPLETION_JOBS])
def test_completion_costs_at_most_48_bytes_per_row(job_count):
    completion, _ = complete_jobs(range(job_count))
    assert len(msgspec.msgpack.encode(completion)) <= 48 * 5 * job_count


def test_large_completion_is_little_more_than_its_digests_and_decodes_to_the_same_rows(monkeypatch):
    jobs = range(MIN_COMPRESSED_JOBS)
    compressed, _ = complete_jobs(jobs, exclusions={5: "cloud"})
    monkeypatch.setattr("skyledger.formats.rows.MIN_COMPRESSED_JOBS", len(jobs) + 1)
    plain, _ = complete_jobs(jobs, exclusions={5: "cloud"})
    assert len(compressed.rows) < (5 * 32 + 8) * len(jobs) < 0.85 * len(plain.rows)
    assert decode_rows(compressed.rows) == decode_rows(plain.rows)
    assert validate_completion(compressed, len(jobs), PIPELINE, IMAGE_STAGE) == BitMap(jobs)
    fingerprints = [fingerprint_reported_rows(bytes(item.rows), jobs) for item in (compressed, plain)]
    assert fingerprints[0] == fingerprints[1]


@pytest.mark.parametrize(
    ("job_count", "byte_planes"),
    [
        (0, zlib.compress(b"")),
        (3, b"not deflated"),
        (3, zlib.compress(b"")),
        (3, zlib.compress(bytes(3 * 48))[:-1]),
        (3, zlib.compress(bytes(3 * 48 + 1))),
        (7, zlib.compress(bytes(7 * 48))),
        (3, zlib.compress(bytes(3 << 20))),
    ],
    ids=["no_job", "not_deflated", "empty", "truncated", "uneven_planes", "uneven_digests", "too_large"],
)
def test_malformed_compressed_rows_are_rejected(job_count, byte_planes):
    rows = CompressedRows(replace(ROWS, records=bytes(3 * 5 * 32)), job_count, byte_planes)
    with pytest.raises(ValueError, match="malformed"):
        decode_rows(memoryview(COMPRESSED_ROWS_MAGIC + msgspec.msgpack.encode(rows)))


@pytest.mark.parametrize("jobs", [[], [1, 1], range(MAX_COMPLETION_JOBS + 1)])
def test_invalid_job_lists_are_rejected(jobs):
    with pytest.raises(ValueError, match="distinct"):
        complete_jobs(jobs)


COMPLETION, _ = complete_jobs([0, 1, 2])
ROWS = decode_rows(COMPLETION.rows)
INPUT_BYTES = sum(len(make_output("image", job, "a")) for job in range(3))


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"jobs": b""}, "bitmap"),
        ({"jobs": b"not a bitmap"}, "bitmap"),
        ({"jobs": BitMap().serialize()}, "0 jobs"),
        ({"jobs": BitMap([0, 1, 4]).serialize()}, "job 4 is outside"),
        ({"jobs": BitMap([0, 1]).serialize()}, "records have"),
        ({"rows": b"SLR\x07" + COMPLETION.rows[4:]}, "rows start with"),
        ({"rows": COMPRESSED_ROWS_MAGIC + COMPLETION.rows[4:]}, "malformed"),
        ({"rows": COMPLETION.rows[:-1]}, "malformed"),
        ({"rows": encode_rows(replace(ROWS, exclusions={3: "other job"}))}, "exclusions"),
        ({"rows": encode_rows(replace(ROWS, exclusions={-1: "negative job"}))}, "exclusions"),
        ({"rows": encode_rows(replace(ROWS, string_ids=["one"]))}, "string_ids"),
        ({"packs": []}, "packs have sizes"),
        ({"packs": [replace(COMPLETION.packs[0], kind=FileKind.INTERMEDIATE)]}, "packs have sizes"),
        ({"packs": [replace(COMPLETION.packs[0], size=INPUT_BYTES)]}, "packs have sizes"),
        ({"packs": COMPLETION.packs * 2}, "packs have sizes"),
        ({"packs": [replace(pack, size=pack.size + 1) for pack in COMPLETION.packs]}, "packs have sizes"),
        ({"packs": [replace(pack, digest=b"short") for pack in COMPLETION.packs]}, "digest of 5 bytes"),
        ({"excluded_jobs": (1,)}, "excluded_jobs"),
        ({"rows": encode_rows(replace(ROWS, dropped_row_counts=[1]))}, "dropped_row_counts"),
        ({"epoch": 9}, "block and epoch"),
    ],
)
def test_malformed_completion_is_rejected(changes, message):
    with pytest.raises(ValueError, match=message):
        validate_completion(replace(COMPLETION, **changes), 4, PIPELINE, IMAGE_STAGE)


@pytest.mark.slow
@settings(max_examples=400, deadline=None, database=None)
@given(st.sampled_from(["rows", "jobs"]), st.integers(0, 700), st.integers(1, 255))
def test_corrupted_completion_is_rejected_or_seals(field, index, mask):
    provenance = Provenance(exposure_id=np.array(["a", "b", "a"]), detector=0)
    completion, _ = complete_jobs([0, 2, 5], provenance=provenance, exclusions={2: "cloud"})
    data = bytearray(getattr(completion, field))
    data[index % len(data)] ^= mask
    completion = replace(completion, **{field: bytes(data)})
    try:
        validate_completion(completion, 8, PIPELINE, IMAGE_STAGE)
    except ValueError:
        return
    _, manifest = build_manifest(make_seal_request(8), [completion, complete_jobs(range(8))[0]])
    assert len(read_output_locations(manifest, ["image"]).is_excluded) == 8


def test_validation_does_not_import_pyarrow():
    script = "import sys, skyledger.formats.rows_header; sys.exit('pyarrow' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


def test_input_digest_orders_by_image_then_name_and_skips_exclusions():
    def make_digest(label):
        return label.encode().ljust(32)

    digests = {
        name: np.array([make_digest(f"{name}{image}") for image in range(3)], DIGEST_DTYPE)
        for name in ("mask", "image")
    }
    counts, input_digests = compute_input_digests(
        digests, np.array([False, True, False]), offsets=np.array([0, 3, 4]), images=np.array([0, 1, 2, 1])
    )
    expected = hashlib.sha256(b"".join(map(make_digest, ["image0", "mask0", "image2", "mask2"])))
    assert counts.tolist() == [2, 0]
    assert input_digests.tolist() == [expected.digest(), hashlib.sha256().digest()]
