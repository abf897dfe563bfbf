"""Open bugs by which one job's state changes the result of another."""

import pytest
from tests.worker.test_isolation import run_jobs
from tests.worker.test_module_state import CACHED_FLAT, SCALE_FLAT

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.17: above 64 slots, calls share modules")
def test_call_in_a_shared_child_does_not_see_the_cache_of_another(install_function):
    run_jobs(site := install_function(SCALE_FLAT, "async def", CACHED_FLAT), 6, slot_count=65)
    assert not site.failures
