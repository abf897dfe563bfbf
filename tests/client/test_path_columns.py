"""Image results are not reused if jobs can open a file from their row that has no recorded digest (R18.3)."""

import contextlib
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from skyledger.cli import common, submit
from skyledger.cli.main import main
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.specs.reuse import RerunRule

FUNCTION = 'function = "path_column_stage:calibrate"'
ARCHIVE_STAGE = f'{FUNCTION}\nexternal_inputs.raw.path = "{{row.path}}"\nparameters.archive = "/raw"'
ID_PATH = "/raw/id"  # With this value, `path` is the id column.
READ_PATH = 'open(job.row["path"])'


@pytest.mark.parametrize(
    ("value", "expression", "stage", "is_rerun"),
    [
        ("/raw/1", READ_PATH, FUNCTION, True),
        ("night1/1.fits.fz", 'open(ROOT / job.row.get("path"))', FUNCTION, True),
        *((name, READ_PATH, FUNCTION, True) for name in ("1.fits.xz", "1.fit.Z", "1.head", "night1/1.ccd3")),
        *((name, READ_PATH, FUNCTION, False) for name in ("SLOAN/SDSS.g", "J.Smith", "v1.2", "2024/1.5")),
        ("s3://raw/1", "read_image(job)", FUNCTION, True),
        ("/raw/1", "read_image(**job.row)", FUNCTION, True),
        ("/raw/1", "0", 'command = ["cat", "{row.path}"]', True),
        ("/raw/1", "0", 'command = ["cat", "{job_file}"]', True),
        ("/raw/1", "0", 'command = ["cat", "{row.id}"]', False),
        ("/raw/1", 'job.row["id"] + job.detector', FUNCTION, False),
        ("['/raw/1']", READ_PATH, FUNCTION, True),
        ("['g']", READ_PATH, FUNCTION, False),
        ("['/raw/1']", READ_PATH, f'{FUNCTION}\nunchecked_inputs = ["/raw"]', False),
        ("/raw/1", READ_PATH, f'{FUNCTION}\nexternal_inputs.header.path = "{{row.path}}.hdr"', True),
        (ID_PATH, "open(job.exposure_id)", FUNCTION, True),
        (ID_PATH, "0", 'command = ["cat", "{exposure_id}"]', True),
        (ID_PATH, "job.exposure_id", f'{FUNCTION}\nexternal_inputs.raw.path = "{{exposure_id}}"', False),
        ("/raw/1", "job.exposure_id", FUNCTION, False),
        ("n/a", READ_PATH, FUNCTION, False),
        ("/raw/1", READ_PATH, f'{FUNCTION}\nexternal_inputs.raw.path = "{{row.path}}"', False),
        ("/raw/1", READ_PATH, f'{FUNCTION}\nunchecked_inputs = ["row.path"]', False),
        ("/raw/1", READ_PATH, ARCHIVE_STAGE, False),
        ("/raw/1", READ_PATH, f'{ARCHIVE_STAGE}\nunchecked_inputs = ["/raw"]', False),
        ("/raw/1", READ_PATH, f'{FUNCTION}\nunchecked_inputs = ["/raw"]', False),
    ],
)
def test_undeclared_path_column_reruns_the_image_stage(
    tmp_path, monkeypatch, capsys, value, expression, stage, is_rerun
):
    (tmp_path / "visits.csv").write_text(f"id,ra,dec,path\n1,10,20,{value}\n")
    (tmp_path / "path_column_stage.py").write_text(f"def calibrate(job):\n    return {expression}\n")
    (tmp_path / "campaign.toml").write_text(f"""
        name = "dr2"
        reuse_from = "dr1"
        exposures.path = "visits.csv"
        exposures.columns.id = "{"path" if value == ID_PATH else "id"}"
        camera.detector_size_deg = [0.2, 0.2]
        [pipeline.patch]
        command = ["true"]
        inputs = ["image"]
        outputs = ["coadd"]
        [pipeline.image]
        outputs = ["image"]
        {stage}
    """)

    def build_submission(config, plan, ancestry):
        spec = SimpleNamespace(plan=None, reuse=ancestry.build_reuse(config, plan))
        return SimpleNamespace(spec=spec, succession=SimpleNamespace(supersedes=None)), b""

    records = SimpleNamespace(spec=SimpleNamespace(name="dr1", reuse=None), blocks=[], list_pipelines=list)
    ancestry, client = Ancestry([Ancestor(records, None)], rejections={"dr1": ()}), AsyncMock()
    client.build_submission.side_effect = build_submission
    monkeypatch.setattr(Ancestry, "base_shards", None)
    monkeypatch.setattr(submit, "read_ancestry", AsyncMock(return_value=ancestry))
    monkeypatch.setattr(common, "open_operator", lambda *_: contextlib.nullcontext(client))
    with pytest.raises(SystemExit) as raised:
        main(["submit", str(tmp_path / "campaign.toml")])

    assert raised.value.code == 0
    reuse = client.create_campaign.await_args.args[0].spec.reuse
    assert (reuse.sources[0].rerun, reuse.list_own_rules()) == ((RerunRule("image"),) * is_rerun, ())
    warnings = capsys.readouterr().err
    assert ('unchecked_inputs = ["row.path"]' in warnings) == is_rerun
    assert ("under /raw, which the parameter archive names" in warnings) == (stage == ARCHIVE_STAGE)
