#!/usr/bin/env python3
"""Workers must load a pipeline whose files equal the submitter's, in whichever directory they are installed.

The operator submits from a checkout, and workers have an identical copy in their `pipeline_path`. A parameter
has the absolute path of an installed script. Only the workers add that script to the code digest.
`--control` gives the script's relative path.
"""

import shutil

from support import IS_CONTROL, SITES, Cluster, format_status, is_complete, run_check

COMMAND = ["sh", "{pipeline}/calibrate.sh", "{parameters.flat_script}", "{output.image}"]


def check_campaign():
    with Cluster(allowed_pipelines=["stacking", COMMAND], slot_count=1) as cluster:
        cluster.write_exposures(2)
        cluster.pipeline_paths = dict.fromkeys(SITES, "installed")
        cluster.write_file(
            "pipeline/calibrate.sh", 'result="$(realpath "$2")"\ncd "$(dirname "$0")"\nsh "$1" >"$result"\n'
        )
        cluster.write_file("pipeline/flat.sh", "echo 2\n")
        shutil.copytree(cluster.directory / "pipeline", cluster.directory / "installed")
        script_path = "flat.sh" if IS_CONTROL else cluster.directory / "installed/flat.sh"
        cluster.start_cluster()
        cluster.submit_campaign(
            "dr1", image=f'command = {COMMAND}\nparameters = {{flat_script = "{script_path}"}}'
        )
        status = cluster.wait_for_end(25)
        return is_complete(status), "a complete campaign", format_status(status)


run_check(check_campaign)
