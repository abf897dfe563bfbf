"""A named pandas `RangeIndex` labels a function's catalog only if its rows are in their original order."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uvloop

from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK
from tests.worker.test_isolation import run_jobs

pytestmark = pytest.mark.slow

BODY = """
    columns = {{
        "ra": job.ra, "dec": job.dec, "flux": [9, 3, 5], "error": [1.0, float("nan"), 2.0],
        "name": ["a", None, "b"], "band": pd.Categorical(["r", "g", "r"]), "radii": [[1.0], [], [2.0, 3.0]],
        "time": pd.to_datetime([1, 2, 3], unit="s"), "count": pd.array([1, None, 3], "Int32"),
    }}
    frame = pd.DataFrame(columns, pd.RangeIndex(7, 10, name="source"))
    table, path = pa.Table.from_pandas(frame), pathlib.Path("catalog")
    return {{"coadd": b"", "catalog": {catalog}}}"""


def install_patch_function(install_function, catalog):
    imports = "import pandas as pd, pyarrow.parquet as pq"
    return install_function(BODY.format(catalog=catalog), stage="patch", imports=imports)


@pytest.mark.parametrize("catalog", ["table", "frame.to_parquet(path) or path"])
def test_unchanged_table_keeps_its_index(install_function, catalog):
    async def run_blocks():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            await site.run_block(PATCH_BLOCK)

    site = install_patch_function(install_function, catalog)
    uvloop.run(run_blocks())
    rows = pq.read_table(pa.BufferReader(site.read_outputs(PATCH_BLOCK, "catalog")[0])).to_pylist()
    assert {row["source"]: row["flux"] for row in rows} == {7: 9, 8: 3, 9: 5}


@pytest.mark.parametrize("template", ["{}", "pq.write_table({}, path) or path"])
def test_sorted_table_fails_the_attempt(install_function, template):
    site = install_patch_function(install_function, template.format("table.sort_by('flux')"))
    run_jobs(site, 1, PATCH_BLOCK)
    assert not site.list_done_jobs(PATCH_BLOCK) and "index 'source'" in site.get_failure_messages()[0]
