"""Gives a pilot's own directory one name on all pilots, as in `/{env.SLURM_TMPDIR}/flat.fits`.

A batch system's variables are no facts, so they have no aliases. `Context.expand_label` expands these names.
"""

import os
import re
from collections.abc import Mapping

_JOB_ID_VARIABLES = ("SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID")
SCRATCH_VARIABLES = ("SLURM_TMPDIR", "SLURM_SCRATCH", "_CONDOR_SCRATCH_DIR", "PBS_JOBFS")
# A pilot's script derives settings from these. A job has its own TMPDIR, so it finds no file through that.
SETTING_DIRECTORIES = (*SCRATCH_VARIABLES, "TMP", "TEMP", "TMPDIR")
INPUT_DIRECTORIES = (*SCRATCH_VARIABLES, "TMP", "TEMP", "SLURM_SUBMIT_DIR", "PBS_O_WORKDIR")
# A job id may equal an exposure's number, so one of these words must precede it: a short id directly.
_ID_CONTEXT = "(?:scratch|tmp|temp|local|job|slurm|pilot)"
_MAX_SHORT_ID_LENGTH = 3


class PilotPaths:
    def __init__(self, variables: Mapping[str, str], directory_variables: tuple[str, ...]) -> None:
        self._directories = [
            (variable, path)
            for variable in directory_variables
            if (value := variables.get(variable, "")).startswith("/")
            for path in {os.path.normpath(value), os.path.realpath(value)} - {"/"}
        ]
        self._job_ids = [(name, variables[name]) for name in _JOB_ID_VARIABLES if variables.get(name)]

    def generalize_text(self, text: str) -> dict[str, str]:
        """Return `text` with a placeholder, by each variable whose value it contains."""
        texts = {
            variable: f"/{{env.{variable}}}{text[len(directory) :]}"
            for variable, directory in self._directories
            if f"{text}/".startswith(f"{directory}/")
        }
        for variable, job_id in self._job_ids:
            gap = "[-_./]?" if len(job_id) <= _MAX_SHORT_ID_LENGTH else r".*?(?<!\d)"
            if job_id in text and (
                match := re.search(rf"{_ID_CONTEXT}{gap}({re.escape(job_id)})(?!\d)", text, re.IGNORECASE)
            ):
                texts[variable] = f"{text[: match.start(1)]}{{env.{variable}}}{text[match.end(1) :]}"
        return texts
