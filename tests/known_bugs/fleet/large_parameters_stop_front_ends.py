#!/usr/bin/env python
"""OV1, OP7: a campaign that `submit` accepts must run on a fleet of any size.

The leader puts the whole pipeline specification into each worker's reply, and bounds a batch of replies by
count only. With 2.4 MB of `parameters`, 28 replies exceed the 64 MiB limit of a message. The front end then
starts a new session with 128 polls, whose replies exceed it too, as they would from 520 kB. The control has
the same parameters and 20 workers. A refusal by `submit` passes too.
"""

import json
import random

from support import IS_CONTROL, Cluster, SetupError, format_status, require_condition, run_check, wait_until

PIPELINE_SOURCE = """
import asyncio


async def calibrate_image(job):
    await asyncio.sleep(3600)
"""
WORKER_COUNT = 20 if IS_CONTROL else 400


def check_large_parameters():
    with Cluster(PIPELINE_SOURCE) as cluster:
        cluster.start_worker("lyra-worker-0", "--slots=1", f"--count={WORKER_COUNT}")
        require_condition("all workers have joined", lambda: cluster.count_workers() == WORKER_COUNT, 90)
        crosstalk = [[[random.random() for _ in range(16)] for _ in range(16)] for _ in range(1040)]
        tables = f"[pipeline.parameters]\ncrosstalk = {json.dumps(crosstalk)}"
        try:
            cluster.submit_campaign("survey", 20, tables=tables)
        except SetupError as error:
            if "exit code 2" not in str(error) or "parameters" not in str(error):
                raise
            return True, "a running campaign or a refusal", "a refusal"
        log_path = cluster.directory / "logs/lyra-worker-0.log"
        has_loaded = wait_until(lambda: log_path.read_text().count("loaded campaign") >= WORKER_COUNT, 90, 3)
        log_text = log_path.read_text()
        actual = (
            f"{log_text.count('loaded campaign')}, and {log_text.count('cannot reach a registry leader')} "
            f"polls that "
            f"failed with 'cannot reach a registry leader'; {format_status(cluster.get_status())}"
        )
        return has_loaded, f"{WORKER_COUNT} workers to load the campaign within 90 s", actual


run_check(check_large_parameters)
