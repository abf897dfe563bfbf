import subprocess
import sys


def test_status_and_control_commands_import_neither_numpy_nor_pyarrow():
    code = "import sys, skyledger.cli.main, skyledger.cli.site, skyledger.net.transport; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "skyledger.cli.campaign" in modules and not {"numpy", "pyarrow"}.intersection(modules)
