import shutil

import pytest

from tests.release.campaigns import FakeCampaign, make_plan


@pytest.fixture(scope="session")
def plan(tmp_path_factory):
    return make_plan(tmp_path_factory.mktemp("plan"))


@pytest.fixture
def campaign(plan):
    return FakeCampaign(plan)


@pytest.fixture(scope="session")
def intact_release(plan, tmp_path_factory):
    """Shared between tests, which must not modify it."""
    return FakeCampaign(plan).publish_and_export(tmp_path_factory.mktemp("intact") / "release")


@pytest.fixture
def release_copy(intact_release, tmp_path):
    return shutil.copytree(intact_release, tmp_path / "copy")
