"""R16.3: on S3, a deletion that is delayed past a restore has expired."""

import asyncio
import errno
import time
from unittest import mock

import pytest

from skyledger.blobs.filesystem import SharedBlobStore
from skyledger.blobs.interface import DELETION_LIFETIME_S
from skyledger.store.site_storage import SiteStorage
from tests.simulation import suspensions
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA
from tests.simulation.test_suspensions import SETTINGS, restore_during_deletion


@pytest.mark.slow
@pytest.mark.parametrize("confirmation_count", [1, 2])
def test_store_that_is_suspended_during_a_deletion_spares_the_restored_bucket(confirmation_count):
    """`time.time` is the server's clock. `cluster restore` waits until the server refuses a new deadline."""
    delete_blob, refused_keys = SharedBlobStore.delete_blob, []

    def delete_before_deadline(blobs, key, deadline=None):
        if deadline is not None and time.time() > deadline:
            refused_keys.append(key)
            raise OSError(errno.EACCES, "the request has expired")
        delete_blob(blobs, key)

    async def run_script(cluster):
        store = await restore_during_deletion(cluster, confirmation_count)
        files = (disk := cluster.filesystems[LYRA].disk).list_intact_files()
        store.process.resume()
        await asyncio.sleep(10)
        assert files and all(map(disk.has_intact_copy, files))
        assert bool(refused_keys) == (confirmation_count == 2)

    is_staged = mock.PropertyMock(return_value=False)
    with (
        mock.patch.object(SiteStorage, "can_stage_deletions", is_staged, create=True),
        mock.patch.object(suspensions, "RESTORE_DURATION_S", DELETION_LIFETIME_S),
        mock.patch.multiple(
            SharedBlobStore,
            fetch_deadline=lambda _blobs, _key: time.time() + DELETION_LIFETIME_S,
            delete_blob=delete_before_deadline,
            create=True,
        ),
    ):
        run_cluster(run_script, SETTINGS)
