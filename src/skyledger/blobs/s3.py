"""Blobs as S3 objects. Importing this module imports boto3, which takes its settings from `AWS_*`."""

import errno
import hashlib
import time
from base64 import b64encode
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from contextvars import ContextVar
from email.utils import parsedate_to_datetime
from functools import partial
from typing import Any

import boto3
from botocore.auth import AUTH_TYPE_MAPS, SIGV4_TIMESTAMP, S3SigV4QueryAuth
from botocore.config import Config
from botocore.exceptions import ClientError, ConnectionError, HTTPClientError, IncompleteReadError
from botocore.handlers import validate_bucket_name

from skyledger.blobs.interface import DELETION_LIFETIME_S, Blob, ThrottledError
from skyledger.system.backoff import Backoff
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError

CACHE_LIFETIME_S = 5.0  # S3 reads are strongly consistent, so this is only a margin.
PREFETCH_BYTES = 16 << 10  # Includes the checksums of a stored file of up to 63 MiB.
PART_BYTES = 64 << 20  # A larger object is a multipart upload.
MAX_PART_COUNT = 10_000
CONNECT_TIMEOUT_S = 5.0
READ_TIMEOUT_S = 60.0
MAX_THROTTLED_ATTEMPTS = 10
MAX_TO_INITIAL_DELAY_RATIO = 16
MAX_READ_RETRY_DELAY_S = 0.75  # A patch job waits for its slowest input, and acceptance for the patch job.
CREDENTIAL_RELOAD_INTERVAL_S = 10.0

_THROTTLING_CODES = ("SlowDown", "ServiceUnavailable", "RequestLimitExceeded")  # Prefixes.
# S3 returns these error codes with HTTP status 400.
_CREDENTIAL_CODES = ("ExpiredToken", "InvalidToken", "TokenRefreshRequired")
_EXPIRING_SIGNATURE = "skyledger-expiring-query"

_deadline = ContextVar[float | None]("deadline", default=None)  # boto3's calls have no such parameter.


class _ExpiringSigner(S3SigV4QueryAuth):  # type: ignore[misc]
    """Signs as for a presigned URL, which expires at `_deadline` whatever this machine's clock shows."""

    def _modify_request_before_signing(self, request: Any) -> None:
        self._expires = DELETION_LIFETIME_S
        signed_at = time.gmtime((_deadline.get() or 0) - DELETION_LIFETIME_S)
        request.context["timestamp"] = time.strftime(SIGV4_TIMESTAMP, signed_at)
        super()._modify_request_before_signing(request)


AUTH_TYPE_MAPS[_EXPIRING_SIGNATURE] = _ExpiringSigner


def _choose_signature(**_arguments: object) -> str | None:
    return None if _deadline.get() is None else _EXPIRING_SIGNATURE


class S3BlobStore:
    def __init__(self, bucket: str, prefix: str, connection_count: int, max_retry_delay_s: float) -> None:
        self.cache_lifetime_s = CACHE_LIFETIME_S
        self._bucket = bucket
        self._prefix = f"{prefix}/" if prefix else ""
        self._max_retry_delay_s = max_retry_delay_s
        self._may_be_versioned = True  # Until a PUT has returned no version.
        self._connection_count = connection_count
        self._load_client()

    def _load_client(self) -> None:
        """boto3 reads a credentials file only once for each session."""
        self._loaded_at = time.monotonic()
        config = Config(
            connect_timeout=CONNECT_TIMEOUT_S,
            read_timeout=READ_TIMEOUT_S,
            retries={"mode": "standard", "total_max_attempts": 1},
            max_pool_connections=self._connection_count,
            request_checksum_calculation="when_required",
            response_checksum_validation="when_required",  # S3 has none for a range. Readers check their own.
        )
        try:
            client = boto3.Session().client("s3", config=config)
        except Exception as error:  # Credential providers raise built-in types too.
            raise InputError(f"the AWS_* settings for s3://{self._bucket} are invalid: {error}") from error
        client.meta.events.unregister("before-parameter-build.s3", validate_bucket_name)  # TENANT:BUCKET
        client.meta.events.register_first("choose-signer.s3.DeleteObject", _choose_signature)
        self._client = client

    def _send_request(self, operation: str, **parameters: object) -> Any:
        """Repeat only a throttled request, which did not run. Callers would repeat a whole transfer."""
        # Early retries of writes would only raise the share of all requests that the server refuses.
        initial_delay_s = max_delay_s = self._max_retry_delay_s
        if operation == "get_object":
            max_delay_s = min(max_delay_s, MAX_READ_RETRY_DELAY_S)
            initial_delay_s = max_delay_s / MAX_TO_INITIAL_DELAY_RATIO
        backoff = Backoff(initial_delay_s, max_delay_s)
        for _ in range(MAX_THROTTLED_ATTEMPTS - 1):
            with suppress(ThrottledError):
                return self._attempt_request(operation, parameters)
            time.sleep(backoff.record_failure())
        return self._attempt_request(operation, parameters)

    def _attempt_request(self, operation: str, parameters: dict[str, object]) -> Any:
        try:
            reply = getattr(self._client, operation)(Bucket=self._bucket, **parameters)
            if "Body" in reply:
                reply["Body"] = reply["Body"].read()
        except Exception as error:  # For example, expired credentials raise `RuntimeError`.
            translated = _translate_error(error)
            is_reload_due = time.monotonic() - self._loaded_at > CREDENTIAL_RELOAD_INTERVAL_S
            if isinstance(translated, PermissionError) and is_reload_due:
                with suppress(InputError):
                    self._load_client()
            raise translated from error
        if _is_gateway_page(operation, reply):
            raise OSError(errno.EIO, f"{operation} returned no S3 reply, but possibly a gateway's page")
        return reply

    def put_blob(self, key: str, parts: Iterable[Buffer], size: int) -> None:
        send = partial(self._send_request, Key=self._prefix + key)
        if size <= PART_BYTES:
            reply = send("put_object", **_describe_body(b"".join(parts)))
            self._may_be_versioned = reply.get("VersionId", "null") != "null"
        else:
            _upload_parts(send, _merge_parts(parts, max(PART_BYTES, size // MAX_PART_COUNT + 1)))

    def open_blob(self, key: str) -> Blob:
        return _S3Blob(partial(self._send_request, "get_object", Key=self._prefix + key))

    def has_blob(self, key: str) -> bool:
        try:
            self.open_blob(key).close()
        except FileNotFoundError:
            return False
        return True

    def sync_blobs(self, keys: Iterable[str]) -> None:
        """An object is durable before it is visible."""

    def fetch_deadline(self, key: str) -> float:
        reply = self._send_request("list_objects_v2", Prefix=self._prefix + key, MaxKeys=1)
        try:
            server_time = parsedate_to_datetime(reply["ResponseMetadata"]["HTTPHeaders"].get("date"))
        except ValueError:
            raise OSError(errno.EIO, "list_objects_v2 returned no valid Date header") from None
        return server_time.timestamp() + DELETION_LIFETIME_S

    def delete_blob(self, key: str, deadline: float | None = None) -> None:
        """A versioned bucket only hides the object behind a delete marker, which must be deleted last."""
        token = _deadline.set(deadline)
        try:
            if self._send_request("delete_object", Key=self._prefix + key).get("DeleteMarker"):
                self._delete_versions(key, keeps_latest=False)
        finally:
            _deadline.reset(token)

    def delete_old_versions(self, key: str) -> None:
        if self._may_be_versioned:
            self._delete_versions(key, keeps_latest=True)

    def _delete_versions(self, key: str, *, keeps_latest: bool) -> None:
        """Delete one page of at most 1,000 versions. Only a probe can have more, and it is written again."""
        page = self._send_request("list_object_versions", Prefix=self._prefix + key)
        for version in (*page.get("Versions", ()), *page.get("DeleteMarkers", ())):
            if version["Key"] == self._prefix + key and not (keeps_latest and version["IsLatest"]):
                self._send_request("delete_object", Key=version["Key"], VersionId=version["VersionId"])

    def get_free_bytes(self) -> int | None:
        return None

    def list_names(self, directory: str) -> list[str]:
        prefix = f"{self._prefix}{directory}/"
        keys = self._list_keys(Prefix=prefix, Delimiter="/")
        return sorted(key.removeprefix(prefix).rstrip("/") for key in keys if key != prefix)

    def count_blobs(self, prefix: str) -> int:
        return len(self._list_keys(Prefix=f"{self._prefix}{prefix}"))

    def _list_keys(self, **parameters: str) -> list[str]:
        keys = []
        while True:
            page = self._send_request("list_objects_v2", **parameters)
            keys += [item["Key"] for item in page.get("Contents", ())]
            keys += [item["Prefix"] for item in page.get("CommonPrefixes", ())]
            if not page.get("IsTruncated"):
                return keys
            parameters["ContinuationToken"] = page["NextContinuationToken"]


class _S3Blob:
    """The first request returns the size and the header, and a small object whole."""

    def __init__(self, get_object: Callable[..., Any]) -> None:
        self._get_object = get_object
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
        try:
            reply = self._get_object(Range=f"bytes={start}-{end - 1}")
        except OSError as error:
            if start == 0 and error.errno == errno.ERANGE:
                return b"", 0
            raise
        data = reply["Body"]
        if start and not reply.get("ContentRange", "").startswith(f"bytes {start}-"):
            raise OSError(errno.EIO, f"get_object ignored the range at offset {start}, as a proxy may do")
        return data, int(reply["ContentRange"].rpartition("/")[2]) if "ContentRange" in reply else len(data)


def _upload_parts(send: Callable[..., Any], parts: Iterable[bytes]) -> None:
    send = partial(send, UploadId=send("create_multipart_upload")["UploadId"])
    try:
        receipts = []
        for number, part in enumerate(parts, 1):
            reply = send("upload_part", PartNumber=number, **_describe_body(part))
            receipts.append({"PartNumber": number, "ETag": reply["ETag"]})
        send("complete_multipart_upload", MultipartUpload={"Parts": receipts})
    except Exception:
        with suppress(OSError):
            send("abort_multipart_upload")
        raise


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


def _is_gateway_page(operation: str, reply: Any) -> bool:
    """A maintenance or login page may have status 200. Swift labels its empty replies to writes as HTML."""
    status, headers = reply["ResponseMetadata"]["HTTPStatusCode"], reply["ResponseMetadata"]["HTTPHeaders"]
    has_body = operation == "get_object" or (status != 204 and headers.get("content-length") != "0")
    if has_body and headers.get("content-type", "").lower().startswith("text/html"):
        return True
    return operation == "get_object" and "ContentRange" not in reply and "ETag" not in reply


def _translate_error(error: Exception) -> OSError:
    """Only NoSuchKey means absence. A missing bucket, or a proxy, answers with status 404 too."""
    if isinstance(error, ConnectionError | HTTPClientError | IncompleteReadError):
        return OSError(errno.EIO, str(error))
    if not isinstance(error, ClientError):
        return OSError(errno.EACCES, f"{error}; check the AWS_* settings")
    code = str(error.response.get("Error", {}).get("Code"))
    status = error.response.get("ResponseMetadata", {}).get("HTTPStatusCode")
    message = f"{error.operation_name} returned {status} {code}"
    if status == 429 or code.startswith(_THROTTLING_CODES):
        return ThrottledError(errno.EBUSY, message)
    if status == 403 or code in _CREDENTIAL_CODES:
        return OSError(errno.EACCES, f"{message}; check the AWS_* credentials and the bucket's policy")
    return OSError({"NoSuchKey": errno.ENOENT, "InvalidRange": errno.ERANGE}.get(code, errno.EIO), message)
