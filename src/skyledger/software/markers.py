"""A *marker* is an empty file that appeared while an attempt polled for it, and that no attempt has read.

It signals an event, such as the end of staging, and holds no program or data. Its attempt is kept, but
never reused. An empty file that no attempt saw appear may be a setting, and is compared like any other.
So may one that appeared between two tests: it conflicts, unless an attempt has a `polled` fact for it.
"""

from collections.abc import Iterable, Mapping

from skyledger.software.evaluation import IDENTITY_PREFIX, NO_LINK, is_path_aspect
from skyledger.software.records import ABSENT, FactKey, Facts

MARKER_CAUSE = "the empty file appeared while the job polled for it"
MIN_POLL_COUNT = 3  # Of failed `stat` calls before the file appears.
_MARKER_VALUES = frozenset((("type", ABSENT), ("type", "file"), ("size", "0"), ("link", NO_LINK)))


def record_appearance(facts: Facts, key: FactKey, value: str) -> bool:
    """Replace an absence by `value` if the path may be a marker. See `list_invalid_markers`."""
    aspect, name = key
    if (aspect, facts[key], value) != ("type", ABSENT, "file"):
        return False
    facts[key] = value
    return facts.setdefault(("opaque", name), MARKER_CAUSE) == MARKER_CAUSE


def list_marker_names(facts: Mapping[FactKey, str]) -> list[str]:
    return [name for (_, name), value in facts.items() if value == MARKER_CAUSE]


def list_invalid_markers(facts: Mapping[FactKey, str]) -> list[str]:
    """Return the files that have appeared, but that were read or are not known to be empty."""
    names = list_marker_names(facts)
    data_names = set(list_data_names(facts)) if names else set()
    return [name for name in names if name in data_names or ("size", name) not in facts]


def list_data_names(facts: Mapping[FactKey, str]) -> Iterable[str]:
    """Return the paths of which `facts` say more than whether an empty file exists."""
    return (
        name
        for (aspect, name), value in facts.items()
        if is_path_aspect(aspect)
        and (aspect, value) not in _MARKER_VALUES
        and not aspect.startswith(IDENTITY_PREFIX)
    )
