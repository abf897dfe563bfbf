"""Jobs that wait for an empty file."""

import itertools

import pytest

from skyledger.pipeline.own_files import OwnFiles
from skyledger.pipeline.versions import pin_pipeline
from skyledger.software.checks import AttemptChecker
from skyledger.software.context import Context
from skyledger.software.observations import Observation, merge_observations
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from tests.software.attempts import PAUSE, list_conflicts, requires_tracing


def run_polling_job(site, name, contents, suffix="true", probe_count=3):
    site.write_files({name: None})
    probes = " || ".join([f"[ -e $ROOT/{name} ]"] * probe_count)
    source = f"{probes} || {{ [ $1 = 1 ] && {{ {PAUSE}; }}; }}; [ -e $ROOT/{name} ] && {suffix}"
    early = site.run_job(source, job_number=2)
    polling = site.run_job(source, lambda _: site.write_files({name: contents}))
    return early, polling, site.run_job(source)


@requires_tracing
def test_marker_keeps_the_attempt_and_the_release_but_prevents_reuse(site):
    early, polling, late = run_polling_job(site, "ready", "")
    assert (polling.exit_code, polling.discard_reasons) == (0, [])
    for records in itertools.permutations([early.record, polling.record, late.record]):
        assert list_conflicts(*records) == []
    assert site.list_stale_names(early) == site.list_stale_names(polling) == [f"{site.root}/ready"]
    assert list_conflicts(early.record, late.record) == [f"{site.root}/ready"]


@requires_tracing
def test_flag_that_appears_between_two_tests_is_a_conflict(site):
    early, straddling, late = run_polling_job(site, "flag", "", probe_count=1)
    for records in ([straddling], [early, straddling, late]):
        assert list_conflicts(*(item.record for item in records)) == [f"{site.root}/flag"]


@requires_tracing
@pytest.mark.parametrize(
    ("name", "contents", "suffix"),
    [("ready", "1", "true"), ("ready", "", "cat $ROOT/ready"), ("pipeline/ready", "1", "true")],
)
def test_appearance_of_data_discards_the_attempt(site, name, contents, suffix):
    _, polling, _ = run_polling_job(site, name, contents, suffix)
    assert polling.discard_reasons == [f"{site.root}/{name}"]


@requires_tracing
def test_marker_in_the_pipeline_directory_contradicts_only_a_job_that_did_not_wait(site):
    _, polling, late = run_polling_job(site, "pipeline/ready", "")
    site.write_files({"pipeline/ready": None})
    stage = StageSpec(("image",), command=("true",))
    spec = pin_pipeline(PipelineSpec("1", stage, stage), site.pipeline_directory)
    own_files = OwnFiles(spec, site.pipeline_directory)
    assert (polling.discard_reasons, own_files.find_contradiction(polling.record)) == ([], None)
    assert "ready was not submitted" in own_files.find_contradiction(late.record)


@requires_tracing
def test_file_that_another_job_reads_is_no_marker(site):
    early, polling, _ = run_polling_job(site, "ready", "")
    reader = site.run_job("cat $ROOT/ready")
    for records in itertools.permutations([early.record, polling.record, reader.record]):
        assert f"{site.root}/ready" in list_conflicts(*records)


def test_marker_may_appear_between_the_reports_of_a_function_but_not_after_its_import():
    missed = Observation({("type", "/ready"): "absent"})
    found = Observation({("type", "/ready"): "file", ("size", "/ready"): "0"})
    read = Observation({("content", "/ready"): "digest"})
    checker = AttemptChecker(Context({}, {}))
    assert checker.find_changed_path([merge_observations(missed, found)]) is None
    assert checker.find_changed_path([missed, found]) == "/ready"
    for reports in ((found, missed), (missed, found, read), (missed, found, missed)):
        assert checker.find_changed_path([merge_observations(*reports)]) == "/ready"
