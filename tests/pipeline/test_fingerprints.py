"""R17.4 and R17.6: which changes of a pipeline prevent the reuse of each stage."""

import pytest
from msgspec.structs import replace

from skyledger.pipeline.versions import pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.reuse import STAGE_NAMES, Origin, list_differences

SPEC = PipelineSpec(
    "1",
    StageSpec(("image", "mask"), function="fingerprint_image:run", files=("flat",), parameters={"gain": 1}),
    StageSpec(("catalog",), function="fingerprint_patch:run", inputs=("image",), files=("zero_points",)),
    files=("common",),
)
FILES = ("fingerprint_patch.py", "fingerprint_helper.py", "flat", "zero_points", "common")


@pytest.fixture
def earlier(tmp_path):
    for name in FILES:
        (tmp_path / name).touch()
    (tmp_path / "fingerprint_image.py").write_text("import fingerprint_helper")
    return pin_pipeline(SPEC, tmp_path)


def compare_stages(pipeline, earlier, waived_stages=()):
    return [list_differences(pipeline, Origin("dr1", earlier, waived_stages), name) for name in STAGE_NAMES]


@pytest.mark.parametrize(
    ("name", "expected"),
    list(
        zip(
            FILES,
            [[[], ["code"]], [["code"], []], [["files"], []], [[], ["files"]], [["files"]] * 2],
            strict=True,
        )
    ),
)
def test_changed_file_affects_its_readers_and_only_code_is_waived(tmp_path, earlier, name, expected):
    (tmp_path / name).write_text("# changed")
    pipeline = pin_pipeline(SPEC, tmp_path)
    assert pipeline.code_digest != earlier.code_digest
    assert compare_stages(pipeline, earlier) == expected
    assert compare_stages(pipeline, earlier, STAGE_NAMES) == ([[], []] if ".py" in name else expected)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"version": "2", "image": replace(SPEC.image, memory_gb=8, timeout_s=5)}, [[], []]),
        ({"image": replace(SPEC.image, parameters={"gain": 1.0})}, [["parameters"], []]),
        ({"parameters": {"gain": 2}}, [[], ["parameters"]]),
        ({"patch": replace(SPEC.patch, inputs=("image", "mask"))}, [["patch.inputs"], ["inputs"]]),
        ({"patch": replace(SPEC.patch, publish=("catalog",))}, [[], ["publish"]]),
    ],
)
def test_changed_setting_is_never_waived(tmp_path, earlier, fields, expected):
    assert compare_stages(pin_pipeline(replace(SPEC, **fields), tmp_path), earlier, STAGE_NAMES) == expected


def test_version_without_stage_digests_needs_equal_code_or_a_waiver(tmp_path, earlier):
    unsplit = replace(SPEC, code_digest=earlier.code_digest)
    assert compare_stages(earlier, unsplit) == [[], ["catalog encoding"]]
    assert compare_stages(earlier, unsplit, ("patch",)) == [[], []]
    (tmp_path / "fingerprint_patch.py").write_text("# changed")
    assert compare_stages(pin_pipeline(SPEC, tmp_path), unsplit, ("image",)) == [
        [],
        ["catalog encoding", "code"],
    ]
    assert compare_stages(SPEC, SPEC) == [["code"], ["catalog encoding", "code"]]
