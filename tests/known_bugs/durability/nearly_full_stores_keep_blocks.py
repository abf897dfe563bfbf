#!/usr/bin/env python3
"""CO20, OP7: a site whose stores take no pack reports that after 10 s, and gives up its blocks after the
stall timeout.

lyra's stores fill with packs of 3 MB, which leaves each with about 2 MB. A store's probe writes only 1 MiB,
so it keeps declaring the disk writable. `fence_after_s` is 10, so the stall timeout is 30 s. `--control` also
allocates the remaining 2 MB.
"""

import shutil
import time

from support import Cluster, format_status, log_message, require_condition, run_script

PACK_BYTES = 3_000_000
FREE_BYTES = 3 * PACK_BYTES + 2_200_000
STALL_TIMEOUT_S = 30
OBSERVATION_S = 130


def run_case(is_control):
    with Cluster(proxied_sites=(), slot_counts=(1,)) as cluster:
        disks = [cluster.disks[name] for name in cluster.list_nodes(["lyra"], ["store"])]
        for disk in disks:
            disk.fill_space(FREE_BYTES)
        cluster.submit_campaign(
            "main",
            exposure_count=1,
            policy="fence_after_s = 10",
            header="shares = { lyra = 1 }",
            parameters=f"image_seconds = 2.5, image_bytes = {PACK_BYTES}",
        )
        require_condition(
            lambda: sum(shutil.disk_usage(disk.mount_point).free < PACK_BYTES for disk in disks) > 1,
            60,
            "two stores without space for a pack",
        )
        start_time, sample_count, reported_count = time.monotonic(), 0, 0
        while (elapsed_s := time.monotonic() - start_time) < OBSERVATION_S:
            for disk in disks if is_control else ():
                disk.fill_space()
            time.sleep(3)
            if not (status := cluster.get_status()):
                continue
            if sample_count % 4 == 0:
                log_message(format_status(status))
            sample_count += 1
            reported_count += any("space" in problem for problem in status["problems"])
            if has_moved := status["sites"]["lyra"]["owned_job_count"] == 0:
                break
        return (
            has_moved,
            f"lyra to give up its blocks about {STALL_TIMEOUT_S} s after its last stored pack",
            f"{status['sites']['lyra']['owned_job_count']} jobs at lyra after {elapsed_s:.0f} s, and a "
            f"problem "
            f"about free space in {reported_count} of {sample_count} samples of `status`",
        )


if __name__ == "__main__":
    run_script(run_case)
