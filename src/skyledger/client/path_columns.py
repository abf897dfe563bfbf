"""Finds the columns of the exposure table that locate files for which no digest is recorded (R18.3)."""

import re
from collections.abc import Collection

from skyledger.config.command import list_placeholders
from skyledger.pipeline.row_access import ID_COLUMN
from skyledger.plan.plan import Plan
from skyledger.specs.pipeline import SYNTHETIC_MODULE

_FILE_SUFFIXES = (
    "fits?|fts|asdf|h5|hdf[45]?|sdf|img|imh|raw|xisf|uvfits|ms|nc|zarr|np[yz]",  # Images and arrays.
    "tiff?|png|jpe?g|cr[23]|nef|arw|dng",
    "dat|txt|e?csv|tsv|tbl|cat|ldac|vot|parq(uet)?|pq|feather|arrow|avro|db|sqlite3?",  # Tables.
    "hdr|a?head|psf|wcs|reg|lis|list|xml|json|ya?ml|toml|pkl|pickle|bin",
    "fz|gz|bz2|xz|zstd?|lz4?|lzma|zip|7z|tar|tgz",
)
_FILE_LOCATION = re.compile(
    r"(~|\.\.?|\$\{?\w+\}?)?/.|[\w+]+://"
    r"|\S*/[^\s/]*\w\.[a-z]\w+$"  # After a directory, any suffix that is no band's letter.
    rf"|.*\.({'|'.join(_FILE_SUFFIXES)})(\.\w+)?(\[.*\])?\s*$",
    re.IGNORECASE,
)
_QUOTED_ITEM = re.compile(r"""["']([^"']*)["']""")


def list_undeclared_columns(plan: Plan, accessed_columns: Collection[str] | None) -> list[str]:
    """`accessed_columns` is None if the image stage may read any column."""
    stage = plan.pipeline.image
    if stage.module_name == SYNTHETIC_MODULE:
        return []
    templates = [path for spec in stage.external_inputs.values() for path in spec.list_paths()]
    directories = tuple(f"{item.rstrip('/')}/" for item in stage.unchecked_inputs if item.startswith("/"))
    accessed = set(plan.rows.names if accessed_columns is None else accessed_columns)
    if ID_COLUMN in accessed and "exposure_id" not in list_placeholders(" ".join(templates)):
        accessed |= {
            name for name, value in plan.rows.get_row(0, 0).items() if value == plan.exposures.ids.item(0)
        }
    names = [
        name
        for name in plan.rows.names
        if name in accessed
        and f"row.{name}" not in stage.unchecked_inputs
        # A template with a suffix, such as "{row.path}.hdr", declares another file.
        and not any(template.endswith(f"{{row.{name}}}") for template in templates)
    ]

    def has_undeclared_path(value: str) -> bool:
        items = _QUOTED_ITEM.findall(value) if value.startswith(("[", "{")) else []  # A nested value's text.
        return any(
            _FILE_LOCATION.match(item) and not item.startswith(directories) for item in items or [value]
        )

    return plan.rows.find_text_columns(names, has_undeclared_path)
