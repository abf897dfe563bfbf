"""A *marker* is an empty file that an attempt has waited for, and that no attempt has read.

The attempt missed it at least `MIN_POLL_COUNT` times, found it once, and never named it again. That attempt
is kept but never reused, and other attempts may have found the path in either state. Any other appearance of
a file discards the attempt, and two states of it conflict. See journal/observed-software.md.
"""

from collections.abc import Iterable, Mapping

from skyledger.software.evaluation import IDENTITY_PREFIX, NO_LINK, is_path_aspect
from skyledger.software.records import ABSENT, FactKey

MARKER_CAUSE = "the empty file appeared while the job polled for it"
MIN_POLL_COUNT = 3
_MARKER_VALUES = frozenset((("type", ABSENT), ("type", "file"), ("size", "0"), ("link", NO_LINK)))


def list_data_names(facts: Mapping[FactKey, str]) -> Iterable[str]:
    """Return the paths of which `facts` say more than whether an empty file exists."""
    return (
        name
        for (aspect, name), value in facts.items()
        if is_path_aspect(aspect)
        and (aspect, value) not in _MARKER_VALUES
        and not aspect.startswith(IDENTITY_PREFIX)
    )
