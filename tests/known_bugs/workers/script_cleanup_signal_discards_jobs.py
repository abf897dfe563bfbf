#!/usr/bin/env python
"""PI1: a function that returns valid outputs succeeds.

The function runs a shell script that ends its background processes with `trap "kill 0" EXIT`.
The control's trap signals only `$(jobs -p)`.
"""

from pipelines import IMAGE_FUNCTION, PATCH_FUNCTION, check_completion
from support import IS_CONTROL, run_check

FILES = {
    "images.py": """
        import subprocess
        from pathlib import Path
        def calibrate(job):
            subprocess.run([Path(__file__).with_name("calibrate.sh")], check=True)
            return {"image": Path("image")}
    """,
    "calibrate.sh": f"""
        #!/bin/bash
        trap "exit" INT TERM
        trap 'kill {"$(jobs -p)" if IS_CONTROL else 0}' EXIT
        sleep 60 &
        sleep 0.1
        echo pixels > image
    """,
}
run_check(lambda: check_completion(FILES, IMAGE_FUNCTION + 'files = ["calibrate.sh"]\n' + PATCH_FUNCTION))
