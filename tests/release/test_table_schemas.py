"""A table whose leaves differ in schema is refused, or exports with its jobs' values and verifies."""

import asyncio
import dataclasses
import io

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from astropy.io.votable import parse_single_table
from msgspec.structs import replace

from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.formats.rows_header import TableSummary
from skyledger.pipeline.versions import CODE_DIGEST_VERSION
from skyledger.plan.healpix import compute_centers
from skyledger.release import building, leaf_index
from skyledger.release.publish import publish_release
from skyledger.release.verify import verify_release
from skyledger.specs.reuse import Origin, ReuseSource, ReuseSpec
from skyledger.system.errors import ReleaseRefusedError
from tests.release.campaigns import PATCH_ORDER, FakeCampaign, TableCampaign
from tests.release.servers import serve_release

REQUIRED_FLOAT = pa.field("element", pa.float64(), nullable=False)
REQUIRED_LIST = pa.field("element", pa.list_(pa.float64()), nullable=False)
# Each pair has a column with non-nullable items, and one with a null item.
LIST_COLUMNS = pa.array([[1.0]], pa.list_(REQUIRED_FLOAT)), pa.array([[1.0, None]], pa.list_(pa.float32()))
NESTED_LIST_COLUMNS = pa.array([[[1.0]]], pa.list_(REQUIRED_LIST)), pa.array([[[1.0], None]])
MAP_COLUMNS = (
    pa.array([[("r", 1.0)]], pa.map_(pa.string(), REQUIRED_FLOAT)),
    pa.array([[("r", None)]], pa.map_(pa.string(), pa.float64())),
)


@pytest.fixture
def build_campaign(table_campaign):
    def build_alternating_campaign(*tables, **pipeline_fields):
        class AlternatingTables(TableCampaign):
            def make_catalog(self, patch):
                return super().make_catalog(patch)[:1]

            def make_forced_table(self, patch, catalog):
                table = tables[patch % len(tables)]
                if isinstance(table, pa.Schema):  # Selects columns of the catalog.
                    return catalog.select(table.names).cast(table)
                return table[: len(catalog)]

        pipeline = replace(table_campaign.plan.pipeline, **pipeline_fields)
        return AlternatingTables(dataclasses.replace(table_campaign.plan, pipeline=pipeline))

    return build_alternating_campaign


def build_dependent_table(**columns):
    return pa.table({"catalog_row": [0], **columns})


def read_rows(directory):
    paths = directory.glob("tables/forced/dataset/**/*.parquet")
    return [row for path in paths for row in pq.ParquetFile(path).read().to_pylist()]


def force_schema(monkeypatch, columns, *, is_converted=True):
    """Commit the schema that 8131c54 chose for the table `forced`."""
    keys = dict.fromkeys(["_healpix_29", "object_id", "patch"], pa.int64())
    result = pa.schema(keys | dict.fromkeys(["ra", "dec"], pa.float64()) | columns), is_converted
    choose_schema = building.choose_schema
    monkeypatch.setattr(
        building,
        "choose_schema",
        lambda name, samples, *_, **__: result if name == "forced" else choose_schema(name, samples),
    )


@pytest.mark.slow
@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_own_positions_in_some_patches_are_null_in_the_others(
    build_campaign, tmp_path, monkeypatch, is_earlier_release
):
    table = build_dependent_table()
    for name in ("ra", "dec"):
        table = table.append_column(pa.field(name, pa.float64(), metadata={"unit": "deg"}), [[1.0]])
    campaign = build_campaign(build_dependent_table(), table)
    if is_earlier_release:
        force_schema(monkeypatch, dict.fromkeys(["object_ra", "object_dec"], pa.float64()))
    rows = read_rows(directory := campaign.publish_and_export(tmp_path / "release"))
    assert {(row["patch"] % 2, row["ra"], row["dec"]) for row in rows} == {(0, None, None), (1, 1.0, 1.0)}
    for row in rows:
        (expected,) = campaign.make_catalog(row["patch"]).to_pylist()
        assert (row["object_ra"], row["object_dec"]) == (expected["ra"], expected["dec"])
    assert verify_release(directory).problems == []


def test_catalog_row_in_only_some_patches_is_refused(build_campaign):
    positions = pa.schema(pa.field(name, pa.float64(), metadata={"unit": "deg"}) for name in ("ra", "dec"))
    campaign = build_campaign(build_dependent_table(), positions)
    with pytest.raises(
        ReleaseRefusedError, match=r"patch \d+ has column catalog_row, but patch \d+ lacks it"
    ):
        asyncio.run(publish_release(campaign))
    assert campaign.release is None


@pytest.mark.slow
@pytest.mark.parametrize(
    ("columns", "is_earlier_release"),
    [(LIST_COLUMNS, False), (LIST_COLUMNS, True), (NESTED_LIST_COLUMNS, True), (MAP_COLUMNS, True)],
)
def test_null_items_are_exported(build_campaign, tmp_path, monkeypatch, columns, is_earlier_release):
    campaign = build_campaign(*(build_dependent_table(fluxes=column) for column in columns))
    is_list = columns is not MAP_COLUMNS
    if is_earlier_release:
        force_schema(monkeypatch, {"fluxes": columns[0].type}, is_converted=is_list)
    rows = read_rows(directory := campaign.publish_and_export(tmp_path / "release"))
    assert {row["patch"] % 2 for row in rows} == {0, 1}
    assert [row["fluxes"] for row in rows] == [columns[row["patch"] % 2][0].as_py() for row in rows]
    if is_list:
        assert verify_release(directory).problems == []
        schema = pq.read_schema(directory / "tables/forced/dataset/_common_metadata")
        assert schema.field("fluxes").type.value_field.nullable != is_earlier_release


def test_maps_that_differ_in_nullability_are_refused(build_campaign):
    campaign = build_campaign(*(build_dependent_table(fluxes=column) for column in MAP_COLUMNS))
    with pytest.raises(ReleaseRefusedError, match=r"no common schema.*fluxes: map.*not null"):
        asyncio.run(publish_release(campaign))


def build_mixed_campaign(plan, integer, **other_columns):
    """Odd patches have an integer `flux`, integer positions and another column order."""

    class MixedCatalogs(TableCampaign):
        def make_catalog(self, patch):
            table = FakeCampaign.make_catalog(self, patch)[:1].select(["ra", "dec"])
            values = (
                {"curve": [[1, 2]], "flux": [integer]} if patch % 2 else {"flux": [1.5], "curve": [[0.5]]}
            )
            if patch % 2:
                table = pa.table(
                    [
                        np.ravel(item).round().astype(int)
                        for item in compute_centers(np.array([patch]), PATCH_ORDER)
                    ],
                    ["ra", "dec"],
                )[: len(table)]
            for name, column in (values | other_columns).items():
                table = table.append_column(name, pa.array(column)[: len(table)])
            return table

        def make_forced_table(self, patch, catalog):
            return build_dependent_table()[: len(catalog)]

        def make_patch_outcomes(self, shard):
            outcomes = super().make_patch_outcomes(shard)
            catalogs = map(self.make_catalog, outcomes.provenance.patch)
            summaries = (
                (TableSummary(large_integer_columns=list_large_integer_columns(table)), TableSummary())
                for table in catalogs
            )
            provenance = dataclasses.replace(
                outcomes.provenance, table_summaries=np.fromiter(summaries, object)
            )
            return dataclasses.replace(outcomes, provenance=provenance)

    return MixedCatalogs(plan)


def test_integers_and_floats_are_published_as_floats(table_campaign, tmp_path):
    campaign = build_mixed_campaign(table_campaign.plan, 2**53)
    directory = campaign.publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    expected = {
        (row["ra"], row["dec"], row["flux"]) for table in campaign.catalogs for row in table.to_pylist()
    }
    assert {flux for *_, flux in expected} == {1.5, 2**53}
    rows = pq.read_table(directory / "catalog/dataset").to_pylist()
    assert {(row["ra"], row["dec"], row["flux"]) for row in rows} == expected
    assert {(row["ra"], row["dec"]) for row in read_rows(directory)} == {row[:2] for row in expected}
    with serve_release(directory) as url:
        for ra, dec, flux in expected:
            reply = requests.get(f"{url}/cone?RA={ra}&DEC={dec}&SR=0.001&COLUMNS=flux")
            (row,) = parse_single_table(io.BytesIO(reply.content)).array
            assert (row["ra"], row["dec"], row["flux"]) == (ra, dec, flux)


def test_integer_that_a_float_would_round_refuses_the_release(table_campaign):
    with pytest.raises(ReleaseRefusedError, match=r"flux: .*beyond 2\^53.*catalog_columns"):
        asyncio.run(publish_release(build_mixed_campaign(table_campaign.plan, 2**53 + 1)))


def test_refusal_lists_the_reasons_of_every_check_and_table(table_campaign, monkeypatch):
    async def refuse_rows(*_):
        raise ReleaseRefusedError(["rows"], is_permanent=False)

    def refuse_schema(name, *_, **__):
        raise ReleaseRefusedError([name], is_permanent=True)

    monkeypatch.setattr(building, "account_for_rows", refuse_rows)
    monkeypatch.setattr(building, "choose_schema", refuse_schema)
    reply = asyncio.run(table_campaign.request_publication(None, is_check_only=True))
    assert (reply.refusal_reasons, reply.is_permanent) == (["rows", "catalog", "forced"], True)


def test_cone_of_a_converted_catalog_has_uuid_and_json_columns(table_campaign, tmp_path):
    notes = pa.array(["{}"], pa.json_())
    columns = {
        "source": pa.array([bytes(16)], pa.uuid()),
        "notes": notes,
        "history": pa.ListArray.from_arrays([0, 1], notes),
        "fit": pa.StructArray.from_arrays([notes], ["notes"]),
        "bands": pa.MapArray.from_arrays([0, 1], ["r"], notes),
    }
    campaign = build_mixed_campaign(table_campaign.plan, 1, **columns)
    directory = campaign.publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    with serve_release(directory) as url:
        reply = requests.get(f"{url}/cone?RA=0&DEC=0&SR=10")
    assert reply.status_code == 200, reply.text
    rows = parse_single_table(io.BytesIO(reply.content)).array
    assert (set(rows["flux"]), set(rows["notes"])) == ({1, 1.5}, {"{}"})


@pytest.mark.slow
def test_times_of_several_units_are_exported(build_campaign, tmp_path, monkeypatch):
    # The fake jobs report no summaries, whereas a worker reports that no time is out of range.
    monkeypatch.setattr(
        leaf_index, "read_large_integer_columns", lambda manifest, _: [[]] * manifest.job_count
    )
    columns = pa.array([20_000], pa.date32()), pa.array([1], pa.timestamp("ns"))
    campaign = build_campaign(*(build_dependent_table(time=column) for column in columns))
    directory = campaign.publish_and_export(tmp_path / "release")
    times = {(row["patch"] % 2, row["time"].isoformat()) for row in read_rows(directory)}
    assert times == {(0, "2024-10-04T00:00:00"), (1, "1970-01-01T00:00:00.000000001")}
    assert verify_release(directory).problems == []


@pytest.mark.slow
def test_earlier_columns_that_differ_in_case_are_published(build_campaign, tmp_path, monkeypatch):
    with monkeypatch.context() as context:  # Encode the leaves as b6e99315 did.
        context.setattr("skyledger.formats.catalog.check_distinct_names", lambda names: None)
        campaign = build_campaign(build_dependent_table(b=[50], B=[18]), code_digest_version=5)
    rows = read_rows(directory := campaign.publish_and_export(tmp_path / "release"))
    assert {(row["b"], row["B"]) for row in rows} == {(50, 18)}
    assert verify_release(directory).problems == []


@pytest.mark.parametrize("has_earlier_origin", [False, True])
def test_new_columns_that_differ_in_case_are_refused(build_campaign, has_earlier_origin):
    tables = build_dependent_table(b=[50]), build_dependent_table(B=[18])
    campaign = build_campaign(*tables, code_digest_version=CODE_DIGEST_VERSION)
    if has_earlier_origin:  # None of its results was reused.
        origin = Origin("dr0", replace(campaign.spec.pipeline, code_digest_version=5))
        campaign.spec = replace(campaign.spec, reuse=ReuseSpec((ReuseSource("dr0"),), (origin,)))
    with pytest.raises(ReleaseRefusedError, match="ignoring case"):
        asyncio.run(publish_release(campaign))
