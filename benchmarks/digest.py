"""Prints the rate, phases, resources and progress of a finished `skyledger run` in a few lines."""

import argparse
import json
from pathlib import Path

PROGRESS_SAMPLE_COUNT = 12


def print_report(report: dict) -> None:
    print(
        f"{report['campaign']}: {report['makespan_s']:.1f} s, {report['accepted_jobs_per_s']:.0f} jobs/s, "
        f"verified={report['verified']}, reassigned={report['reassigned_job_count']}, "
        f"rebalanced={report['rebalanced_job_count']}, disk={report['peak_disk_bytes'] / 1e9:.1f} GB"
    )
    for key, unit in (("phases", 1), ("slot_seconds", 1), ("transfer_bytes", 1e6), ("link_bytes", 1e6)):
        values = " ".join(f"{name}={value / unit:.1f}" for name, value in report[key].items())
        print(f"{key.replace('_bytes', '_mb')}: {values}")
    for role, usage in report["resources"].items():
        print(
            f"{role}: {usage['cpu_s']:.0f} CPU-s, busiest {usage['max_cpu_s']:.0f}, "
            f"RSS {usage['peak_rss_bytes'] / 1e6:.0f} MB"
        )


def print_progress(report: dict, statuses: list[dict]) -> None:
    samples = []
    for index in range(1, PROGRESS_SAMPLE_COUNT + 1):
        elapsed_s = report["makespan_s"] * index / PROGRESS_SAMPLE_COUNT
        sample_time = report["submitted_at"] + elapsed_s
        latest = {status["observer"]: status for status in statuses if status["time"] <= sample_time}
        done_count = sum(status["local_done_job_count"] for status in latest.values())
        accepted_count = max((status["accepted_job_count"] for status in latest.values()), default=0)
        samples.append(f"{elapsed_s:.0f}:{done_count / 1e6:.2f}/{accepted_count / 1e6:.2f}")
    print("seconds:done/accepted (M):", *samples)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    directory = parser.parse_args().output_directory
    report = json.loads((directory / "report.json").read_text())
    print_report(report)
    with (directory / "status.jsonl").open() as lines:
        print_progress(report, [json.loads(line) for line in lines])


if __name__ == "__main__":
    main()
