#!/usr/bin/env python3
"""OP29: a campaign completes once the jobs that only a fenced site can read are excluded.

Only northmoor can read exposure 1, and it is fenced with a partly done block while its registry still
answers. `jobs exclude` leaves out the done jobs, so the block can neither move nor finish, and `status` keeps
advising `jobs exclude` on them. With --control, northmoor is stopped before the exclusion.
"""

import time

from support import (
    IS_CONTROL,
    PIPELINE_SOURCE,
    Deployment,
    format_campaign,
    format_status,
    require_until,
    run_check,
    wait_until,
)

SOURCE = PIPELINE_SOURCE.replace('job.parameters.get("image_seconds", 0)', "2 if job.exposure_id == 1 else 0")
TABLE = "expid,ra,dec,rotation,sites\n1,20,-25,10,northmoor\n2,22,-25,10,lyra westhaven\n"
EXPOSURES = (
    '[exposures]\npath = "visits.csv"\nreadable_at = { column = "sites" }\n[camera]\nname = "lsstcam"\n'
)


def check_completion():
    with Deployment(pipeline_source=SOURCE) as deployment:
        deployment.start_sites()
        deployment.wait_until_ready()
        text = format_campaign("dr1", policy="max_excluded_fraction = 1.0")
        (deployment.directory / "lyra/visits.csv").write_text(TABLE)
        (deployment.directory / "lyra/dr1.toml").write_text(
            text.replace(text[text.index("[exposures.synthetic]") : text.index("[sky]")], EXPOSURES)
        )
        deployment.require_command("lyra", "submit", "dr1.toml")

        def has_partly_done_block():
            site = deployment.get_status()["sites"]["northmoor"]
            return site["done_job_count"] - site["accepted_job_count"] - site["acceptable_job_count"] >= 4

        require_until(has_partly_done_block, 120, "a partly done block at northmoor")
        deployment.require_command(
            "lyra", "site", "fence", "northmoor", "--yes", "--reason", "raw archive lost"
        )
        if IS_CONTROL:
            deployment.stop_sites(["northmoor"])
        time.sleep(6)
        outputs = [
            deployment.run_command(
                "lyra", "jobs", "exclude", "--exposure", 1, "--reason", "raw archive lost"
            )[1]
            for _ in range(2)
        ]
        is_complete = wait_until(lambda: deployment.get_status()["state"] == "complete", 45)
        return (
            is_complete,
            "a complete campaign",
            f"{format_status(deployment.get_status())}; `jobs exclude`: {outputs[-1].get('error')}",
        )


run_check(check_completion)
