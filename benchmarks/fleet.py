"""Watches a running cluster, and prints one line per site and interval until the campaign is complete.

`status_s` is the slowest status call, `workers` the lowest count, and `duplicate_s` the slot time of
attempts that were cancelled or refused as duplicates: a failover that restarted jobs would raise it.
"""

import argparse
import asyncio
import contextlib
import time
from pathlib import Path

from skyledger.cli.common import open_operator
from skyledger.config.cluster import load_cluster
from skyledger.net.rpc import RpcError
from skyledger.testbed.report import UTILIZATION_PHASES

POLL_INTERVAL_S = 0.5


class FleetWatcher:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._started_at = time.monotonic()
        self._done_counts: dict[str, int] = {}
        self._milestones: dict[float, tuple[float, int]] = {}  # By share of jobs: the time and the count.

    async def run(self) -> None:
        await asyncio.gather(*map(self._watch_site, load_cluster(self._options.cluster).sites))

    async def _watch_site(self, site: str) -> None:
        async with open_operator(self._options.cluster, site) as client:
            previous = status = await client.get_status(timeout_s=300)
            while status.state not in ("complete", "published"):
                samples = []
                while status.time < previous.time + self._options.interval_s:
                    await asyncio.sleep(POLL_INTERVAL_S)
                    sent_at = time.monotonic()
                    with contextlib.suppress(RpcError):
                        status = await client.get_status()
                    samples.append((time.monotonic() - sent_at, status.sites[site].worker_count))
                    self._record_progress(site, status.local_done_job_count, status.total_job_count)
                latencies_s, worker_counts = zip(*samples, strict=True)
                job_count = status.local_done_job_count - previous.local_done_job_count
                before, after = (item.sites[site].slot_seconds.speculative for item in (previous, status))
                print(
                    f"{time.monotonic() - self._started_at:5.0f} {site:9} workers={min(worker_counts)} "
                    f"jobs/s={job_count / (status.time - previous.time):.0f} status_s={max(latencies_s):.2f} "
                    f"duplicate_s={after - before:.0f} done={status.done_job_count} "
                    f"accepted={status.accepted_job_count}",
                    *(problem[:120] for problem in status.problems if site in problem),
                    flush=True,
                )
                previous = status

    def _record_progress(self, site: str, done_job_count: int, total_job_count: int) -> None:
        self._done_counts[site] = done_job_count
        job_count = sum(self._done_counts.values())
        for share in UTILIZATION_PHASES.values():
            if share not in self._milestones and job_count > share * total_job_count:
                self._milestones[share] = time.monotonic(), job_count
                print(f"{share:.0%} of the jobs are done", flush=True)
                if len(self._milestones) == len(UTILIZATION_PHASES):
                    (start, first_count), (end, last_count) = self._milestones.values()
                    print(f"jobs/s in between: {(last_count - first_count) / (end - start):.1f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, default="cluster.toml", help="with every operator's key")
    parser.add_argument("--interval-s", type=float, default=5.0)
    asyncio.run(FleetWatcher(parser.parse_args()).run())


if __name__ == "__main__":
    main()
