"""The figures of one run, from the records of all machines."""

import itertools
from collections import Counter, defaultdict
from pathlib import Path

import numpy as np

from benchmarks.deployment.phases import print_phases
from benchmarks.deployment.records import Record, read_records

FULL_LOAD_PROGRESS = (0.15, 0.8)


def print_summary(directory: Path, interval_s: float = 10.0) -> None:
    """Print the progress, the totals, and the latencies and resource usage under full load."""
    commands = read_records(directory, "commands")
    submission = next(command for command in commands if command["name"] == "submit")
    started_at = submission["time"] - submission["duration_s"]
    statuses = [status for status in read_records(directory, "statuses") if status["campaign"]]
    _print_progress(statuses, started_at, interval_s)
    _print_totals(statuses, started_at)
    for command in commands:
        if command["name"].startswith(("submit", "release")):
            print(
                f"{command['name']}: exit code {command['exit_code']} at {command['time'] - started_at:.1f} s"
            )
    samples = read_records(directory, "samples")
    print_phases(read_records(directory, "activity"), samples, started_at)
    start, end = (
        max(item["time"] for item in statuses if item["done_job_count"] <= share * item["total_job_count"])
        for share in FULL_LOAD_PROGRESS
    )
    print(f"\nUnder full load, from {start - started_at:.0f} to {end - started_at:.0f} s")
    _print_latencies([command for command in commands if start <= command["time"] <= end])
    _print_usage([sample for sample in samples if start <= sample["time"] <= end])


def _print_progress(statuses: list[Record], started_at: float, interval_s: float) -> None:
    print("seconds; by site: 1,000 jobs/s, M done/accepted/owned; M rebalanced")
    previous: dict[str, Record] = {}
    running = (status for status in statuses if not status["release"])
    for index, group in itertools.groupby(running, lambda item: (item["time"] - started_at) // interval_s):
        latest, columns = {status["observer"]: status for status in group}, []
        for site, status in sorted(latest.items()):
            before = previous.get(site, {"local_done_job_count": 0, "time": started_at})
            rate = _compute_rate(before, status, "local_done_job_count")
            counts = (status["sites"][site][f"{key}_job_count"] for key in ("done", "accepted", "owned"))
            columns.append(f"{site} {rate / 1e3:5.0f} {'/'.join(f'{count / 1e6:5.1f}' for count in counts)}")
        previous.update(latest)
        rebalanced_count = max(status["rebalanced_job_count"] for status in latest.values())
        print(f"{(index + 1) * interval_s:4.0f}", *columns, f"{rebalanced_count / 1e6:.1f}", sep=" | ")


def _print_totals(statuses: list[Record], started_at: float) -> None:
    final = statuses[-1]
    print({key: value for key, value in final.items() if key.endswith("_count")})
    link_bytes: Counter[str] = Counter()
    for site in final["sites"].values():
        for counters in site["inbound_links"].values():
            link_bytes.update(counters)
    print(f"between sites: {dict(link_bytes)}")
    print(f"results refused: {sum(site['refused_job_count'] for site in final['sites'].values()):,}")
    first_done_at = next(status["time"] for status in statuses if status["done_job_count"])
    print(f"first job done at {first_done_at - started_at:.1f} s")


def _print_latencies(commands: list[Record]) -> None:
    for name in sorted({command["name"] for command in commands}):
        runs = [command for command in commands if command["name"] == name]
        median_s, p99_s = np.quantile([run["duration_s"] for run in runs], (0.5, 0.99))
        exit_codes = dict(Counter(run["exit_code"] for run in runs))
        print(f"{name}: median {median_s:.2f} s, p99 {p99_s:.2f} s, runs by exit code {exit_codes}")


def _print_usage(samples: list[Record]) -> None:
    """Print each registry machine's mean usage, and the mean over the other machines."""
    previous: dict[str, Record] = {}
    groups: defaultdict[str, list[dict[str, float]]] = defaultdict(list)
    for sample in samples:
        if before := previous.get(sample["host"]):
            has_registry = any(process["role"] == "registry" for process in sample["processes"].values())
            groups[sample["host"] if has_registry else "other machines"].append(
                _compute_usage(before, sample)
            )
        previous[sample["host"]] = sample
    for name, usages in sorted(groups.items()):
        keys = dict.fromkeys(itertools.chain(*usages))
        print(
            name, *(f"{key} {np.mean([item.get(key, 0) for item in usages]):.2f}" for key in keys), sep="; "
        )


def _compute_usage(before: Record, after: Record) -> dict[str, float]:
    usage: defaultdict[str, float] = defaultdict(float)
    rates = {key: _compute_rate(before, after, key) for key in ("cpu_s", "idle_s", "disk_wait_s", "steal_s")}
    usage["busy cores"] = rates["cpu_s"] - rates["idle_s"] - rates["disk_wait_s"]
    usage["stolen cores"] = rates["steal_s"]
    usage["sent MB/s"] = _compute_rate(before, after, "sent_bytes") / 1e6
    usage["written MB/s"] = _compute_rate(before, after, "written_bytes") / 1e6
    for pid, process in after["processes"].items():
        earlier = before["processes"].get(pid, process)
        for key, label in ("cpu_s", "cores"), ("main_thread_s", "main thread"):
            usage[f"{process['role']} {label}"] += (process[key] - earlier[key]) / (
                after["time"] - before["time"]
            )
    return usage


def _compute_rate(before: Record, after: Record, key: str) -> float:
    return float((after[key] - before[key]) / (after["time"] - before["time"]))
