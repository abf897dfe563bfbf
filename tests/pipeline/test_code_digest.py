"""What `submit` binds a version to, and which of a worker's files then contradict it."""

import hashlib
import logging
import os
import shutil
import sqlite3
import tempfile
import time
from contextlib import closing

import pytest
from msgspec.structs import replace

from skyledger.pipeline import submission
from skyledger.pipeline.own_files import OwnFiles
from skyledger.pipeline.versions import CODE_DIGEST_VERSION, is_same_pipeline, pin_pipeline, verify_code
from skyledger.software.records import UNOBSERVED_KEY, Record
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.system.errors import InputError
from skyledger.system.logs import JsonFormatter
from tests.software.attempts import Site, requires_tracing, write_files

CODE_FILES = [
    "digest_package/stages.py",
    "digest_package/gain.py",
    "bin/stack",
    "config/a.cfg",
    "shared/b.cfg",
]
OTHER_FILES = ["digest_package/data/gains.txt", "bin/weights.py", "flats/g.fits"]
OMITTED_FILES = {
    "dr1.toml": 'pipeline = {}\nexposures.path = "tables/exposures.csv"',
    **dict.fromkeys(["tables/exposures.csv", "cluster.toml", "worker.log", ".git/HEAD"], ""),
    **dict.fromkeys(["output/run/.skyledger-run", "output/run/report.json", "venv/pyvenv.cfg"], ""),
}
SPEC = PipelineSpec(
    "1",
    StageSpec(("image",), function="digest_package.stages:run"),
    StageSpec(("catalog",), command=("./bin/stack", "{pipeline}/flats/{band}.fits", "{pipeline}/flats")),
    files=("config",),
)
EARLIER_DIGEST = "7bfa927c019e2a8924118edb5a88e411f93615892c6aeeb77e12eed85a84f5dc"  # From commit 673fd7c.
UNOBSERVED_RECORD = Record({UNOBSERVED_KEY: "observe = false"})


@pytest.fixture
def directory(tmp_path):
    directory = tmp_path / "campaign [2]"
    write_files(directory, dict.fromkeys(CODE_FILES + OTHER_FILES, "# 1") | OMITTED_FILES)
    write_files(directory, {"config/shared": "->shared", "shared/cycle": "->config"})
    return directory


@pytest.mark.parametrize("name", [*CODE_FILES, *OTHER_FILES, *OMITTED_FILES, "new.py"])
def test_change_of_a_submitted_file_makes_another_version(directory, name):
    spec = pin_pipeline(SPEC, directory)
    with (directory / name).open("a") as file:
        file.write("\n# changed")
    assert is_same_pipeline(SPEC, directory, spec) == (name not in CODE_FILES + OTHER_FILES)
    if name in CODE_FILES:
        with pytest.raises(InputError, match="the installed code has digest"):
            verify_code(spec, directory)
    else:
        verify_code(spec, directory)


def test_stage_digest_covers_only_the_entry_point(directory):
    spec = pin_pipeline(SPEC, directory)
    write_files(directory, {"digest_package/gain.py": "2", "bin/weights.py": "2"})
    assert pin_pipeline(SPEC, directory).stages == spec.stages
    write_files(directory, {"digest_package/stages.py": "2", "bin/stack": "2"})
    assert all(stage != spec.stages[key] for key, stage in pin_pipeline(SPEC, directory).stages.items())


def test_fifo_in_the_directory_is_not_opened(directory):
    """That would wake a process that waits to write to it."""
    os.mkfifo(directory / "queue")
    facts = Record.decode(pin_pipeline(SPEC, directory).submitted_files).facts
    assert facts["omitted", "{pipeline}/queue"] == "not a regular file"


def test_argument_that_names_no_file_is_refused(directory):
    (directory / "bin/stack").unlink()
    with pytest.raises(InputError, match=r"pipeline.patch: the argument .*bin/stack' names no file"):
        pin_pipeline(SPEC, directory)


@pytest.fixture
def earlier_spec(directory):
    """`bin/weights.py` is a script that the command may run by a name from data."""
    write_files(directory, {"helper.py": "gain = 1"})
    patch = replace(SPEC.patch, reachable_scripts={"bin/weights.py": hashlib.sha256(b"# 1").hexdigest()})
    fields = {"code_digest": EARLIER_DIGEST, "code_digest_version": 4, "imported_modules": ("helper",)}
    return replace(SPEC, patch=patch, files=("config", "bin/stack"), **fields)


def test_version_of_an_earlier_release_is_compared_by_its_settings(directory, earlier_spec):
    assert is_same_pipeline(SPEC, directory, earlier_spec)
    for fields in ({"parameters": {"gain": 1}}, {"files": ("flats",)}):
        assert not is_same_pipeline(replace(SPEC, **fields), directory, earlier_spec)


def test_site_may_lack_a_reachable_script(directory, earlier_spec):
    (directory / "bin/weights.py").unlink()
    own_files = OwnFiles(earlier_spec, directory, verify_code(earlier_spec, directory))
    write_files(directory, {"bin/weights.py": "gain = 22"})
    assert "weights.py was rewritten" in own_files.find_contradiction(UNOBSERVED_RECORD)


@pytest.mark.parametrize("files", [("config",), ("config/gains.db",)])
@pytest.mark.parametrize("code_digest_version", [4, 5, CODE_DIGEST_VERSION])
def test_readers_of_a_database_do_not_change_the_version(directory, code_digest_version, files):
    path = directory / "config/gains.db"
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("pragma journal_mode = wal; create table gains (gain);")
    unpinned = PipelineSpec("1", SPEC.image, SPEC.image, files=files)
    spec = replace(pin_pipeline(unpinned, directory), code_digest_version=code_digest_version)
    with closing(sqlite3.connect(path)) as connection:
        connection.execute("select * from gains")
        assert (directory / "config/gains.db-shm").exists()
        snapshot = verify_code(spec, directory)
        assert is_same_pipeline(unpinned, directory, spec)
        assert pin_pipeline(unpinned, directory).stages == spec.stages
    assert snapshot.find_changed_path() is None
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("insert into gains values (2)")  # It stays in the log.
        if files == ("config",) or code_digest_version == 4:  # Otherwise the job's record has the log.
            with pytest.raises(InputError, match="the installed code has digest"):
                verify_code(spec, directory)


def test_worker_may_have_the_package_installed(directory, tmp_path, monkeypatch):
    spec = pin_pipeline(SPEC, directory)
    (root := tmp_path / "site-packages").mkdir()
    shutil.move(directory / "digest_package", root)
    monkeypatch.syspath_prepend(root)
    verify_code(spec, directory)
    assert OwnFiles(spec, directory).find_contradiction(UNOBSERVED_RECORD) is None
    write_files(root, {"digest_package/data/gains.txt": "2"})
    problem = OwnFiles(spec, directory).find_contradiction(UNOBSERVED_RECORD)
    assert f"{root}/digest_package/data/gains.txt has other contents" in problem


def test_unobserved_job_is_contradicted_by_an_overwrite_that_was_reverted(directory):
    own_files = OwnFiles(pin_pipeline(SPEC, directory), directory)
    assert own_files.find_contradiction(UNOBSERVED_RECORD) is None
    time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
    write_files(directory, {"flats/g.fits": "# 1"})
    assert "flats/g.fits was rewritten" in own_files.find_contradiction(UNOBSERVED_RECORD)


def test_directory_over_the_limit_matters_only_to_unobserved_jobs(directory, monkeypatch):
    monkeypatch.setattr(submission, "MAX_ENTRY_COUNT", 50)
    write_files(directory, {f"raw/{index}.fits": "" for index in range(50)})
    own_files = OwnFiles(pin_pipeline(SPEC, directory), directory)
    assert own_files.find_contradiction(Record({("content", "{pipeline}/raw/1.fits"): "0"})) is None
    assert "list {pipeline}/raw in unchecked_inputs" in own_files.find_contradiction(UNOBSERVED_RECORD)
    image = replace(SPEC.image, observe=False, unchecked_inputs=("{pipeline}/raw",))
    own_files = OwnFiles(pin_pipeline(replace(SPEC, image=image), directory), directory)
    assert own_files.find_contradiction(UNOBSERVED_RECORD) is None


@requires_tracing
@pytest.mark.parametrize(
    ("source", "change", "expected"),
    [
        ("cat $ROOT/pipeline/flats/g", {"flats/g": "2"}, "flats/g has other contents"),
        ("ln -s $ROOT/pipeline/flats f; cat f/g", {"flats/g": "2"}, "flats/g has other contents"),
        ("cat $ROOT/pipeline/flats/g", {"flats/g": None}, "flats/g is missing"),
        ("cat $ROOT/pipeline/flats/*", {"flats/g": None}, "flats/g is missing"),
        ("cat $ROOT/pipeline/flats/*", {"flats/i": "1"}, "flats/i was not submitted"),
        ("echo $ROOT/pipeline/flats/*", {"flats/i": "1"}, "flats/i was not submitted"),
        ("[ -e $ROOT/pipeline/flag ]", {"flag": ""}, "flag was not submitted"),
        ("py:import colorsys", {"colorsys.py": None}, "colorsys.py is missing"),
        ("py:import json", {"json.py": ""}, "json.py was not submitted"),
        ("cat $ROOT/pipeline/flats/g", {"flats/r": "2", "colorsys.py": None, "new": ""}, None),
        ("cp /dev/null $ROOT/pipeline/qa$1.png", {}, None),
    ],
)
def test_only_a_file_that_the_job_uses_contradicts_the_submission(tmp_path, source, change, expected):
    site = Site(tmp_path)
    write_files(site.pipeline_directory, {"flats/g": "1", "flats/r": "1", "colorsys.py": ""})
    first = site.run_job(source)
    stage = StageSpec(("image",), command=("true",))
    spec = pin_pipeline(PipelineSpec("1", stage, stage), site.pipeline_directory)
    own_files = OwnFiles(spec, site.pipeline_directory)
    assert own_files.find_contradiction(first.record) is None
    write_files(site.pipeline_directory, change)
    problem = own_files.find_contradiction(site.run_job(source, job_number=2).record)
    assert f"{os.fspath(site.pipeline_directory)}/{expected}" in problem if expected else problem is None


@pytest.mark.parametrize("name", ["stamp", "stamp/cut.py", "release.json", "cluster.toml"])
def test_unobserved_jobs_depend_on_a_directory_with_the_name_of_a_marker(directory, name):
    write_files(directory, {f"flats/{name}": "{}"})
    spec = pin_pipeline(replace(SPEC, image=replace(SPEC.image, observe=False)), directory)
    write_files(directory, {"flats/g.fits": "2"})
    assert "flats/g.fits has other" in OwnFiles(spec, directory).find_contradiction(UNOBSERVED_RECORD)


def test_directories_of_a_node_and_a_release_are_omitted(directory):
    expected = pin_pipeline(SPEC, directory)
    files = {"node/stamp": "skyledger-stamp 0 1 {}", "dr1/release.json": '{"format": "skyledger.release.v5"}'}
    write_files(directory, files)
    assert is_same_pipeline(SPEC, directory, expected)


def test_unobserved_job_is_not_contradicted_by_the_state_of_a_cluster(directory, monkeypatch):
    monkeypatch.setenv("SKYLEDGER_CACHE", str(directory / "cache"))
    monkeypatch.setattr(tempfile, "tempdir", str(directory / "tmp"))
    line = JsonFormatter("lyra-store-0", "lyra").format(logging.makeLogRecord({"levelname": "INFO"}))
    state = {"runtime/0/.skyledger-runtime": "", "runtime/0/ledger/runtime": "1", "cache/plans/a": "1"}
    state |= {"tmp/a": "1", "logs/store.log": line, "logs/worker.log": ""}
    write_files(directory, state | {"observing.log": "1"})
    spec = pin_pipeline(replace(SPEC, image=replace(SPEC.image, in_worker=True)), directory)
    write_files(directory, dict.fromkeys([*state, "logs/new.log"], "2"))
    assert OwnFiles(spec, directory).find_contradiction(UNOBSERVED_RECORD) is None
    write_files(directory, {"observing.log": "2"})
    assert "observing.log has other" in OwnFiles(spec, directory).find_contradiction(UNOBSERVED_RECORD)


def test_contradiction_names_both_digests(directory):
    own_files = OwnFiles(pin_pipeline(SPEC, directory), directory)
    submitted_digest, digest = (hashlib.sha256(text).hexdigest() for text in (b"# 1", b"# 2"))
    problem = own_files.find_contradiction(Record({("content", "{pipeline}/bin/weights.py"): digest}))
    assert f"digest {digest[:12]}, submitted {submitted_digest[:12]}" in problem


@pytest.mark.parametrize("name", ["flats/old.fits", "override.cfg", "overrides/a.cfg"])
def test_unobserved_job_is_contradicted_by_a_file_that_was_not_submitted(directory, name):
    image = replace(SPEC.image, observe=False, unchecked_inputs=("{pipeline}/flats/*.png",))
    own_files = OwnFiles(pin_pipeline(replace(SPEC, image=image), directory), directory)
    write_files(directory, {"flats/qa.png": "", "slurm-7.out": "", "dr2.toml": OMITTED_FILES["dr1.toml"]})
    assert own_files.find_contradiction(UNOBSERVED_RECORD) is None
    time.sleep(0.02)
    write_files(directory, {name: ""})
    assert f"{name} was not submitted" in own_files.find_contradiction(UNOBSERVED_RECORD)


@pytest.mark.parametrize("name", [".settings", "flats/.settings", ".config/gain"])
def test_unobserved_job_needs_its_hidden_files_declared(directory, name):
    write_files(directory, {name: "1"})
    problem = OwnFiles(pin_pipeline(SPEC, directory), directory).find_contradiction(UNOBSERVED_RECORD)
    assert f"{name} is hidden" in problem
    spec = pin_pipeline(replace(SPEC, files=("config", name.removesuffix("/gain"))), directory)
    own_files = OwnFiles(spec, directory, verify_code(spec, directory))
    assert own_files.find_contradiction(UNOBSERVED_RECORD) is None
    write_files(directory, {name: "22"})
    assert f"{name} was rewritten" in own_files.find_contradiction(UNOBSERVED_RECORD)
    with pytest.raises(InputError, match="the installed code has digest"):
        verify_code(spec, directory)


@requires_tracing
@pytest.mark.parametrize("name", ["password", ".env"])
@pytest.mark.parametrize("stage_keys", [{}, {"observe": False}])
def test_password_file_of_the_pipeline_is_compared_without_its_plain_digest(tmp_path, name, stage_keys):
    directory, key = (site := Site(tmp_path)).pipeline_directory, b"key"
    (path := directory / name).touch(0o600)
    path.write_text("hunter2")
    (directory / "stage.sh").write_text(source := f"cat {path}")
    stage = StageSpec(("image",), command=("sh", "{pipeline}/stage.sh"), **stage_keys)
    spec = pin_pipeline(unpinned := PipelineSpec("1", stage, stage), directory, key)
    site.concealed_digests = submission.decode_submission(spec).concealed_digests
    attempt = site.run_job(source)
    for record in (attempt.record, submission.decode_submission(spec)):
        assert hashlib.sha256(b"hunter2").hexdigest() not in record.facts.values()
    site.concealed_digests = frozenset()  # A worker's check for reuse has no `submitted_files`.
    assert site.list_stale_names(attempt) == []
    if name == "password":
        path.chmod(0o644)  # As on a worker.
        site.concealed_digests = attempt.record.concealed_digests
        for password, is_same in (("hunter2", True), ("hunter3", False)):
            path.write_text(password)
            record = UNOBSERVED_RECORD if stage_keys else site.run_job(source).record
            assert (OwnFiles(spec, directory).find_contradiction(record, key) is None) == is_same
            assert is_same_pipeline(unpinned, directory, spec, key) == is_same
            assert (site.list_stale_names(attempt) == []) == is_same


def test_password_file_is_omitted_without_a_key(directory):
    (directory / "flats/g.fits").chmod(0o600)
    problem = OwnFiles(pin_pipeline(SPEC, directory), directory).find_contradiction(UNOBSERVED_RECORD)
    assert "g.fits was not submitted, because only its owner" in problem


@pytest.mark.parametrize(
    "name", ["helper.py", "digest_package/gain.py", "flats/g.fits", "bin/stack", "bin/weights.py"]
)
def test_version_of_an_earlier_release_refuses_an_edited_file(directory, earlier_spec, name):
    own_files = OwnFiles(earlier_spec, directory, verify_code(earlier_spec, directory))
    assert own_files.find_contradiction(UNOBSERVED_RECORD) is None
    write_files(directory, {name: "gain = 22"})
    assert f"{name} was rewritten" in own_files.find_contradiction(UNOBSERVED_RECORD)
    with pytest.raises(InputError, match="`skyledger pipeline update` with a new version"):
        verify_code(earlier_spec, directory)
    assert not is_same_pipeline(SPEC, directory, earlier_spec)


def test_worker_may_have_its_pipeline_directory_inside_the_package(directory, tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(directory)
    (tmp_path / "update").mkdir()
    spec = pin_pipeline(PipelineSpec("1", SPEC.image, SPEC.image), tmp_path / "update")
    own_files, key = OwnFiles(spec, directory / "digest_package/data"), ("content", "{pipeline}/gains.txt")
    assert own_files.find_contradiction(Record({key: hashlib.sha256(b"# 1").hexdigest()})) is None
    assert "gains.txt has other contents" in own_files.find_contradiction(Record({key: "0"}))
