#!/usr/bin/env python
"""ST7, ST11, RL5, BR5: one unreadable file is read from another site and restored, and stops no campaign.

Northmoor's S3 server answers 503 SlowDownRead for one object of a published release until it is overwritten,
as MinIO does for an object that has lost its read quorum. Every other request succeeds. An export at
Northmoor then hangs, although another site has the file. After one store restarts, Northmoor does no job of
the next campaign. With --control, the server answers 500 InternalError for that object. Needs SeaweedFS's
`weed` on PATH.
"""

import os

from support import IS_CONTROL, Cluster, format_status, get_kind, log_message, run_scenario, wait_until


def check_site_continues():
    cluster, damaged_names = Cluster({"northmoor": "s3"}), set()

    def choose_fault(method, path):
        if (name := os.path.basename(path)) in damaged_names:
            if method == "GET":
                return (500, "InternalError") if IS_CONTROL else (503, "SlowDownRead")
            damaged_names.discard(name)
        return None

    cluster.add_s3_proxy().choose_fault = choose_fault
    with cluster:
        cluster.submit_campaign("dr1", 60)
        cluster.publish_release("dr1")
        damaged_names.add(
            next(name for name in cluster.list_copies("northmoor") if get_kind(name) == "published")
        )
        export_code, _ = cluster.run_command(
            "release", "export", "--site", "northmoor", "--output", "export", timeout_s=45
        )
        log_message("exit code of the export at Northmoor:", export_code)
        cluster.kill_nodes(["northmoor-store-0"])
        cluster.start_nodes(["northmoor-store-0"])
        cluster.wait_until_ready()
        cluster.submit_campaign("dr2", 300)
        wait_until(lambda: (cluster.get_status() or {}).get("state") == "complete", 100, 3)
        log_message(format_status(status := cluster.get_status()))
    return export_code == 0 and status["state"] == "complete", (
        f"expected an export within 45 s, and a complete dr2 within 100 s; got export exit code "
        f"{export_code}, and "
        f"{status['accepted_job_count']} of {status['total_job_count']} jobs accepted"
    )


run_scenario(check_site_continues)
