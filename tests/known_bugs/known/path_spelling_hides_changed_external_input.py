#!/usr/bin/env python
"""Row 3.11: a release whose jobs read two contents of one external input must be refused.

Both stages declare `{parameters.root}/flat.fits`. The image stage's `root` ends with a slash, except with
`--control`. The file is replaced after the image jobs and before the patch jobs.
"""

from support import IS_CONTROL, Cluster, SetupError, format_status, is_complete, require_condition, run_check

STACKING_SOURCE = """
import pyarrow as pa

def stack_images(job):
    flat = float(open(job.external_inputs["flat"]).read())
    flux = max((float(image.read("image")) / flat for image in job.inputs), default=0.0)
    return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "flux": [flux], "input_count": [len(job.inputs)]})}
"""
CALIBRATION_SOURCE = """
def calibrate_image(job):
    return {"image": open(job.external_inputs["flat"], "rb").read()}
"""


def check_release():
    expected = "a refusal that names the two contents"
    with Cluster() as cluster:
        cluster.write_exposures(6)
        cluster.write_file("pipeline/stacking.py", STACKING_SOURCE)
        cluster.write_file("pipeline/calibration.py", CALIBRATION_SOURCE)
        flat_path = cluster.write_file("calibration/flat.fits", "1")
        worker_names = cluster.list_nodes(roles=["worker"])
        cluster.node_options = {key: ["--memory-gb", 1] for key in worker_names}  # No patch job fits.
        cluster.start_cluster()
        declaration = 'external_inputs.flat.path = "{parameters.root}/flat.fits"\n'
        cluster.submit_campaign(
            "dr1",
            image=f'{declaration}parameters.root = "{flat_path.parent}{"" if IS_CONTROL else "/"}"',
            patch=f'{declaration}parameters.root = "{flat_path.parent}"\nmemory_gb = 2',
        )
        require_condition("the images are done", lambda: cluster.get_status()["done_job_count"] == 6, 60)
        flat_path.write_text("2")
        cluster.node_options = {key: ["--memory-gb", 4] for key in worker_names}
        cluster.restart_workers()
        status = cluster.wait_for_end(90)
        exit_code, output = cluster.run_command("release", "publish", "--wait", "--timeout", 60)
        if exit_code and "different contents" in str(output):
            return True, expected, f"exit code {exit_code}: {output}"
        if not is_complete(status):
            raise SetupError(format_status(status))
        cluster.export_release("dr1")
        return (
            False,
            expected,
            f"a verified release with fluxes {cluster.list_fluxes('dr1')}; either flat gives 1.0",
        )


run_check(check_release)
