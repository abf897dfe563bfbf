import gc
import os
import tempfile
from pathlib import Path

import pytest

GC_THRESHOLD = 50_000
# The tests that use one of these run on the same pytest worker, so that it is set up once.
EXPENSIVE_FIXTURES = ("snapshots", "exports", "table_campaign", "campaign_template", "intact_release")

# Set before numpy is imported: its idle BLAS threads spin on the cores of the other pytest workers.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# lsdb would spend about 20 s in each pytest worker compiling functions that then run for milliseconds.
os.environ.setdefault("NUMBA_DISABLE_JIT", "1")


@pytest.hookimpl(tryfirst=True)  # Before pytest-xdist reads the groups.
def pytest_collection_modifyitems(items):
    for item in items:
        if name := next((name for name in EXPENSIVE_FIXTURES if name in item.fixturenames), None):
            item.add_marker(pytest.mark.xdist_group(name))


def pytest_collection_finish():
    """With the default settings, a simulation spends a fifth of its time in the garbage collector."""
    gc.freeze()
    gc.set_threshold(GC_THRESHOLD)


@pytest.fixture(scope="session", autouse=True)
def cache_directory(tmp_path_factory):
    """Keeps the plans that commands cache out of the user's home directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("SKYLEDGER_CACHE", str(tmp_path_factory.mktemp("cache")))
        yield


@pytest.fixture
def public_directory():
    """Unlike under `tmp_path`, all users can read its files, so records have their plain digests."""
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        os.chmod(directory, 0o755)
        yield Path(directory)
