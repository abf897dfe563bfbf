#!/usr/bin/env python
"""OV8: the jobs of a worker whose process ended are leased again after 5 s, or one heartbeat if that is
longer.

A worker with two slots is killed just after it has received a lease. It has no open poll at that time, and
the front end notices a closed connection only through an open poll. The worker counts as silent, and its
other job waits for the grace period: 2 minutes here, and up to 15. The control kills it 3 s later.
"""

import time

from support import IS_CONTROL, Cluster, require_condition, run_check, wait_until

PIPELINE_SOURCE = '''
import fcntl
import os
import time

from skyledger.pipeline import ExcludeJob


def calibrate_image(job):
    """The second job to start frees its slot after 8 s. Every other job runs for an hour."""
    with open(os.environ["MARKERS"] + "/starts", "a+") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        file.seek(0)
        start_index = len(file.readlines())
        file.write(f"{job.exposure_id} {time.time()}\\n")
    time.sleep(8 if start_index == 1 else 3600)
    raise ExcludeJob("the shutter was closed")
'''


def check_killed_worker():
    with Cluster(PIPELINE_SOURCE) as cluster:
        cluster.start_worker("lyra-worker-0", "--slots=2")
        cluster.submit_campaign("survey", 6)
        require_condition("the third job starts", lambda: len(cluster.read_starts()) >= 3, 90, 0.002)
        time.sleep(3 * IS_CONTROL)
        cluster.kill_processes(["lyra-worker-0"])
        killed_at, first_job = time.time(), cluster.read_starts()[0][0]
        cluster.start_worker("lyra-worker-1", "--slots=8")
        starts = wait_until(lambda: [row for row in cluster.read_starts()[1:] if row[0] == first_job], 140)
        delay_s = float(starts[0][1]) - killed_at if starts else float("inf")
        return (
            delay_s < 30,
            "the killed worker's first job to start again after about 5 s",
            f"{delay_s:.0f} s",
        )


run_check(check_killed_worker)
