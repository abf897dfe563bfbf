"""Blobs as S3 objects. Importing this module imports boto3, which takes its settings from `AWS_*`."""

import errno
import hashlib
from base64 import b64encode
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import boto3
from boto3.exceptions import Boto3Error
from boto3.s3.transfer import TransferConfig
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError
from urllib3.exceptions import HTTPError

from skyledger.blobs.interface import Blob
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError

CACHE_LIFETIME_S = 5.0  # S3 reads are strongly consistent, so this is only a margin.
PREFETCH_BYTES = 16 << 10  # Includes the checksums of a stored file of up to 63 MiB.
PART_BYTES = 64 << 20  # A larger object is a multipart upload.
MAX_PART_COUNT = 10_000
CONNECT_TIMEOUT_S = 5.0
READ_TIMEOUT_S = 60.0
MAX_ATTEMPTS = 3  # Callers retry for longer, and report the error meanwhile.


class S3BlobStore:
    def __init__(self, bucket: str, prefix: str, connection_count: int) -> None:
        self.cache_lifetime_s = CACHE_LIFETIME_S
        self._bucket = bucket
        self._prefix = f"{prefix}/" if prefix else ""
        config = Config(
            connect_timeout=CONNECT_TIMEOUT_S,
            read_timeout=READ_TIMEOUT_S,
            retries={"mode": "standard", "total_max_attempts": MAX_ATTEMPTS},
            max_pool_connections=connection_count,
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",  # S3 has none for a range. Readers check their own.
        )
        try:
            self._client = boto3.Session().client("s3", config=config)
        except (BotoCoreError, ValueError) as error:
            raise InputError(f"the AWS_* settings for s3://{bucket} are invalid: {error}") from error

    def put_blob(self, key: str, parts: Iterable[Buffer], size: int) -> None:
        location = {"Bucket": self._bucket, "Key": self._prefix + key}
        with _translate_errors():
            if size <= PART_BYTES:
                self._client.put_object(**location, **_describe_body(b"".join(parts)))
            else:
                self._upload_parts(location, _merge_parts(parts, max(PART_BYTES, size // MAX_PART_COUNT + 1)))

    def _upload_parts(self, location: dict[str, str], parts: Iterable[bytes]) -> None:
        upload = {**location, "UploadId": self._client.create_multipart_upload(**location)["UploadId"]}
        try:
            receipts = []
            for number, part in enumerate(parts, 1):
                reply = self._client.upload_part(**upload, PartNumber=number, **_describe_body(part))
                receipts.append({"PartNumber": number, "ETag": reply["ETag"]})
            self._client.complete_multipart_upload(**upload, MultipartUpload={"Parts": receipts})
        except Exception:
            with suppress(BotoCoreError, ClientError):
                self._client.abort_multipart_upload(**upload)
            raise

    def open_blob(self, key: str) -> Blob:
        return _S3Blob(self._client, self._bucket, self._prefix + key)

    def sync_blobs(self, keys: Iterable[str]) -> None:
        """An object is durable before it is visible."""

    def move_blob(self, source: str, target: str) -> None:
        self.open_blob(source)  # The error of `copy` for an absent key has no code.
        config = TransferConfig(multipart_threshold=PART_BYTES, multipart_chunksize=PART_BYTES)
        with _translate_errors():
            original = {"Bucket": self._bucket, "Key": self._prefix + source}
            self._client.copy(original, self._bucket, self._prefix + target, Config=config)
        self.delete_blob(source)

    def delete_blob(self, key: str) -> None:
        with _translate_errors():
            self._client.delete_object(Bucket=self._bucket, Key=self._prefix + key)

    def list_names(self, directory: str) -> list[str]:
        prefix, keys = f"{self._prefix}{directory}/", []
        with _translate_errors():
            paginator = self._client.get_paginator("list_objects_v2")
            for page in paginator.paginate(Bucket=self._bucket, Prefix=prefix, Delimiter="/"):
                keys += [item["Key"] for item in page.get("Contents", ())]
                keys += [item["Prefix"] for item in page.get("CommonPrefixes", ())]
        return sorted(key.removeprefix(prefix).rstrip("/") for key in keys if key != prefix)


class _S3Blob:
    """The first request returns the size and the header, and a small object whole."""

    def __init__(self, client: Any, bucket: str, key: str) -> None:
        self._client = client
        self._location = {"Bucket": bucket, "Key": key}
        self._head, self._size = self._get_range(0, PREFETCH_BYTES)

    def read(self, offset: int, size: int) -> bytes:
        end = min(offset + size, self._size)
        if end <= max(offset, len(self._head)):
            return self._head[offset:end]
        return self._get_range(offset, end)[0]

    def get_size(self) -> int:
        return self._size

    def close(self) -> None:
        pass

    def _get_range(self, start: int, end: int) -> tuple[bytes, int]:
        """Return the bytes, and the size of the object."""
        with _translate_errors():
            try:
                reply = self._client.get_object(**self._location, Range=f"bytes={start}-{end - 1}")
            except ClientError as error:
                if start == 0 and _get_error_code(error) == "InvalidRange":
                    return b"", 0
                raise
            data = reply["Body"].read()
        return data, int(reply["ContentRange"].rpartition("/")[2]) if "ContentRange" in reply else len(data)


def _describe_body(data: bytes) -> dict[str, object]:
    """Every server checks Content-MD5. Some accept the newer checksum headers without checking them."""
    return {"Body": data, "ContentMD5": b64encode(hashlib.md5(data, usedforsecurity=False).digest()).decode()}


def _merge_parts(parts: Iterable[Buffer], part_bytes: int) -> Iterator[bytes]:
    """Yield the same bytes in parts of `part_bytes`, except for the last."""
    buffer = bytearray()
    for part in parts:
        view = memoryview(part)
        while len(view) >= (missing_bytes := part_bytes - len(buffer)):
            yield b"".join([buffer, view[:missing_bytes]])
            buffer, view = bytearray(), view[missing_bytes:]
        buffer += view
    if buffer:
        yield bytes(buffer)


def _get_error_code(error: Any) -> str:
    return str(error.response.get("Error", {}).get("Code"))


@contextmanager
def _translate_errors() -> Iterator[None]:
    """Only NoSuchKey means absence. A missing bucket, or a proxy, answers with status 404 too."""
    try:
        yield
    except ClientError as error:
        code, status = (
            _get_error_code(error),
            error.response.get("ResponseMetadata", {}).get("HTTPStatusCode"),
        )
        hint = "; check the AWS_* credentials and the bucket's policy" if status == 403 else ""
        number = errno.ENOENT if code == "NoSuchKey" else errno.EACCES if hint else errno.EIO
        raise OSError(number, f"{error.operation_name} returned {status} {code}{hint}") from error
    except (BotoCoreError, Boto3Error, HTTPError) as error:
        raise OSError(errno.EIO, str(error)) from error
