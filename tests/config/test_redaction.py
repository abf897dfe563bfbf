import pytest

from skyledger.config import redaction
from skyledger.config.redaction import redact_credentials, redact_job_text


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        (
            "404 for https://a.example/1.fits?X-Amz-Signature=9f&b=1 twice",
            "404 for https://a.example/1.fits?[redacted] twice",
        ),
        (
            "retries exceeded with url: /1.fits?ticket=ab (timeout)",
            "retries exceeded with url: /1.fits?[redacted] (timeout)",
        ),
        ("cannot open 'postgres://ann:p@ss@db/raw'", "cannot open 'postgres://db/raw'"),
        ("login failed with password: two words", "login failed with [redacted]"),
        ("sent Authorization: Bearer abcd1234efgh to it", "sent [redacted]"),
        ("curl -u ann:hunter2 https://a.example failed", "curl -u [redacted]"),
        ("curl -fsSu ann:hunter2", "curl -fsSu [redacted]"),
        ("Command '['curl', '--user', 'ann:hunter2']' failed", "Command '['curl', '--user', [redacted]"),
        ("Command '['wget', '--password', 'hunter2']' failed", "Command '['wget', '--password', [redacted]"),
        ("wget --password hunter2 failed", "wget [redacted]"),
        ("curl -u ann https://a.example:8443 failed", None),
        ("sent {'Authorization': 'Basic YW5uOmh1bnRlcg=='}", "sent [redacted]"),
        ('body {\\"password\\": \\"hunter2\\"}', "body [redacted]"),
        (
            "Command [b'wget', b'--password', b'hunter2'] failed",
            "Command [b'wget', b'--password', [redacted]",
        ),
        ("sent [('AUTHORIZATION', 'Basic YW5uOmh1bnRlcg==')]", "sent [('AUTHORIZATION', [redacted]"),
        ("token=abc123", "[redacted]"),
        ("bad key\n-----BEGIN PRIVATE KEY-----\nMIIE", "bad key\n-----BEGIN PRIVATE [redacted]"),
        ("seeing = 2.1 in s3://raw/1.fits: clouds? see log #4", None),
    ],
)
def test_credential_is_removed_once(text, expected):
    assert redact_credentials(text) == (expected or text) == redact_credentials(expected or text)


def test_job_text_loses_the_values_of_secret_variables(monkeypatch):
    secrets = {"ARCHIVE_PASSWORD": "correct-horse", "ARCHIVE_SIGNATURE": "0f" * 16, "ARCHIVE_KEY": "a1" * 10}
    secrets |= {"DB_PASSWORD": "$ecretive", "MASK_DB_PASSWORD": "battery-staple"}
    for name, value in (secrets | {"TOKEN_FILE": "/etc/survey/token", "PWD": "/Raw/images"}).items():
        monkeypatch.setenv(name, value)
    monkeypatch.setattr(redaction, "_list_secret_values", redaction._list_secret_values.__wrapped__)
    text = f"/Raw/images /etc/survey/token {' '.join(secrets.values())}"
    assert redact_job_text(text) == "/Raw/images /etc/survey/token" + " [redacted]" * 5
