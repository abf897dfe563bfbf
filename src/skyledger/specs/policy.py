"""A campaign's policy, as the ledger stores it."""

from typing import Annotated, Literal

from msgspec import Meta

from skyledger.specs.stored import StoredMap


class PolicySpec(StoredMap, frozen=True):
    fence_after_s: Annotated[float, Meta(gt=0, le=1e9)]
    reassign: Literal["all", "on_demand"]
    max_attempts: Annotated[int, Meta(ge=1, le=1000)]
    keep_intermediates: bool
    max_unaccepted_jobs: Annotated[int, Meta(ge=1)]
    checkpoint_interval_s: Annotated[float, Meta(ge=0, le=1e9)]
    push_borders_early: bool
