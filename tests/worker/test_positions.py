"""A worker describes wrong positions in the manifest, and fails no attempt for them."""

import dataclasses
import math

import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.formats.rows_header import PositionFault
from skyledger.worker.positions import find_position_fault, hash_positions
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK


def build_table(*positions):
    return pa.table(list(map(list, zip(*positions, strict=True))), ["ra", "dec"])


def convert_to_radians(ra, dec):
    return math.radians(ra), math.radians(dec)


@pytest.mark.parametrize("name", ["catalog", "sources"])
@pytest.mark.parametrize(
    ("convert_position", "expected"),
    [
        (convert_to_radians, PositionFault.RADIANS),
        (lambda ra, dec: (ra / 15, dec), PositionFault.HOURS),
        (lambda ra, dec: (ra + 40, dec), PositionFault.DISTANT),
    ],
)
def test_manifest_has_the_fault_of_each_table(create_site, name, convert_position, expected):
    def measure_patch(job):
        outputs = {"coadd": b""} | dict.fromkeys(["catalog", "sources"], build_table((job.ra, job.dec)))
        return outputs | {name: build_table(convert_position(job.ra, job.dec))}

    async def run_campaign():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            return await site.run_block(PATCH_BLOCK)

    site = create_site(patch=measure_patch)
    stage = replace(site.pipeline.patch, outputs=("coadd", "catalog", "sources"), tables=("sources",))
    site.pipeline = replace(site.pipeline, patch=stage)
    site.plan = dataclasses.replace(site.plan, pipeline=site.pipeline)
    rows = run_simulation(run_campaign()).to_pylist()
    for table in ("catalog", "sources"):
        actual = {(row[f"{table}_dropped_count"], row[f"{table}_position_fault"]) for row in rows}
        assert actual == {(1, expected) if table == name else (0, PositionFault.NONE)}
        assert len({row[f"{table}_position_digest"] for row in rows}) == len(rows)


@pytest.mark.parametrize(
    ("center", "positions", "expected"),
    [
        ((1.2, 1.2), [convert_to_radians(1.2, 1.2)], PositionFault.RADIANS),
        ((359.0, 0.0), [convert_to_radians(359.0, 0.0)], PositionFault.RADIANS),
        ((150.0, 2.0), [(10.0, 2.0), (10.01, 2.1), (0.0, 0.0)], PositionFault.HOURS),
        ((53.0, -28.0), [(-28.0, 53.0)], PositionFault.SWAPPED),
        ((0.5, 0.5), [(0.01, 0.01)], PositionFault.NONE),
        ((30.0, 10.0), [(10.0, 30.0), (2.0, 10.0), (200.0, 0.0)], PositionFault.DISTANT),
        ((30.0, 10.0), [(26.0, 10.0)], PositionFault.DISTANT),
        ((30.0, 10.0), [(2.0, 10.0), (2.0, 10.0), (390.5, 10.0)], PositionFault.NONE),
    ],
)
def test_fault_names_the_interpretation(center, positions, expected):
    assert find_position_fault(build_table(*positions), *center, radius_deg=1.0) == expected


def test_digest_ignores_the_order_of_rows():
    positions = [(0.13, 19.99), (7.0, -20.0), (300.0, 1.0)]
    assert hash_positions(build_table(*positions)) == hash_positions(build_table(*positions[::-1]))
