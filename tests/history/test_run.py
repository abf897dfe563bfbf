"""One fixed run on real processes. Its files also test the checker's decoding."""

import itertools
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from skyledger.config.scenario import Action, Fault, FaultRole, load_scenario
from tests.end_to_end.commands import runs_cluster
from tests.history.checker.events import load_events
from tests.history.checker.history import History
from tests.history.checker.promises import find_violations
from tests.history.checker.release import load_release
from tests.history.run import RunResult, run_checked_scenario
from tests.history.schedule import CAMPAIGN_PATH, FAULT_ACTIONS, draw_scenario
from tests.history.workload import Workload, draw_workload

FAULTS = (
    Fault(Action.ISOLATE_SITE, "northmoor", at_progress=0.05, until_done_jobs=1),
    Fault(Action.KILL, "lyra", at_progress=0.2, role=FaultRole.REGISTRY_LEADER, reboot=True, duration_s=2),
    Fault(Action.WIPE_DISK, "lyra", at_progress=0.3, role=FaultRole.STORE, duration_s=1),
    Fault(Action.ROLLBACK_DISK, "westhaven", at_progress=0.4, role=FaultRole.REGISTRY_LEADER, duration_s=1),
    Fault(Action.KILL, "westhaven", at_progress=0.5, role=FaultRole.WORKER, duration_s=1),
    Fault(Action.KILL_SITE, "lyra", at_event="publish", duration_s=1),
)


@pytest.fixture(scope="module")
def run_output(tmp_path_factory: pytest.TempPathFactory) -> tuple[Path, RunResult]:
    scenario, directory = load_scenario(CAMPAIGN_PATH), tmp_path_factory.mktemp("history")
    exposures = scenario.campaign.exposures
    campaign = replace(
        scenario.campaign, exposures=replace(exposures, synthetic=replace(exposures.synthetic, count=30))
    )
    testbed = replace(scenario.testbed, workers={}, slots_per_worker=70)
    scenario = replace(scenario, campaign=campaign, testbed=testbed, faults=FAULTS)
    return directory, run_checked_scenario(scenario, directory, Workload())


@pytest.mark.slow
@runs_cluster
def test_promises_hold_under_overlapping_faults(run_output: tuple[Path, RunResult]) -> None:
    _, (errors, coverage) = run_output
    assert errors == []
    for key in ("voided_jobs", "consumed_images", "stale_statuses", "refused_publications", "exports"):
        assert coverage[key] > 0, key


@runs_cluster
@pytest.mark.parametrize(
    ("pattern", "expected_check"),
    [
        ("release/catalog/**/Npix=*", "check_release_contents"),
        ("release/provenance/images/*", "check_acknowledged_results"),
        ("history/lyra-worker-*", "check_released_results"),
        ("history/fault-*", "check_revocation_causes"),
    ],
)
def test_missing_files_are_detected(
    run_output: tuple[Path, RunResult], tmp_path: Path, pattern: str, expected_check: str
) -> None:
    for name in ("history", "release"):
        shutil.copytree(run_output[0] / name, tmp_path / name)
    for path in list(tmp_path.glob(pattern)):
        path.unlink()
    violations = find_violations(
        History(load_events(tmp_path / "history")), load_release(tmp_path / "release")
    )
    assert any(expected_check in violation for violation in violations)


def test_fifty_seeds_cover_every_action_and_configuration() -> None:
    scenarios = list(map(draw_scenario, range(50)))
    faults = [fault for scenario in scenarios for fault in scenario.faults]
    assert {fault.action for fault in faults} == set(FAULT_ACTIONS)
    assert {fault.at_event for fault in faults if fault.action == Action.DESTROY_SITE} == {None, "publish"}
    assert len({(item.testbed.registry_nodes, item.campaign.policy.reassign) for item in scenarios}) == 4


def test_fifty_seeds_cover_every_pair_of_workload_features(tmp_path: Path) -> None:
    features = [
        (
            "failing_job_period" in scenario.campaign.pipeline.parameters,
            scenario.campaign.exposures.readable_at is not None,
            workload.cancel_after_s is not None,
            workload.capped_site is not None,
        )
        for scenario, workload in (draw_workload(seed, draw_scenario(seed), tmp_path) for seed in range(50))
    ]
    for first, second in itertools.combinations(zip(*features, strict=True), 2):
        assert len(set(zip(first, second, strict=True))) == 4
