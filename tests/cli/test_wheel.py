import zipfile
from pathlib import Path

from hatchling.build import build_wheel

ROOT = Path(__file__).parents[2]


def test_wheel_contains_every_source_and_data_file(tmp_path, monkeypatch):
    """The build omits whatever .gitignore matches, which an editable installation would not reveal."""
    monkeypatch.chdir(ROOT)
    with zipfile.ZipFile(tmp_path / build_wheel(str(tmp_path))) as wheel:
        names = {name for name in wheel.namelist() if name.startswith("skyledger/")}
    paths = [path for path in ROOT.glob("src/skyledger/**/*") if path.is_file() and path.suffix != ".pyc"]
    assert names == {str(path.relative_to(ROOT / "src")) for path in paths}
    assert "skyledger/testbed/demo.toml" in names
