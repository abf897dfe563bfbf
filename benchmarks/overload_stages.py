"""Jobs whose mean duration `benchmarks/overload.py` changes while they run, through a file."""

import asyncio
import random
from pathlib import Path

from cachetools.func import ttl_cache

STEP_S = 2.0


@ttl_cache(ttl=0.5)
def read_mean_duration(path: str) -> float:
    return float(Path(path).read_text())


async def simulate_work(job) -> None:
    remaining_share = random.uniform(0.2, 1.8)
    while remaining_share > 1e-9:
        duration_s = read_mean_duration(job.parameters["duration_path"])
        await asyncio.sleep(step_s := min(STEP_S, remaining_share * duration_s))
        remaining_share -= step_s / duration_s


async def calibrate_image(job) -> dict[str, bytes]:
    await simulate_work(job)
    size = job.parameters["output_bytes"]
    return {"image": random.randbytes(min(size, 300)), "mask": random.randbytes(size)}


async def stack_images(job) -> dict[str, bytes]:
    await simulate_work(job)
    return {"coadd": random.randbytes(min(job.parameters["output_bytes"], 300))}
