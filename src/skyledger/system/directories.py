"""Directories that skyledger itself writes, and that may be inside a campaign's directory."""

import os
from pathlib import Path

RUNTIME_MARKER_NAME = ".skyledger-runtime"  # In a registry's `--runtime-directory`.


def get_cache_directory() -> Path:
    user_directory = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
    return Path(os.environ.get("SKYLEDGER_CACHE") or f"{user_directory}/skyledger", "plans")
