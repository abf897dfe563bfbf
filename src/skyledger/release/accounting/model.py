"""What a store finds out about the rows that each job dropped."""

import enum
from typing import NamedTuple

import numpy as np

# A row that is farther than this from all of its job's images does not come from them.
MAX_POINTING_ERROR_DEG = 300 / 3600
# Two jobs need not both detect a faint source, so fewer unmatched rows do not prove that a job found nothing.
MAX_STRAY_ROWS = 8


class Fate(enum.IntEnum):
    """A dropped row's *owner* is the patch that contains it."""

    COPIED = 0  # The owner publishes the same position.
    REMEASURED = 1  # Another patch publishes a position within `MATCH_RADIUS_ARCSEC`.
    EXCLUDED = 2  # The owner is excluded.
    OMITTED = 3  # The owner measured it in another patch.
    DECLINED = 4  # Unpublished, although the owner read all of the job's images near it.
    DOUBTFUL = 5  # Unpublished. The owner read the job's nearest image, but not another one near it.
    DOUBTFUL_MATCH = 6  # Like REMEASURED, but near an image that the owner did not read.
    UNREAD = 7  # Unpublished, and the owner did not read the job's nearest image.
    EMPTY_OWNER = 8  # One of many rows on an image of an owner that has no row at all.
    UNPLANNED = 9  # The owner has no job.
    DISTANT = 10  # Beyond the reach of the job's images, and the owner has no job.
    REMOTE = 11  # The owner's shard is too far away to be compared.
    OUTSIDE_CONE = 12  # On one of the job's images, but the owner lies outside `[sky] cone`.


class CauseKind(enum.Enum):
    """An operator can waive each kind for a release."""

    LOST = enum.auto()
    UNCONFIRMED = enum.auto()  # Rows that may be lost.
    BORDER = enum.auto()


class Cause(NamedTuple):
    """A reason to refuse the release."""

    kind: CauseKind
    text: str


JOB_DTYPE = np.dtype(  # For every job. `position_digest` and `dropped_count` are 0 if unknown.
    [
        ("patch", "<i8"),
        ("row_count", "<u4"),
        ("dropped_count", "<u4"),
        ("position_digest", "<i8"),
        ("input_digest", "<i8"),  # Its first bytes.
        ("is_excluded", "?"),
        ("has_sample", "?"),
    ]
)
DROPPED_DTYPE = np.dtype(  # For each job that dropped a row.
    [
        ("patch", "<i8"),
        ("row_count", "<u4"),
        # These three are the fields of `TableSummary`, and 0 if unknown.
        ("dropped_count", "<u4"),
        ("position_digest", "<i8"),
        ("position_fault", "i1"),
        ("has_sample", "?"),
        ("has_contradiction", "?"),  # A row differs from its owner's, which read all the images near it.
        # Unpublished rows on an image that the owner read and the job did not. 0 up to `MAX_STRAY_ROWS`.
        ("overruled_count", "<u2"),
        ("counts", "<u2", len(Fate)),  # Of the sampled rows.
        # For each fate from DECLINED: a row's cell, and the most degrees from a row to an unread image.
        ("examples", "<i8", len(Fate) - Fate.DECLINED),
        ("distances", "<f4", len(Fate) - Fate.DECLINED),
    ]
)
