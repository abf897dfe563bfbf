"""Open bugs by which a pipeline's wrong result counts."""

import pytest
from tests.worker.test_isolation import run_jobs

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


def read_reported_packs(site):
    return b"".join(site.files[pack] for completion in site.completions for pack in completion.packs)


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="3.4: a subprocess's SIGTERM is not detected")
def test_partial_output_does_not_count_if_only_a_subprocess_is_terminated(install_function):
    body = """
        os.system("exec > image; printf 'first half,'; kill $$; printf 'second half'")
        return {"image": pathlib.Path("image"), "mask": b""}"""
    run_jobs(site := install_function(body), 1)
    assert read_reported_packs(site) == b""
