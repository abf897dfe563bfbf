"""Every Parquet file of a new release has only encodings that Spark and fastparquet decode correctly."""

import dataclasses
import types

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.formats import catalog
from skyledger.release.verify import verify_release
from tests.release import campaigns
from tests.release.campaigns import FakeCampaign, TableCampaign

PORTABLE_ENCODINGS = {"PLAIN", "RLE", "RLE_DICTIONARY"}


def list_encodings(path):
    footer = pq.read_metadata(path)
    groups = map(footer.row_group, range(footer.num_row_groups))
    return {
        name
        for group in groups
        for index in range(group.num_columns)
        for name in group.column(index).encodings
    }


def test_data_pages_have_the_first_version(intact_release):
    """A page's header starts with its type, as a Thrift integer."""
    paths = [*intact_release.rglob("Npix=*.parquet"), *intact_release.glob("provenance/*/*.parquet")]
    for path in filter(lambda path: pq.read_metadata(path).num_rows, paths):
        offset = pq.read_metadata(path).row_group(0).column(0).data_page_offset
        assert path.read_bytes()[offset : offset + 2] == b"\x15\x00", path


def test_manifest_has_no_empty_page(intact_release):
    """The uncompressed dictionary page of a column of only nulls has 0 bytes, which fastparquet misreads."""
    group = pq.read_metadata(min(intact_release.glob("provenance/images/*"))).row_group(0)
    chunks = map(group.column, range(group.num_columns))
    assert {chunk.compression for chunk in chunks if chunk.has_dictionary_page} == {"ZSTD"}


class DenseCampaign(FakeCampaign):
    """Every fourth patch has enough rows for a compact leaf."""

    def make_catalog(self, patch):
        table = super().make_catalog(patch)
        return pa.concat_tables([table] * catalog.MIN_COMPACT_ROWS) if patch % 4 == 0 else table


@pytest.mark.slow
def test_compact_leaf_is_never_a_partition(plan, tmp_path, monkeypatch):
    def encode_compact_leaf(*arguments):
        return catalog.encode_leaf_with_cells(*arguments, allows_compact=True)[0]

    monkeypatch.setattr(campaigns, "encode_leaf", encode_compact_leaf)
    plan = dataclasses.replace(plan, catalog_partition_mib=0)
    directory = DenseCampaign(plan).publish_and_export(tmp_path / "release")
    paths = [*directory.rglob("*.parquet"), *directory.rglob("_metadata")]
    assert set().union(*map(list_encodings, paths)) <= PORTABLE_ENCODINGS
    assert (directory / "leaves/catalog").exists()
    assert verify_release(directory).problems == []


@pytest.mark.slow
@pytest.mark.parametrize("has_earlier_leaves", [False, True])
def test_release_has_only_portable_encodings(table_campaign, tmp_path, monkeypatch, has_earlier_leaves):
    plan = dataclasses.replace(table_campaign.plan, catalog_partition_mib=0)
    with monkeypatch.context() as patches:
        if has_earlier_leaves:
            encodings = {"patch": "DELTA_BINARY_PACKED", "ra": "BYTE_STREAM_SPLIT"}

            def writer(*arguments, **options):
                return pq.ParquetWriter(*arguments, **options | {"column_encoding": encodings})

            patches.setattr(catalog, "pq", types.SimpleNamespace(**vars(pq) | {"ParquetWriter": writer}))
        campaign = TableCampaign(plan)
    directory = campaign.publish_and_export(tmp_path / "release")
    paths = [*directory.rglob("*.parquet"), *directory.rglob("_metadata")]
    top_directories = {path.relative_to(directory).parts[0] for path in paths}
    assert top_directories >= {"catalog", "tables", "margins", "index", "provenance"}
    assert set().union(*map(list_encodings, paths)) <= PORTABLE_ENCODINGS
    assert (directory / "leaves/catalog").exists() == has_earlier_leaves
    assert verify_release(directory).problems == []
