"""Generates the list of commands in docs/commands.md, and lists the keys that the manual must name."""

import re
from pathlib import Path

import msgspec
import typer

from skyledger.cli.main import COMMANDS, build_app

PAGE_PATH = Path(__file__).parents[1] / "docs" / "commands.md"
GENERATED_SECTION = re.compile(r"(<!-- Generated .*? -->\n).*?(<!-- End -->)", re.DOTALL)
COMMON_OPTIONS = {"--json", "--cluster", "--campaign", "--site", "--help"}


def format_command(root, name):
    command = root
    for word in name.split():
        command = command.commands[word]
    words = [
        "/".join(item.opts + item.secondary_opts)
        if item.opts[0].startswith("-")
        else item.human_readable_name.upper()
        for item in command.params
        if not getattr(item, "hidden", False) and item.opts[0] not in COMMON_OPTIONS
    ]
    summary = " ".join(command.help.split()).partition(". ")[0].removesuffix(".")
    return f"- `{' '.join([name, *words])}`: {summary}.\n"


def render_page():
    root = typer.main.get_command(build_app())
    commands = "".join(format_command(root, name) for name in COMMANDS)
    return GENERATED_SECTION.sub(lambda match: match[1] + commands + match[2], PAGE_PATH.read_text())


def list_keys(config_type):
    """Return the keys of a configuration file's type, and of all types inside it."""
    _, definitions = msgspec.json.schema_components([config_type], schema_hook=lambda _: {})
    return {key for definition in definitions.values() for key in definition.get("properties", ())}


if __name__ == "__main__":
    PAGE_PATH.write_text(render_page())
