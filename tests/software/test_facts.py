"""What a traced job reads decides its reuse, and whether it can be published with another."""

import hashlib
import os
import py_compile
import shutil
import socket
import sqlite3
import subprocess
import sys
import time

import pytest

from skyledger.pipeline.loader import build_stage_context
from skyledger.software import collection, recorder, records
from skyledger.software.conflicts import ConflictDetector
from skyledger.software.reuse import find_stale_fact
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from tests.software.attempts import PAUSE, SHELL, Site, list_conflicts, requires_tracing, supports_attributes
from tests.software.cases import CHANGES, IRRELEVANT_CHANGES

pytestmark = requires_tracing


def create_wal_database(path):
    connection = sqlite3.connect(path)
    connection.executescript("pragma journal_mode = wal; create table g (gain)")
    connection.close()


@pytest.mark.parametrize("identifier", CHANGES)
def test_change_prevents_reuse_and_a_mixed_release(site, identifier):
    source, files, change = CHANGES[identifier]
    site.write_files(files)
    first = site.run_job(source)
    assert (first.exit_code, first.discard_reasons) == (0, []), first.output
    assert site.list_stale_names(first) == []
    assert list_conflicts(first.record, site.run_job(source).record) == []
    site.write_files(change)
    assert site.list_stale_names(first)
    second = site.run_job(source)
    assert second.output != first.output
    assert list_conflicts(first.record, second.record)


@pytest.mark.parametrize("identifier", IRRELEVANT_CHANGES)
def test_irrelevant_change_keeps_reuse_and_the_release(site, identifier):
    source, files, change = IRRELEVANT_CHANGES[identifier]
    site.write_files(files)
    create_wal_database(site.root / "g.db")
    first = site.run_job(source)
    site.write_files(change)
    second = site.run_job(source, job_number=2)
    assert [(attempt.exit_code, attempt.discard_reasons) for attempt in (first, second)] == [(0, [])] * 2
    assert list_conflicts(first.record, second.record) == []
    assert site.list_stale_names(first) == site.list_stale_names(second) == []
    assert site.run_job(source, job_number=3).record.facts == second.record.facts


@pytest.mark.parametrize("identifier", ["launcher", "indirect", "thread", "execution-from-thread"])
def test_tracing_without_a_filter_finds_the_same_facts(site, identifier):
    source, files, _ = CHANGES[identifier]
    site.write_files(files)
    site.run_job(source)  # Writes the bytecode.
    assert site.run_job(source, uses_filter=False).record.facts == site.run_job(source).record.facts


def test_missing_parent_of_an_output_is_a_fact(site):
    attempt = site.run_job("echo 1 > $ROOT/qa/a || echo skipped")
    (site.root / "qa").mkdir()
    assert site.list_stale_names(attempt) == [f"{site.root}/qa"]


def test_shadow_that_is_removed_during_the_attempt_discards_it(site):
    site.write_files({"a": "1", "bin/cat": SHELL + "echo 2"})
    attempt = site.run_job(f"cat $ROOT/a; {PAUSE}", lambda _: site.write_files({"bin/cat": None}))
    assert attempt.discard_reasons == [f"{site.root}/bin/cat"]


def test_overwrite_and_restore_with_equal_times_between_attempts_is_a_conflict(site):
    site.write_files({"a": "1"})
    first = site.run_job("cat $ROOT/a")
    site.overwrite_with_equal_times("a", "2")
    second = site.run_job("cat $ROOT/a")
    site.overwrite_with_equal_times("a", "1")
    assert list_conflicts(first.record, second.record) == [f"{site.root}/a"]
    assert (site.list_stale_names(first), site.list_stale_names(second)) == ([], [f"{site.root}/a"])


def test_overwrite_and_restore_of_an_open_file_discards_the_attempt(site):
    site.write_files({"a": "1"})
    attempt = site.run_job(
        f"exec 3< $ROOT/a; {PAUSE}; cat <&3",
        lambda _: [site.overwrite_with_equal_times("a", text) for text in "21"],
    )
    assert attempt.discard_reasons == [f"{site.root}/a"]


@pytest.mark.parametrize(
    ("source", "cause"),
    [("echo 1 >> $ROOT/a", "read and wrote"), ("ln $ROOT/a b; cat b; rm b", "hard-linked")],
)
def test_file_that_the_job_itself_changes_is_opaque_and_discards_nothing(site, source, cause):
    site.write_files({"a": "1"})
    attempt = site.run_job(f"cat $ROOT/a; {source}; cat $ROOT/a")
    assert attempt.discard_reasons == []
    assert cause in dict(attempt.record.list_opaque_facts())[f"{site.root}/a"]


def test_outdated_bytecode_with_a_checked_hash_is_no_conflict(site):
    """conda rewrites a source when it installs it, and the first job then replaces its bytecode."""
    site.write_files({"lib/fit.py": "print(1)"})
    py_compile.compile(
        site.root / "lib/fit.py", invalidation_mode=py_compile.PycInvalidationMode.CHECKED_HASH
    )
    site.write_files({"lib/fit.py": "print(2)"})
    first, second = site.run_job("py:import fit"), site.run_job("py:import fit")
    assert (first.output, list_conflicts(first.record, second.record), site.list_stale_names(first)) == (
        "2\n",
        [],
        [],
    )


def test_variables_decide_reuse_and_stay_secret(site):
    site.variables |= {"BLINDING_SECRET": "preliminary", "DB_PASSWORD": "a", "REMOVED": "1"}
    attempt = site.run_job("echo $BLINDING_SECRET")
    assert "preliminary" not in str(attempt.record.facts)
    site.variables |= {"BLINDING_SECRET": "definitive", "DB_PASSWORD": "b", "SLURM_JOB_ID": "7", "NEW": ""}
    del site.variables["REMOVED"]
    expected = ["env.BLINDING_SECRET", "env.DB_PASSWORD", "env.NEW", "env.REMOVED"]
    assert site.list_stale_names(attempt) == expected
    assert list_conflicts(attempt.record, site.run_job("echo $BLINDING_SECRET").record) == expected
    site.unchecked = ("env.DB_*", "env.NEW", "env.REMOVED")
    assert site.list_stale_names(attempt) == ["env.BLINDING_SECRET"]


@pytest.mark.parametrize(
    ("source", "variable", "file_name", "text", "role"),
    [
        ("fit", "PATH", "fit", SHELL + "echo ", "program fit"),
        ("py:import survey.fit", "PYTHONPATH", "survey/fit.py", "x = ", "module survey/fit.py"),
        ("cat $LIBRARIES/libfit.so.1", "LIBRARIES", "libfit.so.1", "", "library libfit.so.1"),
    ],
)
def test_one_name_with_two_contents_conflicts_whatever_its_paths(
    site, source, variable, file_name, text, role
):
    attempts = []
    for directory, version in (("a", 1), ("b", 1), ("c", 2)):
        site.write_files(
            {f"{directory}/{file_name}": f"{text}{version}", f"{directory}/survey/__init__.py": ""}
        )
        site.variables[variable] = f"{site.root}/{directory}" + ":/usr/bin:/bin" * (variable == "PATH")
        attempts.append(site.run_job(source))
    settings = ["env.LIBRARIES"] * (variable == "LIBRARIES")  # A known search path only warns.
    assert list_conflicts(attempts[0].record, attempts[1].record) == settings
    assert list_conflicts(attempts[0].record, attempts[2].record) == [role, *settings]


def test_job_may_run_two_programs_of_one_name(site):
    site.write_files({"a/fit": SHELL + "echo 1", "b/fit": SHELL + "echo 2"})
    source = "$ROOT/a/fit; [ $1 = 1 ] || $ROOT/b/fit"
    assert list_conflicts(*(site.run_job(source, job_number=number).record for number in (1, 2))) == []


def test_different_jobs_that_saw_different_states_conflict(site):
    site.write_files({"flats/g": "1", "current": "->flats"})
    listing, linked = (site.run_job(source).record for source in ("ls $ROOT/flats", "cat $ROOT/current/g"))
    site.write_files({"flats/g": "2", "flats/r": "1"})
    probe = site.run_job("cat $ROOT/flats/r").record
    assert f"{site.root}/flats/r" in set(list_conflicts(listing, probe)) & set(list_conflicts(probe, listing))
    assert f"{site.root}/flats/g" in list_conflicts(linked, site.run_job("cat $ROOT/flats/g").record)


@pytest.mark.parametrize("uses_cache_prefix", [False, True])
def test_stale_bytecode_is_recorded(site, uses_cache_prefix):
    cache_directory = site.root / ("cache" if uses_cache_prefix else "lib/__pycache__")
    if uses_cache_prefix:
        site.variables["PYTHONPYCACHEPREFIX"] = str(cache_directory)
    site.write_files({"lib/fit.py": "print(1)"})
    first = site.run_job("py:import fit")
    assert site.list_stale_names(first) == []
    site.overwrite_with_equal_times("lib/fit.py", "print(2)")
    second = site.run_job("py:import fit")
    assert second.output == "1\n"
    shutil.rmtree(cache_directory)
    assert site.list_stale_names(first) and site.list_stale_names(second)


def test_stale_bytecode_that_was_copied_after_its_source_is_recorded(site):
    site.write_files({"lib/fit.py": "print(1)"})
    site.run_job("py:import fit")
    (cache_directory := site.root / "lib/__pycache__").rename(site.root / "earlier")
    site.overwrite_with_equal_times("lib/fit.py", "print(2)")
    time.sleep(0.02)
    shutil.copytree(site.root / "earlier", cache_directory)
    attempt = site.run_job("py:import fit")
    shutil.rmtree(cache_directory)
    assert attempt.output == "1\n" and site.list_stale_names(attempt)


@pytest.mark.parametrize(
    "statement",
    [
        "socket.create_connection(address)",
        "socket.socket(type=socket.SOCK_DGRAM).sendto(b'1', address)",
        "socket.socket(type=socket.SOCK_DGRAM).sendmsg([b'1'], [], 0, address)",
    ],
)
def test_network_service_prevents_reuse(site, statement):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        attempt = site.run_job(f"py:import socket; address = ('127.0.0.1', {port}); {statement}")
    assert site.list_stale_names(attempt) == [f"network.127.0.0.1:{port}"]
    site.unchecked = (f"network.*:{port}",)
    assert site.list_stale_names(attempt) == []


def test_connection_from_outside_prevents_reuse(site):
    source = (
        "py:import socket; server = socket.create_server(('127.0.0.1', 0))\n"
        "Path('port').write_text(str(server.getsockname()[1])); os.rename('port', 'paused'); server.accept()"
    )
    attempt = site.run_job(source, lambda port: socket.create_connection(("127.0.0.1", int(port))).close())
    assert [name.partition(":")[0] for name in site.list_stale_names(attempt)] == ["network.0.0.0.0"]


def test_shared_fifo_prevents_reuse(site):
    os.mkfifo(site.root / "queue")
    assert site.list_stale_names(site.run_job("exec 3<> $ROOT/queue")) == [f"{site.root}/queue"]


def test_container_needs_a_declared_environment_and_its_mounted_files_still_count(site):
    prefix = "unshare --user --map-root-user --mount"
    if subprocess.run([*prefix.split(), "true"], capture_output=True).returncode:
        pytest.skip("user namespaces are unavailable")
    site.write_files({"a": "1", "image/tool": "1"})
    source = f"{prefix} sh -c 'mount --bind $ROOT/image $ROOT/lib; cat $ROOT/lib/tool $ROOT/a'"
    assert any(name.startswith("system call") for name in site.list_stale_names(site.run_job(source)))
    site.environment = "sha256:1"
    attempt = site.run_job(source)
    assert (attempt.output, attempt.discard_reasons, site.list_stale_names(attempt)) == ("11", [], [])
    site.write_files({"a": "2"})
    assert site.list_stale_names(attempt) == [f"{site.root}/a"]


def test_declared_environment_stands_only_for_system_directories(site):
    site.write_files({"a": "1"})
    site.environment = "sha256:1"
    attempt = site.run_job("cat $ROOT/a")
    assert set(attempt.record.list_files()) == {"{pipeline}/stage.sh", f"{site.root}/a"}
    for site.environment in ("sha256:2", None):
        assert site.list_stale_names(attempt) == ["environment"]


def test_removing_an_entry_of_unchecked_inputs_prevents_reuse(site):
    site.write_files({"archive/a": "1", "raw": "->archive"})
    site.unchecked = (f"{site.root}/raw",)
    attempt = site.run_job("cat $ROOT/raw/a; cd $ROOT/raw; cat a")
    site.write_files({"archive/a": "2"})
    assert site.list_stale_names(attempt) == []
    site.unchecked = ()
    assert site.list_stale_names(attempt) == [f"{site.root}/raw"]


def test_jobs_with_their_own_external_inputs_share_a_record(site):
    site.write_files({"archive/night1/a": "1", "archive/night2/a": "2", "raw": "->archive"})
    source = (
        "cat $ROOT/raw/night$1/a; cat $(realpath $ROOT/raw/night$1/a); ln -s $ROOT/raw/night$1/a .; cat a"
    )
    first, second = (
        site.run_job(source, job_number=number, input_paths=[f"{site.root}/raw/night{number}/a"])
        for number in (1, 2)
    )
    assert (second.output, second.record.facts) == ("222", first.record.facts)


@pytest.mark.parametrize("locator", ["realpath $ROOT/current", "readlink /dev/fd/3 3< $ROOT/current"])
def test_link_of_a_declared_input_is_a_fact_if_the_job_reads_it(site, locator):
    site.write_files({"a": "", "b": "", "a.head": "1", "b.head": "2", "current": "->a"})
    sidecar, plain = (
        site.run_job(source, input_paths=[f"{site.root}/current"])
        for source in (f"cat $({locator}).head", "cat $ROOT/current")
    )
    site.write_files({"current": "->b"})
    assert f"{site.root}/current" in site.list_stale_names(sidecar)
    assert (sidecar.output, site.list_stale_names(plain)) == ("1", [])


def test_first_use_of_astropy_configuration_gives_no_other_record(site):
    site.variables["HOME"] = str(site.root / "home")
    (site.root / "home").mkdir()
    source = "[ -d ~/.astropy/config ] || mkdir -p ~/.astropy/config; cat ~/.astropy/config/astropy.cfg; true"
    attempt = site.run_job(source)
    site.variables["HOME"] = str(site.root / "other")
    (site.root / "other").mkdir()
    assert site.list_stale_names(attempt) == []
    site.write_files({"other/.astropy/config/astropy.cfg": ""})
    assert site.list_stale_names(attempt) == ["{home}/.astropy/config", "{home}/.astropy/config/astropy.cfg"]


@pytest.mark.parametrize(
    ("source", "is_stale"),
    [("[ -d ~/.cache ] || mkdir -p ~/.cache/matplotlib", False), ("[ -d ~/.cache ] && cat ~/.cache/*", True)],
)
def test_new_cache_file_does_not_prevent_reuse_if_the_job_created_the_cache_directory(site, source, is_stale):
    site.variables["HOME"] = str(site.root / "home")
    (site.root / "home").mkdir()
    attempt = site.run_job(source)
    site.write_files({"home/.cache/selfcheck.json": "{}"})
    assert site.list_stale_names(attempt) == ["{home}/.cache"] * is_stale


@pytest.mark.parametrize(
    ("source", "suffix", "is_discarded"),
    [
        ("py:import fit", ".log", False),
        ("py:import importlib.metadata as m; list(m.distributions())", ".log", False),
        ("py:import importlib.metadata as m; list(m.distributions())", ".dist-info", True),
        ("py:os.listdir(ROOT / 'lib')", ".log", True),
    ],
)
def test_entry_created_during_a_listing_discards_only_a_job_that_uses_it(
    site, monkeypatch, source, suffix, is_discarded
):
    def list_and_create_entry(path, *arguments):
        entries = list_entries(path, *arguments)
        if os.path.samefile(path, directory):
            (directory / f"{len(entries)}{suffix}").touch()
            os.utime(directory, ns=(0, len(entries)))  # The clock's resolution could hide the change.
        return entries

    directory, list_entries = site.root / "lib", recorder.list_entries
    site.write_files({"lib/fit.py": ""})
    monkeypatch.setattr(recorder, "list_entries", list_and_create_entry)
    attempt = site.run_job(source)
    assert (attempt.exit_code, attempt.discard_reasons) == (0, [str(directory)] * is_discarded)


def test_module_that_is_the_target_of_a_roots_link_is_reused(site):
    site.write_files({"lib/fit/__init__.py": "", "home": "->lib/fit"})
    site.variables["HOME"] = str(site.root / "home")
    attempt = site.run_job("py:import fit")
    assert site.list_stale_names(attempt) == []
    site.write_files({"lib/fit.py": ""})
    assert site.list_stale_names(attempt) == [f"{site.root}/lib/fit"]


def test_moved_pipeline_directory_is_reused(site):
    site.write_files({"pipeline/fit.py": "print(1)"})
    attempt = site.run_job("py:import fit")
    site.pipeline_directory = site.pipeline_directory.rename(site.root / "moved")
    assert site.list_stale_names(attempt) == []


def test_too_many_facts_are_opaque_but_keep_the_own_files(site, monkeypatch):
    for module in (collection, records):
        monkeypatch.setattr(module, "MAX_FACT_COUNT", 100)
    site.write_files({"pipeline/a": "1"})
    attempt = site.run_job("for i in {1..200}; do [ -e $ROOT/$i ]; done; cat $ROOT/pipeline/a")
    assert "external_inputs" in dict(attempt.record.list_opaque_facts())["record limit"]
    assert "{pipeline}/a" in attempt.record.list_files()
    assert len(attempt.observation.facts) < 150


def test_too_many_facts_keep_the_contents_for_the_release(site, monkeypatch):
    for module in (collection, records):
        monkeypatch.setattr(module, "MAX_FACT_COUNT", 100)
    attempts = []
    for text in "12":
        site.write_files({"flat": text})
        attempts.append(site.run_job("for i in {1..300}; do [ -e $ROOT/$i ]; done; cat $ROOT/flat"))
    assert list_conflicts(*(item.record for item in attempts)) == [f"{site.root}/flat"]


def test_record_of_an_earlier_version_is_compared_but_not_reused(site):
    attempt = site.run_job("true")
    earlier = records.Record(
        {key: value for key, value in attempt.record.facts.items() if key[0] != "version"}
    )
    assert find_stale_fact(earlier, site.build_context()).name == "record"
    assert list_conflicts(earlier, attempt.record) == site.list_stale_names(attempt) == []


def test_moved_pipeline_is_not_reused_if_a_script_has_its_absolute_path(site):
    site.write_files({"pipeline/gain": "1"})
    attempt = site.run_job(f"cat {site.pipeline_directory}/gain")
    assert site.list_stale_names(attempt) == []
    site.pipeline_directory = shutil.copytree(site.pipeline_directory, site.root / "moved")
    assert site.list_stale_names(attempt) == ["pipeline_path"]


@pytest.mark.parametrize(("variables", "is_fact"), [({}, True), ({"SLURM_JOB_ID": "20417"}, False)])
def test_directory_of_a_written_file_is_a_fact_unless_it_is_a_pilots(site, variables, is_fact):
    site.variables |= variables
    (directory := site.root / "scratch.20417").mkdir()
    attempt = site.run_job(f"echo 1 > {directory}/qa || echo skipped")
    shutil.rmtree(directory)
    assert site.list_stale_names(attempt) == [str(directory)] * is_fact


def test_job_that_has_waited_for_a_lock_agrees_with_one_that_has_not(site):
    source = f"until mkdir $ROOT/lock 2> /dev/null; do {PAUSE}; done; rmdir $ROOT/lock"
    first = site.run_job(source)
    (site.root / "lock").mkdir()
    second = site.run_job(source, lambda _: (site.root / "lock").rmdir())
    assert second.discard_reasons == site.list_stale_names(second) == []
    assert list_conflicts(first.record, second.record) == []


@pytest.mark.parametrize("rewrite", ["echo 2 > $ROOT/work", "rm $ROOT/work; echo 2 > $ROOT/work"])
def test_file_that_another_job_rewrites_before_it_is_read_back_discards_the_attempt(site, rewrite):
    def run_other_job(_):
        script = (
            f"from tests.software.attempts import *; Site(Path('{site.root}/other')).run_job({rewrite!r})"
        )
        subprocess.run([sys.executable, "-c", script.replace("$ROOT", str(site.root))], check=True)

    (site.root / "other").mkdir()
    attempt = site.run_job(f"echo 1 > $ROOT/work; {PAUSE}; cat $ROOT/work", run_other_job)
    assert (attempt.output, attempt.discard_reasons) == ("2\n", [f"{site.root}/work"])


def test_file_that_a_job_overwrites_and_reads_back_prevents_only_reuse(site):
    first, second = (
        site.run_job("echo $1 > $ROOT/work; cat $ROOT/work", job_number=number) for number in (1, 2)
    )
    assert (second.discard_reasons, list_conflicts(first.record, second.record)) == ([], [])
    assert (site.list_stale_names(first), site.list_stale_names(second)) == ([], [f"{site.root}/work"])


def test_file_that_another_process_puts_in_the_jobs_temporary_directory_prevents_reuse(site):
    site.variables["TMPDIR"] = str(site.root)
    attempt = site.run_job(
        f"mkdir $ROOT/cache; {PAUSE}; cat $ROOT/cache/flat", lambda _: site.write_files({"cache/flat": "1"})
    )
    assert site.list_stale_names(attempt) == [f"{site.root}/cache/flat"]


def test_data_under_the_bytecode_prefix_is_recorded(site):
    site.variables["PYTHONPYCACHEPREFIX"] = str(site.root / "scratch")
    site.write_files({"scratch/flat": "1", "lib/fit.py": ""})
    attempt = site.run_job("py:import fit; print((ROOT / 'scratch/flat').read_text())")
    shutil.rmtree(site.root / "scratch")  # As on another machine.
    site.write_files({"scratch/flat": "1"})
    assert site.list_stale_names(attempt) == []
    site.write_files({"scratch/flat": "2"})
    assert site.list_stale_names(attempt) == [f"{site.root}/scratch/flat"]


@pytest.mark.parametrize(
    ("before", "after", "declared_names", "expected"),
    [
        ({"WINDOW": "5"}, {"WINDOW": "7"}, None, "env.WINDOW"),
        ({"ENVIRONMENT": "test"}, {"ENVIRONMENT": "production"}, None, "env.ENVIRONMENT"),
        ({"COLUMNS": "ra,dec"}, {"COLUMNS": "ra"}, None, "env.COLUMNS"),
        ({"TEMP": "-100"}, {"TEMP": "-95"}, None, "env.TEMP"),
        ({"HOST": "a", "HOSTNAME": "a"}, {"HOST": "b", "HOSTNAME": "b"}, ("HOST",), "env.HOST"),
        ({"HOST": "database-1"}, {"HOST": "database-2"}, None, "env.HOST"),
        *(
            ({name: "1"}, {name: "2"}, None, f"env.{name}")
            for name in ("LSF_FWHM", "PBS_ANGLE", "HYDRA_FIELD")
        ),
        (
            {"LSB_JOBID": "1", "LSF_VERSION": "1"},
            {"PBS_JOBID": "2", "PBS_O_HOST": "a.b", "HOST": "a"},
            None,
            None,
        ),
        ({"ENVIRONMENT": "BATCH", "TMP": "/a"}, {"WINDOW": "1", "STY": "7", "COLUMNS": "80"}, None, None),
    ],
)
def test_setting_with_the_name_of_a_system_variable_decides_reuse(before, after, declared_names, expected):
    stage = StageSpec(("image",), command=("true",), variables=declared_names)
    first, second = (
        build_stage_context(PipelineSpec("1", stage, stage), "image", None, variables, b"key")
        for variables in (before, after)
    )
    fact = find_stale_fact(records.Record(first.declared_facts), second)
    assert (fact and fact.name) == expected


def test_program_that_shadows_one_of_the_pipeline_conflicts(public_directory):
    site = Site(public_directory)
    site.write_files({f"pipeline/{band}/fit": f"{SHELL}echo {band}" for band in "gr"})
    site.write_files({"copy/fit": f"{SHELL}echo g", "old/fit": f"{SHELL}echo old"})
    own, other_own, copy, old = (
        site.run_job("PATH=$ROOT/$1:$PATH; fit", job_number=directory).record
        for directory in ("pipeline/g", "pipeline/r", "copy", "old")
    )
    assert list_conflicts(own, other_own) == list_conflicts(own, copy) == []
    assert list_conflicts(own, old) == list_conflicts(old, own) == ["program fit"]


@pytest.mark.parametrize(
    ("source", "change", "expected"),
    [
        ("[ -d $ROOT/pipeline/extra ]", {"pipeline/extra/a": ""}, "extra"),
        ("[ -x $ROOT/pipeline/hook ]", {"pipeline/hook": "0123456789"}, "hook"),
        ("[ -s $ROOT/pipeline/hook ]", {"pipeline/hook": ""}, "hook"),
        ("cd $ROOT/pipeline/lib; cat gain", {"pipeline/lib": "->v2"}, "lib/gain"),
        ("py:(Path(__file__).parent / 'lib/gain').resolve().read_text()", {"v1/gain": "2"}, "lib/gain"),
        ("cd $ROOT/pipeline/lib; cat gain", {"pipeline/lib": "->copy"}, None),
    ],
)
def test_sites_must_agree_on_probed_and_linked_own_files(site, source, change, expected):
    site.write_files({"v1/gain": "1", "copy/gain": "1", "v2/gain": "2"})
    site.write_files({"pipeline/lib": "->v1", "pipeline/hook": SHELL})
    detector = ConflictDetector(own_files_only=True)
    detector.add_record(site.run_job(source).record, "lyra")
    site.write_files(change)
    detector.add_record(site.run_job(source).record, "westhaven")
    names = [item.name for item in detector.conflicts]
    assert names == ([f"{{pipeline}}/{expected}"] if expected else [])


def test_password_file_decides_reuse_without_its_plain_digest(site):
    (path := site.root / "password").touch(0o600)
    path.write_text("hunter2")
    attempt = site.run_job("cat $ROOT/password")
    assert hashlib.sha256(b"hunter2").hexdigest() not in str(attempt.record.facts)
    assert site.list_stale_names(attempt) == []
    path.write_text("hunter3")
    assert site.list_stale_names(attempt) == [str(path)]


def test_listing_of_the_shared_memory_directory_is_a_fact(site):
    assert ("names", "/dev/shm") in site.run_job("echo /dev/shm/*.fits").record.facts


@pytest.mark.parametrize("is_script", [False, True])
def test_program_that_appears_just_after_its_failed_execution_discards_the_attempt(
    site, monkeypatch, is_script
):
    site.write_files({"shadow": SHELL + "echo shadow"})
    record_absence, program = recorder.Recorder._record_absence, f"{site.root}/bin/late"

    def install_and_record(self, tracee, call, path):
        if call.kind.operation == "execute" and path == program:
            shutil.copy(f"{site.root}/shadow" if is_script else shutil.which("true"), program)
        record_absence(self, tracee, call, path)

    monkeypatch.setattr(recorder.Recorder, "_record_absence", install_and_record)
    assert program in str(site.run_job(f"env {program}; true").discard_reasons)


def test_missing_loader_is_a_fact(site):
    with open(shutil.which("true"), "rb") as file:
        contents = file.read().replace(b"/ld-linux", b"/no-linux", 1)
    with open(os.open(f"{site.root}/bin/broken", os.O_WRONLY | os.O_CREAT, 0o755), "wb") as file:
        file.write(contents)
    attempt = site.run_job("env broken")
    assert attempt.exit_code == 127 and not attempt.discard_reasons
    assert [value for (_, name), value in attempt.record.facts.items() if "/no-linux" in name] == [
        records.ABSENT
    ]


@pytest.mark.parametrize(
    "expression",
    [
        "os.getxattr(ROOT / 'a', 'user.gain')",
        "os.getxattr(os.open(ROOT / 'link', 0), 'user.gain')",
        "os.listxattr(ROOT / 'a')",
    ],
)
def test_extended_attribute_decides_reuse_and_the_release(site, expression):
    site.write_files({"a": "1", "link": "->a"})
    if not supports_attributes(site.root):
        pytest.skip("the temporary directory has no extended attributes")
    os.setxattr(site.root / "a", "user.gain", b"1")
    first = site.run_job(f"py:print({expression})")
    assert site.list_stale_names(first) == []
    os.setxattr(site.root / "a", "user.gain", b"2")
    assert site.list_stale_names(first) == [f"{site.root}/a"]
    assert list_conflicts(first.record, site.run_job(f"py:print({expression})").record) == [f"{site.root}/a"]


def test_size_of_a_file_that_the_job_appends_to_prevents_reuse(site):
    site.write_files({"log": "1"})
    first, second = (site.run_job("stat -c %s $ROOT/log; echo >> $ROOT/log") for _ in range(2))
    assert (first.output, second.output, first.discard_reasons) == ("1\n", "2\n", [])
    assert site.list_stale_names(first) == [f"{site.root}/log"]
    assert list_conflicts(first.record, second.record) == []


def test_hard_link_in_place_of_an_equal_file_prevents_reuse_after_samefile(site):
    site.write_files({"a": "1", "b": "1"})
    attempt = site.run_job("[ $ROOT/a -ef $ROOT/b ]")
    (site.root / "b").unlink()
    os.link(site.root / "a", site.root / "b")
    assert str(find_stale_fact(attempt.record, site.build_context())) == (
        f"{site.root}/b is now the same file as {site.root}/a"
    )


def test_hard_link_by_another_process_discards_nothing(site):
    site.write_files({"a": "1"})
    attempt = site.run_job(f"cat $ROOT/a; {PAUSE}", lambda _: os.link(site.root / "a", site.root / "b"))
    assert not attempt.discard_reasons


def test_concurrent_reader_of_a_wal_database_is_no_conflict(site):
    source = IRRELEVANT_CHANGES["database-in-wal-mode"][0]
    create_wal_database(site.root / "g.db")
    first = site.run_job(source)
    (connection := sqlite3.connect(site.root / "g.db")).execute("select * from g").fetchall()
    second = site.run_job(source)
    connection.close()
    assert not second.discard_reasons and not list_conflicts(first.record, second.record)


def test_hard_link_does_not_hide_an_overwrite_with_equal_times(site):
    def overwrite_and_link(_):
        site.overwrite_with_equal_times("a", "2")
        os.link(site.root / "a", site.root / "b")

    site.write_files({"a": "1"})
    assert site.run_job(f"cat $ROOT/a; {PAUSE}", overwrite_and_link).discard_reasons == [f"{site.root}/a"]


CONNECTION_SOURCE = "import sqlite3, sys, time; c = sqlite3.connect({!r}, isolation_level=None)\n"


def test_rows_in_the_log_of_a_database_are_a_change(site):
    def execute_statement(statement):
        print(statement, file=writer.stdin, flush=True)
        writer.stdout.readline()

    create_wal_database(site.root / "g.db")
    header = CONNECTION_SOURCE.format(f"{site.root}/g.db")
    source = (
        f"py:{header}c.execute('select * from g').fetchall()\n"
        "if sys.argv[1] == '2':\n Path('paused').touch()\n"
        " while not Path('resumed').exists(): time.sleep(0.01)\n"
        "print(c.execute('select * from g').fetchall())"
    )
    # This process would release a connection's locks when its tracer closes the file.
    arguments = [sys.executable, "-uc", f"{header}for line in sys.stdin: print(c.execute(line).fetchall())"]
    with subprocess.Popen(arguments, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as writer:
        execute_statement("select * from g")
        first = site.run_job(source)
        straddling = site.run_job(
            source, lambda _: execute_statement("insert into g values (2)"), job_number=2
        )
        last = site.run_job(source)
        assert (first.output, straddling.output, last.output) == ("[]\n", "[(2,)]\n", "[(2,)]\n")
        log_name = f"{site.root}/g.db-wal"
        assert site.list_stale_names(first) == list_conflicts(first.record, last.record) == [log_name]
        assert straddling.discard_reasons == [log_name]


@pytest.mark.parametrize("ending", ["c.close()", "os._exit(0)"])
def test_job_may_write_only_a_database_that_it_has_created_or_that_is_unchecked(site, ending):
    """The tracer sees no write, so it cannot tell the job's own from another's."""
    source = (
        f"py:{CONNECTION_SOURCE.format(f'{site.root}/g.db')}"
        "c.executescript('pragma journal_mode = wal; create table if not exists g (gain)')\n"
        "c.execute('insert into g values (1)')\n"
        f"sqlite3.connect(ROOT / 'g.db').execute('select * from g').connection.close(); {ending}"
    )
    creator, writer = site.run_job(source), site.run_job(source)
    for attempt in (creator, writer):  # The database has a row that neither has found.
        assert any(name.startswith(f"{site.root}/g.db") for name in site.list_stale_names(attempt))
    site.unchecked = (f"{site.root}/g.db",)
    attempts = creator, writer, site.run_job(source)
    assert [(item.exit_code, bool(item.discard_reasons)) for item in attempts] == [
        (0, False),
        (0, True),
        (0, False),
    ]


@pytest.mark.parametrize("source", ["exec 3<> $ROOT/a; cat <&3", "ln $ROOT/a b; cat b"])
def test_change_of_a_file_that_the_job_could_write_discards_the_attempt(site, source):
    site.write_files({"a": "1"})
    attempt = site.run_job(f"{source}; {PAUSE}", lambda _: site.write_files({"a": "2"}))
    assert attempt.discard_reasons == [f"{site.root}/a"]


@pytest.mark.parametrize(
    ("source", "contents"),
    [
        (f"cat $ROOT/gains; : >> $ROOT/gains; {PAUSE}; cat $ROOT/gains", "2"),
        (f"echo 3 >> $ROOT/gains; cat $ROOT/gains; {PAUSE}", "23\n"),
        (f"cat $ROOT/gains; {PAUSE}; echo 3 >> $ROOT/gains", "12"),
    ],
    ids=["no_write", "own_write", "before_open"],
)
def test_change_that_the_jobs_own_append_does_not_explain_discards_the_attempt(site, source, contents):
    site.write_files({"gains": "1"})
    attempt = site.run_job(source, lambda _: site.write_files({"gains": contents}))
    assert attempt.discard_reasons == [f"{site.root}/gains"]
