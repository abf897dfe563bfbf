#!/usr/bin/env python
"""PI1: an unsorted table from `frame.set_index("source_id")` is a valid catalog.

pandas makes a `RangeIndex` of evenly spaced ids. The control's ids are unevenly spaced.
"""

from pipelines import IMAGE_FUNCTION, PATCH_FUNCTION, check_completion
from support import IS_CONTROL, run_check

MODULE = f"""
    import pandas as pd
    import pyarrow as pa
    def stack(job):
        frame = pd.DataFrame({{"source_id": [1, 2, {4 if IS_CONTROL else 3}], "ra": job.ra, "dec": job.dec}})
        return {{"catalog": pa.Table.from_pandas(frame.set_index("source_id"))}}
"""
run_check(lambda: check_completion({"patches.py": MODULE}, IMAGE_FUNCTION + PATCH_FUNCTION))
