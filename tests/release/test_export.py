import asyncio
import contextlib
import errno
import json
import os
import shutil
import stat
import subprocess
from functools import partial
from types import SimpleNamespace
from unittest import mock

import pyarrow.parquet as pq
import pytest

from skyledger.net.rpc import RpcError
from skyledger.protocol.files import FileKind
from skyledger.release import copying, export
from skyledger.release.publish import publish_release
from skyledger.release.staging import StagingDirectory
from skyledger.release.verify import verify_release
from skyledger.system import mounts
from skyledger.system.errors import InputError, SkyledgerError
from tests.release.campaigns import (
    EXCLUDED_DETECTOR,
    POINTINGS,
    FakeCampaign,
    FakeStores,
    make_coadd,
    make_plan,
)


def read_tree(directory):
    return {path.relative_to(directory): path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_export_has_one_provenance_row_per_job(campaign, intact_release):
    summary = json.loads((intact_release / "release.json").read_text())
    images = pq.read_table(intact_release / "provenance/images")
    patches = pq.read_table(intact_release / "provenance/patches")
    assert summary["image_job_count"] == images.num_rows == len(POINTINGS) * 189
    assert images.group_by(["exposure_id", "detector"]).aggregate([]).num_rows == images.num_rows
    assert sorted(patches["patch"].to_pylist()) == campaign.plan.patches.tolist()
    assert summary["catalog_row_count"] == sum(table.num_rows for table in campaign.catalogs)


def test_export_lists_exclusions_and_other_published_outputs(plan, intact_release):
    exclusions = [json.loads(line) for line in (intact_release / "exclusions.jsonl").read_text().splitlines()]
    assert {exclusion.pop("excluded_by") for exclusion in exclusions} == {"pipeline"}
    assert {"exposure_id": 11, "detector": EXCLUDED_DETECTOR, "reason": "dead amplifier"} in exclusions
    excluded_patches = {exclusion["patch"] for exclusion in exclusions if "patch" in exclusion}
    assert len(excluded_patches) == len(exclusions) - len(POINTINGS) > 0
    coadds = {path.name: path.read_bytes() for path in intact_release.glob("outputs/coadd/*/*/*")}
    patches = set(plan.patches.tolist()) - excluded_patches
    assert coadds == {f"Npix={patch}.bin": make_coadd(patch) for patch in patches}


@pytest.mark.skipif(not shutil.which("sha256sum"), reason="sha256sum is not installed")
def test_sha256sum_checks_every_other_file(intact_release):
    output = subprocess.check_output(["sha256sum", "--strict", "-c", "SHA256SUMS"], cwd=intact_release)
    assert len(output.splitlines()) == len(read_tree(intact_release)) - 1


def test_export_is_identical_with_a_dead_site_and_small_batches(
    campaign, intact_release, tmp_path, monkeypatch
):
    monkeypatch.setattr(copying, "BATCH_BYTES", 1000)
    campaign.stores.dead_site = "westhaven"
    assert read_tree(campaign.publish_and_export(tmp_path / "release")) == read_tree(intact_release)


@contextlib.asynccontextmanager
async def open_copied_client(files, holders):
    yield SimpleNamespace(stores=FakeStores(files, holders))


def test_child_processes_give_the_same_export_or_their_error(campaign, intact_release, tmp_path, monkeypatch):
    def run_export(files):
        open_client = partial(open_copied_client, files, campaign.stores.holders)
        asyncio.run(export.export_release(campaign, tmp_path / "release", open_client=open_client))

    monkeypatch.setattr(export, "MIN_COST_PER_PROCESS", 1)
    monkeypatch.setattr(export, "MIN_BYTES_PER_SHARE", 1)
    monkeypatch.setattr(export, "count_cores", lambda: 2)
    asyncio.run(publish_release(campaign))
    with pytest.raises(RpcError, match="no store has"):
        run_export({})
    assert list(tmp_path.iterdir()) == []
    run_export({file: bytes(contents) for file, contents in campaign.stores.files.items()})
    assert read_tree(tmp_path / "release") == read_tree(intact_release)


def test_export_is_safe_to_repeat(campaign, release_copy):
    inode = release_copy.stat().st_ino
    assert campaign.publish_and_export(release_copy).stat().st_ino == inode


def test_export_does_not_overwrite_other_files(campaign, release_copy):
    (release_copy / "notes.txt").write_text("notes")
    with pytest.raises(InputError, match=r"notes\.txt"):
        campaign.publish_and_export(release_copy)
    with pytest.raises(InputError, match="not a directory"):
        campaign.publish_and_export(release_copy / "notes.txt")
    assert (release_copy / "notes.txt").read_text() == "notes"


def test_unpublished_campaign_is_not_exported(campaign, tmp_path):
    with pytest.raises(SkyledgerError, match="has no release"):
        asyncio.run(export.export_release(campaign, tmp_path / "release"))
    assert list(tmp_path.iterdir()) == []


def test_corrupt_pack_fails_the_export_and_leaves_nothing(campaign, tmp_path):
    pack = next(file for file in campaign.stores.files if file.kind == FileKind.PUBLISHED)
    campaign.stores.files[pack] = b"?" + campaign.stores.files[pack][1:]
    with pytest.raises(SkyledgerError, match="SHA-256"):
        campaign.publish_and_export(tmp_path / "release")
    assert list(tmp_path.iterdir()) == []


@pytest.mark.slow
def test_export_removes_the_files_of_a_killed_export(campaign, tmp_path):
    (tmp_path / ".release.partial/contents").mkdir(parents=True)
    (tmp_path / ".release.partial/contents/plan.bin").write_text("truncated")
    (tmp_path / "release").mkdir()
    assert verify_release(campaign.publish_and_export(tmp_path / "release")).problems == []
    assert list(tmp_path.iterdir()) == [tmp_path / "release"]


def test_concurrent_export_to_one_directory_is_refused(campaign, tmp_path):
    with contextlib.closing(StagingDirectory(tmp_path / "release")) as running:
        with pytest.raises(SkyledgerError, match="another export"):
            campaign.publish_and_export(tmp_path / "release")
        assert running.path.exists()


@pytest.mark.parametrize("error", [None, OSError(errno.ENOSYS, "noflock"), OSError(errno.ENOLCK, "no lockd")])
def test_exports_that_share_no_lock_never_commit_an_incomplete_directory(tmp_path, monkeypatch, error):
    monkeypatch.setattr("fcntl.flock", mock.Mock(side_effect=error))
    target = tmp_path / "release"
    with contextlib.closing(StagingDirectory(target)) as earlier:
        earlier.write_file("catalog/first", b"earlier")
        later = StagingDirectory(target)
        later.write_file("catalog/first", b"later")
        with pytest.raises(FileNotFoundError):
            earlier.write_file("catalog/second", b"earlier")
        with pytest.raises(FileNotFoundError):
            earlier.commit()
    with contextlib.closing(later):
        later.write_file("catalog/second", b"later")
        later.commit()
    assert [path.read_bytes() for path in (target / "catalog").iterdir()] == [b"later", b"later"]
    assert list(tmp_path.iterdir()) == [target]


@pytest.mark.slow
def test_release_with_string_ids_and_no_published_outputs(tmp_path):
    campaign = FakeCampaign(make_plan(tmp_path, id_prefix="visit-", publish=()))
    directory = campaign.publish_and_export(tmp_path / "release")
    assert verify_release(directory).problems == []
    assert not (directory / "catalog").exists()
    assert "visit-9" in pq.read_table(directory / "provenance/images")["exposure_id"].to_pylist()


@pytest.mark.slow
def test_release_with_an_empty_catalog(plan, tmp_path):
    class EmptyCatalogs(FakeCampaign):
        def make_catalog(self, patch):
            return super().make_catalog(patch)[:0]

    report = verify_release(EmptyCatalogs(plan).publish_and_export(tmp_path / "release"))
    assert (report.problems, report.summary.catalog_row_count) == ([], 0)


def test_mount_point_is_refused_before_anything_is_copied(campaign, tmp_path, monkeypatch):
    (volume := tmp_path / "volume").mkdir()
    monkeypatch.setattr(mounts, "MOUNTS_PATH", tmp_path / "mounts")
    mounts.MOUNTS_PATH.write_text(f"tmpfs {volume.resolve()} tmpfs rw 0 0\n")
    with pytest.raises(InputError, match=r"is a mount point.*volume/release"):
        campaign.publish_and_export(volume)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["mounts", "volume"]
    assert (campaign.publish_and_export(volume / "release") / "release.json").exists()


def test_empty_output_directory_keeps_its_permissions(campaign, tmp_path):
    (directory := tmp_path / "embargoed").mkdir()
    owner = (4321, 4322) if os.geteuid() == 0 else (os.geteuid(), os.getegid())
    os.chown(directory, *owner)
    directory.chmod(0o2750)
    campaign.publish_and_export(directory)
    status = directory.stat()
    assert (status.st_uid, status.st_gid, stat.S_IMODE(status.st_mode)) == (*owner, 0o2750)
    assert (directory / "release.json").stat().st_gid == owner[1]


def test_foreign_group_refuses_an_export_only_if_it_has_permissions_of_its_own(campaign, tmp_path):
    for name, mode in (("public", 0o755), ("embargoed", 0o750)):
        (tmp_path / name).mkdir()
        (tmp_path / name).chmod(mode)
    with mock.patch("os.chown", side_effect=PermissionError(errno.EPERM, "Operation not permitted")):
        with pytest.raises(InputError, match="cannot keep the group"):
            campaign.publish_and_export(tmp_path / "embargoed")
        assert (campaign.publish_and_export(tmp_path / "public") / "release.json").exists()
    assert not list((tmp_path / "embargoed").iterdir())
