"""A real S3 server on loopback."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from unittest import mock

import pytest

from skyledger.testbed.ports import LOOPBACK_HOST, reserve_address

BUCKET = "survey"
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
START_TIMEOUT_S = 90.0

requires_seaweedfs = pytest.mark.skipif(
    not shutil.which("weed"), reason="SeaweedFS (weed) is not on the PATH"
)


@contextlib.contextmanager
def use_s3_endpoint(address: str) -> Iterator[None]:
    """Replace every AWS setting, so that no client of this process or its children reaches anything else."""
    environment = {name: value for name, value in os.environ.items() if not name.startswith("AWS_")} | {
        "AWS_ENDPOINT_URL": f"http://{address}",
        "AWS_ACCESS_KEY_ID": ACCESS_KEY,
        "AWS_SECRET_ACCESS_KEY": SECRET_KEY,
        "AWS_DEFAULT_REGION": "us-east-1",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "no_proxy": LOOPBACK_HOST,
    }
    with mock.patch.dict(os.environ, environment, clear=True):
        yield


@contextlib.contextmanager
def run_seaweedfs(directory: Path) -> Iterator[str]:
    """Yield the "host:port" of a server that has the empty bucket BUCKET."""
    directory.mkdir(exist_ok=True)
    credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    options = {
        "dir": ".",
        "ip": LOOPBACK_HOST,
        "ip.bind": LOOPBACK_HOST,
        "master.peers": "none",  # Skips the election.
        "master.telemetry": "false",
        "master.volumeSizeLimitMB": 1024,
        "volume.max": 32,
        "filer.localSocket": "filer.sock",
        "s3": "true",
        "s3.config": "s3.json",
        "s3.localSocket": "s3.sock",
        "s3.port.iceberg": 0,
    }
    with contextlib.ExitStack() as stack:
        for service in ("master", "volume", "filer", "s3"):
            for name in (f"{service}.port", f"{service}.port.grpc"):
                options[name] = stack.enter_context(reserve_address()).partition(":")[2]
        log = stack.enter_context((directory / "weed.log").open("w"))
        command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
        process = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log))
        stack.callback(process.kill)
        address = f"{LOOPBACK_HOST}:{options['s3.port']}"
        with use_s3_endpoint(address):
            _create_bucket(process)
        yield address


def _create_bucket(server: subprocess.Popen) -> None:
    import boto3
    from botocore.config import Config
    from botocore.exceptions import BotoCoreError, ClientError

    client = boto3.Session().client("s3", config=Config(retries={"total_max_attempts": 1}))
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            client.create_bucket(Bucket=BUCKET)
            return
        except (BotoCoreError, ClientError):
            if server.poll() is not None or time.monotonic() > deadline:
                raise
        time.sleep(0.1)
