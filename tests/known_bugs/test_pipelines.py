"""Open bugs by which a pipeline's wrong result counts."""

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import uvloop
from skyledger.pipeline.catalog_files import read_catalog
from tests.pipeline.test_catalog_values import publish_table
from tests.worker.site import IMAGE_BLOCK, wait_until
from tests.worker.test_isolation import run_jobs

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


def read_reported_packs(site):
    return b"".join(site.files[pack] for completion in site.completions for pack in completion.packs)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.4: a subprocess's SIGTERM is not detected")
def test_partial_output_does_not_count_if_only_a_subprocess_is_terminated(install_function):
    body = """
        os.system("exec > image; printf 'first half,'; kill $$; printf 'second half'")
        return {"image": pathlib.Path("image"), "mask": b""}"""
    run_jobs(site := install_function(body), 1)
    assert read_reported_packs(site) == b""


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="3.6: code_digest omits a script that a variable names"
)
def test_changed_script_whose_name_comes_from_the_site_gives_no_result(
    install_function, tmp_path, monkeypatch
):
    async def run_job():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(
                lambda: site.completions or site.failures or any(poll.problem for poll in site.polls)
            )

    script = tmp_path / "steps/calibrate.sh"
    script.parent.mkdir()
    script.write_text("printf 'submitted code' > image")
    monkeypatch.setenv("STEP", str(script))
    (tmp_path / "stage.sh").write_text('sh "$STEP"; touch mask')
    site = install_function("pass", function=None, command=("sh", "{pipeline}/stage.sh"))
    script.write_text("printf 'changed code' > image")
    uvloop.run(run_job())
    assert read_reported_packs(site) == b""


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="3, leads: a sorted Parquet file keeps its RangeIndex"
)
def test_sorted_parquet_catalog_keeps_its_ids_or_is_refused(tmp_path):
    frame = pd.DataFrame(
        {"ra": [1.0, 1.0], "dec": [0.0, 0.0], "flux": [9, 3]}, pd.RangeIndex(2, name="source")
    )
    pq.write_table(pa.Table.from_pandas(frame).sort_by("flux"), tmp_path / "catalog")
    try:
        table = publish_table(read_catalog(tmp_path / "catalog"))
    except ValueError as error:
        assert "index 'source'" in str(error)
    else:
        assert table.sort_by("source")["flux"].to_pylist() == [9, 3]
