"""Open bugs of the catalog server."""

import asyncio
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import requests
from skyledger.plan.healpix import compute_centers
from skyledger.release.serve.catalog import wrap_contents
from skyledger.release.serve.leaves import ColumnWindow, LeafFile, LeafReader
from tests.release.campaigns import PATCH_ORDER
from tests.release.servers import serve_release

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

MEMORY_BYTES = 32 << 20
ROW_COUNT, SPECTRUM_LENGTH = 4000, 6000
# A pool must outlive its buffers.
MEASURED_POOL = pa.proxy_memory_pool(pa.default_memory_pool())


@pytest.mark.xfail(raises=AssertionError, reason="a cone decodes a whole row group, whatever its size")
def test_row_of_an_earlier_leaf_of_spectra_is_read_within_the_memory_limit():
    spectra = pa.FixedSizeListArray.from_arrays(
        np.zeros(ROW_COUNT * SPECTRUM_LENGTH, np.float32), SPECTRUM_LENGTH
    )
    stream = pa.BufferOutputStream()
    # 8131c54 wrote one row group for up to 8,192 rows of any size.
    table = pa.table({"_healpix_29": np.arange(ROW_COUNT), "spectrum": spectra})
    pq.write_table(table, stream, use_dictionary=False)
    leaf = LeafFile("leaf", wrap_contents(stream.getvalue().to_pybytes()), 2)
    window = ColumnWindow("spectrum", [1], [1], has_positions=False, first_column=1, is_complete=True)

    async def read_row():
        async with asyncio.TaskGroup() as tasks:
            await LeafReader(tasks, MEMORY_BYTES, None).read_rows(leaf, 0, window, np.array([0]))

    default_pool = pa.default_memory_pool()
    pa.set_memory_pool(MEASURED_POOL)
    try:
        asyncio.run(read_row())
    finally:
        pa.set_memory_pool(default_pool)
    assert MEASURED_POOL.max_memory() <= MEMORY_BYTES


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="Q3: /cone shows excluded sky as empty")
def test_cone_on_an_excluded_patch_names_the_exclusion(table_release):
    exclusions = map(json.loads, (table_release / "exclusions.jsonl").read_text().splitlines())
    ra, dec = compute_centers(next(item["patch"] for item in exclusions if "patch" in item), PATCH_ORDER)
    with serve_release(table_release) as url:
        (response := requests.get(f"{url}/cone?RA={ra}&DEC={dec}&SR=0.01")).raise_for_status()
    assert "bright star" in response.text
