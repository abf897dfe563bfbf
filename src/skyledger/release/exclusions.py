"""exclusions.jsonl, which derives from the manifests and the audit log."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np
from pyroaring import BitMap

from skyledger.formats.columns import get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.formats.sealing import select_operator_exclusions
from skyledger.plan.camera import Camera
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.control import ExcludeJobs
from skyledger.release.operations import Operations
from skyledger.specs.policy import POLICY_REASON_PREFIX
from skyledger.specs.stages import Stage


def name_detector(row: dict[str, Any], labels: Mapping[int, int | str]) -> None:
    """Replace the `detector` of a line by the label that commands and pages use. Safe to repeat."""
    number: Any = row.get("detector")
    if "detector_number" not in row and number in labels and labels[number] != number:
        row["detector"], row["detector_number"] = labels[number], number


class ExclusionEncoder:
    def __init__(
        self, operations: Operations, graph: BlockGraph, version: int, camera: Camera | None = None
    ) -> None:
        """`version` is that of the release's format. Without `camera`, detectors keep their numbers."""
        self._labels = camera.labels_by_number if camera and version >= 5 else {}
        self._names_stage = not operations.pipelines[0].is_shorthand
        self._requests: dict[int, list[tuple[BitMap, str]]] = {}  # Operators' jobs and reasons, by block.
        for entry in operations.audit_log:
            if entry.action == ExcludeJobs.__struct_config__.tag:
                for block, jobs in entry.jobs:
                    self._requests.setdefault(block, []).append((BitMap.deserialize(jobs), entry.reason))
        for stage in (stage for stage in graph.stages if stage.repeats and version >= 6):
            for block, first in zip(
                graph.stage_blocks[stage.name], graph.stage_blocks[stage.repeats], strict=True
            ):
                if inherited := self._requests.get(first):
                    self._requests.setdefault(block, []).extend(inherited)

    def encode_lines(self, manifest: Manifest, stage: Stage) -> bytes:
        keys = stage.dimension.key_columns
        table = manifest.read_columns([*keys, "exclusion_reason"]).rename_columns([*keys, "reason"])
        rows, requests = table.drop_null().to_pylist(), self._requests.get(manifest.header.block, [])
        jobs = np.flatnonzero(~get_null_mask(table["reason"])).tolist()
        reasons = {job: row["reason"] for job, row in zip(jobs, rows, strict=True)}
        operator_jobs = select_operator_exclusions(reasons, requests)
        for job, row in zip(jobs, rows, strict=True):
            if self._names_stage:
                row["stage"] = stage.name
            origin = "policy" if row["reason"].startswith(POLICY_REASON_PREFIX) else "pipeline"
            row["excluded_by"] = "operator" if job in operator_jobs else origin
            name_detector(row, self._labels)
        return msgspec.json.Encoder().encode_lines(rows)
