"""Sample stages, and a check that a pipeline of a few files completes."""

import json
import shutil

from support import (
    SITES,
    Cluster,
    format_status,
    is_complete,
    log_message,
    read_catalog_rows,
    require_value,
    wait_until,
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


def check_stale_copy(files, pipeline, stale_name, search_path=None, linked_package=None):
    """Give each site a copy of the code. Northmoor's has "old" for "new" in `stale_name`."""
    with Cluster(ALLOWED_PIPELINES) as cluster:
        write_files(cluster, files, exposure_count=24)
        if search_path:
            cluster.environment["PYTHONPATH"] = str(cluster.code_directory / search_path)
        for site in SITES:
            directory = shutil.copytree(cluster.code_directory, cluster.directory / f"code-{site}")
            if site == "northmoor":
                (directory / stale_name).write_text(
                    (directory / stale_name).read_text().replace("new", "old")
                )
            if linked_package:
                target = (directory / linked_package).rename(cluster.directory / f"checkout-{site}")
                (directory / linked_package).symlink_to(target)
            environment = {"PYTHONPATH": str(directory / search_path)} if search_path else None
            cluster.start_worker(site, options=["--pipeline-path", str(directory)], environment=environment)
        cluster.require_command("submit", cluster.write_campaign(pipeline, policy="max_attempts = 1"))

        def get_outcome():
            if "digest" in str((status := cluster.get_status() or {}).get("problems")):
                return "refusal"
            if "does not cover" in str(cluster.run_command("jobs", "failed")[1]):
                return "refusal"
            return status and is_complete(status) and "completion"

        expected = f"no result from northmoor's stale {stale_name}"
        if require_value(wait_until(get_outcome, 90), "neither a refusal nor a completion") == "refusal":
            return True, expected, f"a refusal: {str(cluster.get_status().get('problems'))[:400]}"
        log_message("problems:", cluster.get_status()["problems"])
        log_message(
            "northmoor refused the version:", "cannot load pipeline" in cluster.read_log("northmoor-worker-0")
        )
        rows = require_value(read_catalog_rows(cluster.export_release()), "no row")
        stale_count = sum("old" in row["values"] for row in rows)
        return not stale_count, expected, f"{stale_count} of {len(rows)} patches of a verified release"
