"""Detector jobs whose tables are encoded together get the results that each would get alone (R24)."""

from unittest import mock

import numpy as np
import pyarrow as pa
import pytest

from skyledger.formats.catalog import decode_table
from skyledger.pipeline.planned_jobs import build_planned_batch
from skyledger.plan.expansion import PlanExpander
from skyledger.worker import image_tables
from skyledger.worker.results import ResultConverter
from tests.plan.stage_plans import build_stage_plan

STAGES = """
[pipeline.synthetic.stages]
calibrate = { dimension = "detector", output_bytes = { image = 8 }, tables = ["sources"] }
measure = { dimension = "patch", inputs = ["calibrate.image"], publish = ["catalog"] }
"""
SURVEY = """
exposures.synthetic = { count = 8, seed = 1, ra = [10, 20], dec = [10, 20] }
camera.detector_size_deg = [0.3, 0.3]
sky = { patch_order = 9, shard_order = 0 }
"""


@pytest.fixture(scope="module")
def converter():
    plan = build_stage_plan(STAGES, SURVEY)
    (block,) = plan.graph.stage_blocks["calibrate"]
    batch = build_planned_batch(PlanExpander(plan), block, np.arange(8), plan.pipeline, site="a", attempt=1)
    return ResultConverter(batch, plan.pipeline.stages["calibrate"])


def build_table(job, ids=(1, 2), ra_offsets=(0, 0), unit="ct", **columns):
    table = pa.table({"ra": job.ra + np.array(ra_offsets, float), "dec": [job.dec] * len(ids), **columns})
    return table.append_column(pa.field("id", pa.int64(), metadata={"unit": unit}), pa.array(ids, pa.int64()))


def convert_tables(converter, tables):
    """Return the results of one conversion, after comparing them with those of one for each job."""
    indexes, returned = np.array(list(tables)), [{"image": b"", "sources": item} for item in tables.values()]
    results = converter.convert_job_results(indexes, returned)
    alone = [converter.convert_job_results(indexes[[row]], [item]) for row, item in enumerate(returned)]
    for name, column in results.outputs.items():
        assert column == tuple(map(b"".join, zip(*(item.outputs[name] for item in alone), strict=True)))
    assert results.leaves == {row: item.leaves[0] for row, item in enumerate(alone) if item.leaves}
    assert results.failures == {row: item.failures[0] for row, item in enumerate(alone) if item.failures}
    return results


def test_each_job_keeps_its_keys_units_counts_and_large_integers(converter):
    jobs = converter.batch
    tables = {
        5: build_table(jobs[5], ids=(1, 2, 3), ra_offsets=(0, np.nan, 0)),
        0: build_table(jobs[0], unit="nJy"),
        3: build_table(jobs[3], ids=(), ra_offsets=()),
        2: build_table(jobs[2], ids=(2**60,), ra_offsets=(0,)),
        7: build_table(jobs[7], ra_offsets=(np.nan, np.nan)),
        1: build_table(jobs[1], Band=[jobs[1].band] * 2),
        4: build_table(jobs[4], Band=[jobs[4].band] * 2),
    }
    results = convert_tables(converter, tables)
    leaves = list(results.leaves.values())
    counts = [[count for count, _ in leaf.table_leaves] for leaf in leaves]
    assert counts == [[2, 1], [2, 0], [0, 0], [1, 0], [0, 2], [2, 0], [2, 0]]
    large_columns = [leaf.table_summaries[0].large_integer_columns for leaf in leaves]
    assert large_columns == [(), (), (), ("id",), (), (), ()]
    data, sizes = results.outputs["sources"]
    last_row = decode_table(data[-np.frombuffer(sizes, np.int64)[-1] :]).to_pylist()[-1]
    assert (last_row["exposure_id"], last_row["band"]) == (jobs[4].exposure_id, jobs[4].band)


@pytest.mark.parametrize("fault", ["position", "key", "type"])
def test_fault_fails_only_its_own_job(converter, fault):
    jobs = converter.batch
    tables = {
        index: build_table(jobs[index], exposure_id=[jobs[index].exposure_id] * 2) for index in range(3)
    }
    tables[1], message = {
        "position": (build_table(jobs[0], exposure_id=[jobs[1].exposure_id] * 2), "2 of 2 rows lie in"),
        "key": (build_table(jobs[1], exposure_id=[jobs[0].exposure_id] * 2), "the job's exposure_id is"),
        "type": (b"rows", "expected a pyarrow.Table"),
    }[fault]
    failures = convert_tables(converter, tables).failures
    assert list(failures) == [1]
    assert message in failures[1]


def test_jobs_with_one_schema_share_the_computation_of_cells(converter, monkeypatch):
    compute = mock.Mock(wraps=image_tables.compute_row_cells)
    monkeypatch.setattr(image_tables, "compute_row_cells", compute)
    returned = [{"image": b"", "sources": build_table(job)} for job in converter.batch]
    assert len(converter.convert_job_results(np.arange(8), returned).leaves) == 8
    assert compute.call_count == 1
