"""No digest in a plan lets a reader test guesses of a password in the code that the campaign file names."""

import hashlib

import pytest

from skyledger.pipeline.submission import decode_submission
from skyledger.pipeline.versions import adopt_digest_forms, is_same_pipeline, pin_pipeline, verify_code
from skyledger.protocol.software import derive_record_key
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.system.errors import InputError

KEY = derive_record_key("0123456789abcdef")
STAGE = StageSpec(("image",), command=("sh", "{pipeline}/stage.sh"), files=("settings.toml",))
SPEC = PipelineSpec("1", STAGE, STAGE)
TEXTS = {"stage.sh": "fetch --password orion42", "settings.toml": 'password = "orion43"'}


@pytest.fixture
def directory(public_directory):
    for name, text in TEXTS.items():
        (public_directory / name).write_text(text)
        (public_directory / name).chmod(0o644)
    return public_directory


def list_digests(spec):
    return [spec.code_digest, spec.image.code_digest, spec.image.files_digest]


@pytest.mark.parametrize(
    ("name", "expected"),
    [("stage.sh", [False, False, True]), ("settings.toml", [False, True, False]), (".", [False] * 3)],
)
def test_only_digests_of_public_files_are_plain(directory, name, expected):
    plain_digests = list_digests(pin_pipeline(SPEC, directory))
    assert list_digests(pin_pipeline(SPEC, directory, KEY)) == plain_digests
    (directory / name).chmod(0o750)
    spec = pin_pipeline(SPEC, directory, KEY)
    assert [digest in plain_digests for digest in list_digests(spec)] == expected
    for file_name, text in TEXTS.items():
        is_plain = hashlib.sha256(text.encode()).hexdigest() in decode_submission(spec).facts.values()
        assert is_plain == (name not in (file_name, "."))


def test_keyed_digest_is_verified_whatever_the_workers_permissions(directory):
    directory.chmod(0o700)
    spec = pin_pipeline(SPEC, directory, KEY)
    directory.chmod(0o755)
    verify_code(spec, directory, KEY)
    assert is_same_pipeline(SPEC, directory, spec, KEY)
    (directory / "stage.sh").write_text("fetch --password orion44")
    with pytest.raises(InputError, match="the installed code has digest hmac-"):
        verify_code(spec, directory, KEY)


@pytest.mark.parametrize("modes", [(0o755, 0o700), (0o700, 0o755)])
def test_unchanged_code_keeps_the_digests_of_an_earlier_version(directory, modes):
    directory.chmod(modes[0])
    earlier = pin_pipeline(SPEC, directory, KEY)
    directory.chmod(modes[1])
    spec = adopt_digest_forms(pin_pipeline(SPEC, directory, KEY), [earlier], KEY)
    assert list_digests(spec) == list_digests(earlier)
    (directory / "stage.sh").write_text("fetch --password orion44")
    update = pin_pipeline(SPEC, directory, KEY)
    expected = [update.code_digest, update.image.code_digest, earlier.image.files_digest]
    assert list_digests(adopt_digest_forms(update, [earlier], KEY)) == expected
