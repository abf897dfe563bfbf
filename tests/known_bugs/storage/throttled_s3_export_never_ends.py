#!/usr/bin/env python
"""OV1, RL5: overloaded storage delays its callers and keeps its throughput, so an export still ends.

Lyra's S3 server allows 50 requests per second and answers SlowDown to the others. The cluster is idle.
With --control the server queues requests at the same rate. Needs SeaweedFS's `weed` on PATH.
"""

import collections
import threading
import time

from support import IS_CONTROL, Cluster, run_scenario

REQUESTS_PER_S = 50
TIMEOUT_S = 75


class RateLimiter:
    """A token bucket with a burst of one second."""

    def __init__(self):
        self.read_counts = collections.Counter()
        self._lock, self._token_count, self._updated_at = threading.Lock(), REQUESTS_PER_S, time.monotonic()

    def choose_fault(self, method, path):
        with self._lock:
            now = time.monotonic()
            self._token_count = min(
                REQUESTS_PER_S, self._token_count + (now - self._updated_at) * REQUESTS_PER_S
            )
            self._updated_at = now
            if self._token_count < 1 and not IS_CONTROL:
                return 503, "SlowDown"
            self._token_count -= 1
            delay_s = max(0, -self._token_count / REQUESTS_PER_S)
            if method == "GET" and "/files/" in path and "?" not in path:
                self.read_counts[path] += 1
        time.sleep(delay_s)
        return None


def check_export():
    cluster = Cluster({"lyra": "s3"}, store_counts={"lyra": 2, "westhaven": 2, "northmoor": 2}, slot_count=70)
    proxy = cluster.add_s3_proxy()
    with cluster:
        cluster.submit_campaign("dr1", 3000, header="[shares]\nlyra = 98\nwesthaven = 1\nnorthmoor = 1")
        cluster.publish_release("dr1")
        limiter, started_at = RateLimiter(), time.monotonic()
        proxy.choose_fault = limiter.choose_fault
        exit_code, _ = cluster.run_command(
            "release", "export", "--site", "lyra", "--output", "dr1", timeout_s=TIMEOUT_S
        )
        duration_s = time.monotonic() - started_at
    return exit_code == 0, (
        f"expected an export within {TIMEOUT_S} s; got exit code {exit_code} after {duration_s:.0f} s and "
        f"{limiter.read_counts.total()} successful reads of {len(limiter.read_counts)} objects"
    )


run_scenario(check_export)
