"""exclusions.jsonl, which derives from the manifests and the audit log."""

import msgspec
import numpy as np
from pyroaring import BitMap

from skyledger.formats.columns import get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.protocol.control import ExcludeJobs
from skyledger.release.operations import Operations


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
        for job, row in zip(np.flatnonzero(~get_null_mask(table["reason"])).tolist(), rows, strict=True):
            # The pipeline may have excluded the job first. A manifest truncates a long reason.
            is_requested = any(job in jobs and reason.startswith(row["reason"]) for jobs, reason in requests)
            row["excluded_by"] = "operator" if is_requested else "pipeline"
        return msgspec.json.Encoder().encode_lines(rows)
