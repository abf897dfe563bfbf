"""Sample stages, and a check that a pipeline of a few files completes."""

IMAGE_FUNCTION = '[pipeline.image]\nfunction = "images:calibrate"\noutputs = ["image"]\n'
COMMAND = ["./calibrate.sh", "{output.image}", "{exposure_id}"]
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
