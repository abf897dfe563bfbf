#!/usr/bin/env python
"""UP15, PI20: the unfinished jobs of a preempted worker use no attempt.

A worker gets SIGTERM, and SIGKILL a quarter of a heartbeat later, like a pilot with KillWait=5 in a fleet
whose heartbeat is 20 s. It tells the leader that it drains only with its next heartbeat, so the leader counts
a lost worker against the job, and the fourth loss uses an attempt. The control waits three heartbeats between
the signals.
"""

import random
import signal
import time

from support import IS_CONTROL, Cluster, require_condition, run_check

PREEMPTION_COUNT = 9
PIPELINE_SOURCE = """
import os
import time


def calibrate_image(job):
    with open(os.environ["MARKERS"] + "/starts", "a") as file:
        file.write(f"{job.attempt}\\n")
    time.sleep(3600)
"""


def check_attempts():
    with Cluster(PIPELINE_SOURCE) as cluster:
        cluster.submit_campaign("survey", 1)
        for index in range(PREEMPTION_COUNT + 1):
            cluster.start_worker("lyra-worker-0", "--slots=1")
            require_condition("the job starts", lambda: len(cluster.read_starts()) > index, 140, 0.05)
            if cluster.read_starts()[-1] != ["1"]:
                break
            time.sleep(random.uniform(1, 2))
            cluster.signal_processes(["lyra-worker-0"], signal.SIGTERM)
            time.sleep(3 if IS_CONTROL else 0.25)
            cluster.kill_processes(["lyra-worker-0"])
        attempts = [int(attempt) for (attempt,) in cluster.read_starts()]
        return set(attempts) == {1}, "attempt 1 after every preemption", f"the attempts {attempts}"


run_check(check_attempts)
