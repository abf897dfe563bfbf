import asyncio
import os
import subprocess
import sys

import pytest

from skyledger.pipeline.loader import CallStyle, verify_pipeline
from skyledger.pipeline.versions import pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.system.errors import InputError
from skyledger.worker.processes.inspection import load_stages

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
    (tmp_path / "survey" / "crashing.py").write_text("import os; os.abort()")
    (tmp_path / "survey_other.py").write_text(SOURCE)
    monkeypatch.syspath_prepend(tmp_path)


def load_pipeline(spec, allowed, directory):
    return asyncio.run(load_stages(verify_pipeline(spec, allowed, directory), ["image"], directory))


def load_stage(config, allowed, directory=None):
    return load_pipeline(PipelineSpec("1", config, config), allowed, directory).stages["image"]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("name", "expected"),
    [
        ("run_sync", CallStyle.SYNC),
        ("run_async", CallStyle.ASYNC),
        ("generate_async", CallStyle.ASYNC_GENERATOR),
    ],
)
def test_submodule_of_an_allowed_package_is_loaded(name, expected):
    stage = load_stage(StageSpec(("image",), batch_function=f"survey.stages:{name}"), ["survey"])
    assert (stage.config.is_batch, stage.style) == (True, expected)
    assert "survey.stages" not in sys.modules


@pytest.mark.slow
@pytest.mark.parametrize(
    ("reference", "expected"),
    [
        ("survey_other:run_sync", "not in this site's allowed_pipelines"),
        ("survey.missing:run_sync", "ModuleNotFoundError"),
        ("survey.broken:run_sync", "RuntimeError: no calibration files"),
        ("survey.crashing:run_sync", "the import was killed by signal 6"),
        ("survey.stages:constant", "has no function 'constant'"),
        ("survey.stages:generate_sync", "may be a generator"),
        ("survey.stages:generate_async", "may be a generator"),
    ],
)
def test_invalid_reference_names_the_key_and_the_cause(reference, expected):
    with pytest.raises(InputError, match=f"pipeline.image.function = '{reference}'.*{expected}"):
        load_stage(StageSpec(("coadd",), function=reference), ["survey"])
    assert "survey_other" not in sys.modules


@pytest.mark.slow
@pytest.mark.parametrize(
    ("setting", "value", "expected"),
    [
        ("skyledger.worker.processes.inspection.IMPORT_TIMEOUT_S", 0.05, "exceeded IMPORT_TIMEOUT_S = 0.05"),
        ("tempfile.tempdir", "/missing", "TMPDIR: cannot create a job directory"),
    ],
)
def test_import_that_cannot_finish_names_the_cause(tmp_path, monkeypatch, setting, value, expected):
    (tmp_path / "survey/hanging.py").write_text("import time; time.sleep(1000)")
    monkeypatch.setattr(setting, value)
    with pytest.raises(InputError, match=expected):
        load_stage(StageSpec(("coadd",), function="survey.hanging:run"), ["survey"])


@pytest.mark.parametrize(
    "allowed", ["sh", ("sh",), ("sh", "-c"), ("sh", "-c", "false"), ("sh", "-c", "true", "")]
)
def test_command_is_allowed_only_with_exactly_its_arguments(allowed):
    config = StageSpec(("image",), command=("sh", "-c", "true"))
    with pytest.raises(InputError, match="not in this site's allowed_pipelines"):
        load_stage(config, [allowed])
    assert load_stage(config, [allowed, config.command]).arguments == ["-c", "true"]


@pytest.mark.parametrize("program", ["./survey_other.py", "skyledger-missing-program"])
def test_program_must_be_executable(tmp_path, program):
    with pytest.raises(InputError, match="is not an executable file"):
        load_stage(StageSpec(("image",), command=(program,)), [(program,)], tmp_path)


@pytest.mark.parametrize(
    ("name", "is_covered"),
    [
        ("survey/broken.py", True),
        ("stack.py", True),
        ("settings/flat", True),
        ("settings/.swp", False),
        ("notes", False),
    ],
)
def test_digest_covers_the_package_the_scripts_and_the_listed_files(tmp_path, name, is_covered):
    (tmp_path / "settings").mkdir()
    (tmp_path / "stack.py").touch()
    image = StageSpec(("image",), function="survey.stages:run_sync")
    patch = StageSpec(("coadd",), command=("{python}", "{pipeline}/stack.py"))
    spec = pin_pipeline(PipelineSpec("1", image, patch, files=("settings",)), tmp_path)
    (tmp_path / name).write_text("changed")
    assert (pin_pipeline(spec, tmp_path).code_digest != spec.code_digest) == is_covered


def test_module_beside_the_campaign_must_equal_an_installed_one(tmp_path):
    config, directory = StageSpec(("image",), function="survey_other:run_sync"), tmp_path / "campaign"
    spec = PipelineSpec("1", config, config)
    directory.mkdir()
    (directory / "survey_other.py").write_text(SOURCE)
    assert pin_pipeline(spec, directory).code_digest == pin_pipeline(spec, tmp_path).code_digest
    (directory / "survey_other.py").write_text("changed")
    with pytest.raises(InputError, match=f"differs from the installed one at {tmp_path}/survey_other.py"):
        pin_pipeline(spec, directory)


@pytest.mark.slow
def test_main_module_does_not_import_from_the_working_directory(tmp_path):
    (tmp_path / "campaign").mkdir()
    (tmp_path / "campaign/campaign.toml").write_text("""
        name = "test"
        exposures.synthetic.count = 1
        pipeline.image = { function = "survey_other:run_sync", outputs = ["image"] }
        pipeline.patch = { function = "survey_other:run_sync", inputs = ["image"], outputs = ["coadd"] }
    """)
    command = [sys.executable, "-m", "skyledger", "run", "campaign/campaign.toml", "--output", "output"]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=60, check=False)
    assert result.returncode == 2 and "is neither installed nor in" in result.stderr


@pytest.mark.slow
def test_new_version_reloads_every_module_of_the_package(tmp_path):
    (tmp_path / "survey/stages.py").write_text("from . import constants\nraise ValueError(constants.GAIN)")
    config = StageSpec(("image",), function="survey.stages:run")
    for gain in (1, 2):
        (path := tmp_path / "survey/constants.py").write_text(f"GAIN = {gain}")
        os.utime(path, (1, 1))  # Python takes the first version's bytecode for current.
        spec = pin_pipeline(PipelineSpec(str(gain), config, config), tmp_path)
        with pytest.raises(InputError, match=f"ValueError: {gain}"):
            load_pipeline(spec, ["survey"], tmp_path)


@pytest.mark.slow
def test_public_names_are_imported_lazily():
    program = (
        "import sys, skyledger; print('numpy' in sys.modules, hasattr(skyledger, 'unknown'), "
        "all(isinstance(getattr(skyledger, name), type) for name in skyledger.__all__))"
    )
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False False True\n"
