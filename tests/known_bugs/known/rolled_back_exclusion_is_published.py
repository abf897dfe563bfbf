#!/usr/bin/env python
"""docs/upgrades.md (incomplete fix a4824d6): a restored site refuses a worker's result of an exclusion that
it lacks.

One image job is out of attempts in the backup. An operator then excludes it, and the servers stop while a
worker holds that lease. After the restore the job must block the release again. The control restarts the
workers.
"""

import shutil
import signal
import time

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check, wait_until

SOURCE = """
def calibrate_image(job):
    if job.exposure_id == 1:
        raise ValueError("exposure_id 1 is unreadable")
    return {"image": b"1"}
"""


def check_restore():
    expected = "a blocked campaign"
    with Cluster() as cluster:
        servers, workers = (
            cluster.list_nodes(roles=["registry", "store"]),
            cluster.list_nodes(roles=["worker"]),
        )

        def signal_workers(signal_number):
            for name in workers:
                cluster.processes[name].send_signal(signal_number)

        cluster.write_file("pipeline/calibration.py", SOURCE)
        cluster.start_cluster()
        cluster.submit_campaign("dr1", policy="max_attempts = 1")
        log_message(format_status(cluster.wait_for_end(40)))
        cluster.kill_nodes(servers, is_reboot=True)
        shutil.copytree(cluster.directory / "data", cluster.directory / "backup")
        cluster.start_nodes(servers)
        cluster.wait_until_ready()
        time.sleep(8)
        signal_workers(signal.SIGSTOP)
        time.sleep(1.2)
        signal_workers(signal.SIGCONT)
        time.sleep(0.1)  # Each worker's previous poll has expired, so it starts another now.
        signal_workers(signal.SIGSTOP)
        log_message("workers paused")
        cluster.require_command("jobs", "exclude", "--exposure", 1, "--reason", "rolled back")
        log_message("job excluded")
        time.sleep(1)  # The lease answers the paused worker's poll, unless its hold of 1 s has expired.
        cluster.kill_nodes(servers, is_reboot=True)
        signal_workers(signal.SIGCONT)
        if IS_CONTROL:
            cluster.kill_nodes(workers)
        shutil.rmtree(cluster.directory / "data")
        (cluster.directory / "backup").rename(cluster.directory / "data")
        cluster.start_nodes(servers + workers)
        cluster.wait_until_ready()
        if not wait_until(lambda: is_complete(cluster.get_status()), 20):
            return True, expected, format_status(cluster.get_status())
        log_message("audit", cluster.run_command("audit"))
        cluster.require_command("release", "publish", "--wait", "--campaign", "dr1")
        log_message(cluster.run_command("release", "export", "--campaign", "dr1", "--output", "exports/dr1"))
        log_message("verify", cluster.run_command("verify", "exports/dr1", "--processes", 1))
        return False, expected, f"a published release with the exclusions {cluster.read_exclusions('dr1')}"


run_check(check_restore)
