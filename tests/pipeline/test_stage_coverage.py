"""A function may load exactly the scripts of the pipeline's directory that its results' digests cover."""

import importlib
import os
import sys
from unittest import mock

import pytest

from skyledger.pipeline.loader import verify_pipeline
from skyledger.pipeline.versions import pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec

IMAGE_FUNCTION = StageSpec(("image",), function="covered_images:run")
PATCH_FUNCTION = StageSpec(("coadd",), function="covered_patches:run")
IMAGE_COMMAND = StageSpec(("image",), command=("{python}", "{pipeline}/covered_images.py"))
PATCH_COMMAND = StageSpec(("coadd",), command=("{python}", "{pipeline}/covered_patches.py"))
PATCH_WRAPPER = StageSpec(("coadd",), command=("./stack.sh",))


def write_files(directory, sources):
    for name, text in sources.items():
        (directory / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / name).write_text(text)


def load_pipeline(directory, image=IMAGE_FUNCTION, patch=PATCH_FUNCTION, files=()):
    spec = pin_pipeline(PipelineSpec("1", image, patch, files=files), directory)
    return verify_pipeline(spec, spec.list_permissions(), directory)


def find_uncovered_file(pipeline, stage_name, path):
    return pipeline.coverages[stage_name].find_uncovered_file("open", (str(path), "r", os.O_RDONLY))


def test_stage_may_import_the_module_of_the_other_stage(tmp_path):
    sources = {"covered_images.py": "import covered_patches", "covered_patches.py": "import covered_images"}
    write_files(tmp_path, sources)
    pipeline = load_pipeline(tmp_path)
    assert not find_uncovered_file(pipeline, "patch", tmp_path / "covered_images.py")
    assert not find_uncovered_file(pipeline, "image", tmp_path / "covered_patches.py")


@pytest.mark.parametrize(("files", "expected"), [(("gains.py",), None), ((), "gains.py")])
def test_function_may_load_a_commands_import_only_if_it_is_declared(tmp_path, files, expected):
    write_files(tmp_path, {"covered_images.py": "import gains", "covered_patches.py": "", "gains.py": ""})
    pipeline = load_pipeline(tmp_path, IMAGE_COMMAND, files=files)
    assert find_uncovered_file(pipeline, "patch", tmp_path / "gains.py") == expected


@pytest.mark.parametrize("image", [IMAGE_FUNCTION, IMAGE_COMMAND])
@pytest.mark.parametrize("patch", [PATCH_FUNCTION, PATCH_COMMAND])
@pytest.mark.parametrize("image_source", ["import band_r", "__import__(f'band_{band}')"])
@pytest.mark.parametrize(
    ("source", "is_covered"),
    [
        ("import io, pickle", True),
        ("load(file, allow_pickle=True)", True),
        ("load(file)  # No pickle", False),
    ],
)
def test_patch_stage_that_unpickles_covers_the_image_modules(
    tmp_path, image, patch, image_source, source, is_covered
):
    write_files(tmp_path, {"covered_images.py": image_source, "covered_patches.py": source, "band_r.py": ""})
    pipeline = load_pipeline(tmp_path, image, patch)
    if patch is PATCH_FUNCTION:
        assert (find_uncovered_file(pipeline, "patch", tmp_path / "band_r.py") is None) == is_covered
    # A corrected method leaves the pickled bytes equal, so only the patch stage's digests prevent reuse.
    (tmp_path / "band_r.py").write_text("GAIN = 2")
    assert (load_pipeline(tmp_path, image, patch).spec.patch != pipeline.spec.patch) == is_covered


@pytest.mark.parametrize(
    ("module_path", "linked_name"),
    [
        ("src/covered_images/__init__.py", None),
        ("src/covered_images.py", None),
        ("covered_images/__init__.py", "covered_images"),
        ("src/covered_images/__init__.py", "src"),
        ("covered_images.py", "covered_images.py"),
    ],
)
def test_script_beside_a_module_must_be_declared(tmp_path, monkeypatch, module_path, linked_name):
    directory = tmp_path / "pipeline"
    source_directory = tmp_path / "checkout" if linked_name else directory
    write_files(directory, {"covered_patches.py": "", "lib/library.py": ""})
    write_files(source_directory, {module_path: ""})
    (script := (source_directory / module_path).with_name("calibrate.sh")).touch()
    if linked_name:
        (directory / linked_name).symlink_to(source_directory / linked_name)
    for name in ("src", "lib"):
        monkeypatch.syspath_prepend(directory / name)
    pipeline = load_pipeline(directory)
    name = find_uncovered_file(pipeline, "image", script)
    assert name and script.samefile(directory / name)
    assert not find_uncovered_file(pipeline, "image", directory / "lib/library.py")
    (directory / "declared.sh").symlink_to(script)
    assert not find_uncovered_file(load_pipeline(directory, files=("declared.sh",)), "image", script)


def test_library_that_is_installed_beside_the_package_is_exempt(tmp_path, monkeypatch):
    names = ["covered_images/__init__.py", "covered_images/run.sh", "library/core.py", "a-1.dist-info/RECORD"]
    write_files(tmp_path / "lib", dict.fromkeys([*names, "covered_patches.py", "single.py"], ""))
    monkeypatch.syspath_prepend(tmp_path / "lib")
    pipeline = load_pipeline(tmp_path)
    assert not find_uncovered_file(pipeline, "image", tmp_path / "lib/library/core.py")
    assert not find_uncovered_file(pipeline, "image", tmp_path / "lib/single.py")
    assert find_uncovered_file(pipeline, "image", tmp_path / "lib/covered_images/run.sh")


@pytest.mark.parametrize(
    ("patch", "sources"),
    [
        (PATCH_WRAPPER, {"stack.sh": "python $HERE/stack.py", "stack.py": "import pickle"}),
        (PATCH_WRAPPER, {"stack.sh": "python $HERE/stack.py", "stack.py": "import a", "a.py": "import dill"}),
        (PATCH_WRAPPER, {"stack.sh": "python <<EOF\nimport pickle\nEOF"}),
        (PATCH_FUNCTION, {"covered_patches.py": "run([HERE / 'stack.py'])", "stack.py": "import pickle"}),
        (StageSpec(("coadd",), command=("{python}", "-c", "import pickle")), {}),
    ],
)
def test_indirect_unpickler_covers_the_image_modules(tmp_path, patch, sources):
    write_files(tmp_path, {"covered_images.py": "import model", "model.py": ""} | sources)
    spec = load_pipeline(tmp_path, patch=patch).spec
    (tmp_path / "model.py").write_text("GAIN = 2")
    assert load_pipeline(tmp_path, patch=patch).spec.patch != spec.patch


def test_library_beside_the_target_of_a_linked_module_is_exempt(tmp_path, monkeypatch):
    names = ["images_v2.py", "fitslib/__init__.py", "fitslib/codec.py", "single.py", "run.sh", "steps/a.py"]
    write_files(library := tmp_path / "library", dict.fromkeys(names, ""))
    write_files(directory := tmp_path / "pipeline", {"covered_patches.py": ""})
    (directory / "covered_images.py").symlink_to(library / "images_v2.py")
    monkeypatch.syspath_prepend(library)
    pipeline = load_pipeline(directory)

    def list_uncovered_names():
        return [name for name in names if find_uncovered_file(pipeline, "image", library / name)]

    assert list_uncovered_names() == names[1:]  # No digest has a module that is only run by its path.
    with mock.patch.dict(sys.modules):
        for name in ("fitslib", "single"):
            importlib.import_module(name)
        assert list_uncovered_names() == names[-2:]


@pytest.mark.parametrize(
    ("column", "value", "is_argument", "expected"),
    [
        ("recipe", "flat.sh", True, "steps/flat.sh"),
        ("recipe", "bias,flat.sh", True, "steps/flat.sh"),
        ("recipe", "$PIPELINE/steps/fl*.sh", True, "steps/flat.sh"),
        ("recipe", "dark.sh", True, "extra/dark.sh"),
        ("recipe", "nice stack", False, "stack"),
        ("unused", "flat.sh", False, "steps/flat.sh"),
        ("unused", "deep stack", False, None),
        ("unused", "stack", False, None),
        ("unused", "Checked with flat.sh", False, None),
        ("path", "/data/stack", True, None),
        ("path", "raw/*", True, None),
        ("unused", "/opt/telescope/flat.sh", False, None),
        ("recipe", "{root}/pipeline/steps/flat.sh", True, "steps/flat.sh"),
        ("recipe", "bias,DIRECTORY/steps/fl*.sh", True, "steps/flat.sh"),
    ],
)
def test_row_names_scripts_of_the_named_directories(tmp_path, column, value, is_argument, expected):
    source = '#!/bin/sh\nSTEPS=$(dirname "$0")/steps\n"$STEPS/$(jq -r .row.recipe "$1")"'
    write_files(
        tmp_path, {"calibrate": source, "stack": "#!/bin/sh", "steps/flat.sh": "", "extra/dark.sh": ""}
    )
    image = StageSpec(("image",), command=("./calibrate", "{job_file}"), parameters={"directory": "extra"})
    pipeline = load_pipeline(tmp_path, image, StageSpec(("coadd",), command=("./stack",)))
    value = value.replace("DIRECTORY", str(tmp_path))
    assert pipeline.coverages["image"].find_named_script(column, value, is_argument) == expected


def test_rows_are_not_matched_in_data_directories_without_scripts(tmp_path):
    nights = [f"calib/night{index}" for index in range(3)]
    files = {f"{night}/zeropoint.txt": "25" for night in nights}
    files["calib/index.txt"] = "\n".join([*nights, "extra"])
    write_files(tmp_path, files | {"calibrate": "#!/bin/sh", "extra/steps/dark": "#!/bin/sh"})
    image = StageSpec(("image",), command=("./calibrate", "{job_file}"), files=("calib",))
    coverage = load_pipeline(tmp_path, image, StageSpec(("coadd",), command=("true",))).coverages["image"]
    assert coverage.script_directories == {tmp_path, tmp_path / "extra"}
    assert coverage.find_named_script("recipe", "steps/dark", True) == "extra/steps/dark"
