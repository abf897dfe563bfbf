"""A table whose leaves differ in schema is refused, or exports with its jobs' values and verifies."""

import asyncio

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.release import building
from skyledger.release.publish import publish_release
from skyledger.release.verify import verify_release
from skyledger.system.errors import ReleaseRefusedError
from tests.release.campaigns import TableCampaign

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
    def build_alternating_campaign(*tables):
        class AlternatingTables(TableCampaign):
            def make_catalog(self, patch):
                return super().make_catalog(patch)[:1]

            def make_forced_table(self, patch, catalog):
                table = tables[patch % len(tables)]
                if isinstance(table, pa.Schema):  # Selects columns of the catalog.
                    return catalog.select(table.names).cast(table)
                return table[: len(catalog)]

        return AlternatingTables(table_campaign.plan)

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
        lambda name, samples: result if name == "forced" else choose_schema(name, samples),
    )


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
