"""A small dithered survey whose patch jobs return their tables through a worker's converter."""

import asyncio
import dataclasses
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from msgspec.structs import replace

from skyledger.config.campaign import CameraConfig, CampaignConfig, ExposuresConfig, SkyConfig
from skyledger.config.pipeline import PipelineConfig, StageConfig
from skyledger.formats.columns import build_binary_array
from skyledger.formats.rows import Provenance
from skyledger.pipeline import PatchBatch
from skyledger.plan.builder import build_plan
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.protocol.software import Waivers
from skyledger.release.publish import check_release
from skyledger.worker.results import ResultConverter
from tests.release.campaigns import NAME, FakeCampaign

ORDER = 9
IMAGE_SIDE_DEG = 0.22
POINTINGS = [(150 + 0.137 * column, 2 + 0.151 * row) for row in range(3) for column in range(3)]


class Job(NamedTuple):
    patch: int
    ra: float
    dec: float
    exposures: list[int]  # The indexes of its inputs' pointings.


def make_survey_plan(directory, pointings=POINTINGS, margin_arcsec=0, cone=None):
    path = directory / "exposures.csv"
    path.write_text(
        "id,ra,dec\n" + "".join(f"{index},{ra},{dec}\n" for index, (ra, dec) in enumerate(pointings))
    )
    outputs = ("coadd", "catalog", "sources")
    pipeline = PipelineConfig(
        image=StageConfig(("mask", "image"), "pipeline:calibrate"),
        patch=StageConfig(
            outputs, "pipeline:stack", inputs=("mask", "image"), publish=("catalog",), tables=("sources",)
        ),
    )
    exposures = ExposuresConfig(str(path), {"id": "id", "ra": "ra", "dec": "dec", "rotation": ""})
    camera = CameraConfig(detector_size_deg=(IMAGE_SIDE_DEG, IMAGE_SIDE_DEG))
    sky = SkyConfig(ORDER, 7, input_margin_arcsec=margin_arcsec, cone=cone)
    return build_plan(CampaignConfig(NAME, exposures, pipeline, camera, sky))


class SurveyCampaign(FakeCampaign):
    """`table` has the (ra, dec) pairs of `list_positions(job)`, and the other table the patch's centre."""

    has_position_samples = True

    def __init__(
        self, plan, list_positions, table="sources", excluded_patches=(), get_rows_version=lambda _: 5
    ):
        self._list_positions, self._table = list_positions, table
        self._excluded_patches, self._get_rows_version = excluded_patches, get_rows_version
        super().__init__(plan)

    def check_account(self, **waivers):
        """Return the account of `table`, or raise `ReleaseRefusedError`."""
        return asyncio.run(check_release(self, waivers=Waivers(**waivers)))[1][self._table]

    def make_catalog(self, patch):
        return pa.table({"ra": [0.0], "dec": [0.0]})  # `make_patch_outcomes` replaces it.

    def make_patch_outcomes(self, shard):
        outcomes, inputs = super().make_patch_outcomes(shard), self._expander.expand_shard(shard)
        patches, order = inputs.patches, self.plan.patch_order
        ra, dec = compute_centers(patches, order)
        exposures = [
            inputs.exposure_index[rows].tolist() for rows in np.split(inputs.images, inputs.offsets[1:-1])
        ]
        jobs = list(map(Job, patches.tolist(), ra, dec, exposures))
        radius_deg = self.plan.camera.detector_diameter_deg + compute_cell_radius_deg(order)
        batch = PatchBatch(patches, ra, dec, [], order, "", 1, {}, input_radius_deg=radius_deg)
        converter = ResultConverter(batch, self.plan.pipeline.patch)
        results = converter.convert_job_results(np.arange(len(jobs)), list(map(self._build_outputs, jobs)))
        assert not results.failures
        leaves = list(results.leaves.values())
        provenance = Provenance(
            patches,
            outcomes.provenance.input_count,
            outcomes.provenance.input_digest,
            *np.array([leaf[:3] for leaf in leaves]).T,
            np.array([leaf.table_leaves for leaf in leaves]),
            np.fromiter(map(self._select_summaries, jobs, leaves), object),
        )
        outputs = {
            name: build_binary_array(data, np.append(0, np.frombuffer(sizes, "i8").cumsum()))
            for name, (data, sizes) in results.outputs.items()
        }
        exclusions = {index: "star" for index, job in enumerate(jobs) if job.patch in self._excluded_patches}
        return dataclasses.replace(outcomes, provenance=provenance, outputs=outputs, exclusions=exclusions)

    def _build_outputs(self, job):
        positions = dict.fromkeys(("catalog", "sources"), (job.ra, job.dec))
        positions[self._table] = self._list_positions(job)
        return {"coadd": b""} | {
            name: pa.table(list(np.array(values, float).reshape(-1, 2).T), ["ra", "dec"])
            for name, values in positions.items()
        }

    def _select_summaries(self, job, leaf):
        summaries = {
            3: (),
            4: tuple(replace(summary, position_sample=None) for summary in leaf.table_summaries),
            5: leaf.table_summaries,
        }
        return summaries[self._get_rows_version(job)]
