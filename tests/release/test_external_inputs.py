"""One external input with two digests is found in bounded memory, and raw files cost no pass (R18.3)."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from skyledger.formats.file_index import ENTRY_DTYPE, FileIndex
from skyledger.plan.rows import compress_rows
from skyledger.protocol.release import MAX_KEY, FileEntries
from skyledger.release.external_inputs import list_shared_inputs
from skyledger.specs.pipeline import ExternalInputSpec
from tests.simulation.settings import build_small_plan


@pytest.mark.parametrize("changed_rank", [None, 0, 49, 50, 999])
def test_passes_over_key_ranges_find_exactly_the_changed_file(changed_rank):
    entries = np.frombuffer(np.random.default_rng(0).bytes(1000 * ENTRY_DTYPE.itemsize), ENTRY_DTYPE).copy()
    entries["block"] = 1
    copies, expected = entries[::-1].copy(), []
    copies["block"] = 2
    if changed_rank is not None:
        copies["digest"][row := copies["key"].argsort()[changed_rank]] = 0
        expected = [(copies["key"][row], [1, 2])]
    conflicts, first_key = [], 0
    while first_key <= MAX_KEY:
        index = FileIndex(50, first_key)
        for part in np.split(np.concatenate([entries, copies]), 20):
            index.add_entries(FileEntries(part.tobytes(), MAX_KEY))
        conflicts += filter(None, [index.find_conflict()])
        assert len(index.encode_entries().records) <= 51 * ENTRY_DTYPE.itemsize
        first_key = index.last_key + 1
    assert conflicts == expected


@pytest.mark.parametrize(
    ("path", "is_shared"),
    [
        ("/{exposure_id}-{detector}", False),
        ("/{row.night}/{row.number}/{detector_name}", False),
        ("/{row.night}/{detector}", True),
        ("/{row.night}/{row.number}", True),
        ("/{band}-{detector}", True),
    ],
)
def test_large_plan_compares_only_the_inputs_that_two_jobs_can_share(monkeypatch, path, is_shared):
    plan = build_small_plan(0)
    indexes = np.arange(plan.exposure_count)
    rows = compress_rows(
        {"night": (indexes // 5).tolist(), "number": (indexes % 5).tolist()}, indexes[:, None]
    )
    image = replace(plan.pipeline.image, external_inputs={"file": ExternalInputSpec(path)})
    plan, pipelines = dataclasses.replace(plan, rows=rows), [replace(plan.pipeline, image=image)]
    assert list_shared_inputs(plan, pipelines) == ["file"]
    monkeypatch.setattr("skyledger.release.external_inputs.MAX_PASS_ENTRIES", 8)
    assert list_shared_inputs(plan, pipelines) == ["file"] * is_shared
