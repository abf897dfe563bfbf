"""R17.4 and R17.6: which changes of a pipeline prevent the reuse of each stage."""

import pytest
from msgspec.structs import replace

from skyledger.pipeline.versions import pin_pipeline
from skyledger.specs.pipeline import ExternalInputSpec, PipelineSpec, StageSpec
from skyledger.specs.reuse import Origin, ReuseSpec

SPEC = PipelineSpec(
    "1",
    StageSpec(("image", "mask"), function="fingerprint_image:run", files=("flat",), parameters={"gain": 1}),
    StageSpec(("catalog",), function="fingerprint_patch:run", inputs=("image",), files=("zero_points",)),
    files=("common",),
)
FILES = ("fingerprint_patch.py", "fingerprint_image.py", "flat", "zero_points", "common")


@pytest.fixture
def earlier(tmp_path):
    for name in FILES:
        (tmp_path / name).touch()
    return pin_pipeline(SPEC, tmp_path)


def compare_stages(pipeline, earlier, waived_stages=()):
    reuse = ReuseSpec((), (), dict.fromkeys(waived_stages, (earlier.version,)))
    origin = Origin("dr1", earlier, waived_stages)
    return [reuse.list_differences(pipeline, origin, name) for name in SPEC.stages]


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
    assert compare_stages(pipeline, earlier, SPEC.stages) == ([[], []] if ".py" in name else expected)


@pytest.mark.parametrize(
    ("fields", "expected"),
    [
        ({"version": "2", "image": replace(SPEC.image, memory_gb=8, timeout_s=5)}, [[], []]),
        ({"image": replace(SPEC.image, parameters={"gain": 1.0})}, [["parameters"], []]),
        ({"parameters": {"gain": 2}}, [[], ["parameters"]]),
        ({"patch": replace(SPEC.patch, inputs=("image", "mask"))}, [[], ["inputs"]]),
        ({"patch": replace(SPEC.patch, publish=("catalog",))}, [[], ["publish"]]),
    ],
)
def test_changed_setting_is_never_waived(tmp_path, earlier, fields, expected):
    assert compare_stages(pin_pipeline(replace(SPEC, **fields), tmp_path), earlier, SPEC.stages) == expected


def test_new_version_needs_reuse_versions_unless_an_earlier_release_pinned_it(tmp_path, earlier):
    pipeline = pin_pipeline(replace(SPEC, version="2"), tmp_path)
    assert compare_stages(pipeline, earlier, ("patch",)) == [["version"], []]
    assert compare_stages(replace(pipeline, code_digest_version=2), earlier) == [[], []]


@pytest.mark.parametrize("field", ["parameters", "external_inputs", "nested"])
def test_order_of_a_table_is_compared_unless_an_earlier_release_pinned_it(earlier, field):
    def build_pipeline(keys):
        table = {key: ExternalInputSpec(f"/{key}") if field == "external_inputs" else 1 for key in keys}
        fields = {"parameters": {"steps": [table]}} if field == "nested" else {field: table}
        return replace(earlier, image=replace(earlier.image, **fields))

    first, second = build_pipeline("ab"), build_pipeline("ba")
    assert compare_stages(second, first) == [[field.replace("nested", "parameters")], []]
    assert compare_stages(replace(second, code_digest_version=2), first) == [[], []]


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
