"""Identifies the installed code."""

import hashlib
from pathlib import Path

VERSION = "0.1.0"


def compute_build_id() -> str:
    """Return the version and a digest of the source files, which distinguishes installations from git."""
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parent.parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return f"{VERSION}+{digest.hexdigest()[:8]}"
