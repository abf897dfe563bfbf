"""Sample stages, and a check that a pipeline of a few files completes."""

import json

from support import (
    Cluster,
    format_status,
    is_complete,
    log_message,
)

IMAGE_FUNCTION = '[pipeline.image]\nfunction = "images:calibrate"\noutputs = ["image"]\n'
COMMAND = ["./calibrate.sh", "{output.image}", "{exposure_id}"]
IMAGE_COMMAND = f'[pipeline.image]\ncommand = {json.dumps(COMMAND)}\noutputs = ["image"]\n'
PATCH_KEYS = 'inputs = ["image"]\noutputs = ["catalog"]\npublish = ["catalog"]\n'
PATCH_FUNCTION = f'[pipeline.patch]\nfunction = "patches:stack"\n{PATCH_KEYS}'
ALLOWED_PIPELINES = ["images", "patches", "survey", COMMAND]
DEFAULT_FILES = {
    "images.py": 'def calibrate(job):\n    return {"image": b"pixels"}\n',
    "patches.py": """
        import pyarrow as pa
        def stack(job):
            values = ",".join(sorted({image.read("image").decode() for image in job.inputs}))
            return {"catalog": pa.table({"ra": [job.ra], "dec": [job.dec], "values": [values]})}
    """,
}


def write_files(cluster, files, exposure_count=4):
    cluster.write_exposures(exposure_count)
    for name, text in (DEFAULT_FILES | files).items():
        cluster.write_file(name, text, is_executable=name.endswith(".sh"))


def check_completion(files, pipeline, prepare_sites=None, slot_count=2, timeout_s=30):
    """`prepare_sites` changes the pipeline's directory between `submit` and the start of the workers."""
    with Cluster(ALLOWED_PIPELINES) as cluster:
        write_files(cluster, files)
        exit_code, output = cluster.run_command(
            "submit", cluster.write_campaign(pipeline, policy="max_attempts = 1")
        )
        if exit_code:
            return False, "a complete campaign", f"exit code {exit_code} from submit: {str(output)[-400:]}"
        if prepare_sites:
            prepare_sites(cluster)
        cluster.start_workers(slot_count=slot_count)
        status = cluster.wait_for_end(timeout_s)
        if not is_complete(status):
            log_message("problems:", str(status.get("problems"))[:900])
            log_message("failed:", str(cluster.run_command("jobs", "failed")[1])[:900])
            log_message("worker:", cluster.read_log("lyra-worker-0")[-500:])
        return is_complete(status), "a complete campaign", format_status(status)
