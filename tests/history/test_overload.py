"""One fixed run on real processes, in which each site has another overloaded resource."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.config.scenario import load_scenario
from tests.end_to_end.commands import runs_cluster
from tests.history.overload import STORAGE, OverloadFault
from tests.history.run import run_checked_scenario
from tests.history.schedule import CAMPAIGN_PATH
from tests.history.workload import Workload

OVERLOADS = (
    OverloadFault("lyra", Role.STORE, service_time_s=0.2, at_s=3, duration_s=20),
    OverloadFault("westhaven", Role.REGISTRY, service_time_s=0.05, at_s=3, duration_s=20),
    OverloadFault("northmoor", STORAGE, service_time_s=0.3, at_s=3, duration_s=20),
)


@pytest.mark.slow
@runs_cluster
def test_overload_voids_no_job(tmp_path: Path) -> None:
    scenario = load_scenario(CAMPAIGN_PATH)
    scenario = replace(scenario, testbed=replace(scenario.testbed, storage={"northmoor": "shared"}))
    errors, coverage = run_checked_scenario(scenario, tmp_path, Workload(overloads=OVERLOADS))
    assert errors == []
    assert coverage["voided_jobs"] == 0
    statuses = (tmp_path / "status.jsonl").read_text()
    assert "northmoor-storage is overloaded" in statuses
    assert "leader lyra-registry" not in statuses
