import pytest

from tests.software.attempts import Site


@pytest.fixture
def site(tmp_path):
    return Site(tmp_path)
