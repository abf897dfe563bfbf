"""Removes credentials from free text that a release publishes, such as an exclusion's reason."""

import bisect
import functools
import os
import re

from skyledger.config.credentials import find_message_credential, is_secret_variable

REDACTED = "[redacted]"
MAX_SCANNED_LENGTH = 10_000  # More than any stored text keeps.
MIN_SECRET_LENGTH = 8  # A shorter value of an environment variable could be an ordinary word.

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
    for value in _list_secret_values():
        text = text.replace(value, REDACTED)
    return redact_credentials(text[:MAX_SCANNED_LENGTH])


@functools.cache
def _list_secret_values() -> list[str]:
    values = [value for name, value in os.environ.items() if is_secret_variable(name, value)]
    return sorted((value for value in values if len(value) >= MIN_SECRET_LENGTH), key=len, reverse=True)
