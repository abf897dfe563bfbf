import re

import pytest

from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.system.errors import InputError

SYNTHETIC_CAMPAIGN = """
name = "dr1"
exposures.synthetic.count = 10
pipeline.synthetic.image_seconds = 1
"""
USER_CAMPAIGN = """
name = "dr1"
exposures.path = "tables/visits.csv"
pipeline.image = { function = "my.module:calibrate", outputs = ["image", "mask"] }
pipeline.patch = { function = "my:stack", inputs = ["image"], outputs = ["catalog"], publish = ["catalog"] }
"""


def load_text(directory, text):
    path = directory / "campaign.toml"
    path.write_bytes(text.encode())
    return load_campaign(path)


def test_paths_are_relative_to_the_file(tmp_path):
    config = load_text(tmp_path, USER_CAMPAIGN + 'camera.path = "corners.csv"')
    assert config.exposures.path == str(tmp_path / "tables" / "visits.csv")
    assert config.camera.path == str(tmp_path / "corners.csv")


def test_scenario_tables_byte_order_mark_and_line_endings_are_ignored(tmp_path):
    scenario = "\ufeff" + SYNTHETIC_CAMPAIGN + '[testbed]\ntimeout_s = 1\n[[faults]]\naction = "kill"\n'
    assert load_text(tmp_path, scenario.replace("\n", "\r\n")) == load_text(tmp_path, SYNTHETIC_CAMPAIGN)


def test_synthetic_pipeline_sleeps_only_in_stages_with_a_duration(tmp_path):
    pipeline = resolve_pipeline(load_text(tmp_path, SYNTHETIC_CAMPAIGN).pipeline)
    assert pipeline.image.batch_function == "skyledger.pipeline.synthetic:calibrate_images_with_sleep"
    assert pipeline.patch.batch_function == "skyledger.pipeline.synthetic:stack_patches"
    assert pipeline.parameters["image_seconds"] == 1


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("colour = 1", "unknown key colour"),
        ("policy.fence_after = 1", "unknown key policy.fence_after"),
        ("policy.fence_after_s = nan", "policy.fence_after_s"),
        ("policy.fence_after_s = inf", "policy.fence_after_s"),
        ("policy.max_attempts = 0", "policy.max_attempts"),
        ('policy.reassign = "some"', "policy.reassign"),
        ('sky.patch_order = "9"', "sky.patch_order"),
        ("sky.shard_order = 10", "shard_order = 10 exceeds patch_order = 9"),
        ("shares.lyra = -1", "shares.lyra"),
        ("shares.lyra = 0", "positive share"),
        ('camera.name = "megacam"', "camera: name"),
        ('exposures.path = "visits.csv"', "exactly one of path"),
        ('exposures.columns.seeing = "fwhm"', "columns.seeing"),
        ("exposures.synthetic.dec = [10, -10]", "exposures.synthetic: dec"),
        ("exposures.synthetic.ra = [0, 361]", "exposures.synthetic.ra[1]"),
        ("exposures.synthetic.deep_fields = [{ ra = 1, dec = 1 }]", "deep_fields[0].fraction"),
        ("sky = [", "invalid TOML"),
    ],
)
def test_invalid_value_is_rejected_with_its_key(tmp_path, line, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_text(tmp_path, SYNTHETIC_CAMPAIGN + line)


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ('"dr1"', '"../dr1"', "name = '../dr1'"),
        ('name = "dr1"', "", "missing key name"),
        ("my:stack", "stack", "pipeline.patch: function"),
        ('function = "my:stack",', "", "exactly one of function, batch_function and command"),
        ('"mask"', '"image"', "duplicate"),
        ('"mask"', '"a/b"', "pipeline.image: outputs"),
        ('inputs = ["image"]', 'inputs = ["psf"]', "patch.inputs: 'psf'"),
        ('publish = ["catalog"]', 'publish = ["coadd"]', "publish: 'coadd'"),
    ],
)
def test_invalid_name_or_pipeline_is_rejected_with_its_key(tmp_path, old, new, message):
    with pytest.raises(InputError, match=re.escape(message)):
        load_text(tmp_path, USER_CAMPAIGN.replace(old, new))


def test_missing_file_is_bad_input(tmp_path):
    with pytest.raises(InputError, match=r"absent\.toml"):
        load_campaign(tmp_path / "absent.toml")
