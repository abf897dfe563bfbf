"""The environment variables of a job's processes."""

import os
from collections.abc import Mapping

from skyledger.software.context import select_variables
from skyledger.specs.pipeline import StageSpec
from skyledger.system.process import (
    ENVIRONMENT_DEFAULTS,
    JOB_VARIABLE_PREFIX,
    THREAD_COUNT_VARIABLES,
    select_job_overrides,
)

_WITHHELD_PREFIXES = ("AWS_", "SKYLEDGER_CLUSTER", "OLDPWD", JOB_VARIABLE_PREFIX)
# Without these, an S3 client would find the worker's credentials in the home directory or the machine's role.
_NO_DEFAULT_CREDENTIALS = {
    **dict.fromkeys(("AWS_SHARED_CREDENTIALS_FILE", "AWS_CONFIG_FILE", "BOTO_CONFIG"), os.devnull),
    "AWS_EC2_METADATA_DISABLED": "true",
}


def build_job_environment(worker_environment: Mapping[str, str], stage: StageSpec | None) -> dict[str, str]:
    """Return the variables that all jobs of `stage` get. None stands for a stage without keys."""
    core_count, names = (stage.cores, stage.variables) if stage else (None, None)
    if stage and names is not None and not stage.command:
        names = (*names, "PYTHONPATH")  # A function has the worker's `sys.path`, so its record needs this.
    variables = select_variables(worker_environment, names).items()
    return {
        **ENVIRONMENT_DEFAULTS,
        **{name: value for name, value in variables if not name.startswith(_WITHHELD_PREFIXES)},
        **_NO_DEFAULT_CREDENTIALS,
        **dict.fromkeys(THREAD_COUNT_VARIABLES if core_count else (), str(core_count)),
        "SKYLEDGER_CORES": str(core_count or 1),
        **select_variables(select_job_overrides(worker_environment), names),
    }
