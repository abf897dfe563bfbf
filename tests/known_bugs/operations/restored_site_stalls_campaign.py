#!/usr/bin/env python3
"""UP10, BR5: a site that is restored from a backup rejoins, and the campaign completes.

Northmoor's registry stops while other sites fetch its border images over a capped link, so they record
receipts for blocks that the ledger has not accepted. Northmoor is restored from a backup, and seals those
blocks again under the same epoch. A site keeps only its first receipt for a block and epoch, so its patch
jobs wait for ever. With --control, Northmoor restarts on its own directories.
"""

import os
import shutil
import signal
import time

from support import (
    IS_CONTROL,
    PIPELINE_SOURCE,
    SITES,
    Deployment,
    format_status,
    log_message,
    require_until,
    run_check,
    wait_until,
)

LARGE_IMAGE_SOURCE = PIPELINE_SOURCE.replace(".encode() * 8", ".encode() * 4000")


def check_campaign():
    with Deployment(
        slot_count=4, site_settings={"northmoor": "link_mbit_s = 1"}, pipeline_source=LARGE_IMAGE_SOURCE
    ) as deployment:

        def has_backlog():
            links = deployment.require_command("lyra", "transfers")["links"]
            return any(
                name.startswith("northmoor>") and link["backlog_bytes"] > 400_000
                for name, link in links.items()
            )

        def get_final_status():
            status = deployment.get_status() or {"state": None, "problems": []}
            is_stalled = any("makes no progress" in problem for problem in status["problems"])
            return (status["state"] == "complete" or is_stalled) and status

        data_directory, backup_directory = (
            deployment.directory / "northmoor" / "data",
            deployment.directory / "backup",
        )
        deployment.start_sites()
        deployment.wait_until_ready()
        deployment.stop_sites(["northmoor"])
        shutil.copytree(data_directory, backup_directory)
        processes = deployment.start_sites(["northmoor"])["northmoor"]["processes"]
        deployment.wait_until_ready()
        deployment.submit_campaign("dr1", exposure_count=8, parameters="image_seconds = 0.05")
        require_until(has_backlog, 60, "a handoff from Northmoor")
        for process in processes:
            if "-registry-" in process["name"]:
                os.kill(process["pid"], signal.SIGSTOP)
        cluster_path = deployment.directory / "northmoor" / "cluster.toml"
        cluster_path.write_text(cluster_path.read_text().replace("link_mbit_s = 1", ""))
        time.sleep(12)
        log_message(format_status(deployment.get_status()))
        deployment.stop_sites(["northmoor"], timeout_s=0)
        if not IS_CONTROL:
            shutil.rmtree(data_directory)
            shutil.copytree(backup_directory, data_directory)
        for site in SITES[:2]:  # Otherwise they may take Northmoor's blocks, which raises their epochs.
            deployment.require_command(site, "pause", "--local")
        deployment.start_sites(["northmoor"])
        time.sleep(20)
        for site in SITES[:2]:
            deployment.require_command(site, "resume", "--local")
        status = wait_until(get_final_status, 150, 3) or deployment.get_status()
        return status["state"] == "complete", "a complete campaign", format_status(status)


run_check(check_campaign)
