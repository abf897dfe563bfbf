"""A failure's first line may become a published reason, and a part of a secret is no longer recognized."""

import json
import shlex
from urllib.parse import quote, quote_plus

import pytest

from skyledger.config import redaction
from skyledger.config.redaction import redact_credentials
from skyledger.worker.failures import MAX_CAUSE_LENGTH, format_failure

SECRET = "ZQTVKPLMXW3RTYBN"


def format_published_cause(error):
    """The worker that records the exclusion may lack the failed worker's variables."""
    return redact_credentials(format_failure(error).partition("\n")[0])


@pytest.mark.parametrize("error_type", [str, RuntimeError])
@pytest.mark.parametrize("value", [SECRET, f"{SECRET}  two words", f"{SECRET}\nsecond line", f"{SECRET}\n"])
def test_failed_worker_redacts_its_variables(monkeypatch, error_type, value):
    monkeypatch.setenv("ARCHIVE_TOKEN", value)
    monkeypatch.setattr(redaction, "_list_secret_values", redaction._list_secret_values.__wrapped__)
    assert format_published_cause(error_type(f"rejected {value.strip()}")).endswith("rejected [redacted]")


@pytest.mark.parametrize("credential", [f"AKIA{SECRET}", f"ftp://a:{SECRET}@host"])
def test_truncation_keeps_no_part_of_a_credential(credential):
    for length in range(MAX_CAUSE_LENGTH - len(credential) - 2, MAX_CAUSE_LENGTH):
        cause = format_published_cause(f"{'x' * length} {credential}")
        assert cause.startswith("x" * length)
        assert SECRET[:2] not in cause


@pytest.mark.parametrize("separator", ["\\", "'", '"', "'\"\\", "\t", "é", " /+@"])
@pytest.mark.parametrize(
    "encode_value",
    [
        repr,
        ascii,
        json.dumps,
        shlex.quote,
        quote,
        quote_plus,
        pytest.param(lambda value: quote(value, safe=""), id="URL component"),
        pytest.param(lambda value: repr(value.encode()), id="bytes"),
        pytest.param(lambda value: repr(f'-p"{value}"'), id="repr with both quotes"),
        pytest.param(lambda value: repr(shlex.quote(value)), id="repr of a shell command"),
        pytest.param(lambda value: repr(json.dumps(value, ensure_ascii=False)), id="repr of JSON"),
    ],
)
def test_escaped_secret_is_redacted(monkeypatch, encode_value, separator):
    value = separator.join([SECRET[:7], SECRET[7:]])
    monkeypatch.setenv("DB_PASSWORD", value)
    monkeypatch.setattr(redaction, "_list_secret_values", redaction._list_secret_values.__wrapped__)
    cause = format_published_cause(RuntimeError(f"rejected {encode_value(value)}"))
    assert "[redacted]" in cause
    assert SECRET[:7] not in cause
    assert SECRET[7:] not in cause


def test_truncated_traceback_is_marked_and_keeps_its_end():
    _, details = format_failure("cause\n" + "frame\n" * 1000 + "last").split("\n", 1)
    assert details.startswith("[truncated] ")
    assert details.endswith("last")
    assert format_failure("cause\nframe") == "cause\nframe"
