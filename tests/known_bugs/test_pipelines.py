"""Open bugs by which a pipeline's wrong result counts."""

import pytest
from skyledger.pipeline.versions import CodeMismatchError
from tests.pipeline.test_reachable_scripts import pin_stage, verify_code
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


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="3.6: commands are parsed, not watched")
@pytest.mark.parametrize(
    "source",
    [
        'run-steps --list "$STEP_LIST"',
        'sh "$(readlink -f "$STEP_LINK")"',
        'tr -d "\\r" < "$(cat "$STEP_LIST")" > step; sh step',
    ],
)
def test_outdated_script_is_refused_however_data_selects_it(tmp_path, source):
    for name in ("patch.sh", "flat.sh"):
        (tmp_path / name).touch()
    spec = pin_stage(tmp_path, source)
    (tmp_path / "flat.sh").write_text("echo outdated")
    with pytest.raises(CodeMismatchError):
        verify_code(spec, tmp_path)
