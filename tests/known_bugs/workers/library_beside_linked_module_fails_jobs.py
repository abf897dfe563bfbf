#!/usr/bin/env python
"""CM1: a job may import a library on PYTHONPATH, whose directory also has the target of a linked module.

`images.py` is a symbolic link into that directory. The library imports a submodule when it is called.
The control copies `images.py` instead.
"""

import shutil

from pipelines import ALLOWED_PIPELINES, IMAGE_FUNCTION, PATCH_FUNCTION, write_files
from support import IS_CONTROL, Cluster, format_status, is_complete, log_message, run_check

LIBRARY_FILES = {
    "images_v2.py": 'import fitslib\ndef calibrate(job):\n    return {"image": fitslib.read_pixels()}\n',
    "fitslib/codec.py": 'PIXELS = b"pixels"\n',
}
LIBRARY_FILES["fitslib/__init__.py"] = (
    "import importlib\n"
    'def read_pixels(codec="codec"):\n    return importlib.import_module(f"fitslib.{codec}").PIXELS\n'
)


def check_library():
    with Cluster(ALLOWED_PIPELINES) as cluster:
        write_files(cluster, {f"../library/{name}": text for name, text in LIBRARY_FILES.items()})
        library_directory, module_path = cluster.directory / "library", cluster.code_directory / "images.py"
        module_path.unlink()
        if IS_CONTROL:
            shutil.copy(library_directory / "images_v2.py", module_path)
        else:
            module_path.symlink_to(library_directory / "images_v2.py")
        cluster.environment["PYTHONPATH"] = str(library_directory)
        campaign_path = cluster.write_campaign(IMAGE_FUNCTION + PATCH_FUNCTION, policy="max_attempts = 1")
        cluster.require_command("submit", campaign_path)
        cluster.start_workers()
        status = cluster.wait_for_end(20)
        log_message("failed:", str(cluster.run_command("jobs", "failed")[1])[:900])
        log_message("problems:", status["problems"], cluster.read_log("lyra-worker-0")[-700:])
        return is_complete(status), "a complete campaign", format_status(status)


run_check(check_library)
