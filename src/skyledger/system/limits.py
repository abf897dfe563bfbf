"""The cores, memory and time that this process may use: the lowest limit of machine, cgroups and Slurm."""

import contextlib
import os
import re
import time
from collections.abc import Iterator, Mapping
from pathlib import Path

from skyledger.system.process import count_cores

CGROUP_LIST_PATH = Path("/proc/self/cgroup")
CGROUP_DIRECTORY = Path("/sys/fs/cgroup")
MIN_ROUNDED_TIME_LIMIT_S = 600


def detect_core_count(environment: Mapping[str, str]) -> int:
    limits = [count_cores(), *_parse_limits(environment.get("SLURM_CPUS_ON_NODE", ""))]
    for directory in _iterate_cgroups("cpu"):
        match _read_limits(directory, "cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"):
            case [quota, period]:
                limits.append(max(1, quota // period))
    return min(limits)


def detect_memory_mib(environment: Mapping[str, str]) -> int:
    limits = [os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") >> 20]
    limits += _parse_limits(environment.get("SLURM_MEM_PER_NODE", ""))
    for cpu_count in _parse_limits(environment.get("SLURM_CPUS_ON_NODE", "")):
        limits += [cpu_count * mib for mib in _parse_limits(environment.get("SLURM_MEM_PER_CPU", ""))]
    for directory in _iterate_cgroups("memory"):
        limits += [limit >> 20 for limit in _read_limits(directory, "memory.max", "memory.limit_in_bytes")]
    return min(limits)


def list_free_cgroup_bytes() -> list[int]:
    """Return each cgroup's limit, less all its processes' anonymous memory. File pages are reclaimable."""
    return [
        limit - int(usage[1])
        for directory in _iterate_cgroups("memory")
        for limit in _read_limits(directory, "memory.max", "memory.limit_in_bytes")
        if (usage := re.search(r"(?m)^(?:anon|total_rss) (\d+)", _read_text(directory / "memory.stat")))
    ]


def detect_time_limit(environment: Mapping[str, str], limit_s: float | None) -> int:
    """Return the lower of `limit_s` and the seconds left in a Slurm allocation, or 0 if there is neither."""
    limits = [int(limit_s or 0)]
    for end_time in _parse_limits(environment.get("SLURM_JOB_END_TIME", "")):
        remaining_s = end_time - int(time.time())
        # The leader groups workers by their resources, so pilots of one pool should state the same limit.
        limits.append(remaining_s // 60 * 60 if remaining_s > MIN_ROUNDED_TIME_LIMIT_S else remaining_s)
    return min((limit for limit in limits if limit > 0), default=0)


def _iterate_cgroups(controller: str) -> Iterator[Path]:
    """Yield this process's cgroups of version 1 and 2, and their ancestors, whose limits also apply."""
    for line in _read_text(CGROUP_LIST_PATH).splitlines():
        _, controllers, name = line.split(":", 2)
        if not controllers or controller in controllers.split(","):
            path = Path(name.lstrip("/"))
            yield from (CGROUP_DIRECTORY / controllers / item for item in (path, *path.parents))


def _read_limits(directory: Path, *names: str) -> list[int]:
    return _parse_limits(" ".join(_read_text(directory / name) for name in names))


def _read_text(path: Path) -> str:
    with contextlib.suppress(OSError):
        return path.read_text()
    return ""


def _parse_limits(text: str) -> list[int]:
    """Skip "max", -1 and 0, which all mean unlimited."""
    return [int(word) for word in text.split() if word.isdecimal() and int(word)]
