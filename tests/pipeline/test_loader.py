import subprocess
import sys

import pytest

from skyledger.config.pipeline import StageConfig
from skyledger.pipeline.loader import CallStyle, load_stage
from skyledger.system.errors import InputError

SOURCE = """
constant = 1
def run_sync(job): ...
async def run_async(job): ...
def generate_sync(batch): yield
async def generate_async(batch): yield
"""


@pytest.fixture(autouse=True)
def install_package(tmp_path, monkeypatch):
    (tmp_path / "survey").mkdir()
    (tmp_path / "survey" / "stages.py").write_text(SOURCE)
    (tmp_path / "survey" / "broken.py").write_text("raise RuntimeError('no calibration files')")
    (tmp_path / "survey_other.py").write_text(SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    yield
    for name in ("survey", "survey.stages"):
        sys.modules.pop(name, None)


@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("run_sync", CallStyle.SYNC),
        ("run_async", CallStyle.ASYNC),
        ("generate_async", CallStyle.ASYNC_GENERATOR),
    ],
)
def test_submodule_of_an_allowed_package_is_loaded(name, expected):
    stage = load_stage("image", StageConfig(("image",), batch_function=f"survey.stages:{name}"), ["survey"])
    assert (stage.function.__name__, stage.is_batch, stage.style) == (name, True, expected)


@pytest.mark.parametrize(
    ("reference", "expected"),
    [
        ("survey_other:run_sync", "not in this site's allowed_pipelines"),
        ("survey.missing:run_sync", "ModuleNotFoundError"),
        ("survey.broken:run_sync", "RuntimeError: no calibration files"),
        ("survey.stages:constant", "has no function 'constant'"),
        ("survey.stages:generate_sync", "may be a generator"),
        ("survey.stages:generate_async", "may be a generator"),
    ],
)
def test_invalid_reference_names_the_key_and_the_cause(reference, expected):
    with pytest.raises(InputError, match=f"pipeline.patch.function = '{reference}'.*{expected}"):
        load_stage("patch", StageConfig(("coadd",), function=reference), ["survey"])
    assert "survey_other" not in sys.modules


def test_public_names_are_imported_lazily():
    program = (
        "import sys, skyledger; print('numpy' in sys.modules, hasattr(skyledger, 'unknown'), "
        "all(getattr(skyledger, name).__name__ == name for name in skyledger.__all__))"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False False True\n"
