"""`skyledger.Client` drives a campaign at a lone site, from inside an event loop as a notebook does."""

import pytest

import skyledger
from skyledger.api.connection import run_coroutine
from skyledger.config.scenario import load_scenario
from skyledger.release.verify import verify_release
from skyledger.testbed.cluster import open_testbed
from skyledger.testbed.report import Report
from tests.end_to_end.commands import runs_cluster, wait_for_nodes, write_scenario

pytestmark = runs_cluster

SCENARIO = """
name = "notebook"
exposures.synthetic = { count = 1, ra = [20, 21], dec = [0, 1] }
sky.patch_order = 6
shares = { lyra = 1 }
pipeline.synthetic = { rows_per_patch = 10 }
testbed = { slots_per_worker = 2, store_nodes = 2 }
"""


@pytest.mark.slow
def test_client_submits_waits_publishes_and_exports(tmp_path):
    path = write_scenario(tmp_path, SCENARIO)

    async def run_notebook() -> None:
        async with open_testbed(load_scenario(path), tmp_path / "output") as testbed:
            await wait_for_nodes(testbed)
            client = skyledger.Client(str(testbed.paths.cluster_file))
            with pytest.raises(TimeoutError):
                client.wait_for_campaign(timeout_s=0.1)
            await testbed.operators["lyra"].set_site_pause(is_paused=True)
            submitted = client.submit_campaign(str(path))
            assert client.submit_campaign(path) == submitted
            with pytest.raises(skyledger.ReleaseRefusedError, match="not accepted"):
                client.publish_release()
            await testbed.operators["lyra"].set_site_pause(is_paused=False)
            assert client.wait_for_campaign().accepted_job_count == submitted.total_job_count
            release = client.publish_release()
            assert client.get_status("notebook").release == release.root_digest
            assert client.export_release(tmp_path / "release").root_digest == release.root_digest
        (report := Report(campaign="notebook", slot_count=2)).record_resources(testbed)
        assert "link" not in report.resources and report.resources["store"].process_count == 2

    run_coroutine(run_notebook())
    assert not verify_release(tmp_path / "release").problems
