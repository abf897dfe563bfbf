"""The cores and memory that jobs need and workers have. Workers and their leader count them alike."""

import math
from typing import Annotated

from msgspec import Meta

from skyledger.protocol.files import Message
from skyledger.specs.pipeline import StageSpec

MIB_PER_GB = 1024  # As in Slurm, so that `memory_gb = 16` fits `--mem=16G`.

_Amount = Annotated[int, Meta(ge=0)]


class Resources(Message, frozen=True):
    """What a worker has, or what one job needs. A job has 0 for what is not declared or observed."""

    cores: _Amount = 0
    memory_mib: _Amount = 0
    # A worker's time limit, or 0 if it has none. A job needs time only after a time limit has interrupted it.
    time_limit_s: _Amount = 0
    # Set by a leader: the only stages that a worker runs, and a job's stage if the site has such a worker.
    stages: tuple[str, ...] = ()

    def can_hold(self, job: "Resources") -> bool:
        has_time = not self.time_limit_s or job.time_limit_s <= self.time_limit_s
        has_stage = not self.stages or all(map(self.stages.__contains__, job.stages))
        return job.cores <= self.cores and job.memory_mib <= self.memory_mib and has_time and has_stage

    def __str__(self) -> str:
        parts = {
            "cores": self.cores,
            "memory_gb": round(self.memory_mib / MIB_PER_GB, 2),
            "time_limit_s": self.time_limit_s,
        }
        texts = [f"{name} = {value:g}" for name, value in parts.items() if value]
        return " and ".join(texts + [f"--stages {','.join(self.stages)}"] * bool(self.stages))


NO_RESOURCES = Resources()


def convert_to_mib(memory_gb: float | None) -> int:
    return int((memory_gb or 0) * MIB_PER_GB)


def get_stage_resources(stage: StageSpec) -> Resources:
    return Resources(stage.cores or 0, convert_to_mib(stage.memory_gb))


class WorkerCapacity:
    """What is free of a worker's slots, cores and memory. It is negative if jobs have to wait.

    A job without `cores` takes one core, or its slot's share if the worker has more slots than cores.
    """

    def __init__(self, slot_count: int, total: Resources, slot_quota: int | None = None) -> None:
        """With `slot_quota`, it has only those slots, and their part of the cores and memory."""
        self._slot_count = slot_count
        self._default_core_units = min(slot_count, total.cores)  # A core has `slot_count` units.
        self._slots: float = slot_count
        self._core_units: float = total.cores * slot_count
        self._memory_mib: float = total.memory_mib
        if slot_quota is not None:
            self._slots, self._core_units = slot_quota, total.cores * slot_quota
            self._memory_mib = total.memory_mib * slot_quota / slot_count

    def count_fitting_jobs(self, job: Resources) -> float:
        core_units = self._count_core_units(job)
        return min(
            self._slots,
            self._core_units / core_units if core_units else math.inf,
            self._memory_mib / job.memory_mib if job.memory_mib else math.inf,
        )

    def add_jobs(self, job: Resources, job_count: float) -> None:
        """A negative `job_count` removes jobs."""
        self._slots -= job_count
        self._core_units -= job_count * self._count_core_units(job)
        self._memory_mib -= job_count * job.memory_mib

    def _count_core_units(self, job: Resources) -> int:
        return job.cores * self._slot_count or self._default_core_units


def count_concurrent_jobs(slot_count: int, total: Resources, job: Resources) -> int:
    return int(WorkerCapacity(slot_count, total).count_fitting_jobs(job)) if total.can_hold(job) else 0


def count_job_slots(slot_count: int, total: Resources, job: Resources) -> int:
    """Return the slots that one job counts for in a quota, with those that it leaves without resources."""
    if not (job.cores or job.memory_mib):
        return 1
    return max(1, slot_count // max(1, count_concurrent_jobs(slot_count, total, job)))
