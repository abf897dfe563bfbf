"""The site storage bottlenecks of `benchmarks/overload.py`: a slow shared filesystem and a throttling S3."""

import contextlib
import http.server
import multiprocessing
import os
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from unittest import mock
from urllib.parse import parse_qs, unquote, urlsplit

from skyledger.testbed.cluster import Testbed
from skyledger.testbed.ports import LOOPBACK_HOST

SITE = "lyra"
FSYNCS_PER_S = 200  # About 50 jobs/s.
S3_REQUESTS_PER_S = 400  # About 40 jobs/s.
S3_BURST_S = 0.25


@contextlib.contextmanager
def limit_filesystem(scenario: dict[str, Any], directory: Path) -> Iterator[Callable[[Testbed], None]]:
    scenario["testbed"]["storage"] = {SITE: "shared"}
    (directory / "queue-end").write_bytes(bytes(8))
    with mock.patch.dict(
        os.environ,
        PYTHONPATH=os.pathsep.join(
            [str(Path(__file__).with_name("slow_filesystem")), os.environ["PYTHONPATH"]]
        ),
        SLOW_FILESYSTEM_STATE=str(directory),
        SLOW_FILESYSTEM_FSYNCS_PER_S=str(FSYNCS_PER_S),
    ):
        yield lambda _: None


class ThrottlingS3(http.server.ThreadingHTTPServer):
    """One bucket in memory. Requests of all kinds share one rate limit."""

    request_queue_size = 4096

    def __init__(self, write_log_path: Path) -> None:
        super().__init__((LOOPBACK_HOST, 0), S3Handler)
        self.write_log_path = write_log_path
        self.objects: defaultdict[str, dict[str, bytes]] = defaultdict(dict)  # By directory and key.
        self.lock = threading.Lock()
        self._busy_until = 0.0

    def admit_request(self) -> bool:
        now = time.monotonic()
        if is_admitted := self._busy_until < now + S3_BURST_S:
            self._busy_until = max(self._busy_until, now) + 1 / S3_REQUESTS_PER_S
        return is_admitted

    def list_directory(self, prefix: str) -> bytes:
        names = {path.removeprefix(prefix).split("/")[0] for path in self.objects if path.startswith(prefix)}
        items = [f"<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>" for name in names]
        items += [f"<Contents><Key>{key}</Key></Contents>" for key in self.objects.get(prefix[:-1], ())]
        return f"<ListBucketResult>{''.join(items)}</ListBucketResult>".encode()

    def handle_error(self, request: object, client_address: object) -> None:
        """Clients reset their connections when the benchmark ends."""


class S3Handler(http.server.BaseHTTPRequestHandler):
    server: ThrottlingS3
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def serve_request(self) -> None:
        contents = self.rfile.read(int(self.headers["Content-Length"] or 0))
        with self.server.lock:
            status, body, headers = self._execute_request(contents)
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_PUT = do_DELETE = serve_request  # noqa: N815

    def _execute_request(self, contents: bytes) -> tuple[int, bytes, dict[str, str]]:
        if not self.server.admit_request():
            return 503, b"<Error><Code>SlowDown</Code></Error>", {}
        url = urlsplit(self.path)
        if url.query:
            return 200, self.server.list_directory(parse_qs(url.query)["prefix"][0]), {}
        key = unquote(url.path).split("/", 2)[2]
        objects = self.server.objects[os.path.dirname(key)]
        if self.command == "DELETE":
            objects.pop(key, None)
        elif self.command == "PUT":
            objects[key] = contents
            if "/files/" in key:
                with self.server.write_log_path.open("a") as file:
                    file.write(f"{key}\n")
        elif key not in objects:
            return 404, b"<Error><Code>NoSuchKey</Code></Error>", {}
        else:
            first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
            last = min(last, (size := len(objects[key])) - 1)
            return 206, objects[key][first : last + 1], {"Content-Range": f"bytes {first}-{last}/{size}"}
        return 200, b"", {}


@contextlib.contextmanager
def limit_s3(scenario: dict[str, Any], directory: Path) -> Iterator[Callable[[Testbed], None]]:
    scenario["testbed"]["storage"] = {SITE: "s3://benchmark"}
    scenario["testbed"]["workers_per_process"] //= 2  # Otherwise boto3's CPU time is the bottleneck.
    with ThrottlingS3(directory / "writes") as server:
        process = multiprocessing.get_context("fork").Process(target=server.serve_forever)
        process.start()
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
        "AWS_ENDPOINT_URL": f"http://{LOOPBACK_HOST}:{server.server_port}",
        "AWS_ACCESS_KEY_ID": "benchmark",
        "AWS_SECRET_ACCESS_KEY": "benchmark",
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "no_proxy": LOOPBACK_HOST,
    }
    try:
        with mock.patch.dict(os.environ, environment, clear=True):
            yield lambda _: None
    finally:
        process.kill()
        process.join()
