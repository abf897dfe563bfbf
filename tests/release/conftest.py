import copy
import shutil

import pytest

from tests.release.campaigns import FakeCampaign, FakeStores, make_plan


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


@pytest.fixture
def release_copy(intact_release, tmp_path):
    return shutil.copytree(intact_release, tmp_path / "copy")
