"""Describes a table's `RowAccount`, for commands and pages."""

from collections.abc import Iterator, Mapping

from skyledger.formats.position_samples import MATCH_RADIUS_ARCSEC
from skyledger.protocol.row_accounts import RowAccount
from skyledger.specs.pipeline import UNLOCATED_SUFFIX


def describe_row_accounts(accounts: Mapping[str, RowAccount]) -> Iterator[str]:
    """Yield sentences that start with a table's name. A table may have nothing to report."""
    for table, account in accounts.items():
        yield from (f"{table}: {sentence}." for sentence in _describe_account(table, account))


def _describe_account(table: str, account: RowAccount) -> Iterator[str]:
    fates = {
        "published by another patch": account.matched_count,
        "in excluded patches": account.excluded_count,
        "outside the survey": account.outside_survey_count,
        "not confirmed by the patch that contains them": account.unconfirmed_count,
        "LOST, which the operator allowed": account.lost_count,
        "not checked": account.unchecked_count,
    }
    if account.unlocated_count:
        yield f"{account.unlocated_count:,} rows have no position; see tables/{table}{UNLOCATED_SUFFIX}"
    if account.dropped_count:
        parts = "; ".join(f"{count:,} {fate}" for fate, count in fates.items() if count)
        yield f"jobs dropped {account.dropped_count:,} rows outside their patch, counted per job: {parts}"
    if account.border_example:
        ra, dec = account.border_example
        yield (
            f"on patch borders, {account.duplicate_count:,} rows are probable duplicates, within "
            f"{MATCH_RADIUS_ARCSEC:g} arcsecond of another patch's row, and {account.omitted_count:,} "
            f"objects are in neither patch; for example at ra = {ra}, dec = {dec}. Jobs that measure on one "
            "shared pixel grid agree on an object's patch"
        )
    if account.unchecked_patch_count:
        yield f"{account.unchecked_patch_count:,} patches are not fully checked for objects published twice"
