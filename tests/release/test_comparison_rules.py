"""Which results of a successor a release compares with each other."""

import pytest
from msgspec.structs import replace

from skyledger.protocol.software import FindingKind, SoftwareUse, list_comparison_rules
from skyledger.release.software_comparison import SoftwareComparison
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.reuse import Origin, ReuseSource, ReuseSpec

STAGE = StageSpec(("image",), command=("true",), code_digest="0")
PIPELINE = PipelineSpec("1", STAGE, STAGE, code_digest_version=5)


def test_update_does_not_hide_a_conflict_between_reused_and_new_results_of_one_version():
    reuse = ReuseSpec((ReuseSource("a"),), (Origin("a", PIPELINE, ("image",)),), {"image": ("1",)})
    comparison = SoftwareComparison(list_comparison_rules([PIPELINE, replace(PIPELINE, version="2")], reuse))
    for reused_from, contents in (("a", "first"), (None, "second")):
        record = Record({("content", "/flat"): contents})
        use = SoftwareUse("lyra", "image", reused_from, "1", record.digest, None, "worker")
        comparison.add_use(use, record.encode())
    assert [finding.kind for finding in comparison.list_findings()] == [FindingKind.CONFLICT]


def test_record_that_shows_a_marker_replaces_its_conflict_by_a_warning():
    comparison = SoftwareComparison(list_comparison_rules([PIPELINE], None))
    found = {("type", "/ready"): "file", ("size", "/ready"): "0"}
    for facts, expected in (
        ({("type", "/ready"): "absent"}, []),
        (found, [FindingKind.CONFLICT]),
        (found | {("polled", "/ready"): ""}, [FindingKind.MARKER]),
    ):
        record = Record(facts)
        use = SoftwareUse("lyra", "image", None, "1", record.digest, None, "worker")
        comparison.add_use(use, record.encode())
        assert [finding.kind for finding in comparison.list_findings()] == expected


def test_sites_may_differ_in_an_own_file_only_in_a_version_of_an_earlier_build():
    for code_digest_version, expected in ((4, []), (5, [FindingKind.CONFLICT])):
        pipeline = replace(PIPELINE, code_digest_version=code_digest_version)
        comparison = SoftwareComparison(list_comparison_rules([pipeline], None))
        for site in ("lyra", "westhaven"):
            record = Record({("content", "{pipeline}/site.json"): site})
            use = SoftwareUse(site, "image", None, "1", record.digest, None, "worker")
            comparison.add_use(use, record.encode())
        assert [finding.kind for finding in comparison.list_findings()] == expected


PLAIN_DIGEST, KEYED_DIGEST, OTHER_KEYED_DIGEST = "a" * 64, "hmac-" + "b" * 64, "hmac-" + "c" * 64


@pytest.mark.parametrize(
    ("results", "has_conflict"),
    [
        ([("a", PLAIN_DIGEST), (None, KEYED_DIGEST)], False),
        ([(None, PLAIN_DIGEST), ("a", KEYED_DIGEST)], False),
        ([(None, PLAIN_DIGEST), (None, KEYED_DIGEST)], True),
        ([("a", "absent"), (None, KEYED_DIGEST)], True),
        ([("a", PLAIN_DIGEST), (None, "d" * 64)], True),
        ([("a", PLAIN_DIGEST), (None, KEYED_DIGEST), (None, OTHER_KEYED_DIGEST)], True),
    ],
)
def test_reused_result_may_have_the_other_form_of_an_own_digest(results, has_conflict):
    reuse = ReuseSpec((ReuseSource("a"),), (Origin("a", PIPELINE),))
    comparison = SoftwareComparison(list_comparison_rules([PIPELINE], reuse))
    for reused_from, digest in results:
        record = Record({("content", "{pipeline}/gain.txt"): digest})
        use = SoftwareUse("lyra", "image", reused_from, "1", record.digest, None, "worker")
        comparison.add_use(use, record.encode())
    assert [finding.kind for finding in comparison.list_findings()] == [FindingKind.CONFLICT] * has_conflict
