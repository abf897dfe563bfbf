"""The worker hashes, checks and records the files that a stage declares."""

import hashlib
import os
import stat
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest
import uvloop
from msgspec import structs

from skyledger.pipeline import BatchResult
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.system import file_versions
from skyledger.worker import external_inputs
from tests.worker.site import IMAGE_BLOCK, FakeSite, list_detectors


def declare_files(site, directory):
    for detector in range(189):
        (directory / f"raw-{detector}").write_text(f"raw {detector}")
    (directory / "flat").write_text("flat")
    inputs = {
        "raw": ExternalInputSpec(f"{directory}/raw-{{detector}}"),
        "flat": ExternalInputSpec(f"{directory}/flat"),
    }
    pipeline = site.plan.pipeline
    pipeline = structs.replace(pipeline, image=structs.replace(pipeline.image, external_inputs=inputs))
    return FakeSite(replace(site.plan, pipeline=pipeline))


async def copy_raw_file(job):
    return {"image": Path(job.external_inputs["raw"]).read_bytes(), "mask": b""}


async def yield_raw_files(batch):
    for index in reversed(range(len(batch))):
        outputs = await copy_raw_file(batch[index])
        yield BatchResult({name: [value] for name, value in outputs.items()}, indexes=[index])


@pytest.mark.parametrize(("function", "batch_stages"), [(copy_raw_file, ()), (yield_raw_files, ("image",))])
def test_each_job_records_its_files_and_a_shared_one_is_read_once(
    create_site, tmp_path, function, batch_stages
):
    site = declare_files(create_site(function, batch_stages=batch_stages), tmp_path)

    async def run_block():
        async with site.start_worker(8):
            return await site.run_block(IMAGE_BLOCK)

    with mock.patch("hashlib.file_digest", wraps=hashlib.file_digest) as file_digest:
        rows = uvloop.run(run_block()).to_pylist()
    assert len(file_digest.call_args_list) == len(rows) + 1
    for row in rows:
        assert row["external_raw_path"] == f"{tmp_path}/raw-{row['detector']}"
        assert (row["external_raw_sha256"], row["external_raw_size"]) == (
            row["image_sha256"],
            row["image_size"],
        )
        assert row["external_flat_sha256"] == hashlib.sha256(b"flat").digest()


def test_a_missing_or_changing_file_fails_only_its_job(create_site, tmp_path):
    async def change_second_file(batch):
        if detectors[1] in batch.detector:
            (tmp_path / f"raw-{detectors[1]}").write_text("other contents")
        return {"image": [b""] * len(batch), "mask": [b""] * len(batch)}

    site = declare_files(create_site(change_second_file, batch_stages=("image",)), tmp_path)
    detectors = list_detectors(site)
    (tmp_path / f"raw-{detectors[0]}").unlink()

    async def run_jobs():
        async with site.start_worker(1):
            site.grant_lease(IMAGE_BLOCK, range(4))
            await site.wait_until_idle()

    uvloop.run(run_jobs())
    messages = site.get_failure_messages()
    assert site.list_done_jobs() == [2, 3]
    assert messages[0].startswith("external_inputs.raw: [Errno 2] No such file")
    assert messages[1].endswith("changed while the job ran")


def test_file_in_an_image_is_read_again_although_its_version_is_equal(tmp_path, monkeypatch):
    """A reproducible build of a squashfs image keeps inodes and times, and reports the mtime as the ctime."""
    status = SimpleNamespace(
        st_mode=stat.S_IFREG, st_dev=0, st_ino=2, st_size=1, st_mtime_ns=0, st_ctime_ns=0
    )
    monkeypatch.setattr(external_inputs, "os", SimpleNamespace(**vars(os) | {"stat": lambda _: status}))
    monkeypatch.setattr(file_versions, "read_filesystem_type", lambda _: "squashfs")
    (path := tmp_path / "flat").write_text("1")
    record = (hasher := external_inputs.FileHasher()).hash_file(str(path)).record
    assert hasher.has_contents(str(path), record)
    path.write_text("2")
    assert not hasher.has_contents(str(path), record)
