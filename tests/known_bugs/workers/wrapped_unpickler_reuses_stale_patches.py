#!/usr/bin/env python
"""PI5: a patch stage whose code can unpickle depends on the image stage's modules.

The patch command is a shell wrapper for a Python script that unpickles instances of the image stage's class.
A successor corrects a method of that class. The control runs the Python script without the wrapper.
"""

import json

from pipelines import IMAGE_FUNCTION, PATCH_KEYS, write_files
from support import IS_CONTROL, Cluster, is_complete, log_message, read_catalog_rows, require_value, run_check

COMMAND = [
    "./stack.py" if IS_CONTROL else "./stack.sh",
    "{input_list.image}",
    "{output.catalog}",
    "{ra}",
    "{dec}",
]
MODEL = 'class Image:\n    def get_flux(self):\n        return "old"\n'
FILES = {
    "model.py": MODEL,
    "images.py": """
        import pickle
        from model import Image
        def calibrate(job):
            return {"image": pickle.dumps(Image())}
    """,
    "stack.sh": '#!/bin/sh\nexec python "$(dirname "$0")/stack.py" "$@"\n',
    "stack.py": """
        #!/usr/bin/env python
        import pickle, sys
        from pathlib import Path
        import pyarrow as pa, pyarrow.parquet as pq
        list_path, output_path, ra, dec = sys.argv[1:]
        paths = Path(list_path).read_text().split()
        values = ",".join(sorted({pickle.loads(Path(path).read_bytes()).get_flux() for path in paths}))
        pq.write_table(pa.table({"ra": [float(ra)], "dec": [float(dec)], "values": [values]}), output_path)
    """,
}
PIPELINE = f"{IMAGE_FUNCTION}[pipeline.patch]\ncommand = {json.dumps(COMMAND)}\n{PATCH_KEYS}"


def publish_campaign(cluster, name, header=""):
    path = cluster.write_campaign(PIPELINE, name, "max_attempts = 1")
    path.write_text(header + path.read_text())
    log_message(cluster.run_command("submit", path, "--dry-run"))
    cluster.require_command("submit", path)
    require_value(is_complete(cluster.wait_for_end(60)), str(cluster.run_command("jobs", "failed")))
    return require_value(read_catalog_rows(cluster.export_release(name)), "the catalog has no row")


def check_successor():
    with Cluster(["images", COMMAND]) as cluster:
        write_files(cluster, FILES)
        (cluster.code_directory / "stack.py").chmod(0o755)
        cluster.start_workers()
        publish_campaign(cluster, "dr1")
        cluster.write_file("model.py", MODEL.replace("old", "corrected"))
        rows = publish_campaign(cluster, "dr2", 'reuse_from = "dr1"\n')
        stale_count = sum("old" in row["values"] for row in rows)
        return not stale_count, "no row from the old model.py", f"{stale_count} of {len(rows)} verified rows"


run_check(check_successor)
