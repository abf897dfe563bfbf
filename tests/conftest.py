import gc
import os

import pytest

GC_THRESHOLD = 50_000

# Set before numpy is imported: its idle BLAS threads spin on the cores of the other pytest workers.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
# lsdb would spend about 20 s in each pytest worker compiling functions that then run for milliseconds.
os.environ.setdefault("NUMBA_DISABLE_JIT", "1")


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
