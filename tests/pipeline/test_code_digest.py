import hashlib
import shutil
import time

import pytest
from msgspec.structs import replace

from skyledger.pipeline.versions import CodeMismatchError, InstalledCode, pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec

FILES = {
    "digest_stages.py": "import json, numpy, skyledger\ndef run(job):\n    import digest_helper",
    "digest_helper.py": "from digest_package.flat import gain\nimportlib.import_module('digest_plugin')",
    "digest_plugin.py": "import digest_stages",
    "digest_package/__init__.py": "",
    "digest_package/flat/gain.py": "from .. import constants",
    "digest_package/constants.py": "",
    "bin/stack": "#!/usr/bin/env python3\nimport weights\nsyntax of a later Python",
    "bin/weights.py": "",
    "config/stack.cfg": "",
    "shared/detect.cfg": "",
    "unused.py": "",
}
SPEC = PipelineSpec(
    "1",
    StageSpec(("image",), function="digest_stages:run"),
    StageSpec(("catalog",), command=("./bin/stack",)),
    files=("config",),
)


@pytest.fixture
def directory(tmp_path):
    directory = tmp_path / "campaign"
    for name, text in FILES.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)
    (directory / "config/shared").symlink_to("../shared")
    (directory / "shared/cycle").symlink_to("../config")
    return directory


@pytest.mark.parametrize("name", FILES)
def test_digest_covers_imports_and_linked_directories(directory, name):
    spec = pin_pipeline(SPEC, directory)
    (directory / name).write_text(FILES[name] + "\n# changed")
    assert (pin_pipeline(SPEC, directory).code_digest == spec.code_digest) == (name == "unused.py")


def test_installed_copy_has_the_same_digest_without_other_libraries(directory, tmp_path, monkeypatch):
    spec = pin_pipeline(SPEC, directory)
    (root := tmp_path / "site-packages").mkdir()
    for path in list(directory.glob("digest_*")):
        shutil.move(path, root)
    (root / "numpy.py").touch()
    (root / "survey-1.dist-info").mkdir()
    (root / "survey-1.dist-info/RECORD").write_text("".join(f"{name},,\n" for name in FILES))
    monkeypatch.syspath_prepend(root)
    assert pin_pipeline(SPEC, directory) == spec
    InstalledCode(spec, directory).verify_digest()
    (root / "digest_plugin.py").write_text("")
    with pytest.raises(CodeMismatchError):
        InstalledCode(spec, directory).verify_digest()


def test_first_file_of_an_empty_directory_is_detected(directory):
    (directory / "config/overrides").mkdir()
    code = InstalledCode(pin_pipeline(SPEC, directory), directory)
    code.verify_digest()
    time.sleep(0.02)  # The kernel's file timestamps advance in ticks.
    (directory / "config/overrides/r.cfg").touch()
    with pytest.raises(CodeMismatchError):
        code.verify_digest()


def test_version_1_digest_still_matches(directory):
    names = {
        "bin/stack": "bin/stack",
        "config/stack.cfg": "config/stack.cfg",
        "digest_stages": "digest_stages.py",
    }
    entries = [
        key.encode() + b"\0" + hashlib.sha256(FILES[name].encode()).digest() for key, name in names.items()
    ]
    code = InstalledCode(replace(SPEC, code_digest=hashlib.sha256(b"".join(entries)).hexdigest()), directory)
    code.verify_digest()
    assert code.files.keys() == names.keys()
