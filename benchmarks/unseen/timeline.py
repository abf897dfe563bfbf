"""One line for each site, with a digit for the tenths of its slots that were busy in each interval."""

import json
from pathlib import Path

import numpy as np

INTERVAL_COUNT = 50


def format_timeline(run_directory: Path) -> str:
    report = json.loads((run_directory / "report.json").read_text())
    with (run_directory / "status.jsonl").open() as lines:
        statuses = [status for status in map(json.loads, lines) if status["campaign"]]
    edges = report["submitted_at"] + np.linspace(0, report["makespan_s"], INTERVAL_COUNT + 1)
    rows = []
    for site in sorted({status["observer"] for status in statuses}):
        own = [(item["time"], item["sites"][site]) for item in statuses if item["observer"] == site]
        if slot_count := max(item["slot_count"] for _, item in own):
            busy_s = [item["slot_seconds"]["useful"] + item["slot_seconds"]["redone"] for _, item in own]
            shares = (
                np.diff(np.interp(edges, [time for time, _ in own], busy_s)) / np.diff(edges) / slot_count
            )
            rows.append(f"{site[0]} {''.join(map(str, (shares * 10).clip(0, 9).astype(int)))} {slot_count}")
    cpu_s = sum(usage["cpu_s"] for usage in report["resources"].values())
    moved = f"{report['rebalanced_job_count'] / max(1, report['accepted_job_count']):.0%} rebalanced"
    phases = report["phases"]
    times = (
        f"first job {phases.get('first_job_done_at_s', 0):.0f} s, publish {phases.get('publish_s', 0):.0f} s"
    )
    return "\n".join([*rows, f"{moved}, {times}, {cpu_s / report['makespan_s']:.1f} cores"])
