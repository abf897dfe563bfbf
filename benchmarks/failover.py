"""Kills the first site's registry leader with SIGKILL while a scenario runs at full load.

The gap lasts from the kill until the done count exceeds the first one that the new leader reports, so
entries of the old leader cannot end it. The pipeline logs every start of a job. A job that starts twice at
that site as attempt 1 was restarted. Synthetic failures are off, so any later attempt is a speculative copy.
"""

import argparse
import asyncio
import contextlib
import time
from functools import partial
from pathlib import Path

import numpy as np
import uvloop
from msgspec.structs import replace

from benchmarks.campaigns import build_stage_config, open_ready_testbed, replace_pipeline, wait_for_status
from benchmarks.harness import Metrics, compare_contenders, create_parser, load_scaled_scenario
from benchmarks.pipelines import START_DTYPE
from skyledger.config.cluster import Role
from skyledger.config.pipeline import PipelineConfig, StageConfig, resolve_pipeline
from skyledger.config.scenario import Scenario
from skyledger.plan.builder import build_plan
from skyledger.specs.pipeline import StageSpec


def enable_start_log(scenario: Scenario, log_directory: Path) -> Scenario:
    def wrap_stage(stage: StageSpec) -> StageConfig:
        suffix = "_with_sleep" if stage.batch_function.endswith("_with_sleep") else ""
        return replace(
            build_stage_config(stage), batch_function=f"benchmarks.pipelines:run_logged_batch{suffix}"
        )

    spec = resolve_pipeline(scenario.campaign.pipeline)
    overrides = {"start_log_directory": str(log_directory), "failure_rate": 0, "straggler_rate": 0}
    image, patch = wrap_stage(spec.image), wrap_stage(spec.patch)
    pipeline = PipelineConfig(spec.version, image, patch, parameters=spec.parameters | overrides)
    return replace_pipeline(scenario, pipeline)


async def kill_leader_under_load(scenario: Scenario, options: argparse.Namespace, directory: Path) -> Metrics:
    plan, site = build_plan(scenario.campaign), scenario.sites[0]
    job_count = sum(plan.graph.job_counts)
    async with open_ready_testbed(scenario, directory) as testbed:
        operator = testbed.operators[site]
        wait_until = partial(wait_for_status, operator)
        await operator.submit_campaign(scenario.campaign, plan)
        first = await wait_until(lambda status: status.local_done_job_count > 0)
        last = await wait_until(lambda status: status.done_job_count >= options.at_progress * job_count)

        nodes = {node.name: node for node in testbed.list_nodes(site, Role.REGISTRY)}
        leader = (await operator.get_node_status(next(iter(nodes)))).registry.leader
        killed_at = time.monotonic()
        await nodes[leader].process.kill()
        inherited_count = (await operator.get_status()).local_done_job_count
        election_s = time.monotonic() - killed_at
        await wait_until(lambda status: status.local_done_job_count > inherited_count)
        gap_s = time.monotonic() - killed_at

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(options.observe_s):
                await wait_until(lambda status: status.done_job_count == job_count)
    rate = (last.local_done_job_count - first.local_done_job_count) / (last.time - first.time)
    return {"gap in completions, s": gap_s, "new leader answers, s": election_s, "site's jobs/s before": rate}


def measure_failover(options: argparse.Namespace, directory: Path) -> Metrics:
    log_directory = directory / "starts"
    log_directory.mkdir()
    scenario = enable_start_log(load_scaled_scenario(options.scenario, options.scale), log_directory)
    metrics = uvloop.run(kill_leader_under_load(scenario, options, directory / "testbed"))
    log_paths = log_directory.glob(f"{scenario.sites[0]}-*")
    starts = np.concatenate([np.fromfile(path, START_DTYPE) for path in log_paths])
    first_attempts = np.sort(starts["job"][starts["attempt"] == 1])
    return metrics | {
        "started jobs": len(starts),
        "restarted jobs": int(np.count_nonzero(np.diff(first_attempts) == 0)),
        "speculative copies": len(starts) - len(first_attempts),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--at-progress", type=float, default=0.3, help="fraction of jobs done at the kill")
    parser.add_argument("--observe-s", type=float, default=20, help="time to watch for restarts")
    options = parser.parse_args()
    compare_contenders({"skyledger": partial(measure_failover, options)}, options)


if __name__ == "__main__":
    main()
