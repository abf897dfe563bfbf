"""The requests that the S3 backend sends, as a scripted server on loopback receives them."""

import errno
import http.server
import os
import threading
from urllib.parse import unquote

import pytest

from skyledger.blobs import s3
from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.interface import ThrottledError
from skyledger.deploy.backup import trees
from skyledger.system.disk import read_range
from skyledger.system.errors import SkyledgerError
from skyledger.testbed.ports import LOOPBACK_HOST
from tests.blobs.seaweedfs import use_s3_endpoint

DEFAULT_REPLY = 200, {"ETag": '"1"'}, ""


class ScriptedHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def handle_request(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.requests.append(f"{self.command} {unquote(self.path)}")
        self.server.authorization = self.headers["Authorization"]
        status, headers, body = self.server.replies.pop(0) if self.server.replies else DEFAULT_REPLY
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body.encode())

    do_GET = do_PUT = do_DELETE = handle_request  # noqa: N815


@pytest.fixture
def server():
    with http.server.ThreadingHTTPServer((LOOPBACK_HOST, 0), ScriptedHandler) as server:
        server.requests, server.replies = [], []
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        with use_s3_endpoint(f"{LOOPBACK_HOST}:{server.server_port}"):
            yield server
        server.shutdown()


def build_error(status, code):
    return status, {}, f"<Error><Code>{code}</Code></Error>"


def test_bucket_of_another_tenant_is_requested(server):
    open_blob_store("s3://tenant:images/sky", 1).put_blob("key", [], 0)
    assert server.requests == ["PUT /tenant:images/sky/key"]


def test_only_throttled_requests_are_repeated(server):
    blobs = open_blob_store("s3://bucket", 1, max_retry_delay_s=0.001)
    server.replies = [build_error(503, "SlowDown"), build_error(429, "Other"), build_error(500, "Internal")]
    with pytest.raises(OSError, match="500 Internal") as failure:
        blobs.open_blob("key")
    assert len(server.requests) == 3 and not isinstance(failure.value, ThrottledError)
    server.replies = [build_error(503, "SlowDownRead")] * (s3.MAX_THROTTLED_ATTEMPTS + 1)
    with pytest.raises(ThrottledError):
        blobs.open_blob("key")
    assert len(server.replies) == 1


@pytest.mark.parametrize(
    "headers", [{}, {"Content-Range": "bytes 20000-20003/40000"}], ids=["whole", "short"]
)
def test_reply_without_the_requested_range_is_an_error_and_no_corruption(server, headers):
    head = 206, {"Content-Range": f"bytes 0-{s3.PREFETCH_BYTES - 1}/40000"}, "a" * s3.PREFETCH_BYTES
    reply = (206, headers, "bbbb") if headers else (200, {"ETag": '"1"'}, "a" * 40_000)
    server.replies = [head, reply, reply]
    with pytest.raises(OSError) as failure:
        read_range(open_blob_store("s3://bucket", 1).open_blob("key"), 20_000, 100)
    assert failure.value.errno == errno.EIO


def test_expired_credentials_are_a_storage_error(server):
    os.environ["AWS_CREDENTIAL_EXPIRATION"] = "2001-01-01T00:00:00Z"
    blobs = open_blob_store("s3://bucket", 1)
    for operation in (blobs.open_blob, blobs.delete_blob, blobs.list_names):
        with pytest.raises(PermissionError, match="still expired"):
            operation("key")


@pytest.mark.slow
def test_renewed_credentials_file_is_read_without_a_restart(server, tmp_path, monkeypatch):
    monkeypatch.setattr(s3, "CREDENTIAL_RELOAD_INTERVAL_S", 0)
    path, text = tmp_path / "credentials", "[default]\naws_access_key_id = {}\naws_secret_access_key = test\n"
    path.write_text(text.format("old"))
    os.environ.update(AWS_SHARED_CREDENTIALS_FILE=str(path), AWS_ACCESS_KEY_ID="", AWS_SECRET_ACCESS_KEY="")
    blobs = open_blob_store("s3://bucket", 1)
    path.write_text(text.format("new"))
    server.replies = [build_error(400, "ExpiredToken")]
    with pytest.raises(PermissionError, match="ExpiredToken"):
        blobs.open_blob("key")
    assert "Credential=old/" in server.authorization
    blobs.open_blob("key")
    assert "Credential=new/" in server.authorization


def test_versions_of_exactly_one_key_are_deleted(server):
    entries = [("DeleteMarker", "key", 3), ("Version", "key", 2), ("Version", "key-10", 1)]
    listing = "".join(
        f"<{tag}><Key>{key}</Key><VersionId>{number}</VersionId>"
        f"<IsLatest>{str(number == 3).lower()}</IsLatest></{tag}>"
        for tag, key, number in entries
    )
    page = 200, {}, f"<ListVersionsResult>{listing}</ListVersionsResult>"
    blobs = open_blob_store("s3://bucket", 1)
    server.replies = [(204, {"x-amz-delete-marker": "true"}, ""), page]
    blobs.delete_blob("key")
    assert server.requests[2:] == ["DELETE /bucket/key?versionId=2", "DELETE /bucket/key?versionId=3"]
    server.requests, server.replies = [], [(200, {"x-amz-version-id": "3"}, ""), page]
    blobs.put_blob("key", [], 0)
    blobs.delete_old_versions("key")
    assert server.requests[2:] == ["DELETE /bucket/key?versionId=2"]


DATED_LISTING = 200, {"Date": "Mon, 01 Jan 2001 12:00:00 GMT"}, "<ListBucketResult></ListBucketResult>"


def test_deletions_of_an_object_and_its_versions_expire_by_the_clock_of_the_server(server):
    blobs, version = open_blob_store("s3://bucket", 1), "<Key>key</Key><VersionId>2</VersionId>"
    page = 200, {}, f"<ListVersionsResult><Version>{version}</Version></ListVersionsResult>"
    server.replies = [DATED_LISTING, (204, {"x-amz-delete-marker": "true"}, ""), page]
    blobs.delete_blob("key", blobs.fetch_deadline("key"))
    deletions = [request for request in server.requests if request.startswith("DELETE")]
    assert ["X-Amz-Date=20010101T120000Z&X-Amz-Expires=10&" in each for each in deletions] == [True, True]
    assert server.authorization is None


def test_reply_without_a_date_gives_no_deadline(server):
    server.replies = [(200, {}, DATED_LISTING[2])]
    with pytest.raises(OSError, match="no valid Date header"):
        open_blob_store("s3://bucket", 1).fetch_deadline("key")


def test_restore_refuses_a_server_that_accepts_an_expired_deletion(server, monkeypatch):
    monkeypatch.setattr(trees, "MAX_SERVER_CLOCK_SKEW_S", -trees.DELETION_LIFETIME_S)
    server.replies = [DATED_LISTING]
    with pytest.raises(SkyledgerError, match="enable authentication"):
        trees.StorageTree("s3://bucket", "id", "lyra", 0).wait_for_deletions_to_expire()


def test_restore_takes_no_missing_permission_for_an_expiry(server):
    server.replies = [DATED_LISTING, *[build_error(403, "AccessDenied")] * 2]
    with pytest.raises(PermissionError, match="AccessDenied"):
        trees.StorageTree("s3://bucket", "id", "lyra", 0).wait_for_deletions_to_expire()


def test_unversioned_bucket_gets_no_request_about_versions(server):
    blobs = open_blob_store("s3://bucket", 1)
    blobs.put_blob("key", [], 0)
    blobs.delete_old_versions("key")
    blobs.delete_blob("key")
    assert server.requests == ["PUT /bucket/key", "DELETE /bucket/key"]


@pytest.mark.parametrize(
    "reply",
    [
        (200, {}, "maintenance"),
        (200, {}, ""),
        (200, {"Content-Type": "text/html", "ETag": '"1"'}, ""),
        (200, {"Content-Type": "text/html", "ETag": '"1"'}, "<html></html>"),
        (206, {"Content-Type": "Text/HTML; charset=utf-8", "Content-Range": "bytes 0-6/7"}, "<html/>"),
    ],
)
def test_gateway_page_is_not_an_object(server, reply):
    server.replies = [reply]
    with pytest.raises(OSError, match="gateway") as failure:
        open_blob_store("s3://bucket", 1).open_blob("key")
    assert failure.value.errno == errno.EIO


def test_gateway_page_confirms_no_write_deletion_or_listing(server):
    blobs = open_blob_store("s3://bucket", 1)
    for operation in (lambda key: blobs.put_blob(key, [], 0), blobs.delete_blob, blobs.list_names):
        server.replies = [(200, {"Content-Type": "text/html"}, "<html></html>")]
        with pytest.raises(OSError, match="gateway"):
            operation("key")
