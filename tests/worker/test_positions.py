"""Positions in another unit fail the attempt, and other distant rows are only dropped."""

import dataclasses
import math

import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.registry.failures import names_infrastructure_fault
from skyledger.worker.positions import validate_positions
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK


def build_table(*positions):
    return pa.table(list(map(list, zip(*positions, strict=True))), ["ra", "dec"])


def convert_to_radians(ra, dec):
    return math.radians(ra), math.radians(dec)


@pytest.mark.parametrize("name", ["catalog", "sources"])
@pytest.mark.parametrize(
    ("convert_position", "lease_fields", "expected"),
    [
        (convert_to_radians, {}, "radians"),
        (lambda ra, dec: (ra / 15, dec), {}, "hours"),
        (convert_to_radians, {"allow_distant_rows": True}, None),
        (lambda ra, dec: (ra + 40, dec), {}, None),
    ],
)
def test_attempt_fails_only_for_another_unit(create_site, name, convert_position, lease_fields, expected):
    def measure_patch(job):
        outputs = {"coadd": b""} | dict.fromkeys(["catalog", "sources"], build_table((job.ra, job.dec)))
        return outputs | {name: build_table(convert_position(job.ra, job.dec))}

    async def run_campaign():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK, [0], **lease_fields)
            await site.wait_until_idle()

    site = create_site(patch=measure_patch)
    stage = replace(site.pipeline.patch, outputs=("coadd", "catalog", "sources"), tables=("sources",))
    site.pipeline = replace(site.pipeline, patch=stage)
    site.plan = dataclasses.replace(site.plan, pipeline=site.pipeline)
    run_simulation(run_campaign())
    assert site.list_done_jobs(PATCH_BLOCK) == ([] if expected else [0])
    if expected:
        assert f"output {name!r}" in site.get_failure_messages()[0]
        assert expected in site.get_failure_messages()[0]


@pytest.mark.parametrize(
    ("center", "positions", "expected"),
    [
        ((1.2, 1.2), [convert_to_radians(1.2, 1.2)], "radians"),
        ((359.0, 0.0), [convert_to_radians(359.0, 0.0)], "radians"),
        ((150.0, 2.0), [(10.0, 2.0), (10.01, 2.1), (0.0, 0.0)], "2 of 3 are if ra is in hours"),
        ((53.0, -28.0), [(-28.0, 53.0)], "swapped"),
    ],
)
def test_error_names_the_interpretation(center, positions, expected):
    with pytest.raises(ValueError, match=expected):
        validate_positions(build_table(*positions), *center, radius_deg=1.0)


@pytest.mark.parametrize(
    ("center", "positions"),
    [
        pytest.param((0.5, 0.5), [(0.01, 0.01)], id="adjacent patch at the origin"),
        pytest.param((30.0, 10.0), [(10.0, 30.0), (2.0, 10.0), (200.0, 0.0)], id="list of targets"),
        pytest.param((30.0, 10.0), [(26.0, 10.0)], id="over 24 hours"),
        pytest.param((30.0, 10.0), [(2.0, 10.0), (2.0, 10.0), (390.5, 10.0)], id="one nearby row"),
    ],
)
def test_degrees_are_accepted(center, positions):
    assert validate_positions(build_table(*positions), *center, radius_deg=1.0) is None


def test_policy_never_excludes_a_job_for_suspected_positions():
    with pytest.raises(ValueError, match="ra is in hours") as failure:
        validate_positions(pa.table({"ra": [0.1], "dec": [20.0]}), 1.5, 20, 0.5)
    assert names_infrastructure_fault(str(failure.value))
