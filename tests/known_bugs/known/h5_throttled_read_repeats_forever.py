#!/usr/bin/env python
"""ST18 (known bug H5): a throttled read is sent up to ten times, and a worker whose read fails asks a store.

Lyra's storage is S3, served by `moto_server`. The gateway of its worker answers 503 SlowDown to every GET of
a pack, while the stores can read all of them. The control answers 500, after which the worker asks the
stores.
"""

import http.client
import http.server
import threading
from collections import Counter

import boto3
from botocore.config import Config
from support import IS_CONTROL, Cluster, format_status, is_complete, require_condition, run_check

S3_PORT = 7600
refusal_counts = Counter()


class GatewayHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def forward_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "GET" and "/files/" in self.path and "/-1/" not in self.path:
            refusal_counts[self.path] += 1
            status, code = (500, "InternalError") if IS_CONTROL else (503, "SlowDown")
            headers, data = [], f"<Error><Code>{code}</Code><Message>injected</Message></Error>".encode()
        else:
            connection = http.client.HTTPConnection(self.server.server_address[0], S3_PORT, timeout=60)
            connection.request(
                self.command,
                self.path,
                body or None,
                {key: value for key, value in self.headers.items() if key != "Expect"},
            )
            reply = connection.getresponse()
            status, headers, data = reply.status, reply.getheaders(), reply.read()
            connection.close()
        self.send_response_only(status)
        for key, value in headers:
            if key.lower() not in ("content-length", "transfer-encoding", "connection"):
                self.send_header(key, value)
        self.send_header("Content-Length", str(len(data)))
        self.end_headers()
        self.wfile.write(data)

    do_GET = do_PUT = do_POST = do_DELETE = forward_request


def check_read():
    with Cluster() as cluster:
        host = f"{cluster.subnet}.250"
        endpoint_url = f"http://{host}:{S3_PORT}"
        cluster.environment |= {
            "AWS_ENDPOINT_URL": endpoint_url,
            "AWS_ACCESS_KEY_ID": "local",
            "AWS_SECRET_ACCESS_KEY": "local-secret",
            "AWS_DEFAULT_REGION": "us-east-1",
            "AWS_CONFIG_FILE": "/dev/null",
            "AWS_SHARED_CREDENTIALS_FILE": "/dev/null",
            "no_proxy": "*",
        }
        cluster.start_process("s3", ["moto_server", "-H", host, "-p", S3_PORT])
        require_condition("the S3 server listens", lambda: "Running on" in cluster.read_log("s3"), 60)
        boto3.Session("local", "local-secret", region_name="us-east-1").client(
            "s3", endpoint_url=endpoint_url, config=Config(proxies={})
        ).create_bucket(Bucket="survey")
        gateway = http.server.ThreadingHTTPServer((host, 0), GatewayHandler)
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        cluster.site_settings["lyra"] = 'storage = "s3://survey/skyledger"'
        cluster.node_environments["lyra-worker-0"] = {
            "AWS_ENDPOINT_URL": f"http://{host}:{gateway.server_port}"
        }
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        status = cluster.wait_for_end(140)
        return (
            is_complete(status),
            "a complete campaign",
            (
                f"up to {max(refusal_counts.values(), default=0)} refused reads of one pack, and "
                f"{format_status(status)}"
            ),
        )


run_check(check_read)
