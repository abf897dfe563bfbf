"""Each job gets its own outcome, in every form of pipeline function."""

import asyncio

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.table import Table

from skyledger import BatchResult, ExcludeJob
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from tests.simulation.loop import run_simulation
from tests.worker.pipelines import calibrate_image, concatenate_inputs, parametrize_forms
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, list_detectors, wait_until


def run_images(site, jobs=None, run=run_simulation):
    async def run_lease():
        async with site.start_worker(4):
            site.grant_lease(IMAGE_BLOCK, jobs)
            await site.wait_until_idle()

    run(run_lease())


@parametrize_forms
def test_outputs_are_stored_under_their_jobs(create_site, wrap, is_batch):
    site = create_site(wrap(calibrate_image), batch_stages=["image"] * is_batch)
    run_images(site)
    rows = site.seal_block(IMAGE_BLOCK).to_pylist()
    assert [row["detector"] for row in rows] == list_detectors(site)
    expected = [f"<{row['exposure_id']}/{row['detector']}>".encode() for row in rows]
    assert site.read_outputs(IMAGE_BLOCK, "image") == expected
    assert site.read_outputs(IMAGE_BLOCK, "mask") == [b"m" * (row["detector"] % 3) for row in rows]


def test_job_has_python_scalars_and_parameters(create_site):
    jobs = []
    site = create_site(lambda job: jobs.append(job) or calibrate_image(job))
    run_images(site, [5])
    (job,) = jobs
    assert (job.site, job.attempt, job.parameters) == ("lyra", 1, {"gain": 2})
    assert [type(value) for value in (job.exposure_id, job.detector, job.band)] == [int, int, str]
    assert (job.ra, job.dec) == pytest.approx((90, 0), abs=3)


@parametrize_forms
def test_bad_jobs_leave_their_neighbours_done(create_site, wrap, is_batch):
    def calibrate(job):
        if job.detector == 10:
            raise ValueError("bad amplifier")
        if job.detector == 20:
            raise ExcludeJob("shutter stuck")
        wrong_outputs = {30: {"image": b""}, 40: {"image": "text", "mask": b""}}
        return wrong_outputs.get(job.detector) or calibrate_image(job)

    site = create_site(wrap(calibrate), batch_stages=["image"] * is_batch)
    run_images(site)
    detectors = list_detectors(site)
    messages = {detectors[job]: message for job, message in site.get_failure_messages().items()}
    assert messages.keys() == {10, 30, 40}
    assert messages[10].startswith("ValueError: bad amplifier\n")
    assert "in calibrate" in messages[10]
    assert "returned the outputs ['image']; expected a dict of ['image', 'mask']" in messages[30]
    assert "output 'image': got str; expected bytes" in messages[40]
    assert f"exposure {site.plan.exposures.ids[0]} detector 10" in [
        item.job_labels[0] for item in site.failures
    ]
    assert site.list_done_jobs() == [job for job in range(189) if detectors[job] not in messages]


@parametrize_forms
@pytest.mark.parametrize("error_type", [SystemExit, StopIteration, asyncio.CancelledError])
def test_control_flow_exception_only_fails_its_job(create_site, wrap, is_batch, error_type):
    def calibrate(job):
        raise error_type

    site = create_site(wrap(calibrate), batch_stages=["image"] * is_batch)
    run_images(site, [0, 1], asyncio.run)
    assert site.get_failure_messages().keys() == {0, 1}


def test_failure_message_is_bounded_and_encodable(create_site):
    def calibrate(job):
        raise OSError("cannot read\n\udcff" + "x" * 10_000)

    site = create_site(calibrate)
    run_images(site, [0])
    (failure,) = site.failures
    assert failure.message.encode().startswith(b"OSError: cannot read ?xx")
    assert len(failure.message) <= MAX_FAILURE_MESSAGE_LENGTH


def test_function_may_reuse_its_output_buffers(create_site):
    outputs = {"image": bytearray(1), "mask": b""}

    def calibrate(job):
        outputs["image"][0] = job.detector
        return outputs

    site = create_site(calibrate)
    run_images(site)
    site.seal_block(IMAGE_BLOCK)
    assert b"".join(site.read_outputs(IMAGE_BLOCK, "image")) == bytes(list_detectors(site))


def test_batch_returns_numpy_arrow_and_error_columns(create_site):
    def calibrate(batch):
        errors = [ExcludeJob("cloud") if detector == 7 else None for detector in batch.detector]
        masks = pa.array([b"skipped", *[None if error else b"mask" for error in errors]], pa.binary())
        pixels = np.tile(batch.detector.astype(np.uint8), (3, 1)).T
        return BatchResult({"image": pixels, "mask": masks[1:]}, errors)

    site = create_site(calibrate, batch_stages=["image"])
    run_images(site)
    manifest = site.seal_block(IMAGE_BLOCK)
    images, masks = (site.read_outputs(IMAGE_BLOCK, name) for name in ("image", "mask"))
    assert list(zip(manifest["exclusion_reason"].to_pylist(), images, masks, strict=True)) == [
        ("cloud", b"", b"") if detector == 7 else (None, bytes([detector] * 3), b"mask")
        for detector in list_detectors(site)
    ]


@pytest.mark.parametrize(
    ("result", "expected"),
    [
        (None, "returned NoneType"),
        ({"image": b"x", "mask": [b""]}, "column 'image' is bytes"),
        ({"image": np.array([b"x"]), "mask": [b""]}, "dtype |S1, which pads"),
        ({"image": np.array(["x"]), "mask": [b""]}, "dtype <U1, which pads"),
        ({"image": [], "mask": []}, "column 'image' has 0 rows; expected 1"),
        (BatchResult({}, indexes=[]), "no result for this job"),
        (BatchResult({}, indexes=[-1]), "indexes must be distinct"),
        (BatchResult({}, indexes=[True]), "expected 1-D integers"),
        (BatchResult({}, errors=["saturated"]), "saturated"),
    ],
)
def test_malformed_batch_result_fails_with_its_cause(create_site, result, expected):
    site = create_site(lambda batch: result, batch_stages=["image"])
    run_images(site, [0])
    assert expected in site.get_failure_messages()[0]


def test_generator_cannot_skip_a_job_or_finish_it_twice(create_site):
    async def calibrate(batch):
        for index in np.flatnonzero(batch.detector != 3).repeat(2):
            yield BatchResult({"image": [b"i"], "mask": [b""]}, indexes=[index])

    site = create_site(calibrate, batch_stages=["image"])
    run_images(site)
    messages = site.get_failure_messages()
    assert site.list_done_jobs() == [job for job in range(189) if job not in messages]
    assert "without yielding" in messages.pop(list_detectors(site).index(3))
    assert all("already yielded" in message for message in messages.values())
    assert messages and site.list_done_jobs()


def test_generator_that_skips_a_job_fails_only_that_job(create_site):
    async def calibrate(batch):
        for index in np.flatnonzero(batch.detector != 3):
            yield BatchResult({"image": [b"i"], "mask": [b""]}, indexes=[index])

    run_images(site := create_site(calibrate, batch_stages=["image"]))
    ((skipped_job, message),) = site.get_failure_messages().items()
    assert "without yielding" in message
    assert site.list_done_jobs() == [job for job in range(189) if job != skipped_job]


def test_error_after_the_last_yield_fails_the_attempt(create_site):
    async def calibrate(batch):
        yield {"image": [b"i"] * len(batch), "mask": [b""] * len(batch)}
        raise ValueError("wrong checksum")

    run_images(site := create_site(calibrate, batch_stages=["image"]), range(3))
    assert not site.completions and site.get_failure_messages().keys() == {0, 1, 2}
    assert "ValueError: wrong checksum" in site.get_failure_messages()[0]


def test_catalog_becomes_a_leaf_and_an_invalid_one_fails_its_job(create_site):
    def stack(job):
        invalid = {patches[1]: Table({"ra": [1.0], "dec": [1.0]}), patches[2]: pa.table({"ra": [1.0]})}
        outputs = concatenate_inputs(job) | {"coadd": pa.table({"depth": [len(job.inputs)]})}
        return (
            outputs | {"catalog": invalid[job.patch]}
            if job.patch in invalid and job.attempt == 1
            else outputs
        )

    async def run_campaign():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK)
            await wait_until(lambda: len(site.failures) == 2)
            site.grant_lease(PATCH_BLOCK, [1, 2], attempt=2)
            await site.wait_until_idle()

    site = create_site(patch=stack)
    patches = site.plan.patches.tolist()
    run_simulation(run_campaign())
    messages = site.get_failure_messages()
    assert "got astropy.table.table.Table; expected a pyarrow.Table" in messages[1]
    assert "no 'dec' column" in messages[2]
    manifest = site.seal_block(PATCH_BLOCK)
    assert manifest["attempt"].to_pylist()[:4] == [1, 2, 2, 1]
    assert set(manifest["catalog_row_count"].to_pylist()) == {1}
    leaf, coadd = (
        pq.read_table(pa.BufferReader(site.read_outputs(PATCH_BLOCK, name)[2]))
        for name in ("catalog", "coadd")
    )
    assert leaf["patch"].to_pylist() == [patches[2]]
    assert coadd["depth"][0] == manifest["input_count"][2]
