#!/usr/bin/env python
"""RL22: the server disconnects a client that reads under 32 KiB in 30 s, and not one that reads 10 times as
much.

A client reads a published output of 24 MiB at 10 KiB/s for 45 s, and then at full speed. With --control it
reads at full speed throughout.
"""

import http.client
import time
from urllib.parse import urlsplit

from support import Cluster, SetupError, run_check

OUTPUT_BYTES = 24 << 20
BYTES_PER_SECOND = 10 << 10
SLOW_DURATION_S = 45
PIPELINE = f"""
def measure_patch(job):
    return {{"catalog": pa.table({{"ra": [job.ra], "dec": [job.dec]}}), "coadd": bytes({OUTPUT_BYTES})}}
"""


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign(
        "dr1", 'outputs = ["catalog", "coadd"]\npublish = ["catalog", "coadd"]', detector_size_deg=0.001
    )
    with cluster:
        cluster.require_release("dr1")
        cluster.require_command("release", "export", "--output", "dr1")
        cluster.kill_processes(cluster.list_nodes())
        url = urlsplit(cluster.start_server("dr1", "--processes", 1))
        connection = http.client.HTTPConnection(url.hostname, url.port, timeout=60)
        connection.request(
            "GET", f"/{next((directory / 'dr1/outputs').rglob('*.bin')).relative_to(directory)}"
        )
        if (response := connection.getresponse()).status != 200:
            raise SetupError(f"the download has status {response.status}")
        byte_count = 0
        try:
            for _ in range(0 if is_control else SLOW_DURATION_S):
                byte_count += len(response.read(BYTES_PER_SECOND))
                time.sleep(1)
            while chunk := response.read(1 << 20):
                byte_count += len(chunk)
        except (http.client.IncompleteRead, ConnectionError):
            pass
    return byte_count == OUTPUT_BYTES, f"{byte_count:,} bytes before the connection ended"


run_check(f"all {OUTPUT_BYTES:,} bytes", evaluate_case)
