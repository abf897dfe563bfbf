#!/usr/bin/env python
"""OP10 (known bug W14): `status` does not estimate 0 s while the campaign has over 20 s of transfers left.

Each patch publishes 1.5 MB over links of 1 Mbit/s. The control has no cap.
"""

import time

from support import IS_CONTROL, SITES, Cluster, is_complete, require_condition, run_check


def check_estimate():
    with Cluster() as cluster:
        cluster.site_settings = dict.fromkeys(SITES, "" if IS_CONTROL else "link_mbit_s = 1")
        cluster.write_file(
            "pipeline/stacking.py",
            """
            import os
            import pyarrow as pa

            def stack_images(job):
                return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "cutout": [os.urandom(1_500_000)]})}
        """,
        )
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        zero_times = []

        def record_estimate():
            if (
                (status := cluster.get_status())
                and status["remaining_s"] is not None
                and status["remaining_s"] < 1
            ):
                zero_times.append(time.time())
            return is_complete(status)

        require_condition("the campaign is complete", record_estimate, 170)
        duration_s = time.time() - zero_times[0] if zero_times else 0
        return (
            duration_s < 20,
            "an estimate of 0 s only at the end",
            f"one {duration_s:.0f} s before the last acceptance",
        )


run_check(check_estimate)
