"""A pipeline's threads cannot hide that a reader has changed a catalog's value."""

import pytest

from tests.worker.site import PATCH_BLOCK
from tests.worker.test_isolation import run_jobs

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
