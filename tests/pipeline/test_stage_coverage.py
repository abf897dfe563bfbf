"""A function may load exactly the scripts of the pipeline's directory that its results' digests cover."""

import os

from skyledger.pipeline.loader import verify_pipeline
from skyledger.pipeline.versions import pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec

IMAGE_FUNCTION = StageSpec(("image",), function="covered_images:run")
PATCH_FUNCTION = StageSpec(("coadd",), function="covered_patches:run")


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
