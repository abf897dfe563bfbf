#!/usr/bin/env python
"""RL25: a server process needs `--cache-mib` and about 100 MiB more.

Eight clients each run one permitted cone search over a catalog with a list column, such as a light curve.
The limit of 800,000 values counts a list as one value. With --control they request `VERB=1`.
"""

import contextlib
import socket
import time
from urllib.parse import urlsplit

import psutil
from support import Cluster, SetupError, fetch_url, run_check

CACHE_MIB = 64
MAX_GROWTH_MIB = 3 * (CACHE_MIB + 100)
CLIENT_COUNT = 8
PIPELINE = """
def measure_patch(job):
    row_count, point_count = 1500, 500
    generator = np.random.default_rng(job.patch)
    offsets = np.arange(row_count + 1, dtype=np.int32) * point_count
    return {"catalog": pa.table({
        "ra": job.ra + generator.uniform(-0.01, 0.01, row_count),
        "dec": job.dec + generator.uniform(-0.01, 0.01, row_count),
        "light_curve": pa.ListArray.from_arrays(offsets, np.tile(np.arange(point_count, dtype="f8"), row_count)),
    })}
"""


def read_peak_memory_mib(process):
    with open(f"/proc/{process.pid}/status") as file:
        return next(int(line.split()[1]) for line in file if line.startswith("VmHWM")) // 1024


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    cluster.write_campaign("dr1", detector_size_deg=0.5, sky_keys="patch_order = 9")
    with cluster, contextlib.ExitStack() as connections:
        cluster.require_release("dr1")
        cluster.require_command("release", "export", "--output", "dr1")
        cluster.kill_processes(cluster.list_nodes())
        url = cluster.start_server("dr1", "--processes", 1, "--cache-mib", CACHE_MIB)
        if fetch_url(f"{url}dr1/cone?RA=150&DEC=2&SR=0")[0] != 200:
            raise SetupError("the server does not answer a cone search")
        (server,) = psutil.Process(cluster.processes["server"].pid).children()
        idle_mib = read_peak_memory_mib(server)
        request = f"GET /dr1/cone?RA=150&DEC=2&SR=0.5&VERB={1 if is_control else 2} HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n"
        address = urlsplit(url).hostname, urlsplit(url).port
        clients = [
            connections.enter_context(socket.create_connection(address, 120)) for _ in range(CLIENT_COUNT)
        ]
        for client in clients:
            client.sendall(request.encode())
        for client in clients:  # A server may also queue the requests, or refuse them.
            with contextlib.suppress(TimeoutError):
                client.settimeout(10)
                client.recv(4096)
        time.sleep(2)
        peak_mib = read_peak_memory_mib(server)
    return peak_mib - idle_mib <= MAX_GROWTH_MIB, f"{idle_mib} MiB when idle and a peak of {peak_mib} MiB"


run_check(f"at most {MAX_GROWTH_MIB} MiB of growth with --cache-mib {CACHE_MIB}", evaluate_case)
