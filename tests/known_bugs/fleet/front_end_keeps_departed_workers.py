#!/usr/bin/env python
"""OV8, OV9: a silent worker leaves `status` after three heartbeats, which are 1 s for each 250 workers of a
front end.

Six generations of 800 workers each have their connections reset once, move to the other front end, and later
drain. The first front end keeps each one's record until the leader changes. Its memory and its heartbeat
interval grow with these records, so the site's only worker stays in `status` long after it has stopped. The
control has no reset.
"""

import signal
import time

from support import IS_CONTROL, Cluster, log_message, require_condition, run_check, wait_until

GENERATION_COUNT = 6
WORKER_COUNT = 800


def check_departed_workers():
    with Cluster() as cluster:
        for index in range(GENERATION_COUNT):
            cluster.start_worker(
                name := f"lyra-worker-{index}", f"--count={WORKER_COUNT}", "--cluster=proxied.toml"
            )
            require_condition("the workers join", lambda: cluster.count_workers() == WORKER_COUNT, 90, 0.2)
            if not IS_CONTROL:
                cluster.proxy.reset_connections(lambda caller, target: True)
                time.sleep(2)
                require_condition(
                    "the workers return", lambda: cluster.count_workers() == WORKER_COUNT, 90, 0.2
                )
            cluster.signal_processes([name], signal.SIGTERM)
            require_condition("the workers leave", lambda: cluster.count_workers() == 0, 90, 0.2)
            log_message(f"generation {index} has left")
        time.sleep(10)
        cluster.start_worker("lyra-worker-last", "--slots=1")
        require_condition("the last worker joins", lambda: cluster.count_workers() == 1, 60, 0.2)
        time.sleep(1.5)
        cluster.signal_processes(["lyra-worker-last"], signal.SIGSTOP)
        stopped_at = time.time()
        wait_until(lambda: cluster.count_workers() == 0, 70, 0.2)
        delay_s = time.time() - stopped_at
        return (
            delay_s < 10,
            "the site's only worker to leave `status` about 5 s after it stopped",
            f"{delay_s:.0f} s",
        )


run_check(check_departed_workers)
