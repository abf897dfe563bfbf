"""Where the workers' machines spend each stage's time, and which of them finish it last."""

import bisect
import itertools
from collections import Counter, defaultdict

import numpy as np

from benchmarks.deployment.records import Record

FINISH_QUANTILES = (0.5, 0.9, 1.0)


def print_phases(activity: list[Record], samples: list[Record], started_at: float) -> None:
    """A machine has finished a stage when the leader has confirmed its last lease of that stage."""
    start_times: dict[str, float] = {}
    finish_times: defaultdict[str, dict[str, float]] = defaultdict(dict)
    for record in activity:
        for stage in record["stages"]:
            start_times.setdefault(stage, record["time"] - 1)
            finish_times[stage][record["host"]] = record["time"]
    intervals = list_intervals(activity, samples)
    print("\nBy stage: the first lease; half, 90% and all machines finished; their time up to the 90%")
    for stage, by_host in finish_times.items():
        times = np.quantile(list(by_host.values()), FINISH_QUANTILES)
        seconds = ", ".join(f"{time - started_at:.0f}" for time in (start_times[stage], *times))
        print(f"{stage} on {len(by_host)} machines: {seconds} s")
        print("  all:", format_shares(intervals, set(by_host), start_times[stage], times[1]))
        last_hosts = sorted(by_host, key=by_host.__getitem__)[-5:]
        print("  tail, all:", format_shares(intervals, set(by_host), times[1], times[2]))
        print(f"  tail, {' '.join(last_hosts)}:", format_shares(intervals, set(last_hosts), *times[1:]))


def list_intervals(activity: list[Record], samples: list[Record]) -> list[tuple[str, float, Counter[str]]]:
    """Return the host, the end and the core-seconds by use of each interval between two samples."""
    host_activity, host_samples = group_by_host(activity), group_by_host(samples)
    intervals = []
    for host, records in host_activity.items():
        times = [record["time"] for record in records]
        for before, after in itertools.pairwise(host_samples[host]):
            first, last = (bisect.bisect(times, sample["time"]) for sample in (before, after))
            states = sum((Counter(record["states"]) for record in records[first : last + 1]), Counter())
            intervals.append((host, after["time"], divide_core_seconds(before, after, states)))
    return intervals


def divide_core_seconds(before: Record, after: Record, states: Counter[str]) -> Counter[str]:
    """Idle time is divided between the worker's waiting states, in proportion to their samples."""
    total_s, idle_s, disk_s, steal_s = (
        after[key] - before[key] for key in ("cpu_s", "idle_s", "disk_wait_s", "steal_s")
    )
    uses = Counter({"disk": disk_s, "stolen by the host": steal_s})
    for pid, process in after["processes"].items():
        uses[f"{process['role']} CPU"] += process["cpu_s"] - before["processes"].get(pid, process)["cpu_s"]
    uses["network and other CPU"] = total_s - idle_s - uses.total()
    waits = Counter({state: count for state, count in states.items() if state != "running"}) or states
    for state, count in waits.items():
        uses[f"idle ({state})"] = idle_s * count / waits.total()
    return uses


def format_shares(
    intervals: list[tuple[str, float, Counter[str]]], hosts: set[str], start: float, end: float
) -> str:
    totals: Counter[str] = Counter()
    for host, time, uses in intervals:
        if host in hosts and start < time - 1 <= end:
            totals.update(uses)
    shares = ((use, seconds / totals.total()) for use, seconds in totals.most_common())
    return "; ".join(f"{use} {share:.0%}" for use, share in shares if share >= 0.005)


def group_by_host(records: list[Record]) -> defaultdict[str, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record["host"]].append(record)
    return groups
