"""A unit belongs to its column, and is compared wherever tables merge."""

import itertools

import astropy.table
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.formats.flat_tables import encode_flat_leaf
from skyledger.pipeline.catalog_files import read_catalog
from skyledger.pipeline.catalog_types import cast_catalog
from skyledger.pipeline.columns import PackedColumn
from skyledger.pipeline.gathering import gather_tables
from skyledger.pipeline.inputs import BatchInputs, InputCopies, InputSequence, InputTable, SourceInputs
from skyledger.pipeline.jobs import PatchBatch
from skyledger.tables.arrow import get_column_metadata


def create_table(unit, column_type="float64"):
    flux = pa.field("flux", column_type, metadata={"unit": unit} if unit else None)
    return pa.table([[3], [4]], pa.schema([flux, pa.field("sky", "float64", metadata={"unit": "ct"})]))


def create_inputs(*values):
    rows = np.arange(len(values))
    column = PackedColumn(bytearray(b"".join(values)), np.cumsum([0, *map(len, values)]), rows)
    table = InputTable(None, None, np.array(list("gri"))[rows], {"table": column}, patch=0 * rows)
    return InputSequence(table, rows, InputCopies(), "table")


def gather_bands(*tables):
    bands = create_inputs(*(encode_flat_leaf(table, {}).contents for table in tables))
    inputs = BatchInputs([SourceInputs(bands.table, [bands.rows])], np.arange(1))
    batch = PatchBatch(np.arange(1), np.zeros(1), np.zeros(1), inputs, 7, "lyra", 1, {})
    return gather_tables(batch)["table"][0]


def get_units(table):
    return {field.name: get_column_metadata(field).get("unit") for field in table.schema}


def replace_flux(table):
    return table.drop_columns("flux").append_column("flux", [[120.0]])


def test_conflicting_units_name_their_jobs():
    with pytest.raises(ValueError, match=r"band 'g' has column flux: double \[nJy\].*band 'r' has .*\[mJy\]"):
        gather_bands(create_table("nJy"), create_table("mJy"))


@pytest.mark.parametrize("types", list(itertools.product(["float64", "float32", "int16"], repeat=2)))
def test_equal_types_are_compared_like_different_ones(types):
    for units in itertools.product(["nJy", "mJy", None], repeat=2):
        tables = list(map(create_table, units, types))
        if units[0] == units[1]:
            assert get_units(gathered := gather_bands(*tables)) == {"flux": units[0], "sky": "ct"}
            assert gathered["flux"].to_pylist() == [3, 3]
        else:
            with pytest.raises(ValueError, match="column flux"):
                gather_bands(*tables)


def test_columns_of_two_jobs_may_not_differ_only_in_letter_case():
    with pytest.raises(ValueError, match="'FLUX' is a duplicate of 'flux'"):
        gather_bands(create_table("nJy"), create_table("nJy").rename_columns(["FLUX", "sky"]))


def encode_table(writer, path):
    if writer == "leaf":
        return encode_flat_leaf(create_table("ct"), {}).contents
    table = astropy.table.Table({"flux": [3.0], "sky": [4.0]}, units={"flux": "ct", "sky": "ct"})
    if writer == "astropy with a mask":
        table["sky"] = astropy.table.MaskedColumn(table["sky"], mask=True)
    table.write(path, format="parquet")
    return path.read_bytes()


@pytest.mark.parametrize("writer", ["leaf", "astropy", "astropy with a mask"])
def test_replaced_column_of_an_input_loses_its_unit(tmp_path, writer):
    table = create_inputs(encode_table(writer, tmp_path / "table"))[0].read_table()
    assert get_units(cast_catalog(table, {})) == {"flux": "ct", "sky": "ct"}
    assert get_units(cast_catalog(replace_flux(table), {})) == {"flux": None, "sky": "ct"}


def test_units_in_a_footer_apply_only_to_the_unchanged_leaf(tmp_path):
    path = tmp_path / "table"
    path.write_bytes(encode_table("leaf", path))
    assert get_units(read_catalog(path))["flux"] == "ct"
    table = replace_flux(pq.read_table(path))
    pq.write_table(table, path)
    assert get_units(cast_catalog(table, {}))["flux"] is get_units(read_catalog(path))["flux"] is None
