#!/usr/bin/env python
"""A function that needs a fraction of its `timeout_s` succeeds.

The patch function returns a CSV file's path, and its module has an idle daemon thread, as tqdm starts.
Each catalog is then read by a new interpreter.
The control has no thread.
"""

from pipelines import IMAGE_FUNCTION, PATCH_KEYS, check_completion
from support import IS_CONTROL, run_check

MODULE = f"""
    import threading
    from pathlib import Path
    import pandas, pyarrow.compute
    if {not IS_CONTROL}:
        threading.Thread(target=threading.Event().wait, daemon=True).start()
    def stack_batch(batch):
        paths = [Path(f"{{job.patch}}.csv") for job in batch]
        for job, path in zip(batch, paths):
            path.write_text(f"ra,dec\\n{{job.ra}},{{job.dec}}\\n")
        return {{"catalog": paths}}
"""
LIMIT = "timeout_s = 0.5"
PIPELINE = f'{IMAGE_FUNCTION}[pipeline.patch]\nbatch_function = "patches:stack_batch"\n{PATCH_KEYS}{LIMIT}\n'
run_check(lambda: check_completion({"patches.py": MODULE}, PIPELINE))
