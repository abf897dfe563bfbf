#!/usr/bin/env python3
"""OP9: each problem disappears with its cause.

Jobs of dr1 fail at northmoor, which then stops. The operators cancel dr1, and the other two sites publish
dr2. `status` of dr2 still has dr1's failed jobs as a critical, blocking problem, which is the condition of
the alert SkyledgerCriticalProblem. With --control, northmoor stops after the cancellation.
"""

import time

from support import IS_CONTROL, PIPELINE_SOURCE, Deployment, require_until, run_check, wait_until

SOURCE = PIPELINE_SOURCE.replace(
    "def calibrate_image(job):\n",
    """def calibrate_image(job):
    if job.site == "northmoor" and job.detector % 10 == 0:
        raise ValueError("bad header")
""",
)


def check_problems():
    with Deployment(pipeline_source=SOURCE) as deployment:

        def list_critical_problems():
            return [
                item for item in deployment.get_status()["problem_details"] if item["severity"] == "critical"
            ]

        deployment.start_sites()
        deployment.wait_until_ready()
        deployment.submit_campaign("dr1", exposure_count=2, policy="max_attempts = 1")
        require_until(list_critical_problems, 60, "a failed job")
        if not IS_CONTROL:
            deployment.stop_sites(["northmoor"])
        require_until(
            lambda: deployment.run_command("lyra", "cancel", "--campaign", "dr1")[0] == 0, 60, "`cancel`"
        )
        time.sleep(3)
        deployment.stop_sites(["northmoor"])
        time.sleep(3)
        deployment.submit_campaign("dr2", exposure_count=1, top="[shares]\nlyra = 1\nwesthaven = 1")
        deployment.publish_release("dr2")
        is_correct = wait_until(lambda: not list_critical_problems(), 30)
        return is_correct, "no critical problem for the published dr2", list_critical_problems()


run_check(check_problems)
