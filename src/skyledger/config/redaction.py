"""Removes credentials from what a release publishes, such as an exclusion's reason."""

import bisect
import functools
import json
import os
import re
from typing import Any
from urllib.parse import quote, quote_plus

import msgspec
from msgspec.structs import replace

from skyledger.config.credentials import (
    find_message_credential,
    is_secret_variable,
    list_document_credentials,
)
from skyledger.specs.pipeline import ExternalInputSpec, PipelineSpec, StageSpec

REDACTED = "[redacted]"
MAX_SCANNED_LENGTH = 10_000  # More than any stored text keeps.
MIN_SECRET_LENGTH = 8  # A shorter value of an environment variable could be an ordinary word.

_MAX_ESCAPE_DEPTH = 2  # An exception may have the `repr` of a quoted command or of a JSON document.
_USER_INFO = re.compile(r"(?<=://)[^\s/]+@")
# Any parameter may be a signature. HTTP libraries also quote a URL without its scheme and host.
_QUERY = re.compile(r"""(?<=\S[?#])[\w.%-]+=[^\s"'<>)]*""")


@functools.lru_cache(maxsize=1024)
def redact_credentials(text: str) -> str:
    """Remove URLs' user information and queries, and cut `text` at any other credential. Idempotent."""
    text = _QUERY.sub(REDACTED, _USER_INFO.sub("", text[:MAX_SCANNED_LENGTH]))
    if not find_message_credential(text):
        return text
    words = re.findall(r"\s*\S+", text)

    def cut_text(word_count: int) -> str:
        return f"{''.join(words[:word_count])} {REDACTED}".lstrip()

    # The marker is tested too, because after "password:" it would count as the value.
    word_count = bisect.bisect(
        range(1, len(words)), False, key=lambda count: bool(find_message_credential(cut_text(count)))
    )
    return cut_text(word_count)


def redact_job_text(text: str) -> str:
    """Also remove the values of this process's secret environment variables, which a job may print."""
    return redact_credentials(redact_secret_variables(text)[:MAX_SCANNED_LENGTH])


def redact_secret_variables(text: str) -> str:
    for value in _list_secret_values():
        text = text.replace(value, REDACTED)
    return text


def truncate_unredacted_text(text: str, max_length: int) -> str:
    """Cut `text` to `max_length`, but not inside a credential, whose start alone would not be recognized."""
    prefix = text[:max_length]
    word_end = re.split(r"\s", text[max_length:MAX_SCANNED_LENGTH], maxsplit=1)[0]
    if word_end and redact_credentials(prefix + word_end) != prefix + word_end:
        return re.sub(r"\S+\Z", "", prefix)
    return prefix


def redact_pipeline(pipeline: PipelineSpec) -> PipelineSpec:
    """Replace each setting that a campaign file could no longer have, and keep all others."""
    stages = {name: _redact_stage(stage) for name, stage in pipeline.stages.items()}
    return replace(pipeline.replace_stages(stages), parameters=_redact_entries(pipeline.parameters, REDACTED))


def has_credential(value: object) -> bool:
    return any(list_document_credentials(msgspec.json.decode(msgspec.json.encode(value))))


def _redact_stage(stage: StageSpec) -> StageSpec:
    return replace(
        stage,
        command=(REDACTED,) if has_credential(stage.command) else stage.command,
        environment=REDACTED if has_credential(stage.environment) else stage.environment,
        parameters=_redact_entries(stage.parameters, REDACTED),
        external_inputs=_redact_entries(stage.external_inputs, ExternalInputSpec(REDACTED)),
    )


def _redact_entries(entries: dict[str, Any], replacement: object) -> dict[str, Any]:
    return dict(
        (redact_credentials(name), replacement) if has_credential({name: value}) else (name, value)
        for name, value in entries.items()
    )


@functools.cache
def _list_secret_values() -> list[str]:
    secrets = [value for name, value in os.environ.items() if is_secret_variable(name, value)]
    # A reason may quote one stripped line of a job's output.
    values = [part.strip() for secret in secrets for part in (secret, *secret.splitlines())]
    forms = {value for value in values if len(value) >= MIN_SECRET_LENGTH}
    for _ in range(_MAX_ESCAPE_DEPTH):
        forms |= {escaped for form in forms for escaped in _list_escaped_forms(form)}
    return sorted(forms, key=lambda form: (-len(form), form))


def _list_escaped_forms(value: str) -> list[str]:
    """Return `value` as it appears inside a Python literal, a JSON string, a shell word or a URL."""
    encoded = os.fsencode(value)
    # Whether `repr` escapes a single quote depends on the text around `value`. The added '"' forces it.
    literals = [repr(value + '"')[1:-2], ascii(value + '"')[1:-2], repr(encoded + b'"')[2:-2]]
    return [
        *literals,
        *(literal.replace("\\'", "'") for literal in literals),
        json.dumps(value)[1:-1],
        json.dumps(value, ensure_ascii=False)[1:-1],
        value.replace("'", "'\"'\"'"),  # shlex.quote
        value.replace("'", "'\\''"),  # bash -x
        quote(encoded),
        quote(encoded, safe=""),
        quote_plus(encoded),
    ]
