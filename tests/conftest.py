import pytest


@pytest.fixture(scope="session", autouse=True)
def cache_directory(tmp_path_factory):
    """Keeps the plans that commands cache out of the user's home directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("SKYLEDGER_CACHE", str(tmp_path_factory.mktemp("cache")))
        yield
