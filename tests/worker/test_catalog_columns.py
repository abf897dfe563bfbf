"""Catalog schemas that differ between patches are unified or reported while the jobs run."""

import dataclasses
import random
from unittest import mock

import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.config.pipeline import StageConfig
from skyledger.protocol.store import FileState
from skyledger.protocol.work import CompletionResult
from skyledger.worker.results import LeafSummary, Results, join_values
from skyledger.worker.schemas import convert_results
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK

POSITION_COLUMNS = ("ra: float64", "dec: float64")
COLUMNS = (*POSITION_COLUMNS, "flux: float32", "flags: int16[]")


@pytest.fixture
def run_patches(create_site):
    """Return a function that runs one patch job for each item of `catalogs`."""

    def run(catalogs, catalog_columns=()):
        def create_catalog(job):
            return {"coadd": b"", "catalog": pa.table({"ra": [job.ra], "dec": [job.dec], **next(remaining)})}

        async def run_campaign():
            async with site.start_worker(1):
                await site.run_block(IMAGE_BLOCK)
                site.grant_lease(PATCH_BLOCK, range(len(catalogs)))
                await site.wait_until_idle()

        remaining, site = iter(catalogs), create_site(patch=create_catalog)
        patch = replace(site.pipeline.patch, catalog_columns=catalog_columns)
        site.pipeline = replace(site.pipeline, patch=patch)
        run_simulation(run_campaign())
        assert next(remaining, None) is None
        return site

    return run


def test_declared_columns_unify_order_and_types(run_patches):
    catalogs = [
        {"flux": [1.5], "flags": [[1, 2]]},
        {"flags": [[]], "flux": [2]},
        {"flux": [None], "flags": [None]},
    ]
    site = run_patches(catalogs, COLUMNS)
    assert not site.failures
    assert len({schema_id for item in site.completions for schema_id in item.catalog_schema_ids}) == 1


@pytest.mark.parametrize(
    ("catalog", "catalog_columns", "expected"),
    [
        ({"flux": [1.0]}, COLUMNS, "catalog_columns has ['ra', 'dec', 'flux', 'flags']"),
        ({"flux": [1.0], "flags": [[1 << 20]]}, COLUMNS, "column 'flags' cannot be cast"),
        ({"flux": [None]}, (), "column 'flux' has no value from which to infer its type"),
        ({"flags": [[]]}, (), "column 'flags' has no value from which to infer its type"),
    ],
)
def test_catalog_that_would_conflict_fails_its_attempt(run_patches, catalog, catalog_columns, expected):
    (message,) = run_patches([catalog], catalog_columns).get_failure_messages().values()
    assert expected in message


def test_leaf_above_the_limit_of_an_output_fails_its_attempt(run_patches, monkeypatch):
    monkeypatch.setattr("skyledger.worker.failures.MAX_OUTPUT_BYTES", 100_000)
    site = run_patches([{"stamp": [random.Random(1).randbytes(size)]} for size in (200_000, 1)])
    assert site.list_done_jobs(PATCH_BLOCK) == [1]
    assert "output 'catalog': got " in site.get_failure_messages()[0]


def test_leaf_that_its_conversion_takes_above_the_limit_fails_its_attempt(monkeypatch):
    leaves = {0: LeafSummary(row_count=1, schema_id=1)}
    results = Results(np.arange(1), {"catalog": join_values([b"leaf"])}, leaves=leaves)
    monkeypatch.setattr("skyledger.worker.failures.MAX_OUTPUT_BYTES", 8)
    monkeypatch.setattr("skyledger.worker.schemas.convert_leaf", lambda leaf, _: leaf * 3)
    converted = convert_results(mock.Mock(provenance={"patch": [7]}), results, mock.Mock(schema_id=2))
    assert "got 12 bytes; the limit is 8" in converted.failures[0]


def test_manifest_counts_the_rows_of_other_tables(create_site):
    def create_tables(job):
        catalog = pa.table({"ra": [job.ra + 10, job.ra], "dec": [job.dec] * 2})
        return {
            "coadd": b"",
            "catalog": catalog,
            "forced": pa.table({"catalog_row": [0, 1] * (job.patch % 3)}),
        }

    async def run_campaign():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            return await site.run_block(PATCH_BLOCK)

    site = create_site(patch=create_tables)
    outputs = ("forced", "coadd", "catalog")
    patch = replace(site.pipeline.patch, outputs=outputs, publish=outputs, tables=("forced",))
    site.pipeline = replace(site.pipeline, patch=patch)
    site.plan = dataclasses.replace(site.plan, pipeline=site.pipeline)
    manifest = run_simulation(run_campaign()).to_pydict()
    assert manifest["forced_row_count"] == [patch % 3 for patch in manifest["patch"]]


def test_final_schema_is_remembered_after_a_revoked_report(create_site):
    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            for job, site.put_state in enumerate([FileState.HELD, FileState.REFUSED, FileState.HELD]):
                site.grant_lease(PATCH_BLOCK, [job])
                await site.wait_until_idle()

    def build_verdict(*fields):
        return CompletionResult(*fields, is_schema_final=bool(site.list_done_jobs(PATCH_BLOCK)))

    site = create_site()
    with mock.patch("tests.worker.site.CompletionResult", build_verdict):
        run_simulation(run_leases())
    first, last = (item for item in site.completions if item.block == PATCH_BLOCK)
    assert first.candidate_schema is not None and last.candidate_schema is None


@pytest.mark.parametrize(
    "columns", [("flux: float32",), (*POSITION_COLUMNS, "flux: real"), (*POSITION_COLUMNS, "ra: float32")]
)
def test_invalid_declaration_is_refused(columns):
    with pytest.raises(ValueError, match="catalog_columns"):
        StageConfig(("catalog",), function="survey:stack", catalog_columns=columns)
