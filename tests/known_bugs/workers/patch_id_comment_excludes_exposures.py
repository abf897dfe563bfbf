#!/usr/bin/env python
"""`jobs exclude --ids-from` refuses a file with a comment that names other columns (docs/commands.md).

The file lists patches under `# patch_id`, and the same numbers are exposure ids. The control has `# patches`.
"""

from pipelines import ALLOWED_PIPELINES, IMAGE_FUNCTION, PATCH_FUNCTION, write_files
from support import IS_CONTROL, Cluster, require_value, run_check


def check_exclusion():
    with Cluster(ALLOWED_PIPELINES) as cluster:
        write_files(cluster, {})
        cluster.require_command("submit", cluster.write_campaign(IMAGE_FUNCTION + PATCH_FUNCTION))
        ids_path = cluster.write_file("ids.txt", f"# {'patches' if IS_CONTROL else 'patch_id'}\n1\n2\n")
        exit_code, output = cluster.run_command("jobs", "exclude", "--ids-from", ids_path, "--reason", "test")
        require_value(exit_code == 0 or "patch" in str(output), str(output))
        return exit_code == 2, "exit code 2", f"exit code {exit_code}: {output}"


run_check(check_exclusion)
