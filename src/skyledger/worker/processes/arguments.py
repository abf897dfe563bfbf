"""Turns a command's placeholders into one job's arguments, and writes the files that they name."""

import dataclasses
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from skyledger.config.command import expand_placeholders, list_input_files, list_placeholders
from skyledger.pipeline import JobInput, PatchJob
from skyledger.pipeline.external import MissingValueError, get_job_value
from skyledger.pipeline.inputs import InputSequence
from skyledger.pipeline.jobs import Job
from skyledger.pipeline.loader import CommandStage
from skyledger.system.json_values import spell_non_finite_floats
from skyledger.worker.failures import ProcessError

# Programs read an argument that starts with one of these as an option, or as a file of more arguments.
_OPTION_PREFIXES = ("-", "@")


class ArgumentBuilder:
    def __init__(self, stage: CommandStage, job: Job, scratch_directory: Path) -> None:
        self._stage = stage
        self._job = job
        self._scratch_directory = scratch_directory
        self._directory = scratch_directory.parent

    def build_arguments(self) -> list[str]:
        """Blocks. Raises `ProcessError` for an unusable value, or `OSError` if a file cannot be written."""
        arguments = [self._stage.program]
        for template in self._stage.arguments:
            if template.startswith("{inputs."):
                arguments += self._input_paths[list_placeholders(template)[0].removeprefix("inputs.")]
            else:
                arguments.append(self._expand_argument(template))
        return arguments

    def _expand_argument(self, template: str) -> str:
        values = {name: self._get_value(name) for name in list_placeholders(template)}
        argument = expand_placeholders(template, values.get)
        # With each text value masked, a prefix can only come from the template or from a negative number.
        masked = expand_placeholders(
            template, lambda name: "x" if isinstance(values[name], str) else values[name]
        )
        if argument.startswith(_OPTION_PREFIXES) and not masked.startswith(_OPTION_PREFIXES):
            raise ProcessError(f"the argument {template} = {argument!r} would be read as an option")
        return argument

    def _get_value(self, placeholder: str) -> object:
        kind, _, name = placeholder.partition(".")
        match kind:
            case "pipeline" | "python":
                return self._stage.site_values[kind]
            case "scratch":
                return self._scratch_directory
            case "output":
                return self._scratch_directory / self._stage.config.get_file_name(name)
            case "input_list":
                lines = "".join(f"{path}\n" for path in self._input_paths[name])
                return self._write_file(f"{name}.list", lines.encode())
            case "corners" if isinstance(self._job, PatchJob):
                return ",".join(f"{ra},{dec}" for ra, dec in self._job.corners)
            case "job_file":
                return self._write_file("job.json", msgspec.json.encode(self._describe_job()))
        try:
            return get_job_value(self._job, placeholder)
        except MissingValueError as error:
            raise ProcessError(str(error)) from error

    def _describe_job(self) -> dict[str, Any]:
        job = self._job
        fields = {field.name: getattr(job, field.name) for field in dataclasses.fields(job)}
        fields["parameters"] = spell_non_finite_floats(dict(job.parameters))
        if "row" in fields:
            fields["row"] = dict(fields["row"])
        if isinstance(job, PatchJob):
            fields["corners"] = job.corners
        paths = self._input_paths
        if isinstance(job.inputs, InputSequence):  # The two-stage shorthand.
            fields["inputs"] = [
                _describe_keys(item) | {"paths": {name: paths[name][index] for name in paths}}
                for index, item in enumerate(job.inputs)
            ]
        else:
            fields["inputs"] = {
                name: [
                    _describe_keys(item) | {"path": path}
                    for item, path in zip(job.inputs[name], paths[name], strict=True)
                ]
                for name in paths
            }
        return fields

    @cached_property
    def _input_paths(self) -> dict[str, list[str]]:
        """All of the stage's `inputs` get files, since a program may find one file by another's name."""
        config, paths = self._stage.config, {}
        inputs: Any = self._job.inputs
        try:
            files = list_input_files(config.inputs, config.file_names)
        except ValueError as error:  # An earlier release accepted the pipeline.
            raise ProcessError(str(error)) from error
        for name, (source, file_name) in files.items():
            directory = self._directory / "inputs" / source
            directory.mkdir(parents=True, exist_ok=True)
            items, output = inputs[name] if source else inputs, name.rpartition(".")[2]
            paths[name] = [f"{directory}/{index:06d}-{file_name}" for index in range(len(items))]
            for item, path in zip(items, paths[name], strict=True):
                item.stage_file(output, Path(path))
        return paths

    def _write_file(self, name: str, contents: bytes) -> Path:
        path = self._directory / name
        path.write_bytes(contents)
        return path


def _describe_keys(item: JobInput) -> dict[str, Any]:
    keys = {name: getattr(item, name) for name in ("exposure_id", "detector", "band", "patch")}
    if item.detector is not None:
        keys["detector_name"] = item.detector_name
    return {name: value for name, value in keys.items() if value is not None}
