"""Open bugs by which one job's state changes the result of another."""

import pytest
from tests.worker.test_isolation import assert_jobs_succeed
from tests.worker.test_module_state import CACHED_FLAT, SCALE_FLAT

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.17: a library's state is not compared")
def test_job_does_not_see_the_cache_of_a_library(install_function, tmp_path, monkeypatch):
    (library_directory := tmp_path / "site-packages").mkdir()
    (library_directory / "flats.py").write_text(CACHED_FLAT)
    monkeypatch.syspath_prepend(library_directory)
    assert_jobs_succeed(install_function(f"from flats import load_flat; {SCALE_FLAT}"), 6)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.17: concurrent calls share their modules")
def test_call_in_a_shared_child_does_not_see_the_cache_of_another(install_function):
    assert_jobs_succeed(install_function(SCALE_FLAT, "async def", CACHED_FLAT), 6)
