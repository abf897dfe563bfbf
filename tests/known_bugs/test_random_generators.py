"""Open bugs by which jobs draw equal random numbers."""

import pytest
from tests.worker.test_isolation import run_jobs

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

# `rand_r` with private memory stands for an extension's static generator.
HEADER = "import ctypes; LIBC, STATE = ctypes.CDLL(None), ctypes.create_string_buffer(os.urandom(4))"


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a generator in compiled code is not detected")
def test_jobs_get_distinct_numbers_from_the_generator_of_an_extension(install_function, tmp_path):
    body = "with open(DIRECTORY / 'draws', 'a') as file: print(LIBC.rand_r(STATE), file=file)"
    run_jobs(install_function(body, header=HEADER), 3, slot_count=1)
    assert len(set((tmp_path / "draws").read_text().split())) == 3
