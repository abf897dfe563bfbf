#!/usr/bin/env python
"""A successor must reuse results whose code, software and inputs are unchanged, as 8131c54 does.

The raw files are declared as `{row.path}`, a parameter names their directory, and another raw file arrives.
`--control` changes no file.
"""

from reuse_support import run_successor, run_variants, write_calibration
from support import IS_CONTROL


def check_reuse(cluster, name, changed_name, **tables):
    def change_file():
        if not IS_CONTROL:
            cluster.write_file(changed_name, "second value")

    _, reused_count, job_count = run_successor(cluster, name, change_file, **tables)
    return reused_count == job_count, f"{reused_count} of {job_count} jobs reused"


def check_added_raw_file(cluster, name):
    for exposure_id in range(1, 7):
        cluster.write_file(f"raw/{exposure_id}", "1")
    write_calibration(cluster, 'open(job.external_inputs["raw"], "rb").read()')
    image = f'parameters.archive_root = "{cluster.directory}/raw"\nexternal_inputs.raw.path = "{{row.path}}"'
    return check_reuse(cluster, name, "raw/7", image=image)


run_variants({"raw": check_added_raw_file}, "all jobs reused")
