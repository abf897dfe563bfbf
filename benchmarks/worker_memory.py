"""Measures a worker's peak memory on a running cluster, while one patch job reads every image.

Each image job writes `--image-bytes` random bytes. The patch job reads them and checks their total size.
"""

import asyncio
import contextlib
import time
from argparse import Namespace
from functools import partial
from pathlib import Path

import psutil
import uvloop
from msgspec.structs import replace

from benchmarks.campaigns import open_ready_testbed, restrict_to_first_site, wait_for_status
from benchmarks.harness import REPOSITORY, Metrics, compare_contenders, create_parser
from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig, SkyConfig
from skyledger.config.cluster import Role
from skyledger.config.pipeline import PipelineConfig, StageConfig
from skyledger.config.scenario import Scenario
from skyledger.plan.builder import build_plan

SAMPLE_INTERVAL_S = 0.1
TIMEOUT_S = 1800.0
IMAGE_COMMAND = ("sh", "-c", 'head -c "$0" /dev/urandom > image', "{parameters.image_bytes}")
PATCH_COMMAND = (
    "sh",
    "-c",
    'test $(xargs cat < "$0" | wc -c) = "$1" && touch coadd',
    "{input_list.image}",
    "{parameters.total_bytes}",
)
IMAGE_FUNCTION, PATCH_FUNCTION = (
    "benchmarks.pipelines:write_random_image",
    "benchmarks.pipelines:read_all_images",
)
STAGE_KEYS = {
    "function": ({"function": IMAGE_FUNCTION}, {"function": PATCH_FUNCTION}),
    "function with timeout_s": (
        {"function": IMAGE_FUNCTION, "timeout_s": TIMEOUT_S},
        {"function": PATCH_FUNCTION, "timeout_s": TIMEOUT_S},
    ),
    "command": ({"command": IMAGE_COMMAND}, {"command": PATCH_COMMAND}),
}


def build_scenario(kind: str, options: Namespace, directory: Path) -> Scenario:
    table_path = directory / "exposures.csv"
    table_path.write_text("id,ra,dec\n" + "".join(f"{index},10,10\n" for index in range(options.images)))
    image_keys, patch_keys = STAGE_KEYS["function" if options.patch_only else kind][0], STAGE_KEYS[kind][1]
    pipeline = PipelineConfig(
        image=StageConfig(("image",), **image_keys),
        patch=StageConfig(("coadd",), inputs=("image",), **patch_keys),
        parameters={"image_bytes": options.image_bytes, "total_bytes": options.images * options.image_bytes},
    )
    camera = CameraConfig(detector_size_deg=(0.01, 0.01))
    campaign = CampaignConfig(
        "memory", ExposuresConfig(str(table_path)), pipeline, camera, SkyConfig(patch_order=5)
    )
    scenario = restrict_to_first_site(Scenario(campaign, str(REPOSITORY)), 1)
    testbed = replace(scenario.testbed, slots_per_worker=options.slots, store_nodes=2, timeout_s=TIMEOUT_S)
    return replace(scenario, testbed=testbed)


async def measure_memory(scenario: Scenario, directory: Path) -> Metrics:
    plan, site = build_plan(scenario.campaign), scenario.sites[0]
    assert plan.graph.patch_job_count == 1
    async with open_ready_testbed(scenario, directory) as testbed:
        worker = psutil.Process(testbed.list_nodes(site, Role.WORKER)[0].process.pid)
        started_at, child_mb = time.monotonic(), 0.0
        await testbed.operators[site].submit_campaign(scenario.campaign, plan)
        completion = asyncio.create_task(
            wait_for_status(
                testbed.operators[site], lambda status: 0 < status.total_job_count == status.done_job_count
            )
        )
        while not completion.done():
            child_mb = max([child_mb, *map(read_peak_rss_mb, worker.children(recursive=True))])
            await asyncio.sleep(SAMPLE_INTERVAL_S)
        await completion
        return {
            "worker peak MB": read_peak_rss_mb(worker),
            "largest child's peak MB": child_mb,
            "seconds": time.monotonic() - started_at,
        }


def read_peak_rss_mb(process: psutil.Process) -> float:
    with contextlib.suppress(OSError, IndexError):  # The process has exited.
        return int(Path(f"/proc/{process.pid}/status").read_text().split("VmHWM:")[1].split()[0]) * 1024 / 1e6
    return 0.0


def run_contender(kind: str, options: Namespace, directory: Path) -> Metrics:
    return uvloop.run(measure_memory(build_scenario(kind, options, directory), directory / "output"))


def main() -> None:
    parser = create_parser(__doc__, has_scale=False)
    parser.add_argument("--images", type=int, default=60, help="inputs of the patch job")
    parser.add_argument("--image-bytes", type=int, default=100_000_000, help="size of each input")
    parser.add_argument("--slots", type=int, default=4, help="slots of the one worker")
    parser.add_argument("--patch-only", action="store_true", help="always run image jobs as plain functions")
    parser.set_defaults(repeats=1)
    options = parser.parse_args()
    compare_contenders({kind: partial(run_contender, kind, options) for kind in STAGE_KEYS}, options)


if __name__ == "__main__":
    main()
