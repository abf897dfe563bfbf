"""The environment variables of a job's processes."""

import os
from collections.abc import Mapping

from skyledger.system.process import JOB_VARIABLE_PREFIX, THREAD_COUNT_VARIABLES, select_job_overrides

_WITHHELD_PREFIXES = ("AWS_", "SKYLEDGER_CLUSTER", "OLDPWD", JOB_VARIABLE_PREFIX)
# Without these, an S3 client would find the worker's credentials in the home directory or the machine's role.
_NO_DEFAULT_CREDENTIALS = {
    **dict.fromkeys(("AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE", "BOTO_CONFIG"), os.devnull),
    "AWS_EC2_METADATA_DISABLED": "true",
}


def build_job_environment(worker_environment: Mapping[str, str], core_count: int) -> dict[str, str]:
    """`core_count` is 0 for a stage without `cores`."""
    variables = worker_environment.items()
    return {
        **{name: value for name, value in variables if not name.startswith(_WITHHELD_PREFIXES)},
        **_NO_DEFAULT_CREDENTIALS,
        **dict.fromkeys(THREAD_COUNT_VARIABLES if core_count else (), str(core_count)),
        "SKYLEDGER_CORES": str(core_count or 1),
        **select_job_overrides(worker_environment),
    }
