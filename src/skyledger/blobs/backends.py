"""Selects the backend of a `storage` URL."""

import importlib.util
from pathlib import Path

from skyledger.blobs.filesystem import SharedBlobStore, SharedDisk
from skyledger.blobs.interface import BlobStore
from skyledger.config.storage import parse_storage_url
from skyledger.system.errors import InputError


def check_client_library(url: str) -> None:
    if parse_storage_url(url).bucket and importlib.util.find_spec("boto3") is None:
        raise InputError(f'storage = "{url}" needs boto3; install skyledger with its "s3" extra')


def open_blob_store(url: str, connection_count: int, max_retry_delay_s: float = 1.0) -> BlobStore:
    """This may block, but does not contact the storage. `max_retry_delay_s` follows a throttled request."""
    check_client_library(url)
    location = parse_storage_url(url)
    if not location.bucket:
        return SharedBlobStore(SharedDisk(Path("/", location.path)))
    from skyledger.blobs.s3 import S3BlobStore

    return S3BlobStore(location.bucket, location.path, connection_count, max_retry_delay_s)
