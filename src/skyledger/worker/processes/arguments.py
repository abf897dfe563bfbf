"""Turns a command's placeholders into one job's arguments, and writes the files that they name."""

import dataclasses
from functools import cached_property
from pathlib import Path
from typing import Any

import msgspec

from skyledger.config.command import expand_placeholders, list_placeholders
from skyledger.pipeline import ImageJob, PatchJob
from skyledger.pipeline.external import MissingValueError, get_job_value
from skyledger.pipeline.loader import CommandStage
from skyledger.system.json_values import spell_non_finite_floats
from skyledger.worker.failures import ProcessError

# Programs read an argument that starts with one of these as an option, or as a file of more arguments.
_OPTION_PREFIXES = ("-", "@")


class ArgumentBuilder:
    def __init__(self, stage: CommandStage, job: ImageJob | PatchJob, scratch_directory: Path) -> None:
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
        if isinstance(job, ImageJob):
            return fields | {"row": dict(job.row)}
        inputs = [
            {
                "exposure_id": image.exposure_id,
                "detector": image.detector,
                "detector_name": image.detector_name,
                "band": image.band,
                "paths": {name: paths[index] for name, paths in self._input_paths.items()},
            }
            for index, image in enumerate(job.inputs)
        ]
        return fields | {"corners": job.corners, "inputs": inputs}

    @cached_property
    def _input_paths(self) -> dict[str, list[str]]:
        """All of the stage's `inputs` get files, since a program may find one file by another's name."""
        assert isinstance(self._job, PatchJob)
        config, directory = self._stage.config, self._directory / "inputs"
        directory.mkdir()
        paths: dict[str, list[str]] = {name: [] for name in config.inputs}
        for index, image in enumerate(self._job.inputs):
            for name in config.inputs:
                paths[name].append(f"{directory}/{index:06d}-{config.get_file_name(name)}")
                image.stage_file(name, Path(paths[name][-1]))
        return paths

    def _write_file(self, name: str, contents: bytes) -> Path:
        path = self._directory / name
        path.write_bytes(contents)
        return path
