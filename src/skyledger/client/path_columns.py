"""Finds the columns of the exposure table that locate files for which no digest is recorded (R18.3)."""

import re
from collections.abc import Collection

from skyledger.config.command import list_placeholders
from skyledger.plan.plan import Plan
from skyledger.specs.pipeline import SYNTHETIC_MODULE

_FILE_LOCATION = re.compile(
    r"(~|\.\.?|\$\{?\w+\}?)?/.|[\w+]+://"
    r"|.*\.(fits?|fts|fz|gz|bz2|zst|asdf|h5|hdf5?|sdf|img|raw|dat|txt|e?csv|parquet|np[yz]|tiff?)(\[.*\])?$",
    re.IGNORECASE,
)


def list_undeclared_columns(plan: Plan, accessed_columns: Collection[str] | None) -> list[str]:
    """`accessed_columns` is None if the image stage may read any column."""
    stage = plan.pipeline.image
    if stage.module_name == SYNTHETIC_MODULE:
        return []
    templates = " ".join(path for spec in stage.external_inputs.values() for path in spec.list_paths())
    declared = {*list_placeholders(templates), *stage.unchecked_inputs}
    directories = tuple(f"{item.rstrip('/')}/" for item in stage.unchecked_inputs if item.startswith("/"))
    names = [
        name
        for name in plan.rows.names
        if f"row.{name}" not in declared and (accessed_columns is None or name in accessed_columns)
    ]
    return plan.rows.find_text_columns(
        names, lambda value: bool(_FILE_LOCATION.match(value)) and not value.startswith(directories)
    )
