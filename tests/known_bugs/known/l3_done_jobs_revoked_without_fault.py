#!/usr/bin/env python
"""BR11, BR12 (known bug L3): without any fault, a done job stays done and does not run again.

Lyra's worker has 0.3 GB for jobs, and the other sites' have 8 GB. Some images exceed their first limit of 0.2
GB, and then need 0.4 GB. After twice `fence_after_s`, their blocks move with the done jobs in them.
The control gives Lyra's worker 8 GB.
"""

from itertools import groupby, pairwise

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check, wait_until


def check_revocation():
    with Cluster() as cluster:
        cluster.write_exposures(48)
        cluster.write_file(
            "pipeline/calibration.py",
            """
            import time

            def calibrate_image(job):
                if job.exposure_id % 5 == 0:
                    pixels = b"x" * (320 << 20)
                    time.sleep(0.5)
                return {"image": b"1"}
        """,
        )
        for name in cluster.list_nodes(roles=["worker"]):
            cluster.node_options[name] = [
                "--memory-gb",
                0.3 if name == "lyra-worker-0" and not IS_CONTROL else 8,
            ]
        image = "memory_gb = 0.2\nmax_memory_gb = 1"
        cluster.start_cluster()
        cluster.submit_campaign(
            "dr1", image=image, policy="fence_after_s = 15", sky="patch_order = 7\nshard_order = 5"
        )
        counts = []

        def record_status():
            if status := cluster.get_status():
                counts.append(status["done_job_count"])
            return is_complete(status)

        wait_until(record_status, 150, 0.2)
        status = cluster.get_status()
        entries = [
            entry for entry in cluster.require_command("audit")["entries"] if "reassign" in entry["action"]
        ]
        log_message("done counts:", [count for count, _ in groupby(counts)], entries)
        refused_count = status["sites"]["lyra"].get("refused_job_count")
        decrease = max(earlier - later for earlier, later in pairwise(counts))
        return (
            decrease <= 0 and not refused_count and is_complete(status),
            "that no done job is revoked",
            (
                f"{refused_count} refused at Lyra, a largest decrease of done_job_count by "
                f"{max(decrease, 0)}, "
                f"and {format_status(status)}"
            ),
        )


run_check(check_revocation)
