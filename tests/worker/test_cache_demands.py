"""Whether a lease streams its inputs depends on all leases of the worker, and on what else fills TMPDIR."""

import errno
from types import SimpleNamespace

import numpy as np
import pytest
import uvloop

from skyledger.protocol.resources import Resources
from skyledger.worker import cache, staging
from skyledger.worker.metering import FetchMeter


def run_stager(monkeypatch, usage, use_stager):
    async def run_test():
        stager = staging.InputStager(None, "lyra", 4, Resources(4, 1000), FetchMeter())
        try:
            return await use_stager(stager)
        finally:
            await stager.aclose()

    monkeypatch.setattr(cache.shutil, "disk_usage", lambda _: usage)
    return uvloop.run(run_test())


async def reserve_cache(stager, job_count, job_bytes):
    """Each job has its own input. Five jobs are staged at once."""
    locations = SimpleNamespace(outputs={"image": SimpleNamespace(size=np.full(job_count, job_bytes))})
    source = staging.LocatedSource(locations, np.arange(job_count)[:, None], {}, np.zeros(job_count))
    stage_spec, grant = SimpleNamespace(command=None, in_worker=False), SimpleNamespace(resources=Resources())
    lease = SimpleNamespace(jobs=range(job_count), stage_spec=stage_spec, grant=grant)
    return await stager._reserve_cache(staging._Staging(lease, [source], None, None), [(0, "image")])


@pytest.mark.parametrize(
    ("leases", "expected"),
    [
        ([(1, 590), (1, 590), (1, 100)], [True, False, True]),
        ([(1, 140)] * 7, [True] * 7),
        ([(20, 140), (20, 140), (1, 300)], [True, True, False]),
    ],
)
def test_lease_streams_if_the_staged_jobs_of_all_leases_would_not_fit(monkeypatch, leases, expected):
    async def reserve_leases(stager):
        return [await reserve_cache(stager, *lease) for lease in leases]

    assert run_stager(monkeypatch, SimpleNamespace(free=1000), reserve_leases) == expected


def test_lease_streams_after_another_program_has_filled_the_directory(monkeypatch):
    async def fail_download(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def fill_directory(stager):
        directory = await stager._cache.open_directory()
        usage.free = 100
        locations = SimpleNamespace(size=np.array([500]), sha256=np.zeros((1, 32), np.uint8))
        fetcher = SimpleNamespace(locations=locations, copy_value=fail_download)
        with pytest.raises(OSError, match="No space"):
            await cache.CacheWriter(stager._cache, directory, fetcher).fetch_images(np.ones(1, bool))
        return await reserve_cache(stager, 1, 500)

    usage = SimpleNamespace(free=1000)
    assert not run_stager(monkeypatch, usage, fill_directory)
