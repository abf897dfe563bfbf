"""Times the per-job `function` path through a running cluster, beside the `batch_function` path.

Each job only returns its id as five outputs, so all the time is overhead: from submission, through leases,
hashing and both copies of the packs, until the rows of the last job are committed.
"""

from functools import partial
from pathlib import Path

import uvloop

from benchmarks.campaigns import isolate_image_stage, time_campaign
from benchmarks.harness import Metrics, compare_contenders, create_parser, load_scaled_scenario
from benchmarks.pipelines import IMAGE_OUTPUTS
from skyledger.config.cluster import Role
from skyledger.config.pipeline import StageConfig
from skyledger.config.scenario import Scenario
from skyledger.plan.builder import build_plan

STAGES = {
    "function": StageConfig(
        IMAGE_OUTPUTS, function="benchmarks.pipelines:echo_job", shares_module_state=True
    ),
    "forked_function": StageConfig(
        IMAGE_OUTPUTS, function="benchmarks.pipelines:echo_job"
    ),  # Needs a low --scale.
    "batch_function": StageConfig(IMAGE_OUTPUTS, batch_function="benchmarks.pipelines:echo_batch"),
    "async_sleep": StageConfig(
        IMAGE_OUTPUTS, function="benchmarks.pipelines:echo_job_after_sleep", shares_module_state=True
    ),
    "20_mb": StageConfig(IMAGE_OUTPUTS, function="benchmarks.pipelines:echo_large_image"),
    "timeout_s": StageConfig(IMAGE_OUTPUTS, function="benchmarks.pipelines:echo_job", timeout_s=60),
    "command": StageConfig(IMAGE_OUTPUTS, command=("touch", *IMAGE_OUTPUTS)),
}


def measure_overhead(scenario: Scenario, directory: Path) -> Metrics:
    plan = build_plan(scenario.campaign)
    elapsed_s, cpu_s = uvloop.run(time_campaign(scenario, plan, directory))
    million_jobs = plan.graph.image_job_count / 1e6
    return {
        "slot µs/job": elapsed_s * scenario.slot_count / million_jobs,
        "worker CPU µs/job": cpu_s[Role.WORKER] / million_jobs,
        "all nodes' CPU µs/job": cpu_s.total() / million_jobs,
        "jobs/s": plan.graph.image_job_count / elapsed_s,
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--workers", type=int, default=4, help="worker processes")
    parser.add_argument("--slots", type=int, default=1, help="slots of each worker")
    parser.add_argument(
        "--stages", nargs="+", choices=STAGES, default=["function", "batch_function"], help="stages to time"
    )
    parser.set_defaults(scale=0.25)
    options = parser.parse_args()
    scenario = load_scaled_scenario(options.scenario, options.scale)
    contenders = {
        name: partial(
            measure_overhead, isolate_image_stage(scenario, STAGES[name], options.workers, options.slots)
        )
        for name in options.stages
    }
    compare_contenders(contenders, options)


if __name__ == "__main__":
    main()
