"""A release publishes its records, so they must not reveal a secret or let a reader test guesses."""

import hashlib
import json
import py_compile
import time
from dataclasses import replace
from pathlib import Path

import pytest

from skyledger.software.context import Context
from skyledger.software.digests import FileHasher
from skyledger.software.evaluation import evaluate_fact
from skyledger.software.search import search_record
from tests.software.attempts import Site, list_conflicts, requires_tracing

pytestmark = requires_tracing
PROBE = 'cd "$ROOT/pipeline"; [ -f "$TOKEN" ]; cat "$TOKEN"; [ -r "$ROOT/lib/$TOKEN" ]; true'


@pytest.fixture
def site(public_directory):
    return Site(public_directory)


def format_facts(attempt):
    return json.dumps([(*key, value) for key, value in attempt.record.facts.items()])


@pytest.mark.parametrize(
    ("token", "unchecked"),
    [
        ("orion42", ()),
        ("orion42-and-more", ("env.TOKEN",)),
        ("postgres://survey:orion42@database/raw", ()),
        ("/orion42/base64+", ()),
        ("orion42" * 50, ()),
    ],
)
def test_value_that_a_job_tests_as_a_path_is_not_recorded(site, token, unchecked):
    site.variables["TOKEN"], site.unchecked = token, unchecked
    attempt = site.run_job(PROBE)
    assert "orion42" not in format_facts(attempt) and site.list_stale_names(attempt) == []


@pytest.mark.parametrize("variable", ["TOKEN", "SLURM_JWT"])
def test_parts_of_a_value_are_not_recorded(site, variable):
    site.variables |= {variable: "orion42-0123456789abcdef/ab/cd\n", "SLURM_JOB_ID": "7"}
    attempt = site.run_job(
        f"py:os.chdir(ROOT / 'lib'); value = os.environ['{variable}']\n"
        "Path(value).resolve().exists(), Path(value.strip()).exists()"
    )
    assert attempt.exit_code == 0 and "orion42" not in format_facts(attempt)
    assert site.list_stale_names(attempt) == []


def test_concealed_absence_is_still_checked_and_compared(site):
    site.variables["TOKEN"] = "settings.txt"
    absent = site.run_job(PROBE)
    site.write_files({"lib/settings.txt": "gain = 2"})
    name = f"{site.root}/lib/{{env.TOKEN}}"
    assert site.list_stale_names(absent) == [name]
    present = site.run_job(PROBE)
    assert list_conflicts(absent.record, present.record) == [name] and site.list_stale_names(present) == []


@pytest.mark.parametrize(("mode", "size"), [(0o640, 8), (0o600, 100_000)])
def test_digest_is_keyed_unless_all_may_read_the_file(site, mode, size):
    (path := site.root / "password").write_bytes(b"x" * size)
    digest = hashlib.sha256(b"x" * size).hexdigest()
    path.chmod(mode)
    attempt = site.run_job('cat "$ROOT/password"')
    assert digest not in format_facts(attempt)
    earlier_context = replace(site.build_context(), has_narrow_concealment=True)
    assert evaluate_fact("content", str(path), earlier_context, FileHasher()) == digest
    path.chmod(0o644)
    assert site.list_stale_names(attempt) == []
    assert digest in format_facts(site.run_job('cat "$ROOT/password"'))
    path.write_bytes(b"y" * size)
    assert site.list_stale_names(attempt) == [str(path)]


def test_bytecode_of_a_private_module_has_a_keyed_digest(site):
    site.write_files({"lib/settings.py": 'PASSWORD = "orion42"'})
    bytecode_path = Path(py_compile.compile(site.root / "lib/settings.py"))
    time.sleep(0.02)  # The source's ctime must not precede its bytecode's.
    (site.root / "lib/settings.py").chmod(0o600)
    attempt = site.run_job("py:import settings")
    assert ("bytecode", str(bytecode_path)) in attempt.record.facts and site.list_stale_names(attempt) == []
    assert hashlib.sha256(bytecode_path.read_bytes()[16:]).hexdigest() not in format_facts(attempt)


@pytest.mark.parametrize("name", ["private/keys/password", "password_link", "keys_link/password"])
def test_digest_is_keyed_if_a_directory_keeps_others_from_the_file(site, name):
    links = {"password_link": "->private/keys/password", "keys_link": "->private/keys"}
    site.write_files({"private/keys/password": "orion42", **links})
    (site.root / "private").chmod(0o750)
    attempt, digest = site.run_job(f'cat "$ROOT/{name}"'), hashlib.sha256(b"orion42").hexdigest()
    assert digest not in format_facts(attempt) and site.list_stale_names(attempt) == []
    assert search_record(attempt.record, digest) == ({}, False)
    (site.root / "private").chmod(0o711)
    assert site.list_stale_names(attempt) == []
    assert search_record(site.run_job(f'cat "$ROOT/{name}"').record, digest).files
    site.write_files({"private/keys/password": "orion43"})
    assert site.list_stale_names(attempt)


@pytest.mark.parametrize(
    ("label", "name", "is_plain"),
    [("{pipeline}", ".env", False), ("{prefix}", "lib/fit.py", True), ("{prefix}", "bin/fit", True)],
)
def test_mode_of_a_roots_directory_causes_no_conflict(site, label, name, is_plain):
    site.write_files({f"root/{name}": "1"})
    context, values = Context({label: f"{site.root}/root"}, {}, b"key"), set()
    for mode in (0o755, 0o700):
        (site.root / "root").chmod(mode)
        values.add(evaluate_fact("content", f"{site.root}/root/{name}", context, FileHasher()))
    assert [value == hashlib.sha256(b"1").hexdigest() for value in values] == [is_plain]
