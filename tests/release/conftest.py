import copy
import shutil

import pytest

from tests.release.campaigns import FakeCampaign, FakeStores, TableCampaign, make_plan
from tests.release.servers import serve_release
from tests.release.stage_campaigns import build_stage_campaign


@pytest.fixture(scope="session")
def plan(tmp_path_factory):
    return make_plan(tmp_path_factory.mktemp("plan"))


@pytest.fixture(scope="session")
def campaign_template(plan):
    return FakeCampaign(plan)


@pytest.fixture
def campaign(campaign_template):
    campaign = copy.copy(campaign_template)
    campaign.stores = FakeStores(dict(campaign.stores.files), dict(campaign.stores.holders))
    campaign.blocks, campaign.history = dict(campaign.blocks), list(campaign.history)
    return campaign


@pytest.fixture(scope="session")
def intact_release(plan, tmp_path_factory):
    """Shared between tests, which must not modify it."""
    return FakeCampaign(plan).publish_and_export(tmp_path_factory.mktemp("intact") / "release")


@pytest.fixture(scope="session")
def table_campaign(tmp_path_factory):
    return TableCampaign(make_plan(tmp_path_factory.mktemp("plan"), tables=("forced",)))


@pytest.fixture(scope="session")
def table_release(table_campaign, tmp_path_factory):
    return table_campaign.publish_and_export(tmp_path_factory.mktemp("tables") / "release")


@pytest.fixture(scope="module", params=["export", "stores"])
def table_url(request, table_campaign, table_release):
    source = table_release if request.param == "export" else table_campaign
    with serve_release(source, public_columns=["raw"]) as url:
        yield url


@pytest.fixture
def release_copy(intact_release, tmp_path):
    return shutil.copytree(intact_release, tmp_path / "copy")


@pytest.fixture(scope="session")
def stage_campaign():
    return build_stage_campaign()


@pytest.fixture(scope="session")
def stage_release(stage_campaign, tmp_path_factory):
    """Shared between tests, which must not modify it."""
    return stage_campaign.publish_and_export(tmp_path_factory.mktemp("stages") / "release")
