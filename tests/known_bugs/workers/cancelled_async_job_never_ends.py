#!/usr/bin/env python
"""PI1: an async function that raises anything fails its attempt.

One job limits its own time by cancelling its task, and so raises `CancelledError`. The attempt must fail, and
the campaign must become blocked. The control limits the time with `asyncio.timeout`.
"""

from support import IS_CONTROL, Cluster, format_status, require_value, run_check

MODULE = f"""
    import asyncio


    async def download_image(exposure_id):
        await asyncio.sleep(30 if exposure_id == 5 else 0)
        return b"pixels"


    async def calibrate(job):
        if {IS_CONTROL}:
            async with asyncio.timeout(1):
                return {{"image": await download_image(job.exposure_id)}}
        timer = asyncio.get_running_loop().call_later(1, asyncio.current_task().cancel)
        try:
            return {{"image": await download_image(job.exposure_id)}}
        finally:
            timer.cancel()


    def stack(job):
        return {{"count": str(len(job.inputs)).encode()}}
"""
PIPELINE = """
    [pipeline.image]
    function = "survey:calibrate"
    outputs = ["image"]
    [pipeline.patch]
    function = "survey:stack"
    inputs = ["image"]
    outputs = ["count"]
    publish = ["count"]
"""


def check_failure():
    with Cluster(["survey"]) as cluster:
        cluster.write_exposures(12)
        cluster.write_file("survey.py", MODULE)
        cluster.start_workers(slot_count=6)
        cluster.require_command("submit", cluster.write_campaign(PIPELINE, policy="max_attempts = 2"))
        status = cluster.wait_for_end(75)
        require_value(status["done_job_count"], "no job is done")
        detail = cluster.require_command("jobs", "why", "--exposure", 5)["jobs"][0]["detail"]
        return (
            status["state"] == "blocked",
            "a blocked campaign after two failed attempts",
            f"{format_status(status)}, {len(status['problems'])} problems; exposure 5: {detail}",
        )


run_check(check_failure)
