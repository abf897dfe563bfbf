"""Twelve campaigns on ten sites (T24): prints the lower bound over the makespan, and how the shares held."""

import argparse
import json
import statistics
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# Percentages of the slots. The first three sites vote.
SITES = {f"site{index}": share for index, share in enumerate((30, 18, 14, 10, 8, 6, 5, 4, 3, 2))}
ADDED_SITE, RETIRED_SITE, FAILING_SITES = "site5", "site7", ("site4", "site6")
ADDED_ROUND_TRIPS_MS = (0, 60, 130, 0, 20, 40, 90, 110, 150, 170)  # Pairs are 20 to 340 ms apart.
SLOTS_PER_PERCENT = 20
SLOTS_PER_WORKER = 40
JOB_SECONDS = 4.0
SETTLING_S = 10.0
MAX_BUSY_PROGRESS = 0.6  # Later, a campaign may have finished its part at some sites.


def format_campaign(name: str, share: float, exposure_count: int, ra: float, width: float, keys: str) -> str:
    shares = "\n".join(f"{site} = {value}" for site, value in SITES.items())
    return f"""name = "{name}"
share = {share}

[exposures.synthetic]
count = {exposure_count}
seed = {exposure_count + int(ra)}
ra = [{ra}, {ra + width}]
dec = [-30, {-30 + width}]

[sky]
{keys}

[shares]
{shares}

[policy]
fence_after_s = 8
reassign = "all"
keep_intermediates = false

[pipeline.synthetic]
image_seconds = {JOB_SECONDS}
patch_seconds = {JOB_SECONDS}
duration_sigma = 0.3
"""


def write_scenario(directory: Path, scale: float) -> Path:
    """`scale` multiplies the jobs, and the times of the submissions and faults."""
    directory.mkdir(parents=True, exist_ok=True)
    text = format_campaign("main", 10, round(700 * scale), 10, 14, "patch_order = 8\nshard_jobs = 800")
    workers = ", ".join(
        f"{site} = {max(1, value * SLOTS_PER_PERCENT // SLOTS_PER_WORKER)}" for site, value in SITES.items()
    )
    distances = ", ".join(
        f"{site} = {value}" for site, value in zip(SITES, ADDED_ROUND_TRIPS_MS, strict=True)
    )
    text += f"""
[testbed]
workers = {{ {workers} }}
workers_per_process = 4
slots_per_worker = {SLOTS_PER_WORKER}
store_nodes = 2
round_trip_ms = 20
added_round_trip_ms = {{ {distances} }}
timeout_s = {1500 * scale}
"""
    further = [(f"small{index}", 1, 14, 20 + 2 * index) for index in range(10)] + [("urgent", 20, 100, 70)]
    for index, (name, share, exposure_count, at_s) in enumerate(further):
        keys = f"patch_order = 8\nshard_jobs = {max(100, 4 * exposure_count)}"
        campaign = format_campaign(name, share, round(exposure_count * scale), 40 + 10 * index, 5, keys)
        (directory / f"{name}.toml").write_text(campaign)
        text += f'\n[[campaigns]]\npath = "{name}.toml"\nat_s = {at_s * scale}\n'
    faults = [("kill_site", site, 130, f"duration_s = {30 * scale}\n") for site in FAILING_SITES]
    for action, site, at_s, keys in [
        *faults,
        ("add_site", ADDED_SITE, 50, ""),
        ("retire_site", RETIRED_SITE, 200, ""),
    ]:
        text += f'\n[[faults]]\naction = "{action}"\nsite = "{site}"\nat_s = {at_s * scale}\n{keys}'
    (path := directory / "main.toml").write_text(text)
    return path


def measure_shares(status_log: Path) -> dict[str, list[float]]:
    """Return each campaign's busy slots over its share of those of all busy campaigns, for each second."""
    ratios, previous_names, changed_at = defaultdict(list), set(), 0.0
    for status in map(json.loads, status_log.read_text().splitlines()):
        if status["observer"] != next(iter(SITES)):
            continue
        campaigns = status["open_campaigns"]
        names = {item["name"] for item in campaigns}
        if names - previous_names:
            changed_at = status["time"]
        previous_names = names
        busy = [
            item for item in campaigns if item["done_job_count"] < MAX_BUSY_PROGRESS * item["total_job_count"]
        ]
        slot_count = sum(item["busy_slot_count"] for item in busy)
        if len(busy) > 1 and slot_count and status["time"] > changed_at + SETTLING_S:
            slots_per_share = slot_count / sum(item["share"] for item in busy)
            for item in busy:
                ratios[item["name"]].append(item["busy_slot_count"] / (item["share"] * slots_per_share))
    return ratios


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, default=Path("output/shared-cluster"))
    parser.add_argument("--scale", type=float, default=1.0)
    arguments = parser.parse_args()
    path, run = write_scenario(arguments.output / "scenario", arguments.scale), arguments.output / "run"
    subprocess.run([sys.executable, "-m", "skyledger", "run", path, "--output", run], check=True)
    report = json.loads((run / "report.json").read_text())
    print(f"bound / makespan = {report['lower_bound_s']:.0f} / {report['makespan_s']:.0f} s")
    print("CPU seconds:", {role: round(item["cpu_s"]) for role, item in report["resources"].items()})
    for name, ratios in measure_shares(run / "status.jsonl").items():
        makespan_s = report["campaigns"][name]["makespan_s"]
        near_count = sum(abs(ratio - 1) <= 0.2 for ratio in ratios)
        print(
            f"{name}: {makespan_s:.0f} s; median {statistics.median(ratios):.2f} "
            f"of its share, within a fifth in {near_count} of {len(ratios)} samples"
        )


if __name__ == "__main__":
    main()
