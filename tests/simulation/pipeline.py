"""A cheap pipeline on virtual time. A patch job's "coadd" lists the digests of the bytes that it read."""

import asyncio
import hashlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random

import msgspec
import pyarrow as pa

from skyledger.config.pipeline import PipelineConfig, StageConfig
from skyledger.pipeline import ExcludeJob, ImageJob, PatchJob

PIPELINE = PipelineConfig(
    image=StageConfig(("image", "mask"), function=f"{__name__}:calibrate_image"),
    patch=StageConfig(
        ("coadd", "catalog", "weights"),
        function=f"{__name__}:stack_patch",
        inputs=("image",),
        publish=("coadd", "catalog"),
    ),
)
MAX_FAILING_ATTEMPT = 2  # Below `max_attempts`, so random failures never block the release.
PERMANENT_FAILURE = "permanent failure"

JobKey = tuple[int, ...]  # (exposure_id, detector) or (patch,)


@dataclass
class PipelineBehavior:
    random: Random
    job_seconds: float = 0.5
    duration_spread: float = 0.2  # The largest relative deviation from `job_seconds`.
    image_bytes: int = 16
    failure_rate: float = 0.0
    permanent_failure_rate: float = 0.0  # The share of the jobs of which every attempt fails.
    exclusion_rate: float = 0.0
    straggler_rate: float = 0.0
    is_deterministic: bool = False
    failing_jobs: dict[JobKey, str] = field(default_factory=dict)  # Every attempt raises the message.
    first_start_delays_s: dict[JobKey, float] = field(default_factory=dict)
    on_start: Callable[[JobKey], None] = lambda key: None
    crash_hooks: list[Callable[[JobKey], None]] = field(default_factory=list)  # Each may kill the worker.
    machine_checks: list[Callable[[JobKey], None]] = field(default_factory=list)  # Each may fail a good job.
    build_columns: Callable[[PatchJob], dict[str, object]] = lambda job: {}  # Added to each catalog.
    describe_environment: Callable[[str, str], str] = lambda worker, stage_name: "initial"
    start_counts: Counter[JobKey] = field(default_factory=Counter)
    running_job_count: int = 0

    def is_bad_job(self, key: JobKey) -> bool:
        """Return whether every attempt of the job fails."""
        rate = self.permanent_failure_rate
        return key in self.failing_jobs or (rate > 0 and Random(repr(key)).random() < rate)

    async def run_attempt(self, key: JobKey, attempt: int) -> bytes:
        """Return 16 bytes that differ between attempts, unless `is_deterministic`."""
        self.start_counts[key] += 1
        for hook in (self.on_start, *self.crash_hooks):
            hook(key)
        for check_machine in () if self.is_bad_job(key) else self.machine_checks:
            check_machine(key)
        is_straggler, spread = self.random.random() < self.straggler_rate, self.duration_spread
        slowdown = 12 if is_straggler else self.random.uniform(1 - spread, 1 + spread)
        self.running_job_count += 1
        try:
            await asyncio.sleep(self.job_seconds * slowdown + self.first_start_delays_s.pop(key, 0.0))
        finally:
            self.running_job_count -= 1
        if self.is_bad_job(key):
            raise RuntimeError(self.failing_jobs.get(key, PERMANENT_FAILURE))
        if attempt <= MAX_FAILING_ATTEMPT and self.random.random() < self.failure_rate:
            raise RuntimeError("transient failure")
        if self.random.random() < self.exclusion_rate:
            raise ExcludeJob("saturated")
        return (
            hashlib.md5(repr(key).encode()).digest() if self.is_deterministic else self.random.randbytes(16)
        )


behavior = PipelineBehavior(Random(0))  # Replaced for each simulation.


def build_conflicting_columns(job: PatchJob) -> dict[str, object]:
    """The type differs between sites, and inside some blocks. Every value fits every type."""
    types = (pa.int16(), pa.int32(), pa.int64())
    return {"visit_count": pa.array([1], types[(ord(job.site[0]) + (job.patch % 5 == 0)) % len(types)])}


async def calibrate_image(job: ImageJob) -> dict[str, bytes]:
    token = await behavior.run_attempt((job.exposure_id, job.detector), job.attempt)
    return {"image": token * (behavior.image_bytes // len(token)), "mask": token[::-1]}


async def stack_patch(job: PatchJob) -> dict[str, bytes | pa.Table]:
    token = await behavior.run_attempt((job.patch,), job.attempt)
    inputs = [
        (image.exposure_id, image.detector, hashlib.sha256(image.read("image")).digest())
        for image in job.inputs
    ]
    catalog = pa.table({"ra": [job.ra], "dec": [job.dec], "token": [token], **behavior.build_columns(job)})
    return {"coadd": msgspec.msgpack.encode(inputs), "catalog": catalog, "weights": token}
