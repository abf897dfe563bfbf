import re

import pytest

from skyledger.config.pipeline import NamedStageConfig, PipelineConfig, StageConfig
from skyledger.specs.stages import Dimension


@pytest.mark.parametrize(
    ("keys", "expected"),
    [
        ({"command": ("{site}",)}, "patch.command[0] = '{site}' must name a program"),
        ({"command": ("stack", "{band}")}, "patch.command[1]: unknown placeholder {band}"),
        ({"command": ("stack", "{output.image}")}, "unknown placeholder {output.image}"),
        ({"command": ("stack", "-i{inputs.image}")}, "{inputs.image} must be a whole argument"),
        ({"command": ("stack",), "file_names": {"coadd": "../a"}}, "file_names.coadd = '../a'"),
        ({"command": ("stack",), "file_names": {"coadd": "catalog"}}, "the same file name"),
        ({"function": "my:stack", "exclude_exit_code": 3}, "exclude_exit_code require command"),
    ],
)
def test_invalid_command_is_rejected_with_its_key(keys, expected):
    image = StageConfig(("image",), function="my:calibrate")
    with pytest.raises(ValueError, match=re.escape(expected)):
        PipelineConfig(image=image, patch=StageConfig(("coadd", "catalog"), inputs=("image",), **keys))


def test_file_name_of_an_input_may_not_be_the_default_of_another():
    def create_stage(other_input):
        keys = {"dimension": Dimension.PATCH, "command": ("stack",), "outputs": ("catalog",)}
        inputs = ("calibrate.science", other_input)
        return NamedStageConfig(**keys, inputs=inputs, file_names={"calibrate.science": "image"})

    create_stage("coadd.image")  # Each source stage has its own directory.
    with pytest.raises(ValueError, match=r"'calibrate.science' and 'calibrate.image' the same file name"):
        create_stage("calibrate.image")
