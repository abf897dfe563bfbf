"""Prints when each stage of a `skyledger run` reached each share of its jobs, to find the tails."""

import argparse
import json
from pathlib import Path

import numpy as np

SHARES = (0.0, 0.5, 0.8, 0.95, 0.99, 0.999, 1.0)


def format_stage_times(run_directory: Path) -> str:
    report = json.loads((run_directory / "report.json").read_text())
    with (run_directory / "status.jsonl").open() as lines:
        statuses = [item for item in map(json.loads, lines) if item["campaign"] and not item["stale"]]
    times = np.array([status["time"] for status in statuses]) - report["submitted_at"]

    def find_time(stage: str, field: str, share: float) -> str:
        counts = np.array([status["stages"][stage][field] for status in statuses])
        is_reached = counts >= max(1, share * statuses[-1]["stages"][stage]["job_count"])
        return f"{times[is_reached].min(initial=np.inf):.1f}"

    rows = [f"stage: started | done: first, {', '.join(f'{share:.1%}' for share in SHARES[1:])} | accepted"]
    for stage in statuses[-1]["stages"]:
        started_at = report["phases"].get(f"{stage}_started_at_s", np.nan)
        done_at = " ".join(find_time(stage, "done_job_count", share) for share in SHARES)
        rows.append(f"{stage}: {started_at:.1f} | {done_at} | {find_time(stage, 'accepted_job_count', 1.0)}")
    uses = " ".join(
        f"{use} {value / report['slot_count']:.1f}" for use, value in report["slot_seconds"].items()
    )
    cpu = " ".join(f"{role} {usage['cpu_s']:.0f}" for role, usage in report["resources"].items())
    return "\n".join([*rows, f"makespan {report['makespan_s']:.1f}; all slots' seconds: {uses}; CPU: {cpu}"])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("run_directory", type=Path)
    print(format_stage_times(parser.parse_args().run_directory))
