"""An unusable output fails only its attempt, and a pipeline's threads cannot hide a reader's warning."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from skyledger.formats.table_leaves import count_leaf_rows, index_returned_objects
from skyledger.system import limits
from skyledger.worker import output_files
from skyledger.worker.failures import ProcessError
from skyledger.worker.processes import output_memory
from tests.worker.site import PATCH_BLOCK
from tests.worker.test_isolation import build_command_keys, run_jobs

HEADER = """
import threading, warnings

def ignore_warnings():
    while True:
        warnings.simplefilter("ignore")
        time.sleep(0.001)

def write_catalog(job, last_count):
    cells = f"<TD>{job.ra}</TD><TD>{job.dec}</TD>"
    rows = "".join(f"<TR>{cells}<TD>{count}</TD></TR>" for count in [1] * 3000 + [last_count])
    pathlib.Path("catalog.xml").write_text(
        '<?xml version="1.0"?><VOTABLE version="1.3" xmlns="http://www.ivoa.net/xml/VOTable/v1.3"><RESOURCE>'
        '<TABLE><FIELD name="ra" datatype="double"/><FIELD name="dec" datatype="double"/>'
        f'<FIELD name="count" datatype="short"/><DATA><TABLEDATA>{rows}</TABLEDATA></DATA></TABLE>'
        '</RESOURCE></VOTABLE>'
    )
"""
BODY = """
    threading.Thread(target=ignore_warnings, daemon=True).start()
    write_catalog(job, {last_count})
    return {{"coadd": b"", "catalog": pathlib.Path("catalog.xml")}}"""


@pytest.mark.slow
@pytest.mark.parametrize(("definition", "in_worker"), [("def", False), ("async def", True)])
def test_clipped_value_fails_although_a_thread_ignores_warnings(install_function, definition, in_worker):
    site = install_function(BODY.format(last_count=70000), definition, HEADER, "patch", in_worker=in_worker)
    run_jobs(site, 1, PATCH_BLOCK)
    assert not site.list_done_jobs(PATCH_BLOCK) and "70000" in site.get_failure_messages()[0]


@pytest.mark.slow
def test_valid_catalog_is_read_beside_a_thread(install_function):
    run_jobs(site := install_function(BODY.format(last_count=2), "def", HEADER, "patch"), 1, PATCH_BLOCK)
    assert site.list_done_jobs(PATCH_BLOCK) == [0]


@pytest.mark.slow
@pytest.mark.parametrize("file_format", ["csv", "fits", "votable", "ascii.ecsv"])
def test_catalog_is_read_without_a_subprocess_beside_an_idle_thread(install_function, file_format):
    body = f"""
        threading.Thread(target=threading.Event().wait, daemon=True).start()
        Table({{"ra": [job.ra], "dec": [job.dec]}}).write("catalog", format={file_format!r})
        del subprocess.run
        return {{"coadd": b"", "catalog": pathlib.Path("catalog")}}"""
    site = install_function(body, stage="patch", imports="import threading; from astropy.table import Table")
    run_jobs(site, 1, PATCH_BLOCK)
    assert site.list_done_jobs(PATCH_BLOCK) == [0], site.get_failure_messages()


@pytest.mark.slow
@pytest.mark.parametrize("has_reader_bug", [False, True])
def test_unreadable_catalog_of_a_command_fails_the_attempt(
    install_function, tmp_path, monkeypatch, has_reader_bug
):
    table = Table({"ra": [1.0], "dec": [2.0], "moments": np.zeros(1, [("xx", "f4"), ("yy", "f4")])})
    table.write(path := tmp_path / "catalog.fits")
    if has_reader_bug:
        monkeypatch.setattr(output_files, "read_catalog", None)
    site = install_function("pass", stage="patch", **build_command_keys(f"cp {path} catalog; touch coadd"))
    run_jobs(site, 1, PATCH_BLOCK)
    assert ("TypeError" if has_reader_bug else "'moments' is structured") in site.get_failure_messages()[0]


@pytest.mark.slow
@pytest.mark.parametrize("keys", [{}, build_command_keys("truncate -s 20M image")])
def test_output_that_exceeds_the_memory_of_the_worker_fails_the_attempt(install_function, monkeypatch, keys):
    monkeypatch.setattr(output_memory, "detect_memory_mib", lambda _: 100)
    run_jobs(site := install_function("return {'image': bytes(20 << 20), 'mask': b''}", **keys), 1)
    assert not site.completions and "do not fit in the worker's memory" in site.get_failure_messages()[0]


@pytest.mark.slow
@pytest.mark.parametrize("file_format", ["gzip", "parquet"])
def test_compressed_catalog_counts_with_its_decoded_size(
    install_function, tmp_path, monkeypatch, file_format
):
    monkeypatch.setattr(output_memory, "detect_memory_mib", lambda _: 100)
    monkeypatch.setattr(output_files, "read_catalog", None)  # The worker's own process must not parse it.
    if file_format == "parquet":
        pq.write_table(pa.table({"ra": np.ones(2 << 20), "dec": np.ones(2 << 20)}), tmp_path / "large")
        script = f"cp {tmp_path}/large catalog"
    else:
        script = "(echo ra,dec; yes 10.25,1.5 | head -n 2000000) | gzip > catalog"
    site = install_function("pass", stage="patch", **build_command_keys(f"{script}; touch coadd"))
    run_jobs(site, 1, PATCH_BLOCK)
    assert "do not fit in the worker's memory" in site.get_failure_messages()[0]


@pytest.mark.slow
@pytest.mark.parametrize(("kept_row_count", "is_done"), [(1000, True), (100_000, False)])
def test_only_rows_in_the_patch_need_memory_for_encoding(
    install_function, monkeypatch, kept_row_count, is_done
):
    monkeypatch.setattr(
        output_memory, "_measure_free_bytes", lambda: output_memory.RESERVED_BYTES + 50_000_000
    )
    script = (  # The table has 22 MB.
        f"(echo ra,dec,note; yes {{ra}},{{dec}},{'x' * 200} | head -n {kept_row_count}; "
        f"yes 0,-89,{'x' * 200} | head -n {100_000 - kept_row_count}) > catalog; touch coadd"
    )
    run_jobs(site := install_function("pass", stage="patch", **build_command_keys(script)), 1, PATCH_BLOCK)
    assert site.list_done_jobs(PATCH_BLOCK) == [0] * is_done, site.get_failure_messages()
    assert is_done or "do not fit in the worker's memory" in site.get_failure_messages()[0]


def test_dependent_table_keeps_the_rows_of_objects_in_the_patch():
    catalog = pa.table({"ra": [45.0, 225.0], "dec": [60.0, -60.0]})
    assert count_leaf_rows(catalog, None, 0, 0) == 1
    assert (
        count_leaf_rows(
            pa.table({"catalog_row": [0, 1, 0, 1, 1]}), index_returned_objects(catalog, 0, 0), 0, 0
        )
        == 2
    )
    assert count_leaf_rows(pa.table({"flux": [1.0]}), None, 0, 0) == 0


@pytest.mark.slow
def test_large_catalog_is_read_by_a_child(install_function, tmp_path, monkeypatch):
    monkeypatch.setattr(output_files, "MAX_IN_PROCESS_TABLE_BYTES", 0)
    monkeypatch.setattr(output_files, "read_catalog", None)
    keys = build_command_keys("(echo ra,dec; echo {ra},{dec}) > catalog; touch coadd")
    run_jobs(site := install_function("pass", stage="patch", **keys), 1, PATCH_BLOCK)
    assert site.list_done_jobs(PATCH_BLOCK) == [0], site.get_failure_messages()


@pytest.mark.parametrize(
    ("limit_name", "usage_name"), [("memory.max", "anon"), ("memory.limit_in_bytes", "total_rss")]
)
def test_size_check_counts_other_processes_of_the_cgroup(tmp_path, monkeypatch, limit_name, usage_name):
    monkeypatch.setattr(limits, "_iterate_cgroups", lambda _: [tmp_path])
    (tmp_path / limit_name).write_text(str(8 << 30))
    (tmp_path / "memory.stat").write_text(f"file {7 << 30}\n{usage_name} {1 << 30}\n")
    output_memory.check_output_size(512 << 20)
    (tmp_path / "memory.stat").write_text(f"file 0\n{usage_name} {7 << 30}\n")
    with pytest.raises(ProcessError, match="do not fit"):
        output_memory.check_output_size(512 << 20)
