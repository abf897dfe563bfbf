#!/usr/bin/env python
"""CM1, PI8 (regression of 64d5c28): correct rows outside the patch are dropped, and fail no attempt.

Each patch job returns its own catalog row, and the same three targets in ICRS degrees as an additional table.
They are at ra 0.13, so the patches near ra 1.95 fail as if ra were in hours. The control's targets are at ra
0.8. With --exclude, `on_exhausted = "exclude"` publishes a release without those patches.
"""

import sys

from support import IS_CONTROL, Cluster, format_status, is_complete, run_check, wait_until

SOURCE = f"""
import pyarrow as pa

def stack_images(job):
    targets = pa.table({{"ra": [{0.8 if IS_CONTROL else 0.13}] * 3, "dec": [19.99, 20.0, 20.01]}})
    return {{"catalog": pa.table({{"ra": [job.ra], "dec": [job.dec]}}), "targets": targets}}
"""
POLICY = 'on_exhausted = "exclude"\nexclude_after_s = 1' if "--exclude" in sys.argv else ""


def check_targets():
    expected = "a release with one catalog row for each patch"
    with Cluster() as cluster:
        cluster.write_file("pipeline/stacking.py", SOURCE)
        cluster.write_exposures(24, first_ra=0.0)
        cluster.start_cluster()
        cluster.submit_campaign(
            "dr1",
            patch='outputs = ["catalog", "targets"]\ntables = ["targets"]',
            policy=f"max_attempts = 2\n{POLICY}",
        )
        if POLICY:
            wait_until(lambda: is_complete(cluster.get_status()), 60)
        if not is_complete(status := cluster.wait_for_end(40)):
            return False, expected, format_status(status)
        cluster.export_release("dr1")
        row_count, patch_count = len(cluster.read_catalog("dr1")), status["total_job_count"] - 24
        return (
            row_count == patch_count,
            expected,
            (
                f"{row_count} rows for {patch_count} patches, first exclusion "
                f"{cluster.read_exclusions('dr1')[:1]}"
            ),
        )


run_check(check_targets)
