"""A write through a shared mapping sets a file's times only if it dirties a clean page."""

import hashlib
import mmap
import tempfile
import time
from pathlib import Path

import pytest

from skyledger.software import digests
from skyledger.software.checks import AttemptChecker
from skyledger.software.context import Context
from skyledger.software.observations import Observation
from skyledger.worker import external_inputs

CLOCK_TICK_S = 0.02


@pytest.fixture(params=[None, "/dev/shm"])
def mapped_file(request, monkeypatch):
    """Yield a file's path, and a mapping with a dirty page."""
    monkeypatch.setattr(digests, "TIMESTAMP_RESOLUTION_NS", -(10**9))
    with tempfile.NamedTemporaryFile(dir=request.param, buffering=0) as file:
        file.write(b"0")
        with mmap.mmap(file.fileno(), 1) as mapping:
            mapping[0] += 1
            time.sleep(CLOCK_TICK_S)
            yield file.name, mapping


def test_mapped_write_changes_the_digest_and_discards_the_attempt(mapped_file):
    path, mapping = mapped_file
    observation = Observation({}, {path: digests.FileHasher().hash_file(path)})
    mapping[0] += 1
    assert AttemptChecker(Context({}, {})).find_changed_path([observation]) == path
    assert digests.FileHasher().hash_file(path).digest == hashlib.sha256(b"2").hexdigest()


def test_mapped_write_changes_an_external_input(mapped_file):
    path, mapping = mapped_file
    hasher = external_inputs.FileHasher()
    file = hasher.hash_file(path)
    assert hasher.has_contents(path, file.record) and hasher.find_change({"flat": file}) is None
    mapping[0] += 1
    assert not hasher.has_contents(path, file.record)
    assert "changed while the job ran" in str(hasher.find_change({"flat": file}))
    assert hasher.hash_file(path).record.sha256 == hashlib.sha256(b"2").digest()


def test_program_in_memory_is_hashed_once(monkeypatch):
    monkeypatch.setattr(digests, "TIMESTAMP_RESOLUTION_NS", -(10**9))
    with tempfile.NamedTemporaryFile(dir="/dev/shm", buffering=0) as file:
        file.write(Path("/bin/true").read_bytes())
        assert digests.FileHasher().hash_file(file.name).is_settled
