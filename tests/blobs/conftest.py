import pytest

from tests.blobs.seaweedfs import run_seaweedfs, use_s3_endpoint


@pytest.fixture(scope="session")
def seaweedfs_address(tmp_path_factory):
    with run_seaweedfs(tmp_path_factory.mktemp("seaweedfs")) as address:
        yield address


@pytest.fixture
def s3_address(seaweedfs_address):
    with use_s3_endpoint(seaweedfs_address):
        yield seaweedfs_address
