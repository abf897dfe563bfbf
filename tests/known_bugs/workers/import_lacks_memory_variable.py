#!/usr/bin/env python
"""docs/pipelines.md: a child with a limit has SKYLEDGER_MEMORY_MIB, and a version is loaded "in such a
child".

The module reads that variable on import. The control has a default.
"""

from pipelines import IMAGE_FUNCTION, PATCH_FUNCTION, check_completion
from support import IS_CONTROL, run_check

MODULE = f"""
    import os
    MEMORY_MIB = int({'os.environ.get("SKYLEDGER_MEMORY_MIB", 0)' if IS_CONTROL else 'os.environ["SKYLEDGER_MEMORY_MIB"]'})
    def calibrate(job):
        assert MEMORY_MIB == 1024
        return {{"image": b"pixels"}}
"""
PIPELINE = IMAGE_FUNCTION + "memory_gb = 1\n" + PATCH_FUNCTION
run_check(lambda: check_completion({"images.py": MODULE}, PIPELINE, timeout_s=20))
