"""Errors of S3 name their cause, and none looks like an absent key (R16.2)."""

import asyncio

import boto3
import pytest

from skyledger.blobs import s3
from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.interface import DELETION_LIFETIME_S
from skyledger.deploy.backup import trees
from skyledger.protocol.site_storage import StorageAddress
from skyledger.store.container import encode_prefix
from skyledger.store.site_storage import SiteStorage
from skyledger.system.errors import InputError
from tests.blobs.gateway import S3Fault, open_gateway
from tests.blobs.seaweedfs import BUCKET, requires_seaweedfs, use_s3_endpoint
from tests.store.harness import make_file

pytestmark = [requires_seaweedfs, pytest.mark.xdist_group("s3"), pytest.mark.usefixtures("s3_address")]


def assert_read_fails(bucket, message):
    with pytest.raises(OSError, match=message) as failure:
        open_blob_store(f"s3://{bucket}", 1).open_blob("absent")
    assert not isinstance(failure.value, FileNotFoundError)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ({"AWS_SECRET_ACCESS_KEY": "wrong"}, "403 SignatureDoesNotMatch; check the AWS_"),
        ({"AWS_ACCESS_KEY_ID": "wrong"}, "403 InvalidAccessKeyId; check the AWS_"),
        ({"AWS_ACCESS_KEY_ID": "", "AWS_SECRET_ACCESS_KEY": ""}, "Unable to locate credentials"),
    ],
)
def test_wrong_credentials_are_named(monkeypatch, settings, message):
    with monkeypatch.context() as patch:
        for name, value in settings.items():
            patch.setenv(name, value)
        assert_read_fails(BUCKET, message)


def test_unknown_profile_is_an_input_error(monkeypatch):
    with monkeypatch.context() as patch, pytest.raises(InputError, match=r"profile \(absent\)"):
        patch.setenv("AWS_PROFILE", "absent")
        open_blob_store(f"s3://{BUCKET}", 1)


def test_wrong_bucket_is_named():
    assert_read_fails("absent-bucket", "404 NoSuchBucket")


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (S3Fault.THROTTLED, "503 SlowDown"),
        (S3Fault.MISROUTED, "404"),
        (S3Fault.DOWN, "Connection was closed"),
    ],
)
def test_server_fault_is_named(s3_address, monkeypatch, fault, message):
    async def read_through_gateway():
        async with open_gateway(s3_address) as gateway:
            with use_s3_endpoint(gateway.address), gateway.inject_fault(fault):
                await asyncio.to_thread(assert_read_fails, BUCKET, message)

    monkeypatch.setattr("skyledger.blobs.s3.MAX_THROTTLED_ATTEMPTS", 1)
    asyncio.run(read_through_gateway())


def test_server_refuses_an_upload_that_fails_its_checksum(monkeypatch):
    corrupted_body = s3._describe_body(b"contents") | {"Body": b"cOntents"}
    monkeypatch.setattr(s3, "_describe_body", lambda _: corrupted_body)
    blobs = open_blob_store(f"s3://{BUCKET}", 1)
    with pytest.raises(OSError, match=r"PutObject returned 400 (Bad|Invalid)Digest"):
        blobs.put_blob("checksum/key", [b"contents"], 8)
    assert blobs.list_names("checksum") == []


@pytest.mark.parametrize("is_versioned", [False, True])
def test_server_refuses_a_deletion_after_its_deadline(is_versioned):
    client, bucket = boto3.Session().client("s3"), f"expiry-{is_versioned}".lower()
    client.create_bucket(Bucket=bucket)
    if is_versioned:
        client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration={"Status": "Enabled"})
    blobs, key = open_blob_store(f"s3://{bucket}/sky survey", 1), "files/a+1@2"
    blobs.put_blob(key, [b"contents"], 8)
    with pytest.raises(PermissionError):
        blobs.delete_blob(key, blobs.fetch_deadline(key) - DELETION_LIFETIME_S - 1)
    assert blobs.has_blob(key)
    blobs.delete_blob(key, blobs.fetch_deadline(key))
    assert not blobs.has_blob(key)
    assert not client.list_object_versions(Bucket=bucket).get("Versions")


@pytest.mark.slow
def test_restore_waits_until_the_server_refuses_earlier_deletions(monkeypatch):
    monkeypatch.setattr(trees, "MAX_SERVER_CLOCK_SKEW_S", 0.1)
    storage, (file, contents) = SiteStorage(StorageAddress(f"s3://{BUCKET}", "id/lyra"), 0.0), make_file(100)
    prefix = encode_prefix(file, contents)
    storage.put_container(file, [prefix, contents], len(prefix) + file.size)
    deadline = storage.fetch_deletion_deadline()
    trees.StorageTree(f"s3://{BUCKET}", "id", "lyra", 0).wait_for_deletions_to_expire()
    with pytest.raises(PermissionError):
        storage.delete_file(deadline, file)
    assert storage.check_file(file) is None
