"""R18.4: a path in a command covers every file that it can name."""

import time

import pytest
from msgspec.structs import replace

from skyledger.pipeline.command_files import find_uncovered_placeholder, names_whole_directory
from skyledger.pipeline.versions import (
    CodeMismatchError,
    InstalledCode,
    find_code_files,
    is_same_pipeline,
    pin_pipeline,
)
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.system.errors import InputError

CONFIG_FILES = ["config/g.cfg", "config/r.cfg", "config/deep/r.cfg", "config/notes.txt"]
FILES = [*CONFIG_FILES, "config/.r.cfg", "r.cfg", "run.sh", "a [1].txt", "steps/r.py", "steps/lib/flat.py"]


@pytest.fixture
def directory(tmp_path):
    directory = tmp_path / "pipeline [2]"
    for name in FILES:
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text("import lib.flat")
    return directory


def build_spec(argument):
    image = StageSpec(("image",), command=("sh", argument), parameters={"depth": "deep"})
    return PipelineSpec("1", image, StageSpec(("catalog",), command=("true",)))


@pytest.mark.parametrize(
    ("argument", "expected"),
    [
        ("{pipeline}/config/{band}.cfg", CONFIG_FILES[:2]),
        ("--config={pipeline}/./config/{row.file name}.cfg", CONFIG_FILES[:3]),
        ("{pipeline}/config/{band}", CONFIG_FILES),
        ("{pipeline}/config/{site}/{band}.cfg", ["config/deep/r.cfg"]),
        ("{pipeline}/config/{parameters.depth}", ["config/deep/r.cfg"]),
        ("{pipeline}/{band}.cfg", ["r.cfg"]),
        ("{pipeline}/r.cfg,{pipeline}/config/g.cfg", ["r.cfg", "config/g.cfg"]),
        ("{pipeline}/run.sh '{pipeline}/{band}.cfg' >{output.image}", ["run.sh", "r.cfg"]),
        ("{pipeline}/a [1].txt", ["a [1].txt"]),
        ("{pipeline}/steps/{band}.py", ["steps/r.py", "steps/lib/flat.py"]),
        ("cat {pipeline}/config/*.cfg", CONFIG_FILES[:2]),
        ("{pipeline}{row.path}", []),
        ("--directory={pipeline}", []),
        ("cd {pipeline}/ && true", []),
    ],
)
def test_argument_covers_the_files_that_it_can_name(directory, argument, expected):
    spec = pin_pipeline(build_spec(argument), directory)
    assert sorted(find_code_files(spec, directory)) == sorted(expected)
    assert names_whole_directory(spec.image) == (not expected)


@pytest.mark.parametrize(
    ("argument", "message"),
    [("{pipeline}/{row.path}", "can name any file"), ("{pipeline}/configs/{band}.cfg", "names no file")],
)
def test_argument_without_a_definite_set_of_files_is_refused(directory, argument, message):
    with pytest.raises(InputError, match=message):
        pin_pipeline(build_spec(argument), directory)


@pytest.mark.parametrize("digest_version", [1, 2])
def test_stored_digest_keeps_its_rules(directory, digest_version):
    spec = replace(build_spec("{pipeline}/steps/{band}.py"), parameters={"gain": 1})
    stored = pin_pipeline(spec, directory, digest_version)
    assert find_code_files(stored, directory) == {}
    assert is_same_pipeline(spec, directory, stored)
    assert not is_same_pipeline(replace(spec, parameters={"gain": 1.0}), directory, stored)


@pytest.mark.parametrize("name", ["config/deep/i.cfg", "config/wide/r.cfg"])
def test_worker_notices_a_new_matching_file(directory, name):
    code = InstalledCode(
        pin_pipeline(build_spec("{pipeline}/config/{site}/{band}.cfg"), directory), directory
    )
    code.verify_digest()
    (directory / "unrelated.log").touch()
    code.verify_digest()
    time.sleep(0.02)  # A filesystem's clock may advance only every 10 ms.
    (directory / name).parent.mkdir(exist_ok=True)
    (directory / name).touch()
    with pytest.raises(CodeMismatchError):
        code.verify_digest()


@pytest.mark.parametrize(
    ("name", "value", "is_covered"),
    [
        ("row.file", "deep/r", True),
        ("row.file", "../r", False),
        ("band", ".r", False),
        ("band", "a/r", False),
    ],
)
def test_value_cannot_leave_the_covered_files(name, value, is_covered):
    argument, values = (
        f"cat {{pipeline}}/config/{{{name}}}.cfg {{scratch}}",
        {name: value, "scratch": "/.a/b"},
    )
    assert find_uncovered_placeholder(argument, values) == (None if is_covered else name)
