"""Successors with a repeated stage, on real processes. Each equals a run from scratch, and its dry run."""

import hashlib
import json
from collections import Counter

import pyarrow.parquet as pq
import pytest

from tests.end_to_end.commands import runs_cluster
from tests.successors.chain import SITES, run_json, start_cluster, write_toml

VISITS = (1, 2, 3)
SOURCE = """
import json
from pathlib import Path
import pyarrow as pa

def calibrate_image(job):
    flats = json.loads(Path(job.parameters["flat_path"]).read_text())
    return {"image": flats[str(job.exposure_id)].encode(), "stars": b"1"}

def fit_zero_points(job):
    return {"zero_points": b"1"}

def stack_images(job):
    (name,) = job.inputs.keys() - {"fit.zero_points"}
    coadd = b"".join(bytes(image.read()) for image in job.inputs[name])
    return {"coadd": coadd, "catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""


class RepeatingChain:
    """No record covers the flat fields, so only a rule rejects the results of an earlier one."""

    def __init__(self, root):
        self.root = root
        self.flats = dict.fromkeys(VISITS, "a")
        (root / "pipeline/image_stage.py").write_text(SOURCE)
        rows = "".join(f"{visit},150.0,2.0,r\n" for visit in VISITS)
        (root / "pipeline/visits.csv").write_text(f"visit,ra,dec,band\n{rows}")

    def write_campaign(self, name, second_stage, version="1", reuse_versions=(), **keys):
        (flat_path := self.root / "flats.json").write_text(json.dumps(self.flats))
        stages = {
            "calibrate": {
                "dimension": "detector",
                "function": "image_stage:calibrate_image",
                "parameters": {"flat_path": str(flat_path)},
                "unchecked_inputs": [str(flat_path)],
                "outputs": ["image", "stars"],
                "publish": ["stars"],
                "reuse_versions": list(reuse_versions),
            },
            "fit": {
                "dimension": "survey",
                "function": "image_stage:fit_zero_points",
                "inputs": ["calibrate.stars"],
                "outputs": ["zero_points"],
                "publish": ["zero_points"],
                "reuse_versions": list(reuse_versions),
            },
            second_stage: {"repeats": "calibrate"},
            "stack": {
                "dimension": "patch",
                "function": "image_stage:stack_images",
                "inputs": [f"{second_stage}.image", "fit.zero_points"],
                "outputs": ["coadd", "catalog"],
                "publish": ["coadd", "catalog"],
                "reuse_versions": list(reuse_versions),
            },
        }
        document = {
            "name": name,
            "exposures": {"path": "visits.csv"},
            "camera": {"detector_size_deg": [0.01, 0.01]},
            "shares": {SITES[0]: 1},
            "pipeline": {"version": version, "stages": stages},
        }
        write_toml(path := self.root / "pipeline/campaign.toml", document | keys)
        return path

    def run_campaign(self, name, second_stage="pixels", **keys):
        """Return the number of images that the second instance took from each campaign."""
        path = self.write_campaign(name, second_stage, **keys)
        estimate = run_json("submit", path, "--dry-run")["stages"][second_stage]
        run_json("submit", path)
        run_json("release", "publish", "--wait", "--timeout=120")
        run_json("release", "export", "--campaign", name, "--output", export := self.root / name)
        run_json("verify", export, "--processes=1")
        first, second, stack = (
            pq.read_table(export / "provenance" / stage).to_pylist()
            for stage in ("calibrate", second_stage, "stack")
        )
        for row in (*first, *second):
            assert row["image_sha256"] == hashlib.sha256(self.flats[row["exposure_id"]].encode()).digest()
        coadd = "".join(self.flats.values()).encode()
        assert {row["coadd_sha256"] for row in stack} == {hashlib.sha256(coadd).digest()}
        counts = Counter(row["reused_from"] for row in second)
        assert (estimate["run_job_count"], estimate["adopted_job_count"]) == (counts[None], counts[name])
        assert estimate["reused_job_count"] == len(second) - counts[None] - counts[name]
        return counts


@pytest.mark.slow
@runs_cluster
def test_rules_and_waivers_of_either_instance_apply_to_both(tmp_path):
    with start_cluster(tmp_path, SITES[:1]):
        chain = RepeatingChain(tmp_path)
        assert chain.run_campaign("dr1") == {"dr1": 3}

        chain.flats[1] = "b"
        rerun = [{"stage": "pixels", "exposure": 1}]
        assert chain.run_campaign("dr2", reuse_from="dr1", rerun=rerun) == {"dr1": 2, "dr2": 1}

        # The rule of dr2 applies to its sibling, which has no stage of that name.
        chain.flats[2] = "c"
        keys = {"version": "2", "reuse_versions": ["1"], "rerun": [{"stage": "calibrate", "exposure": 2}]}
        assert chain.run_campaign("dr3", "recalibrate", reuse_from="dr1", **keys) == {"dr1": 1, "dr3": 2}
