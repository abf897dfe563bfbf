"""Rewrite a site's entries and snapshots of version 1, as untyped MessagePack, into those of version 2."""

from typing import Any

_CAMPAIGNS_INDEX = 1  # In a snapshot.
_FROZEN_VIEW_INDEX = 5  # In a campaign's state.


def migrate_version_1_entry(entry: list[Any]) -> list[Any]:
    if entry[0] != "frozen":
        return entry
    return _migrate_frozen_view(entry) or ["unfrozen", entry[1]]


def migrate_version_1_snapshot(snapshot: list[Any]) -> list[Any]:
    for state in snapshot[_CAMPAIGNS_INDEX].values():
        if frozen_view := state[_FROZEN_VIEW_INDEX]:
            state[_FROZEN_VIEW_INDEX] = _migrate_frozen_view(frozen_view)
    return snapshot


def _migrate_frozen_view(entry: list[Any]) -> list[Any] | None:
    """Version 1 has an unused ledger sequence, and ignores a view that has no summary."""
    tag, campaign, _ledger_sequence, done_job_counts, *summary_and_action_count = entry
    if not any(summary_and_action_count[:1]):
        return None
    return [tag, campaign, done_job_counts, *summary_and_action_count]
