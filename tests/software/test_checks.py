"""The shared digests, the check before a completion, and the encoding of a record."""

import os
import pickle
import zlib

import pytest

from skyledger.software import checks, digests, records
from skyledger.software.checks import AttemptChecker
from skyledger.software.context import Context
from skyledger.software.digests import FileHasher
from skyledger.software.observations import Observation, merge_observations
from skyledger.software.records import Record
from skyledger.system import mounts


@pytest.fixture(autouse=True)
def table_path(tmp_path, monkeypatch):
    monkeypatch.setattr(digests, "SHARED_TABLE_PATH", str(tmp_path / "digests"))
    monkeypatch.setattr(digests, "TIMESTAMP_RESOLUTION_NS", -(10**9))
    checks._read_devices.cache_clear()
    yield tmp_path / f"digests-{os.geteuid()}"
    checks._read_devices.cache_clear()


def observe_files(directory, names, open_names=None):
    for name in names:
        (directory / name).parent.mkdir(exist_ok=True)
        (directory / name).write_text(name)
    files = {str(directory / name): FileHasher().hash_file(str(directory / name)) for name in names}
    open_paths = open_names and frozenset(str(directory / name) for name in open_names)
    return Observation(
        {("content", path): file.digest for path, file in files.items()}, files, open_paths=open_paths
    )


def test_another_process_finds_a_digest_unless_the_table_is_damaged_or_not_private(tmp_path, table_path):
    (path := tmp_path / "flat").write_text("1")
    expected = FileHasher().hash_file(str(path))
    assert FileHasher().find_digest(path.stat()) == expected
    table_path.chmod(0o666)
    assert FileHasher().find_digest(path.stat()) is None
    table_path.chmod(0o600)
    table_path.write_bytes(table_path.read_bytes().replace(bytes.fromhex(expected.digest), bytes(32)))
    assert FileHasher().find_digest(path.stat()) is None
    assert FileHasher().hash_file(str(path)) == expected


def test_digest_of_a_file_without_a_ctime_is_shared_only_within_a_session(tmp_path, monkeypatch):
    """Two builds of an image may have equal inodes and times, and be mounted as one device in turn."""
    (path := tmp_path / "flat").write_text("1")
    monkeypatch.setattr(digests, "get_file_version", lambda _: (1, 1, 0, 0))
    FileHasher().hash_file(str(path))
    assert FileHasher().find_digest(path.stat())
    monkeypatch.setattr(digests, "_identify_session", lambda: "another")
    assert FileHasher().find_digest(path.stat()) is None


def test_recently_written_file_is_not_cached_and_is_hashed_again_by_the_check(tmp_path, monkeypatch):
    """A second write within one tick of the filesystem's clock leaves the version as it is."""
    monkeypatch.setattr(digests, "TIMESTAMP_RESOLUTION_NS", 10**12)
    monkeypatch.setattr(digests, "get_file_version", lambda _: (4, 1, 1, 1))
    observation, checker = observe_files(tmp_path, ["flat"]), AttemptChecker(Context({}, {}))
    assert checker.find_changed_path([observation]) is None
    (tmp_path / "flat").write_text("dark")
    assert checker.find_changed_path([observation]) == str(tmp_path / "flat")


@pytest.mark.parametrize("name", ["mapped.so", "pipeline/stage.py", "closed.py"])
def test_closed_imports_are_checked_once_an_interval_for_all_workers(tmp_path, monkeypatch, name):
    monkeypatch.setattr(checks, "CLOSED_FILES_INTERVAL_NS", 10**11)
    observation = observe_files(tmp_path, ["mapped.so", "pipeline/stage.py", "closed.py"], ["mapped.so"])
    context = Context({"{pipeline}": str(tmp_path / "pipeline")}, {})
    first, second = AttemptChecker(context), AttemptChecker(context)
    layers = [pickle.loads(pickle.dumps(observation))]
    for checker in (first, first, second):
        assert checker.find_changed_path(layers) is None
    (tmp_path / name).write_text("changed")
    assert second.find_changed_path(layers) == (None if name == "closed.py" else str(tmp_path / name))
    monkeypatch.setattr(checks, "CLOSED_FILES_INTERVAL_NS", 0)
    assert second.find_changed_path(layers) == str(tmp_path / name)


def test_only_own_files_are_checked_on_an_immutable_mount(tmp_path, monkeypatch):
    device = tmp_path.stat().st_dev
    line = f"36 35 {os.major(device)}:{os.minor(device)} / /cvmfs/sw ro,nosuid shared:1 - fuse cvmfs2 ro\n"
    (tmp_path / "mountinfo").write_text(line)
    monkeypatch.setattr(mounts, "MOUNT_INFO_PATH", str(tmp_path / "mountinfo"))
    observation = observe_files(tmp_path, ["library.so", "pipeline/stage.py"])
    checker = AttemptChecker(Context({"{pipeline}": str(tmp_path / "pipeline")}, {}))
    for name, expected in (("library.so", None), ("pipeline/stage.py", str(tmp_path / "pipeline/stage.py"))):
        (tmp_path / name).unlink()
        assert checker.find_changed_path([observation]) == expected


def test_two_values_in_the_layers_of_one_attempt_discard_it():
    imports, job = (Observation({("type", "/flat"): value}) for value in ("absent", "file"))
    checker = AttemptChecker(Context({}, {}))
    assert checker.find_changed_path([imports, job]) == "/flat"
    assert checker.find_changed_path([merge_observations(imports, job)]) == "/flat"
    assert merge_observations(imports, Observation(dict(imports.facts))) is imports
    assert checker.build_record([imports]) is checker.build_record([Observation(dict(imports.facts))])


def test_encoding_is_canonical_and_keeps_any_file_name():
    facts = {("content", "/a\n\udcff"): "1", ("type", "/é"): "absent"}
    record = Record.decode(Record(facts).encode())
    assert record.facts == facts and record.digest == Record(dict(reversed(facts.items()))).digest
    assert record.list_files() == {"/a\n\\xff": "1"}


@pytest.mark.parametrize(
    "text", [b"", b"{", b"1", b"[[1, 2, 3]]", b'[["a"]]', b"[" * 900, b"[]" + b" " * 1000]
)
def test_invalid_or_oversized_record_is_refused(monkeypatch, text):
    monkeypatch.setattr(records, "MAX_DECODED_BYTES", 1000)
    for data in (text, zlib.compress(text)):
        with pytest.raises(ValueError, match="invalid software record"):
            Record.decode(data)
