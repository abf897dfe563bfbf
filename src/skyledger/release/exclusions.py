"""exclusions.jsonl, which derives from the manifests and the audit log."""

import msgspec
import numpy as np
from pyroaring import BitMap

from skyledger.formats.columns import get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.formats.sealing import select_operator_exclusions
from skyledger.protocol.control import ExcludeJobs
from skyledger.release.operations import Operations
from skyledger.specs.policy import POLICY_REASON_PREFIX


class ExclusionEncoder:
    def __init__(self, operations: Operations) -> None:
        self._requests: dict[int, list[tuple[BitMap, str]]] = {}  # Operators' jobs and reasons, by block.
        for entry in operations.audit_log:
            if entry.action == ExcludeJobs.__struct_config__.tag:
                for block, jobs in entry.jobs:
                    self._requests.setdefault(block, []).append((BitMap.deserialize(jobs), entry.reason))

    def encode_lines(self, manifest: Manifest, is_patch_block: bool) -> bytes:
        keys = ["patch"] if is_patch_block else ["exposure_id", "detector"]
        table = manifest.read_columns([*keys, "exclusion_reason"]).rename_columns([*keys, "reason"])
        rows, requests = table.drop_null().to_pylist(), self._requests.get(manifest.header.block, [])
        jobs = np.flatnonzero(~get_null_mask(table["reason"])).tolist()
        reasons = {job: row["reason"] for job, row in zip(jobs, rows, strict=True)}
        operator_jobs = select_operator_exclusions(reasons, requests)
        for job, row in zip(jobs, rows, strict=True):
            origin = "policy" if row["reason"].startswith(POLICY_REASON_PREFIX) else "pipeline"
            row["excluded_by"] = "operator" if job in operator_jobs else origin
        return msgspec.json.Encoder().encode_lines(rows)
