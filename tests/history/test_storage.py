"""One fixed run on real processes, with one site on each storage backend."""

from pathlib import Path

import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from skyledger.config.scenario import Action, Fault, FaultRole, load_scenario
from tests.blobs.gateway import S3Fault
from tests.blobs.seaweedfs import requires_seaweedfs
from tests.end_to_end.commands import runs_cluster
from tests.history.run import run_checked_scenario
from tests.history.schedule import CAMPAIGN_PATH
from tests.history.storage import StorageFault, assign_backends
from tests.history.workload import Workload

FAULTS = (
    Fault(Action.WIPE_DISK, "lyra", at_progress=0.3, role=FaultRole.STORE, duration_s=1),
    Fault(Action.KILL, "westhaven", at_progress=0.5, role=FaultRole.STORE, count=2, duration_s=3),
)
STORAGE_FAULTS = (StorageFault("lyra", None, 2, 3), StorageFault("westhaven", S3Fault.THROTTLED, 3, 4))


@pytest.mark.slow
@requires_seaweedfs
@runs_cluster
def test_promises_hold_with_one_site_on_each_backend(tmp_path: Path) -> None:
    scenario = assign_backends(load_scenario(CAMPAIGN_PATH), "lyra", "westhaven")
    exposures = scenario.campaign.exposures
    campaign = replace(
        scenario.campaign, exposures=replace(exposures, synthetic=replace(exposures.synthetic, count=15))
    )
    testbed = replace(scenario.testbed, workers={}, slots_per_worker=70)
    scenario = replace(scenario, campaign=campaign, testbed=testbed, faults=FAULTS)
    errors, coverage = run_checked_scenario(scenario, tmp_path, Workload(storage_faults=STORAGE_FAULTS))
    assert errors == []
    assert coverage["unmount_faults"] and coverage["s3_throttled_faults"] and coverage["exports"]
    data_directory = tmp_path / "cluster" / "data"
    assert {path.parts[-3].partition("-")[0] for path in data_directory.glob("*/files/*")} == {"northmoor"}
    # Shards can move away while Lyra's storage is unmounted, so the provenance says what it must hold.
    (lyra_directory,) = data_directory.glob("lyra-storage/*/lyra/files/history")
    manifest_paths = list(tmp_path.glob("release/provenance/*/*.parquet"))
    assert manifest_paths and list(lyra_directory.glob("*/*+*"))
    for path in manifest_paths:
        if any(row["site"] == "lyra" and row.get("catalog_size") for row in pq.read_table(path).to_pylist()):
            assert list(lyra_directory.glob(f"{int(path.stem.removeprefix('block-'))}/*+published+*"))


@pytest.mark.slow
@runs_cluster
def test_published_packs_are_on_the_shared_filesystem_of_the_site_that_ran_them(tmp_path: Path) -> None:
    """Only Lyra has workers, so no shard can move away."""
    scenario = load_scenario(CAMPAIGN_PATH)
    exposures = scenario.campaign.exposures
    campaign = replace(
        scenario.campaign,
        exposures=replace(exposures, synthetic=replace(exposures.synthetic, count=2)),
        shares={"lyra": 1, "westhaven": 0, "northmoor": 0},
    )
    workers = {"lyra": 1, "westhaven": 0, "northmoor": 0}
    testbed = replace(scenario.testbed, workers=workers, storage={"lyra": "shared"})
    scenario = replace(scenario, campaign=campaign, testbed=testbed)
    assert run_checked_scenario(scenario, tmp_path, Workload()).errors == []
    data_directory = tmp_path / "cluster" / "data"
    assert not list(data_directory.glob("lyra-*/files/*"))
    assert list(data_directory.glob("lyra-storage/*/lyra/files/history/*/*+published+*"))
