"""The jobs of `tests/software/cases.py`, as the commands and functions of a real worker."""

import hashlib
import os
import sys
import textwrap
from dataclasses import replace
from pathlib import Path

import pytest
import uvloop

from skyledger.pipeline.loader import build_stage_context
from skyledger.pipeline.versions import pin_pipeline
from skyledger.software.reuse import find_stale_fact
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.worker.processes.environment import build_job_environment
from tests.software.attempts import PYTHON_HEADER, list_conflicts, requires_tracing, write_files
from tests.software.cases import CHANGES, IRRELEVANT_CHANGES
from tests.software.test_facts import create_wal_database
from tests.worker.site import FakeSite, build_one_shard_plan
from tests.worker.test_observation import list_problems, list_records, run_job

pytestmark = [pytest.mark.slow, requires_tracing]

# A function finds the pipeline's directory last in `sys.path`, has no arguments, and must return.
COMMAND_ONLY_CASES = ("shadow-in-pipeline", "suffix-of-output", "execution-from-thread", "thread")
VARIABLE_KEY = b"skyledger variables test-cluster"


def list_parameters(cases):
    functions = [name for name, (source, *_) in cases.items() if source.startswith("py:")]
    return [(name, "command") for name in cases] + [
        (name, "function") for name in functions if name not in COMMAND_ONLY_CASES
    ]


def build_stage(source, kind, header):
    """Return the image stage and its files."""
    if kind == "function":
        body = textwrap.indent(f"{source[3:]}\nreturn {{'log': b''}}", "    ")
        text = f"{header}def run(job):\n{body}"
        return StageSpec(("log",), function="software_case:run"), {"software_case.py": text}
    if source.startswith("py:"):
        program, name, text = "{python}", "stage.py", header + source[3:]
    else:
        program, name, text = "bash", "stage.sh", source
    return StageSpec(("log",), command=(program, f"{{pipeline}}/{name}", "{detector}")), {name: text}


@pytest.fixture
def run_case(tmp_path, monkeypatch):
    """Return a function that runs a job, applies the case's change, and runs another job."""

    def run(case, kind, header=PYTHON_HEADER):
        async def run_jobs():
            async with site.start_worker(1):
                await run_job(site, 0)
                assert site.list_done_jobs() == [0], (site.get_failure_messages(), list_problems(site))
                (first,) = list_records(site)
                assert header != PYTHON_HEADER or find_stale_fact(first, context) is None
                write_files(tmp_path, change)
                stale_fact = find_stale_fact(first, context)
                await run_job(site, 1)
                assert not site.failures, site.get_failure_messages()
                return site, stale_fact

        source, files, change = case
        stage, stage_files = build_stage(source, kind, header)
        write_files(tmp_path, files)
        for name, text in stage_files.items():
            (directory / name).write_text(text)
        create_wal_database(tmp_path / "g.db")
        patch = StageSpec(("log",), command=("true",), inputs=("log",))
        spec = pin_pipeline(PipelineSpec("1", stage, patch), directory, VARIABLE_KEY)
        site = FakeSite(replace(build_one_shard_plan(), pipeline=spec), directory)
        variables = build_job_environment(os.environ, stage)
        context = build_stage_context(spec, "image", directory, variables, VARIABLE_KEY)
        return uvloop.run(run_jobs())

    for name in ("pipeline", "bin", "lib"):
        (tmp_path / name).mkdir()
    directory = tmp_path / "pipeline"
    monkeypatch.setattr(sys, "path", [str(tmp_path / "lib"), *sys.path, str(directory)])
    monkeypatch.setenv("PATH", f"{tmp_path}/bin:/usr/bin:/bin")
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "lib"))
    monkeypatch.setenv("ROOT", str(tmp_path))
    return run


@pytest.mark.parametrize(("identifier", "kind"), list_parameters(CHANGES))
def test_change_prevents_reuse_and_a_mixed_release(run_case, identifier, kind):
    site, stale_fact = run_case(CHANGES[identifier], kind)
    assert stale_fact
    if any(name.startswith("pipeline/") for name in CHANGES[identifier][2]):
        assert site.list_done_jobs() == [0] and "the pipeline's file" in list_problems(site)[0]
    elif site.list_done_jobs() == [0]:  # The function's process had imported the file.
        assert "attempts were discarded" in list_problems(site)[0]
    else:
        assert list_conflicts(*list_records(site))


@pytest.mark.parametrize(("identifier", "kind"), list_parameters(IRRELEVANT_CHANGES))
def test_irrelevant_change_keeps_reuse_and_the_release(run_case, identifier, kind):
    site, stale_fact = run_case(IRRELEVANT_CHANGES[identifier], kind)
    assert (stale_fact, site.list_done_jobs(), list_problems(site)) == (None, [0, 1], [])
    assert list_conflicts(*list_records(site)) == []


def test_owner_only_file_of_the_pipeline_is_recorded_without_its_plain_digest(run_case):
    previous_umask = os.umask(0o077)
    try:
        (Path(os.environ["ROOT"]) / "pipeline/password").write_text("hunter2")
        site, _ = run_case(("cat $ROOT/pipeline/password", {}, {}), "command")
    finally:
        os.umask(previous_umask)
    (record,) = set(list_records(site))
    assert site.list_done_jobs() == [0, 1]
    assert record.list_files()["{pipeline}/password"] != hashlib.sha256(b"hunter2").hexdigest()


def test_log_handler_that_queries_the_size_of_a_shared_log_keeps_the_release(run_case):
    header = (
        f"{PYTHON_HEADER}import logging.handlers\n"
        "logging.root.addHandler(logging.handlers.RotatingFileHandler(ROOT / 'jobs.log', maxBytes=10**8))\n"
    )
    case = "py:logging.error('a'); logging.error('b')", {"jobs.log": "earlier\n"}, {}
    site, stale_fact = run_case(case, "function", header)
    assert (site.list_done_jobs(), list_problems(site)) == ([0, 1], [])
    assert list_conflicts(*list_records(site)) == []
    assert "queried its size and wrote it" in str(stale_fact)
