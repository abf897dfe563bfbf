import dataclasses
import os
import subprocess
import sys

import numpy as np
import pytest

from skyledger.config.campaign import SkyConfig
from skyledger.config.pipeline import resolve_pipeline
from skyledger.plan import builder, expansion, scan
from skyledger.plan.builder import assemble_plan
from skyledger.plan.camera import build_lsstcam
from skyledger.plan.exposures import Exposures
from skyledger.plan.plan import decode_plan, encode_plan
from tests.plan import digests
from tests.plan.plans import PIPELINE_CONFIG

# If this changes, stored plans expand differently, and the plan format needs a new version.
EXPECTED_DIGEST = "1a176b2314e22cb5f75a7267f32201fdf609918c48e3696e14ce317adfdd25b6"
EXPECTED_SPLIT_DIGEST = "e72c546cf179c617592230c70efb64908cc8f499e3380d2579ec5ab42582782d"


def build_spiral_plan():
    """Plans a spiral from the south pole to beyond the polar cap, generated with integers only."""
    index = np.arange(600)
    exposures = Exposures(
        ids=index * 7 - 3,
        ra=(index * 2654435761).astype(np.int32),
        dec=(index * index * 2000 - 2**30).astype(np.int32),
        rotation=(index * 1640531527).astype(np.int32),
        mjd=np.where(index % 5, 60_000.1 + index, np.nan),
        band_codes=(index % 2).astype(np.uint16),
        band_names=("g", "r"),
    )
    camera = build_lsstcam()
    # Plans of format 2 store the mirror image of this camera, and must still expand to the same jobs.
    camera = dataclasses.replace(
        camera, corners=camera.corners[:, [1, 0, 3, 2]] * np.float32([-1, 1]), max_aspect_ratio=np.inf
    )
    return assemble_plan(exposures, camera, SkyConfig(9, 1), resolve_pipeline(PIPELINE_CONFIG))


@pytest.fixture(scope="module")
def plan():
    return build_spiral_plan()


@pytest.mark.slow
def test_expansion_has_a_fixed_digest(plan):
    assert digests.compute_expansion_digest(decode_plan(encode_plan(plan))) == EXPECTED_SPLIT_DIGEST


@pytest.mark.slow
def test_expansion_of_an_earlier_plan_without_parts_has_a_fixed_digest(monkeypatch):
    monkeypatch.setattr(builder, "split_large_blocks", lambda plan: plan)
    assert digests.compute_expansion_digest(decode_plan(encode_plan(build_spiral_plan()))) == EXPECTED_DIGEST


@pytest.mark.slow
def test_expansion_is_identical_without_simd_extensions(plan):
    extensions = np.show_config(mode="dicts")["SIMD Extensions"].get("found", [])
    environment = os.environ | {"NPY_DISABLE_CPU_FEATURES": " ".join(extensions), "OPENBLAS_NUM_THREADS": "1"}
    output = subprocess.check_output(
        [sys.executable, digests.__file__], input=encode_plan(plan), env=environment
    )
    assert output.decode().strip() == EXPECTED_SPLIT_DIGEST


@pytest.mark.slow
def test_chunk_sizes_and_process_count_do_not_change_the_result(plan, monkeypatch):
    monkeypatch.setattr(scan, "_choose_process_count", lambda image_count: 2)
    monkeypatch.setattr(expansion, "_CHUNK_IMAGES", 3001)
    assert encode_plan(build_spiral_plan()) == encode_plan(plan)
    assert digests.compute_expansion_digest(plan) == EXPECTED_SPLIT_DIGEST


@pytest.mark.slow
@pytest.mark.parametrize("has_text_ids", [False, True])
def test_encoding_round_trips(plan, has_text_ids):
    if has_text_ids:
        ids = np.array([f"plates/é{index:04}" for index in range(plan.exposure_count)])
        plan = dataclasses.replace(plan, exposures=dataclasses.replace(plan.exposures, ids=ids))
    decoded = decode_plan(encode_plan(plan))
    np.testing.assert_equal(dataclasses.asdict(decoded), dataclasses.asdict(plan))
    assert encode_plan(decoded) == encode_plan(plan)


def test_decoding_rejects_other_formats_and_versions(plan):
    data = encode_plan(plan)
    with pytest.raises(ValueError, match="not a plan"):
        decode_plan(b"PAR1")
    with pytest.raises(ValueError, match="version 99"):
        decode_plan(data[:8] + bytes([99]) + data[9:])
    with pytest.raises(ValueError, match="corrupt"):
        decode_plan(data[:-10])
