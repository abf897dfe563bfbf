#!/usr/bin/env python
"""BR5, PI9 (known bug H9): which shard finishes first must not decide whether a campaign can be published.

Lyra's patches finish first, and have whole fluxes, so pyarrow infers int64. The other patches have 1.5. The
control lets the other sites finish first. With `--tables`, the column is in an undeclared additional table,
which must be published or fail a job before the campaign is complete; the control then has floats everywhere.
"""

import sys

from support import IS_CONTROL, Cluster, format_status, is_complete, require_condition, run_check

IS_TABLES_CASE = "--tables" in sys.argv


def check_schema():
    with Cluster() as cluster:
        cluster.write_file(
            "pipeline/stacking.py",
            f"""
            import os, time
            import pyarrow as pa

            def stack_images(job):
                is_late = (job.site == "lyra") == {IS_CONTROL}
                while is_late and not os.path.exists("{cluster.marker_directory}/late"):
                    time.sleep(0.1)
                flux = 1 if job.site == "lyra" and not {IS_CONTROL and IS_TABLES_CASE} else 1.5
                table = pa.table({{"ra": [job.ra], "dec": [job.dec], "flux": [flux]}})
                return {{"catalog": table.select(["ra", "dec"]), "sources": table}} if {IS_TABLES_CASE} else {{"catalog": table}}
        """,
        )
        cluster.start_cluster()
        cluster.submit_campaign(
            "dr1", patch='outputs = ["catalog", "sources"]\ntables = ["sources"]' * IS_TABLES_CASE
        )
        require_condition(
            "a patch is accepted", lambda: (cluster.get_status() or {}).get("catalog_row_count"), 60
        )
        (cluster.marker_directory / "late").touch()
        status = cluster.wait_for_end(90)
        exit_code, output = cluster.run_command("release", "publish", "--wait", "--timeout", 60)
        is_correct = exit_code == 0 or (IS_TABLES_CASE and not is_complete(status))
        return (
            is_correct,
            "a release",
            f"{format_status(status)}; exit code {exit_code} from publish: {str(output)[:300]}",
        )


run_check(check_schema)
