#!/usr/bin/env python3
"""CO6, OP25: `accepted_job_count` never falls, and a cancelled campaign's final accepted counts remain.

After `cancel`, `status` keeps the count, but `campaign list` shows 0. With --control, the campaign is not
cancelled.
"""

from support import IS_CONTROL, Deployment, require_until, run_check


def check_listing():
    with Deployment() as deployment:
        deployment.start_sites()
        deployment.wait_until_ready()
        job_count = deployment.submit_campaign("dr1", exposure_count=1)["total_job_count"]
        require_until(lambda: (deployment.get_status() or {}).get("state") == "complete", 120, "the campaign")
        if not IS_CONTROL:
            deployment.require_command("lyra", "cancel", "--campaign", "dr1")
        status_count = deployment.require_command("lyra", "status")["accepted_job_count"]
        listed_count = deployment.require_command("lyra", "campaign", "list")["campaigns"][0][
            "accepted_job_count"
        ]
        return (
            status_count == listed_count == job_count,
            f"accepted_job_count {job_count} from both commands",
            f"{status_count} from `status` and {listed_count} from `campaign list`",
        )


run_check(check_listing)
