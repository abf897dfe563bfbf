"""Open bugs in keeping secrets out of releases."""

import hashlib

import pytest
from skyledger.software.context import Context
from skyledger.software.digests import FileHasher
from skyledger.software.evaluation import evaluate_fact

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="S6: only the file's own mode counts")
def test_digest_of_a_file_in_a_private_directory_is_keyed(tmp_path):
    (directory := tmp_path / "credentials").mkdir(0o700)
    (path := directory / "password").write_bytes(b"orion42")
    path.chmod(0o644)
    value = evaluate_fact("content", str(path), Context({}, {}, b"key"), FileHasher())
    assert value != hashlib.sha256(b"orion42").hexdigest()
