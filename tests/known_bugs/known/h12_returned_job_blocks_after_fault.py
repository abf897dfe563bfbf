#!/usr/bin/env python
"""RL2, RL3 (known bug H12): a full TMPDIR that is freed again needs no operator, and so ends no `publish
--wait`.

One of 24 image jobs, which only Lyra can run, writes 8 MB. Each worker's TMPDIR is a tmpfs with 4 MB free
until `publish --wait` exits, or for 100 s. The space is then freed. The control frees it before the
submission.
"""

import os

from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check, wait_until


def check_recovery():
    with Cluster() as cluster:
        cluster.write_file(
            "pipeline/calibration.py",
            """
            def calibrate_image(job):
                with open("pixels", "wb") as pixel_file:
                    pixel_file.write(bytes(8 << 20 if job.exposure_id == 7 else 1))
                return {"image": b"1"}
        """,
        )
        workers = cluster.list_nodes(roles=["worker"])
        options = ["--mount"] if os.geteuid() == 0 else ["--mount", "--map-root-user"]
        script = 'mount -t tmpfs -o size=64m tmpfs tmp && head -c 60M /dev/zero > tmp/ballast && exec "$@"'
        cluster.node_prefixes = {key: ["unshare", *options, "sh", "-c", script, "sh"] for key in workers}
        cluster.start_cluster()

        def free_space():
            for name in workers:
                os.unlink(f"/proc/{cluster.processes[name].pid}/root{cluster.directory}/tmp/ballast")

        if IS_CONTROL:
            free_space()
        cluster.submit_campaign("dr1", exposures='readable_at = ["lyra"]')
        exit_code, output = cluster.run_command("release", "publish", "--wait", timeout_s=100)
        log_message("publish:", exit_code, output)
        if not IS_CONTROL:
            free_space()
        wait_until(lambda: (status := cluster.get_status()) and is_complete(status), 150)
        status = cluster.get_status()
        log_message(format_status(status))
        return (
            is_complete(status) and exit_code != 3,
            "no refusal, and a complete campaign",
            (f"exit code {exit_code} from publish --wait, and finally {format_status(status)}"),
        )


run_check(check_recovery)
