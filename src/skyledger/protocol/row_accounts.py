"""What became of the rows that a release's jobs returned (R24)."""

import msgspec


class RowAccount(msgspec.Struct, frozen=True, kw_only=True):
    """The counts of one table that is trimmed by its own positions."""

    row_count: int = 0  # Published.
    unlocated_count: int = 0  # Without a position. They are published apart, in TABLE_unlocated.
    # Returned outside the job's patch, once for each job that returned it. The next six add up to it.
    dropped_count: int = 0
    matched_count: int = 0  # Another patch publishes a row at that position.
    excluded_count: int = 0  # In an excluded patch.
    outside_survey_count: int = 0  # Of a table whose positions do not come from the images.
    unconfirmed_count: int = 0  # The patch that contains it read the same images, and has no such row.
    lost_count: int = 0  # Above 0 only if the operator allowed it.
    unchecked_count: int = 0  # Its position was not recorded, or not compared.
    # Objects on a patch border that two jobs measured at different positions.
    duplicate_count: int = 0  # Both keep it.
    omitted_count: int = 0  # Both drop it.
    border_example: tuple[float, float] | None = None  # The ra and dec of one of these.
    unchecked_patch_count: int = 0  # Patches that recorded none, or not all, of their rows beside a border.
