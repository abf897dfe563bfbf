import pytest
from msgspec.structs import replace

from skyledger.ledger.exclusion_limits import find_excess_failures, find_release_problems
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.control import RaiseExclusionLimit
from skyledger.protocol.ledger import Publish
from skyledger.protocol.records import Release
from skyledger.protocol.sites import SiteReport
from tests.ledger.fixtures import CAMPAIGN, I0, I1, NORTHMOOR, LedgerHarness, build_seal
from tests.registry.fixtures import build_strip_graph


@pytest.mark.parametrize(
    ("fraction", "failed_count", "done_count", "is_excess"),
    [(None, 100, 1, False), (None, 101, 908, True), (None, 101, 909, False), (0.1, 1, 1, True)],
)
def test_only_the_default_limit_tolerates_100_jobs(fraction, failed_count, done_count, is_excess):
    harness = LedgerHarness(
        graph=build_strip_graph(2, 2000), on_exhausted="exclude", max_excluded_fraction=fraction
    )
    report = SiteReport(
        NORTHMOOR,
        campaign=CAMPAIGN,
        done_blocks=((I0, 1, done_count),),
        exhausted_blocks=((I0, 1, failed_count),),
    )
    assert bool(find_excess_failures(harness.machine.ledger.campaigns[CAMPAIGN], [report])) == is_excess


@pytest.mark.parametrize(("excluded_count", "is_excess"), [(999, False), (1000, True)])
def test_earlier_successes_do_not_hide_a_site_whose_current_blocks_mostly_fail(excluded_count, is_excess):
    harness = LedgerHarness(graph=build_strip_graph(2, 50_000), on_exhausted="exclude")
    report = SiteReport(
        NORTHMOOR,
        campaign=CAMPAIGN,
        done_blocks=((I0, 1, 50_000), (I1, 1, excluded_count + 900)),
        excluded_blocks=((I1, 1, excluded_count),),
        exhausted_blocks=((I1, 1, 1),),
    )
    assert bool(find_excess_failures(harness.campaign, [report])) == is_excess


@pytest.mark.parametrize(("excluded_count", "is_refused"), [(48, False), (49, True), (96, True)])
def test_default_limit_refuses_most_of_a_small_stage(excluded_count, is_refused):
    harness = LedgerHarness([NORTHMOOR] * 2, BlockGraph([(1.0, 0.0, 0.0)], [4, 96], [(), (0,)]))
    harness.accept_blocks(NORTHMOOR, replace(build_seal(1), excluded_job_count=excluded_count))
    assert any(problem.is_blocking for problem in find_release_problems(harness.campaign)) == is_refused
    assert not harness.commit_action(RaiseExclusionLimit(1.0), reason="clouds")
    assert not list(find_release_problems(harness.campaign))


def test_limit_does_not_apply_to_a_release_that_an_earlier_build_published():
    harness = LedgerHarness([NORTHMOOR] * 2, BlockGraph([(1.0, 0.0, 0.0)], [4, 10], [(), (0,)]))
    image_seal = replace(build_seal(1), excluded_job_count=6)
    harness.accept_blocks(NORTHMOOR, image_seal, build_seal(0, [image_seal]))
    assert list(find_release_problems(harness.campaign))
    assert not harness.apply_command(NORTHMOOR, Publish(CAMPAIGN, Release(bytes(32), {}))).refusal
    assert not list(find_release_problems(harness.campaign))
