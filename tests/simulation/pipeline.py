"""Cheap pipelines on virtual time, which record the digests of the bytes that each attempt read."""

import asyncio
import hashlib
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from random import Random
from typing import Any, NamedTuple

import msgspec
import pyarrow as pa

from skyledger.config.pipeline import PipelineConfig, StageConfig
from skyledger.pipeline import ExcludeJob, ImageJob, PatchJob
from tests.simulation.graphs import DETECTOR, KEY_FIELDS, SHARD_DIMENSIONS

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

TOKEN_BYTES = 16

# (exposure_id, detector) or (patch,) in the shorthand. In a graph: the stage's name, and then `KEY_FIELDS`.
JobKey = tuple[Any, ...]
InputKey = tuple[Any, ...]  # `KEY_FIELDS` of the source's dimension.


class Attempt(NamedTuple):
    key: JobKey
    inputs: dict[str, list[tuple[InputKey, bytes]]]  # By "STAGE.OUTPUT": the SHA-256 of each item.
    label: str  # That of the `Graph` whose parameters the job had.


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
    stage_seconds: dict[str, float] = field(default_factory=dict)  # In a graph, replaces `job_seconds`.
    attempts: dict[bytes, Attempt] = field(default_factory=dict)  # Those of a graph that succeeded, by token.

    def count_starts(self, stage_name: str) -> int:
        return sum(count for key, count in self.start_counts.items() if key[0] == stage_name)

    def is_bad_job(self, key: JobKey) -> bool:
        """Return whether every attempt of the job fails."""
        rate = self.permanent_failure_rate if _is_excludable(key) else 0.0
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
            duration_s = self.stage_seconds.get(key[0], self.job_seconds) * slowdown
            await asyncio.sleep(duration_s + self.first_start_delays_s.pop(key, 0.0))
        finally:
            self.running_job_count -= 1
        if self.is_bad_job(key):
            raise RuntimeError(self.failing_jobs.get(key, PERMANENT_FAILURE))
        if attempt <= MAX_FAILING_ATTEMPT and self.random.random() < self.failure_rate:
            raise RuntimeError("transient failure")
        if self.random.random() < self.exclusion_rate and _is_excludable(key):
            raise ExcludeJob("saturated")
        return (
            hashlib.md5(repr(key).encode()).digest() if self.is_deterministic else self.random.randbytes(16)
        )


def _is_excludable(key: JobKey) -> bool:
    """R23.4: a survey job, whose key is only its stage's name, cannot be excluded."""
    return len(key) > 1 or not isinstance(key[0], str)


def sum_key_numbers(key: JobKey) -> int:
    return sum(value for value in key if isinstance(value, int))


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


async def run_stage(job: Any) -> dict[str, bytes | pa.Table]:
    """Run a job of any stage of a `Graph`. Every output contains the token of this attempt."""
    dimension, table_names = job.parameters["dimension"], job.parameters["tables"]
    key = (job.stage, *(getattr(job, name) for name in KEY_FIELDS[dimension]))
    token = await behavior.run_attempt(key, job.attempt)
    inputs = {
        name: [
            (
                tuple(getattr(item, field) for field in KEY_FIELDS[source]),
                hashlib.sha256(item.read()).digest(),
            )
            for item in job.inputs[name]
        ]
        for name, source in job.parameters["input_dimensions"].items()
    }
    label = job.parameters.get("label", "")
    token = hashlib.md5(token + f"{inputs}{label}".encode()).digest()
    behavior.attempts[token] = Attempt(key, inputs, label)
    columns = {"token": [token]}
    if table_names and dimension in (DETECTOR, *SHARD_DIMENSIONS):
        columns |= {"ra": [job.ra], "dec": [job.dec]}
    if "catalog" in table_names:
        columns |= behavior.build_columns(job)
    contents = token * (behavior.image_bytes // TOKEN_BYTES if dimension == DETECTOR else 1)
    return {
        name: pa.table(columns) if name in table_names else contents + name.encode()
        for name in job.parameters["outputs"]
    }
