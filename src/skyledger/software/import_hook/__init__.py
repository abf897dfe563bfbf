"""Adds `sitecustomize.py`, beside this file, to the Python interpreters that a job starts."""

import os
from collections.abc import Mapping

HOOK_DIRECTORY = os.path.dirname(os.path.abspath(__file__))


def add_import_hook(variables: Mapping[str, str]) -> dict[str, str]:
    search_path = os.pathsep.join(filter(None, (HOOK_DIRECTORY, variables.get("PYTHONPATH"))))
    return {**variables, "PYTHONPATH": search_path}
