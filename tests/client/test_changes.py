"""`pipeline update` refuses a file whose other changes it cannot apply."""

import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from skyledger.api import connection
from skyledger.cli.main import main
from skyledger.config.campaign import load_campaign
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import encode_plan
from skyledger.protocol.records import SuccessionKeys

FILES = {
    "visits.csv": "id,ra,dec,rotation,raw\n1,10.0,20.0,0,a.fits\n2,30.0,20.0,0,b.fits\n",
    "campaign.toml": """
        name = "dr1"
        exposures = { path = "visits.csv", angle_unit = "deg" }
        camera.detector_size_deg = [0.2, 0.2]
        sky = { patch_order = 6, shard_order = 4 }
        shares = { lyra = 40, westhaven = 35, northmoor = 25 }
        policy.max_attempts = 3
        pipeline.synthetic.image_seconds = 1
    """,
}


@pytest.mark.parametrize(
    ("old", "new", "section"),
    [
        ("image_seconds = 1", "image_seconds = 2", None),
        ("b.fits\n", "b.fits\n3,50.0,20.0,0,c.fits\n", "exposures"),
        ("a.fits", "moved.fits", "exposures"),
        ("[0.2, 0.2]", "[0.2, 0.3]", "camera"),
        ("patch_order = 6", "patch_order = 7", "sky"),
        ("shard_order = 4", "shard_order = 0", "sky"),
        ("lyra = 40", "lyra = 10", "shares"),
        ("max_attempts = 3", "max_attempts = 9", "policy"),
        ('"dr1"', '"dr1"\nkeep_exclusions = false', "keep_exclusions"),
        ('"dr1"', '"dr1"\nignore_reruns_of = ["dr0"]', "ignore_reruns_of"),
    ],
)
def test_changed_section_is_refused_by_name(tmp_path, monkeypatch, capsys, old, new, section):
    def run_update(*options):
        with pytest.raises(SystemExit) as raised:
            main(["pipeline", "update", str(tmp_path / "campaign.toml"), *options])
        return raised.value.code, client.update_pipeline.await_count

    for name, text in FILES.items():
        (tmp_path / name).write_text(text)
    config, client = load_campaign(tmp_path / "campaign.toml"), AsyncMock()
    spec = SimpleNamespace(plan=None, reuse=None, shares=config.shares, policy=config.policy.build_spec())
    spec.succession_keys, spec.share = SuccessionKeys(None, ()), config.share
    client.get_records.return_value.spec = spec
    client.get_records.return_value.list_pipelines = list
    client.get_record_key = lambda: b"key"
    client.stores.read_file.return_value = encode_plan(build_plan(config))
    monkeypatch.setattr(connection, "open_operator", lambda *_: contextlib.nullcontext(client))
    for name, text in FILES.items():
        (tmp_path / name).write_text(text.replace(old, new))

    assert run_update() == ((2, 0) if section else (0, 1))
    if section:
        assert f"in [{section}], and only" in capsys.readouterr().err
        assert run_update("--pipeline-only") == (0, 1)
