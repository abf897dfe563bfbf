"""A campaign's policy, as the ledger stores it."""

from typing import Annotated, Literal

from msgspec import Meta

from skyledger.specs.stored import AddedIn, StoredMap

POLICY_REASON_PREFIX = "on_exhausted: "  # Starts the reason of each exclusion that the policy makes.
MIN_SHARE, MAX_SHARE = 1e-3, 1e6


def find_share_problem(share: float) -> str | None:
    if MIN_SHARE <= share <= MAX_SHARE:
        return None
    return f"share = {share:g}; expected a weight from {MIN_SHARE:g} to {MAX_SHARE:,.0f}"


class PolicySpec(StoredMap, frozen=True):
    """These defaults are part of the format. Those of a campaign file are in `config.campaign.Policy`."""

    fence_after_s: Annotated[float, Meta(gt=0, le=1e9)] = 21600.0
    reassign: Literal["all", "on_demand"] = "on_demand"
    max_attempts: Annotated[int, Meta(ge=1, le=1000)] = 5
    keep_intermediates: bool = True
    max_unaccepted_jobs: Annotated[int, Meta(ge=1)] = 20_000_000
    checkpoint_interval_s: Annotated[float, Meta(ge=0, le=1e9)] = 0.4
    push_borders_early: bool = True  # Nothing reads it, but stored policies have the field.
    on_exhausted: Annotated[Literal["block", "exclude"], AddedIn(2)] = "block"
    max_excluded_fraction: Annotated[float, Meta(ge=0, le=1), AddedIn(2)] = 1.0  # Per stage.
    # A stage may have this many excluded jobs, up to half of its jobs, even above `max_excluded_fraction`.
    tolerated_exclusion_count: Annotated[int, Meta(ge=0), AddedIn(3)] = 0
    allow_distant_rows: Annotated[bool, AddedIn(4)] = False  # See `release.accounting`.
    exclude_after_s: Annotated[float, Meta(ge=0, le=1e9), AddedIn(4)] = 60.0
    allow_rows_outside_survey: Annotated[bool, AddedIn(5)] = False  # See `release.accounting.verdict`.
