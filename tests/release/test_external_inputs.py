"""One external input with two digests is found in bounded memory, and raw files cost no pass (R18.3)."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace

from skyledger.formats.file_index import ENTRY_DTYPE, FileIndex
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.rows import compress_rows
from skyledger.protocol.release import MAX_KEY, FileEntries
from skyledger.release.external_inputs import plan_comparisons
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
    ("path", "sharing_exposures"),
    [
        ("/{exposure_id}-{detector}", []),
        ("/{row.night}/{row.number}/{detector_name}", []),
        ("/{row.file}/{detector}", [0, 1]),
        ("/{row.night}/{detector}", range(24)),
        ("/{row.night}/{row.number}", range(24)),
        ("/{band}-{detector}", range(24)),
    ],
)
def test_large_plan_compares_only_the_blocks_whose_jobs_can_share_a_file(
    monkeypatch, path, sharing_exposures
):
    indexes = np.arange((plan := build_small_plan(0)).exposure_count)
    columns = {"night": indexes // 5, "number": indexes % 5, "file": indexes.clip(1)}
    rows = compress_rows({name: column.tolist() for name, column in columns.items()}, indexes[:, None])
    image = replace(plan.pipeline.image, external_inputs={"file": ExternalInputSpec(path)})
    plan, pipelines = dataclasses.replace(plan, rows=rows), [replace(plan.pipeline, image=image)]
    assert plan_comparisons(plan, pipelines) == {frozenset(range(plan.graph.block_count)): ["file"]}

    monkeypatch.setattr("skyledger.release.external_inputs.MAX_PASS_ENTRIES", 8)
    (blocks,), expander = plan_comparisons(plan, pipelines), PlanExpander(plan)
    for block in range(plan.graph.shard_count, plan.graph.block_count):
        is_shared = np.isin(expander.expand_image_block(block).exposure_index, sharing_exposures).any()
        assert (block in blocks) == is_shared
