"""The accounts of gathered and dependent tables (R24)."""

import asyncio

import pytest

from skyledger.protocol.software import Waivers
from skyledger.release.publish import check_release
from skyledger.release.verify import verify_release
from tests.plan.stage_plans import build_stage_plan
from tests.release import stage_pipeline
from tests.release.stage_campaigns import STAGES, StageCampaign, run_stages

pytestmark = pytest.mark.slow


def test_band_rows_of_an_excluded_gathering_job_are_counted(tmp_path, monkeypatch):
    monkeypatch.setattr(stage_pipeline, "returned_labels", {})
    plan = build_stage_plan(STAGES)
    campaign = StageCampaign(run_stages(plan, excluded_block=plan.graph.stage_blocks["coadd_tables"][0]))
    account = verify_release(campaign.publish_and_export(tmp_path / "dr1")).summary.row_accounts["peaks"]
    assert account.dropped_count == account.excluded_count > 0
    returned_count = len(stage_pipeline.returned_labels["peaks"])
    assert account.row_count + account.unlocated_count + account.dropped_count == returned_count


@pytest.mark.parametrize("includes_own_source", [True, False])
def test_sources_without_an_object_are_looked_for_in_their_patch(includes_own_source):
    function = (
        f':list_unmatched_sources"\nparameters.includes_own_source = {str(includes_own_source).lower()}'
    )
    campaign = StageCampaign(run_stages(build_stage_plan(STAGES.replace(':force"', function))))
    waivers = Waivers(allows_unobserved=True, allows_lost_rows=True)  # Some lie outside the survey.
    account = asyncio.run(check_release(campaign, waivers=waivers))[1]["forced_source"]
    found_count = (
        account.matched_count if includes_own_source else account.unconfirmed_count + account.lost_count
    )
    assert found_count == account.dropped_count - account.outside_survey_count > 0
