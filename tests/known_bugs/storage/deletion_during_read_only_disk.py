#!/usr/bin/env python
"""ST5, OP25, ST9: stores do delete the files of a cancelled campaign, and resume by themselves after a disk
fault.

One store's `files/` directory refuses changes, as on a read-only filesystem, while the campaign is cancelled.
The fault then ends. The store never deletes those files, and `status` shows no problem. With --control, the
fault ends before the cancellation.
"""

import time

from support import (
    IS_CONTROL,
    Cluster,
    format_status,
    log_message,
    require_condition,
    run_scenario,
    wait_until,
)


def check_files_are_deleted():
    with Cluster() as cluster:
        cluster.submit_campaign("dr1")
        require_condition(
            "dr1 is complete", lambda: (cluster.get_status() or {}).get("state") == "complete", 120
        )
        directory = max(
            cluster.directory.glob("data/lyra-store-*/files"), key=lambda path: len(list(path.iterdir()))
        )

        def count_outputs():
            return sum("+document+" not in path.name for path in directory.iterdir())

        log_message(f"{directory.parent.name} has {count_outputs()} packs and manifests")
        directory.chmod(0o555)
        if IS_CONTROL:
            time.sleep(10)
            directory.chmod(0o755)
        cluster.require_command("cancel", "--campaign", "dr1", "--reason", "wrong calibration")
        time.sleep(10)
        directory.chmod(0o755)
        wait_until(lambda: not count_outputs(), 90)
        log_message(format_status(cluster.get_status()))
        remaining_count = count_outputs()
    return remaining_count == 0, (
        f"expected 0 packs and manifests of the cancelled campaign 90 s after the disk "
        f"recovered; got {remaining_count}"
    )


run_scenario(check_files_are_deleted)
