#!/usr/bin/env python
"""RL13, RL14: `trace` labels an exposure row as verified exactly if a worker compared its `sha256_column`.

A successor with a new `version` reuses the image job through `reuse_versions`. With --control it keeps the
version.
"""

import hashlib
import json

from support import PIPELINE_MODULE, Cluster, SetupError, run_check

PIPELINE = """
def measure_patch(job):
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""
CAMPAIGN = """name = "{name}"
{top_keys}
[exposures]
path = "exposures.csv"
angle_unit = "deg"
[camera]
detector_size_deg = [0.5, 0.5]
[sky]
patch_order = 7
[pipeline]
version = "{version}"
[pipeline.image]
function = "{module}:calibrate_image"
outputs = ["image"]
external_inputs.raw = {{ path = "{{row.path}}", sha256_column = "sha256" }}
{stage_keys}
[pipeline.patch]
function = "{module}:measure_patch"
inputs = ["image"]
outputs = ["catalog"]
publish = ["catalog"]
{stage_keys}
"""


def evaluate_case(directory, is_control):
    cluster = Cluster(directory)
    cluster.write_pipeline(PIPELINE)
    (directory / "raw.fits").write_bytes(b"pixels")
    (directory / "exposures.csv").write_text(
        f"exposure_id,ra,dec,path,sha256\n1,150,2,{directory}/raw.fits,{hashlib.sha256(b'pixels').hexdigest()}\n"
    )
    (directory / "dr1.toml").write_text(
        CAMPAIGN.format(name="dr1", top_keys="", version="1", stage_keys="", module=PIPELINE_MODULE)
    )
    version, stage_keys = ("1", "") if is_control else ("2", 'reuse_versions = ["1"]')
    (directory / "dr2.toml").write_text(
        CAMPAIGN.format(
            name="dr2",
            top_keys='reuse_from = "dr1"',
            version=version,
            stage_keys=stage_keys,
            module=PIPELINE_MODULE,
        )
    )
    images = {}
    with cluster:
        for name in ("dr1", "dr2"):
            cluster.require_release(name)
            (images[name],) = json.loads(cluster.require_command("trace", "--exposure", 1, "--json"))[
                "images"
            ]
    if images["dr2"]["result"].get("reused_from") != "dr1":
        raise SetupError("dr2 did not reuse the image job")
    labels = {name: image["is_exposure_verified"] for name, image in images.items()}
    return all(labels.values()), f"is_exposure_verified = {labels} for one job"


run_check("is_exposure_verified in both campaigns", evaluate_case)
