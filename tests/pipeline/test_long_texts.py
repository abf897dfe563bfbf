"""A search that takes quadratic time holds the interpreter lock, which stops a worker's polls."""

import time

import pytest

from skyledger.config.credentials import list_document_credentials

LENGTH = 60_000
MAX_CPU_TIME_S = 3.0


@pytest.mark.parametrize("unit", ["0f", "\n", "1|", r"\"a\":1,", "curl x "])
def test_long_text_is_searched_in_linear_time(unit):
    text, started_at = unit * (LENGTH // len(unit)) + "!", time.thread_time()
    assert not list(list_document_credentials({"mask": text, "names": ["mask", text]}))
    assert time.thread_time() - started_at < MAX_CPU_TIME_S
