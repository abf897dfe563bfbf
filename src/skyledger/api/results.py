"""What `Client` returns. The fields are the keys of the corresponding command's `--json`."""

import msgspec

from skyledger.protocol.row_accounts import RowAccount


class SubmittedCampaign(msgspec.Struct, frozen=True):
    campaign: str
    total_job_count: int
    discarded_job_count: int  # An upper bound on the superseded campaign's done jobs that were discarded.


class PublishedRelease(msgspec.Struct, frozen=True):
    campaign: str
    root_digest: str  # In hexadecimal.
    row_accounts: dict[str, RowAccount] | None  # None if they could not be read after the commit.
