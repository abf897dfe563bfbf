"""What a fingerprint takes from keys whose effects no record shows (R17.4, R18)."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from skyledger.software.own_changes import find_changed_own_file
from skyledger.software.records import UNOBSERVED_KEY, Record, conceal_digest
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.reuse import Origin, ReuseSpec
from tests.plan.stage_plans import build_stage_plan
from tests.release.stage_campaigns import STAGES
from tests.simulation.graphs import CHAIN

STAGE = StageSpec(("image",), function="stages:run", code_digest="a")


def build_pipeline(code_digest_version=5, version="1", **keys):
    return PipelineSpec(version, replace(STAGE, **keys), STAGE, code_digest_version=code_digest_version)


def list_differences(earlier, current, waived_stages=()):
    return ReuseSpec((), ()).list_differences(current, Origin("dr1", earlier, waived_stages), "image")


def encode_files(**digests):
    return Record({("content", f"{{pipeline}}/{name}"): value for name, value in digests.items()}).encode()


def test_removing_shares_module_state_prevents_reuse():
    shared = build_pipeline(shares_module_state=True)
    assert list_differences(shared, build_pipeline(), ("image",)) == ["shares_module_state"]
    assert list_differences(build_pipeline(), shared) == []
    # An earlier release with such reused rows must still verify.
    assert list_differences(build_pipeline(4, shares_module_state=True), build_pipeline(4)) == []


@pytest.mark.parametrize("key", ["in_worker", "checks_exit_codes"])
def test_removing_a_waiver_of_isolation_prevents_reuse(key):
    assert list_differences(build_pipeline(**{key: True}), build_pipeline()) == [key]
    assert list_differences(build_pipeline(), build_pipeline(**{key: True})) == []


def test_in_worker_and_shares_module_state_share_the_same_state():
    pipelines = build_pipeline(in_worker=True), build_pipeline(shares_module_state=True)
    assert list_differences(*pipelines) == list_differences(*reversed(pipelines)) == []


def test_removing_an_unchecked_column_prevents_reuse():
    unchecked = build_pipeline(unchecked_inputs=("row.path",))
    assert list_differences(unchecked, build_pipeline()) == ["unchecked_inputs, which had row.path"]
    assert list_differences(build_pipeline(), unchecked) == []


def test_declared_columns_are_part_of_the_fingerprint_of_the_catalog_readers():
    def declare_columns(*columns, code_digest_version=6):
        pipeline = replace(CHAIN.build_pipeline(), code_digest_version=code_digest_version)
        specs = {name: replace(spec, code_digest="a") for name, spec in pipeline.stages.items()}
        specs["measure"] = replace(
            specs["measure"], catalog_columns=("ra: float64", "dec: float64", *columns)
        )
        return pipeline.replace_stages(specs)

    def list_changed_stages(pipeline):
        origin = Origin("dr1", declare_columns(code_digest_version=5))
        return [
            name for name in pipeline.stages if ReuseSpec((), ()).list_differences(pipeline, origin, name)
        ]

    assert list_changed_stages(declare_columns()) == []
    assert list_changed_stages(declare_columns("flux: float64")) == ["measure", "force"]
    # An earlier release with such reused rows must still verify.
    assert list_changed_stages(declare_columns("flux: float64", code_digest_version=5)) == ["measure"]


def test_reuse_versions_waives_only_the_files_that_an_earlier_build_added():
    earlier = build_pipeline(4, files=("a.csv", "run.sh"), files_digest="x", reachable_scripts={"b.sh": "0"})
    current = build_pipeline(files=("a.csv",), files_digest="y")
    assert list_differences(earlier, current) == ["files", "script b.sh"]
    assert list_differences(earlier, current, ("image",)) == []
    assert list_differences(build_pipeline(4, files=("a.csv",), files_digest="x"), current, ("image",)) == [
        "files"
    ]


def test_waived_label_stands_for_the_nearest_ancestors_files():
    older, nearest = (replace(build_pipeline(), submitted_files=encode_files(helper=text)) for text in "ab")
    origins = (Origin("dr2", nearest, ("image",)), Origin("dr1", older, ("image",)))
    reuse, current = ReuseSpec((), origins, {"image": ("1",)}), build_pipeline(version="2")
    assert reuse.list_equivalent_pipelines(current, origins[1], "image") == [current, nearest]


@pytest.mark.parametrize(
    ("current", "observed_change", "unobserved_change"),
    [
        ({"read": "a", "other": "a"}, None, None),
        ({"read": "a", "other": "b"}, None, "other"),
        ({"read": "b", "other": "a"}, "read", "read"),
        ({"other": "a"}, "read", "read"),
        ({"read": "a", "other": "a", "missed": "a"}, "missed", "missed"),
    ],
)
def test_record_is_compared_with_the_submitted_files(current, observed_change, unobserved_change):
    observed = Record({("content", "{pipeline}/read"): "a", ("type", "{pipeline}/missed"): "absent"})
    for record, name in ((observed, observed_change), (Record({UNOBSERVED_KEY: ""}), unobserved_change)):
        changed = find_changed_own_file(
            record, encode_files(read="a", other="a"), encode_files(**current), b"key"
        )
        assert changed == (name and f"{{pipeline}}/{name}")


@pytest.mark.parametrize("is_observed", [True, False])
@pytest.mark.parametrize(("contents", "expected"), [("a", None), ("b", "{pipeline}/read")])
def test_plain_and_keyed_digests_of_an_own_file_are_comparable(is_observed, contents, expected):
    for earlier, current in permutations(("a", conceal_digest(contents, b"key"))):
        record = Record({("content", "{pipeline}/read"): earlier} if is_observed else {UNOBSERVED_KEY: ""})
        submissions = encode_files(read=earlier), encode_files(read=current)
        assert find_changed_own_file(record, *submissions, b"key") == expected


def test_tables_that_an_earlier_build_may_have_guessed_are_not_reused():
    def list_rerun_stages(earlier_version, version, waived_stages=(), stages=STAGES):
        pipeline = replace(build_stage_plan(stages).pipeline, code_digest_version=version)
        origin = Origin("dr1", replace(pipeline, code_digest_version=earlier_version), waived_stages)
        reuse = ReuseSpec((), ())
        return {
            name
            for name in pipeline.stages
            if "table encoding" in reuse.list_differences(pipeline, origin, name)
        }

    gathering_stages = {"calibrate_tables", "coadd_tables"}
    assert list_rerun_stages(5, 6) == gathering_stages | {"summarize", "fit", "force"}
    assert list_rerun_stages(5, 6, tuple(build_stage_plan(STAGES).pipeline.stages)) == gathering_stages
    assert "measure" in list_rerun_stages(5, 6, stages=STAGES.replace('["coadd.image"]', '["coadd.peaks"]'))
    assert list_rerun_stages(6, 6) == list_rerun_stages(5, 5) == set()  # An earlier release still verifies.
