"""The tables of stages other than the shorthand's patch stage (R24)."""

from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.formats.catalog import decode_table
from skyledger.pipeline.planned_jobs import build_planned_batch
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_centers
from skyledger.worker.failures import OutputError
from skyledger.worker.tables import TableEncoder, encode_image_jobs
from tests.plan.stage_plans import build_stage_plan
from tests.release.stage_campaigns import STAGES


def create_encoder(stage):
    plan = build_stage_plan(STAGES)
    block, spec = plan.graph.stage_blocks[stage][0], plan.pipeline.stages[stage]
    batch = build_planned_batch(
        PlanExpander(plan), block, np.arange(1), plan.pipeline, site="lyra", attempt=1
    )
    if stage != "calibrate":
        return TableEncoder(batch, 0, spec), batch[0]
    return SimpleNamespace(
        encode_tables=lambda tables: encode_image_jobs(batch, spec, {0: tables})[0]
    ), batch[0]


def test_source_outside_the_patches_of_its_image_fails_the_job():
    encoder, job = create_encoder("calibrate")
    table = pa.table({"ra": [job.ra, job.ra + 2], "dec": [job.dec, job.dec]})
    with pytest.raises(
        OutputError, match=r"'sources': 1 of 2 rows lie in patches that do not .*input_margin_arcsec"
    ):
        encoder.encode_tables({"sources": table})


@pytest.mark.parametrize(
    "ra", [pa.nulls(2), pa.array([None, np.inf]), pa.array([np.nan, None], pa.float32())]
)
def test_table_without_any_position_is_published_apart(ra):
    encoded = create_encoder("calibrate")[0].encode_tables(
        {"sources": pa.table({"ra": ra, "dec": [1.0, 2.0]})}
    )
    assert (encoded["sources"].leaf.row_count, encoded["sources_unlocated"].leaf.row_count) == (0, 2)
    assert len(decode_table(encoded["sources"].leaf.contents)) == 2  # Its readers see every row.


@pytest.mark.parametrize(
    ("stage", "name", "columns", "message"),
    [
        ("calibrate", "sources", {"flux": [1.0]}, "needs one column 'ra'"),
        ("calibrate", "sources", {"ra": ["a"], "dec": [1.0]}, "expected degrees as numbers"),
        ("calibrate", "sources", {"ra": [1.0], "dec": [1.0], "patch": [1]}, "'patch' is reserved"),
        ("summarize", "visit", {"exposure_id": [-5]}, "has the value -5, but the job's exposure_id is"),
        ("summarize", "visit", {"BAND": ["other"]}, "'BAND' has the value 'other', but the job's band is"),
        ("coadd", "peaks", {"flux": [1.0]}, "either 'ra' and 'dec'"),
    ],
)
def test_invalid_table_fails_the_job_that_returned_it(stage, name, columns, message):
    with pytest.raises(OutputError, match=message):
        create_encoder(stage)[0].encode_tables({name: pa.table(columns)})


def test_large_integers_of_a_jobs_own_object_id_are_reported():
    """Otherwise publication would widen the column to another job's floats, which the export cannot do."""
    encoded = create_encoder("summarize")[0].encode_tables({"visit": pa.table({"object_id": [2**53 + 1]})})
    assert encoded["visit"].summary.large_integer_columns == ("object_id",)


def test_key_column_in_another_letter_case_is_not_duplicated():
    encoder, job = create_encoder("summarize")
    leaf = encoder.encode_tables({"visit": pa.table({"BAND": [job.band], "Dir": ["raw"]})})["visit"].leaf
    assert decode_table(leaf.contents).column_names == ["exposure_id", "band", "Dir"]


def test_dependent_table_may_not_hide_an_added_column():
    encoder, job = create_encoder("measure")
    catalog, shapes = {"ra": [job.ra], "dec": [job.dec]}, {"catalog_row": [0], "OBJECT_ID": [7]}
    with pytest.raises(OutputError, match="'OBJECT_ID' is a duplicate of 'object_id'"):
        encoder.encode_tables({"catalog": pa.table(catalog), "shapes": pa.table(shapes)})


def test_unmatched_source_in_another_patch_is_counted():
    encoder, job = create_encoder("measure")
    other_ra, other_dec = compute_centers(job.patch ^ 1, job.order)
    shapes = {
        "catalog_row": [None, None],
        "ra": [job.ra, float(other_ra)],
        "dec": [job.dec, float(other_dec)],
    }
    encoded = encoder.encode_tables({"catalog": pa.table({}), "shapes": pa.table(shapes)})
    assert decode_table(encoded["shapes"].leaf.contents)["object_id"].to_pylist() == [None]
    assert (encoded["shapes"].summary.dropped_count, encoded["shapes_unlocated"].leaf.row_count) == (1, 0)


def test_only_a_leaf_that_no_stage_reads_is_compact():
    encoder, job = create_encoder("measure")
    offsets = np.random.default_rng(0).uniform(-0.01, 0.01, (2, 2000))
    table = pa.table({"ra": job.ra + offsets[0], "dec": job.dec + offsets[1]})
    encoded = encoder.encode_tables({"catalog": table, "shapes": table})
    catalog, shapes = (encoded[name].leaf.contents for name in ("catalog", "shapes"))
    assert decode_table(shapes).columns[3:] == decode_table(catalog).columns[3:]
    assert (
        "BYTE_STREAM_SPLIT" not in pq.read_metadata(pa.BufferReader(catalog)).row_group(0).column(3).encodings
    )
    assert len(shapes) < 0.85 * len(catalog)
