"""Empty files that jobs test. One may be a setting, or the end of a wait."""

import pytest

from skyledger.software.checks import AttemptChecker
from skyledger.software.context import Context
from skyledger.software.observations import Observation, merge_observations
from tests.software.attempts import PAUSE, list_conflicts, requires_tracing


def run_polling_jobs(site, name, probe_count, suffix="true", contents="", alternative="false"):
    """Return the attempts before, during and after the creation of the file, with one worker's records."""
    probes = " || ".join([f"[ -e $ROOT/{name} ]"] * probe_count)
    wait = f"{probes} || {{ [ $1 = 1 ] && {{ {PAUSE}; }}; }}"
    source = f"{alternative} && exit; {wait}; [ -e $ROOT/{name} ] && {suffix}"
    early = site.run_job(source, job_number=2)
    straddling = site.run_job(source, lambda _: site.write_files({name: contents}))
    attempts, checker = (early, straddling, site.run_job(source)), AttemptChecker(site.build_context())
    for attempt in attempts:
        attempt.record = checker.build_record([attempt.observation])
    return attempts


@requires_tracing
@pytest.mark.parametrize("arguments", [(1,), (16,), (16, "[ -e $ROOT/flag ]"), (16, "true", "1")], ids=str)
def test_flag_that_appears_discards_the_attempt_and_is_a_conflict(site, arguments):
    early, straddling, late = run_polling_jobs(site, "flag", *arguments)
    expected = [f"{site.root}/flag"]
    assert (early.discard_reasons, straddling.discard_reasons, late.discard_reasons) == ([], expected, [])
    assert list_conflicts(early.record, late.record) == expected


@requires_tracing
def test_marker_keeps_the_release_unless_a_job_reads_it(site):
    """Each job waits for `ready`, or for its own file."""
    site.write_files({"ready-2": ""})
    alternative = "{ [ -e $ROOT/ready ] || [ -e $ROOT/ready-$1 ]; }"
    early, polling, late = run_polling_jobs(site, "ready", 3, alternative=alternative)
    assert polling.discard_reasons == site.list_stale_names(early) == [path := f"{site.root}/ready"]
    assert list_conflicts(early.record, late.record) == list_conflicts(late.record, early.record) == []
    assert path in list_conflicts(early.record, late.record, site.run_job("cat $ROOT/ready").record)


@requires_tracing
def test_job_may_wait_for_an_unchecked_file(site):
    site.unchecked = (f"{site.root}/ready",)
    attempts = run_polling_jobs(site, "ready", 16)
    assert [(item.discard_reasons, site.list_stale_names(item)) for item in attempts] == [([], [])] * 3
    assert list_conflicts(*(item.record for item in attempts)) == []


@requires_tracing
@pytest.mark.parametrize(
    "source",
    [
        "flock $ROOT/lock true",
        "exec 9> $ROOT/lock; flock 9",
        "[ -e $ROOT/lock ] || touch $ROOT/lock; flock $ROOT/lock true",
        "py:import fcntl\nwith open(ROOT / 'lock', 'a') as file: fcntl.flock(file, fcntl.LOCK_EX)",
        "until mkdir $ROOT/lock; do sleep 0.01; done; rmdir $ROOT/lock",
    ],
)
def test_lock_file_that_the_first_job_creates_is_no_conflict(site, source):
    attempts = [site.run_job(source) for _ in range(2)]
    assert [(item.exit_code, item.discard_reasons) for item in attempts] == [(0, [])] * 2
    assert [site.list_stale_names(item) for item in attempts] == [[], []]
    assert list_conflicts(*(item.record for item in attempts)) == []


def test_flag_that_appears_between_the_reports_of_a_function_discards_the_attempt():
    missed = Observation({("type", "/flag"): "absent"})
    found = Observation({("type", "/flag"): "file", ("size", "/flag"): "0"})
    checker = AttemptChecker(Context({}, {}))
    for layers in ([merge_observations(missed, found)], [missed, found]):
        assert checker.find_changed_path(layers) == "/flag"


@requires_tracing
def test_flag_that_is_filled_between_two_tests_of_its_size_discards_the_attempt(site):
    site.write_files({"flag": ""})
    source = f"[ -s $ROOT/flag ]; {PAUSE}; [ -s $ROOT/flag ]"
    attempt = site.run_job(source, lambda _: site.write_files({"flag": "1"}))
    assert attempt.discard_reasons == [f"{site.root}/flag"]


@requires_tracing
def test_log_that_the_job_itself_fills_keeps_the_attempt(site):
    site.write_files({"log": ""})
    attempt = site.run_job("[ -s $ROOT/log ]; echo 1 >> $ROOT/log; [ -s $ROOT/log ]")
    assert (attempt.exit_code, attempt.discard_reasons) == (0, [])


def test_size_may_change_between_the_reports_of_a_function_only_if_it_wrote_the_file():
    empty, filled = (Observation({("size", "/flag"): size}) for size in "01")
    written = Observation({("opaque", "/flag"): "the job queried its size and wrote it"})
    checker = AttemptChecker(Context({}, {}))
    assert checker.find_changed_path([merge_observations(empty, filled)]) == "/flag"
    assert checker.find_changed_path([merge_observations(written, empty, filled)]) is None
