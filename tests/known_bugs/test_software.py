"""What observing jobs misses, changes in their results, or reports although no software has changed."""

import hashlib
import os
import sqlite3
import sys

import pytest
from skyledger.pipeline.versions import is_same_pipeline, pin_pipeline
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from tests.end_to_end import test_records
from tests.end_to_end.commands import runs_cluster
from tests.software.attempts import PAUSE, Site, list_conflicts, requires_tracing
from tests.software.cases import IRRELEVANT_CHANGES
from tests.software.test_facts import create_wal_database

pytestmark = [pytest.mark.slow, pytest.mark.known_bug, requires_tracing]
root = test_records.root

CACHED_TEMPLATE_SOURCE = """
from pathlib import Path
templates = []

def run(job):
    if not templates:
        templates.append((Path(__file__).parents[1] / "raw/g").read_bytes())
    return {"image": templates[0]}
"""
UNOBSERVED_STAGE = StageSpec(("image",), command=("true",), observe=False, environment="stack@sha256:3b1f")
UNOBSERVED_SPEC = PipelineSpec("1", UNOBSERVED_STAGE, UNOBSERVED_STAGE)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it sets the ctime, like a reverted overwrite")
def test_hard_link_by_another_process_discards_nothing(tmp_path):
    (site := Site(tmp_path)).write_files({"a": "1"})
    attempt = site.run_job(f"cat $ROOT/a; {PAUSE}", lambda _: os.link(tmp_path / "a", tmp_path / "b"))
    assert not attempt.discard_reasons


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="readers share and write the -shm file")
def test_concurrent_reader_of_a_wal_database_is_no_conflict(tmp_path):
    site, source = Site(tmp_path), IRRELEVANT_CHANGES["database-in-wal-mode"][0]
    create_wal_database(tmp_path / "g.db")
    first = site.run_job(source)
    (connection := sqlite3.connect(tmp_path / "g.db")).execute("select * from g").fetchall()
    second = site.run_job(source)
    connection.close()
    assert not second.discard_reasons and not list_conflicts(first.record, second.record)


@runs_cluster
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the tracer cannot tell which job uses a file")
def test_change_of_an_external_input_reruns_another_job_that_used_it(root):
    (root / "pipeline/image_stage.py").write_text(CACHED_TEMPLATE_SOURCE)
    rows = "".join(f"{visit},150,2,{band}\n" for visit, band in enumerate("g" * 8 + "r" * 8))
    (root / "pipeline/visits.csv").write_text(f"visit,ra,dec,band\n{rows}")
    (root / "raw/r").write_text("")
    inputs = {"raw": {"path": f"{root}/raw/{{band}}"}}
    image = {"shares_module_state": True, "external_inputs": inputs}
    for name, reuse_from in (("first", None), ("second", "first")):
        (root / "raw/g").write_text(name)
        test_records.run_json("submit", test_records.write_campaign(root, name, reuse_from, image))
        test_records.run_json("release", "publish", "--wait", "--timeout=120")
    assert test_records.run_json("status")["reused_job_count"] == 0


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an interpreter's script is read like data")
def test_variable_that_selects_another_script_is_a_conflict(tmp_path):
    site, records = Site(tmp_path), []
    for version in (1, 2):
        site.write_files({f"v{version}/fit.sh": f"echo {version}"})
        site.variables["TOOLS"] = f"{tmp_path}/v{version}"
        records.append(site.run_job("sh $TOOLS/fit.sh").record)
    assert list_conflicts(*records)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="submit omits hidden files")
def test_hidden_file_is_part_of_an_unobserved_stage(tmp_path):
    (tmp_path / ".settings").write_text("1")
    spec = pin_pipeline(UNOBSERVED_SPEC, tmp_path)
    (tmp_path / ".settings").write_text("2")
    assert not is_same_pipeline(UNOBSERVED_SPEC, tmp_path, spec)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the import hook is on PYTHONPATH")
def test_job_sees_an_unset_pythonpath(tmp_path):
    del (site := Site(tmp_path)).variables["PYTHONPATH"]
    assert site.run_job("echo ${PYTHONPATH:-default}").output == "default\n"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the kernel wakes a tracee for every signal")
def test_ignored_signal_does_not_interrupt_a_wait(tmp_path):
    source = (
        "py:import ctypes, select; poller = select.epoll(); subprocess.Popen(['sleep', '0.5'])\n"
        "print(ctypes.CDLL(None).epoll_wait(poller.fileno(), ctypes.create_string_buffer(64), 1, 3000))"
    )
    assert Site(tmp_path).run_job(source).output == "0\n"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="without the import hook, imports list")
def test_wrapper_that_replaces_pythonpath_keeps_reuse(tmp_path):
    (site := Site(tmp_path)).write_files({"pipeline/fit.py": "import colorsys"})
    attempt = site.run_job(f"PYTHONPATH=$ROOT/lib {sys.executable} $ROOT/pipeline/fit.py")
    site.write_files({"pipeline/successor.toml": ""})
    assert site.list_stale_names(attempt) == []


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="all sites compare it, and submit has no key")
def test_password_file_of_the_pipeline_has_no_plain_digest(tmp_path):
    (path := tmp_path / "password").touch(0o600)
    path.write_text("hunter2")
    record = Record.decode(pin_pipeline(UNOBSERVED_SPEC, tmp_path).submitted_files)
    assert hashlib.sha256(b"hunter2").hexdigest() not in record.facts.values()
