"""One call gathers many patches, and each gets the table that it would get alone (R24)."""

import asyncio
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from skyledger import PatchBatch
from skyledger.formats.catalog import decode_table
from skyledger.formats.flat_tables import encode_flat_leaf
from skyledger.pipeline import gathering, inputs
from skyledger.pipeline.columns import PackedColumn
from skyledger.pipeline.inputs import BatchInputs, InputTable, SourceInputs
from skyledger.plan.healpix import compute_centers
from skyledger.tables.arrow import get_column_metadata
from skyledger.worker.processes import pool
from tests.plan.stage_plans import SMALL_SURVEY, build_stage_plan
from tests.simulation.loop import run_simulation
from tests.worker.site import FakeSite

ORDER = 7
ONE_SHARD_SURVEY = SMALL_SURVEY.replace("= 7, shard_order = 6", "= 9, shard_order = 0")
STAGES = """
[pipeline.synthetic.stages]
calibrate = { dimension = "detector", output_bytes = { image = 8 }, tables = ["sources"], rows_per_job = 3 }
measure = { dimension = "patch", inputs = ["calibrate.image"], publish = ["catalog"], rows_per_job = 1 }
"""


def encode_image(patches, values, column_type="int64", unit="ct"):
    """A patch of None gives a row without a position."""
    positions = [(None, None) if patch is None else compute_centers(patch, ORDER) for patch in patches]
    ra, dec = ([item[axis] and float(item[axis]) for item in positions] for axis in range(2))
    flux = pa.field("flux", column_type, metadata={"unit": unit})
    table = pa.table([ra, dec, values], pa.schema([("ra", "float64"), ("dec", "float64"), flux]))
    return encode_flat_leaf(table, {}).contents


def build_batch(images, rows_by_patch):
    rows, patches = np.arange(len(images)), np.array(list(rows_by_patch))
    column = PackedColumn(bytearray(b"".join(images)), np.cumsum([0, *map(len, images)]), rows)
    table = InputTable(rows + 100, rows.astype(np.int16), None, {"sources": column})
    source = SourceInputs(table, [np.array(item, np.int64) for item in rows_by_patch.values()])
    batch_inputs = BatchInputs([source], np.arange(len(patches)))
    return PatchBatch(patches, *compute_centers(patches, ORDER), batch_inputs, ORDER, "lyra", 1, {})


def gather_patches(images, rows_by_patch):
    batch = build_batch(images, rows_by_patch)
    tables = gathering.gather_tables(batch)["sources"]
    for index, table in enumerate(tables):
        (alone,) = gathering.gather_tables(batch.select_jobs(np.array([index])))["sources"]
        assert table.equals(alone, check_metadata=True)
    return tables


@pytest.mark.parametrize("max_batch_inputs", [1, 2, 100])
def test_each_patch_gets_its_rows_in_the_order_of_its_inputs(monkeypatch, max_batch_inputs):
    monkeypatch.setattr(inputs, "MAX_BATCH_INPUTS", max_batch_inputs)
    images = [
        encode_image([9, 7, None, 9, 3], [1, 2, 3, 4, 5]),
        b"",
        encode_image([7, 9], [6, 7], "int16"),
        encode_image([None], [8], "int8"),
        encode_image([9, 7, 12], [9, 10, 11]),
    ]
    tables = gather_patches(images, {9: [0, 1, 2, 3, 4], 7: [2, 0], 8: [0, 1, 3]})
    assert [table["flux"].to_pylist() for table in tables[:2]] == [[1, 4, 7, 9], [6, 2]]
    assert [get_column_metadata(table.field("flux")) for table in tables[:2]] == [{"unit": "ct"}] * 2
    assert tables[2] == pa.table({})


def test_only_images_with_rows_in_a_patch_decide_its_schema():
    images = [encode_image([7], [1], "int16"), encode_image([8], [1.5], "float32", "nJy")]
    tables = gather_patches(images, {7: [0, 1], 8: [0, 1]})
    assert [table.field("flux").type for table in tables] == [pa.int16(), pa.float32()]


def test_conflicting_units_name_both_jobs():
    images = [encode_image([8], [1]), *(encode_image([7], [1], unit=unit) for unit in ("ct", "ct", "nJy"))]
    with pytest.raises(ValueError, match=r"exposure 101, detector 1 has .*ct.* exposure 103, .*nJy"):
        gather_patches(images, {7: [0, 1, 2, 3], 8: [0]})


def test_large_integer_prevents_widening_only_in_its_own_patch():
    images = [
        encode_image([7, 8], [1, 1]),
        encode_image([7, 8], [2, 2**53 + 1]),
        encode_image([7, 8], [0.5, 0.5], "float64"),
    ]
    assert gather_patches(images, {7: [0, 1, 2]})[0]["flux"].to_pylist() == [1, 2, 0.5]
    with pytest.raises(ValueError, match="exposure 101, detector 1 may have integers beyond"):
        gather_patches(images, {7: [0, 1, 2], 8: [0, 1, 2]})


@pytest.mark.parametrize(("image_count", "expected_job_count"), [(1, 1), (3, 1), (4, 2), (6, 3)])
def test_call_takes_one_job_or_those_within_its_byte_limit(monkeypatch, image_count, expected_job_count):
    image = encode_image([7], [1])
    monkeypatch.setattr(gathering, "MAX_CALL_INPUT_BYTES", image_count * len(image))
    batch = build_batch([image, image], {patch: [0, 1] for patch in (7, 8, 9)})
    assert gathering.count_call_jobs(batch.inputs.sources, np.arange(3)) == expected_job_count


def test_worker_with_many_slots_decodes_each_image_of_a_lease_once(monkeypatch):
    async def run_campaign():
        async with site.start_worker(200):
            for block in blocks["calibrate"]:
                await site.run_block(block)
            return [await site.run_block(block) for block in blocks["calibrate_tables"]]

    monkeypatch.setattr(gathering, "decode_table", decode := mock.Mock(wraps=decode_table))
    site = FakeSite(build_stage_plan(STAGES, survey=ONE_SHARD_SURVEY))
    blocks = site.plan.graph.stage_blocks
    (manifest,) = run_simulation(run_campaign())
    assert sum(manifest["input_count"].to_pylist()) > 4 * decode.call_count == 4 * 24
    assert sum(manifest["sources_row_count"].to_pylist()) == 3 * 24


def test_worker_has_at_most_one_gathering_process_for_each_core(monkeypatch):
    async def count_admitted_calls():
        limit = pool.FunctionPool(None, shares_processes=True, max_unshared_calls=700).get_call_limit(group)
        tasks = [asyncio.create_task(limit.__aenter__()) for _ in range(10)]
        await asyncio.sleep(0)
        return sum(task.done() for task in tasks)

    monkeypatch.setattr(pool, "count_cores", lambda: 3)
    group = mock.Mock(is_cooperative=False)
    group.stage.config = build_stage_plan(STAGES).pipeline.stages["calibrate_tables"]
    assert asyncio.run(count_admitted_calls()) == 3
