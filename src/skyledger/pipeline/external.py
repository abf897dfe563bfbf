"""The paths of the files outside skyledger that a job reads."""

import contextlib
from collections.abc import Mapping

from skyledger.config.command import expand_placeholders
from skyledger.specs.pipeline import ExternalInputSpec

COPY_PLACEHOLDERS = frozenset(("site", "attempt"))  # Paths that differ only in these name copies of one file.


class MissingValueError(LookupError):
    """A placeholder has no value for this job."""


def get_job_value(job: object, placeholder: str) -> object:
    """Return a field of `job`, or an item of its `row` or `parameters`."""
    field, _, key = placeholder.partition(".")
    value = getattr(job, field)
    if not key:
        return value
    if value.get(key) is None:
        raise MissingValueError(f"{{{placeholder}}} has no value; job.{field} has the keys {list(value)}")
    return value[key]


def expand_paths(inputs: Mapping[str, ExternalInputSpec], job: object, site: str) -> dict[str, str]:
    paths = {}
    for name, spec in inputs.items():
        template = spec.path if isinstance(spec.path, str) else spec.path.get(site)
        if template is None:
            raise MissingValueError(f"external_inputs.{name}.path has no entry for the site {site}")
        paths[name] = expand_placeholders(template, lambda placeholder: get_job_value(job, placeholder))
    return paths


def list_copy_paths(spec: ExternalInputSpec, job: object) -> list[str]:
    """Return the paths of the job's file at all sites. Every site and attempt gets the same list."""

    def get_value(placeholder: str) -> object:
        return f"{{{placeholder}}}" if placeholder in COPY_PLACEHOLDERS else get_job_value(job, placeholder)

    paths = []
    for template in spec.list_paths():
        with contextlib.suppress(MissingValueError):  # The row has no path for a site that lacks the file.
            paths.append(expand_placeholders(template, get_value))
    return paths
