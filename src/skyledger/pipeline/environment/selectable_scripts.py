"""Lists the reachable scripts whose software and data count in a stage's environment."""

import re
from pathlib import Path

from skyledger.pipeline.generated_scripts import is_shell_script, remove_comments
from skyledger.pipeline.scripts import is_pipeline_script
from skyledger.specs.pipeline import StageSpec

# A script that starts nodes or campaigns is an operator's, such as a pilot. No job runs it.
# The words between a launcher and `skyledger` are its arguments, as in `srun -n 1` or `ssh HOST "exec`.
_OPERATOR_COMMAND = re.compile(
    r"""(?:^|[;&|(])[^\S\n]*+(?:(?:\w+=\S*+|then|else|do|if|\{)[^\S\n]++)*+"""
    r"""(?:(?:[^\s;&|(]*/)?(?:apptainer|bash|conda|env|exec|(?:micro)?mamba|mpiexec|mpirun|nice|nohup|numactl"""
    r"""|python[\d.]*|sbatch|setsid|sh|singularity|srun|ssh|sudo|taskset|time|timeout|uv)"""
    r"""[^\S\n][^\n;&|]{0,1024}?(?<![\w-]))?"""
    r"""(?:(?:[^\s;&|(]*/)?skyledger|"?\$\{?SKYLEDGER\}?)"?\s+(?:node|cluster|submit)\b""",
    re.MULTILINE,
)


def list_selectable_scripts(stage: StageSpec, directory: Path | None) -> list[Path]:
    if directory is None:
        return []
    return [
        path
        for path in map(directory.joinpath, stage.reachable_scripts)
        if is_pipeline_script(path, directory) and not _is_operator_script(path)
    ]


def _is_operator_script(path: Path) -> bool:
    """A Python file's docstring may show such a command."""
    text = path.read_text(errors="replace")
    commands = remove_comments(text).replace("\\\n", " ")
    return is_shell_script(path, text) and bool(_OPERATOR_COMMAND.search(commands))
