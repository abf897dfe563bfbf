#!/usr/bin/env python
"""RE1, BR5 (known bug W9): a job's result does not depend on the jobs that ran before it in the same slot.

The image function scales a cached flat field in place. The control scales a copy.
"""

from support import IS_CONTROL, Cluster, run_check


def check_isolation():
    with Cluster() as cluster:
        cluster.write_file(
            "pipeline/calibration.py",
            f"""
            import functools
            import numpy as np

            @functools.cache
            def load_flat():
                return np.ones(4)

            def calibrate_image(job):
                flat = load_flat(){".copy()" * IS_CONTROL}
                flat *= 2
                return {{"image": str(flat[0]).encode()}}
        """,
        )
        cluster.start_cluster()
        cluster.submit_campaign("dr1")
        cluster.export_release("dr1")
        fluxes = cluster.list_fluxes("dr1")
        return (
            fluxes == [2],
            "flux 2, as from `jobs run`",
            f"a verified release with fluxes from {fluxes[0]} to {fluxes[-1]}",
        )


run_check(check_isolation)
