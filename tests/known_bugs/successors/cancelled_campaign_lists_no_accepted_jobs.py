#!/usr/bin/env python
"""CO6, OP25: `accepted_job_count` never falls, and a cancelled campaign keeps its final accepted counts.

`campaign list` is read before and after the cancellation of a complete campaign. `--control` publishes it
instead.
"""

from support import IS_CONTROL, Cluster, SetupError, run_check, wait_until


def get_accepted_job_count(cluster):
    return cluster.require_command("campaign", "list")["campaigns"][0]["accepted_job_count"]


def check_counts():
    with Cluster() as cluster:
        cluster.write_file("calibration.py", 'def calibrate_image(job):\n    return {"image": b"1.0"}\n')
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        if not wait_until(lambda: (cluster.get_status() or {}).get("state") == "complete", 90):
            raise SetupError("dr1 is not complete after 90 s")
        expected_count = get_accepted_job_count(cluster)
        cluster.require_command(
            *(("release", "publish", "--wait") if IS_CONTROL else ("cancel",)), "--campaign", "dr1"
        )
        job_count, status_count = get_accepted_job_count(cluster), cluster.get_status()["accepted_job_count"]
        actual = f"{job_count} in campaign list, and {status_count} in status"
        return job_count == expected_count, f"accepted_job_count {expected_count}", actual


run_check(check_counts)
