"""Runs a worker, and records each second which stages it holds and what it waits for.

Usage: python -m benchmarks.deployment.probe OUTPUT_DIRECTORY node worker ...
"""

import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Any
from unittest.mock import patch

from benchmarks.deployment.records import append_record
from skyledger.cli.main import main
from skyledger.worker.campaign import CampaignRunner
from skyledger.worker.outbox import MAX_DELIVERY_DELAY_S

SAMPLE_INTERVAL_S = 0.05
SAMPLES_PER_RECORD = 20


def classify_activity(runner: CampaignRunner) -> str:
    """Return "running", or the first thing that the worker's free slot waits for."""
    oldest = min(list(runner._outbox._deliveries), key=lambda item: item.flushed_at, default=None)
    if runner._outbox.has_capacity.is_set():
        if runner._slots.is_full or runner._slots.queue_length:
            return "running"
        if runner._preparations:
            return "inputs"
        if oldest is None or time.monotonic() - oldest.flushed_at < MAX_DELIVERY_DELAY_S:
            return "lease"
    return oldest.step.name.lower() if oldest else "uploads"


def record_activity(runners: list[CampaignRunner], output_directory: Path) -> None:
    while True:
        states: Counter[str] = Counter()
        stages: set[str] = set()
        for _ in range(SAMPLES_PER_RECORD):
            time.sleep(SAMPLE_INTERVAL_S)
            states[classify_activity(runners[-1]) if runners else "plan"] += 1
            leases = list(runners[-1]._table.leases.values()) if runners else []
            stages.update(lease.stage.name for lease in leases)
        append_record(output_directory, "activity", {"states": states, "stages": sorted(stages)})


def run_probed_worker() -> None:
    runners: list[CampaignRunner] = []
    run_campaign = CampaignRunner.run

    def register_runner(runner: CampaignRunner) -> Any:
        runners.append(runner)
        return run_campaign(runner)

    threading.Thread(target=record_activity, args=(runners, Path(sys.argv.pop(1))), daemon=True).start()
    with patch.object(CampaignRunner, "run", register_runner):
        main()


if __name__ == "__main__":
    run_probed_worker()
