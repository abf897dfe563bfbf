"""Each ablation replaces attributes of the scheduling code, to disable one heuristic."""

import math

from msgspec.structs import replace

from skyledger.registry.scheduling.backlogs import PhaseBacklogs

_SCHEDULING = "skyledger.registry.scheduling"
_BALANCING = f"{_SCHEDULING}.rebalancing"
_estimate_backlog = PhaseBacklogs._estimate_backlog

ABLATIONS: dict[str, dict[str, object]] = {
    "none": {},
    "rebalancing": {f"{_BALANCING}.IMBALANCE_RATIO": 0.0, f"{_BALANCING}.UNSTEADY_IMBALANCE_RATIO": 0.0},
    "planned-rates": {f"{_SCHEDULING}.backlogs.MIN_HORIZON_S": math.inf},
    "persistence": {"skyledger.registry.scheduling.reassignment.PERSISTENCE_SHARE": 0.0},
    "backlog-correction": {
        f"{_SCHEDULING}.backlogs.PhaseBacklogs._estimate_backlog": lambda self, report: _estimate_backlog(
            self, replace(report, capacity=replace(report.capacity, has_runnable_jobs=False))
        )
    },
    "border-cost": {f"{_SCHEDULING}.borders.BorderModel.compute_cost": lambda *_: 0.0},
    "frontier-load": {f"{_SCHEDULING}.borders.FRONTIER_SHARE": 0.0},
    "phase-ending": {f"{_SCHEDULING}.phase_endings.BLOCK_TO_P90_RATIO": 0.0},
    "greedy-sweep": {f"{_SCHEDULING}.ordering.MAX_GREEDY_SHARDS": 0},
    "import-penalty": {f"{_SCHEDULING}.ordering.IMPORT_PENALTY": 0.0},
    "link-rate": {f"{_SCHEDULING}.link_rate.MIN_BACKLOG_S": math.inf},
    "short-frontier": {"skyledger.registry.checkpoints.CONGESTION_TIMEOUT_S": 0.0},
    "measured-speed": {f"{_SCHEDULING}.throughput.MIN_SPEED_FACTOR": 1.0},
    "deep-fields-first": {"skyledger.plan.regions.DEEP_FIELD_FACTOR": math.inf},
}
