"""Open bugs by which a pipeline's wrong result counts."""

import pytest
import uvloop
from tests.worker.site import IMAGE_BLOCK, wait_until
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


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="3.6: code_digest omits a script that an outside file names"
)
def test_changed_script_whose_name_comes_from_an_outside_file_gives_no_result(
    install_function, tmp_path, tmp_path_factory
):
    async def run_job():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(
                lambda: site.completions or site.failures or any(poll.problem for poll in site.polls)
            )

    script = tmp_path / "steps/calibrate.sh"
    script.parent.mkdir()
    script.write_text("printf 'submitted code' > image")
    (list_path := tmp_path_factory.mktemp("site") / "steps.txt").write_text(str(script))
    (tmp_path / "stage.sh").write_text(f"xargs sh < {list_path}; touch mask")
    site = install_function("pass", function=None, command=("sh", "{pipeline}/stage.sh"))
    script.write_text("printf 'changed code' > image")
    uvloop.run(run_job())
    assert read_reported_packs(site) == b""
