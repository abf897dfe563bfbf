"""What a store concludes from the contents of a site storage path."""

import pytest

from skyledger.protocol.site_storage import Probe, StorageAddress
from skyledger.store.site_storage import SiteStorage
from skyledger.system import mounts
from tests.store.harness import make_file


@pytest.mark.parametrize("relative_path", ["survey data", "survey data/skyledger", "link/skyledger"])
def test_marker_is_created_only_once_the_filesystem_is_mounted(tmp_path, monkeypatch, relative_path):
    (tmp_path / "survey data/skyledger").mkdir(parents=True)
    (tmp_path / "link").symlink_to("survey data")
    entry = f"server:/export\t{tmp_path}/survey\\040data/ nfs defaults 0 0\n"
    for name, text in (("FSTAB_PATH", f"#old {tmp_path} nfs\n\n{entry}"), ("MOUNTS_PATH", "")):
        monkeypatch.setattr(mounts, name, tmp_path / name)
        (tmp_path / name).write_text(text)
    storage = SiteStorage(StorageAddress((tmp_path / relative_path).as_uri(), "cluster/lyra"), 0.0)
    storage.write_probe(Probe("lyra-store-1", 0, 0))
    with pytest.raises(OSError, match="survey data is not mounted"):
        storage.create_marker("lyra-store-0", ["lyra-store-1"])
    with pytest.raises(FileNotFoundError):
        storage.check_marker()
    mounts.MOUNTS_PATH.write_text(entry)
    storage.create_marker("lyra-store-0", ["lyra-store-1"])
    storage.check_marker()


def test_object_of_another_size_confirms_no_write(tmp_path):
    storage, (file, _) = SiteStorage(StorageAddress(tmp_path.as_uri(), "cluster/lyra"), 0.0), make_file(100)
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    storage.put_container(file, [b"maintenance"], 11)
    assert not storage.has_files([file])
