"""What an operator does next in each state of a campaign."""

from skyledger.protocol.operator import Status

_NEXT_STEPS = {
    "none": "submit a campaign with `skyledger submit campaign.toml`",
    "running": "wait until every job is accepted, for example with `skyledger status --watch`",
    "paused": "run `skyledger resume`",
    "complete": "run `skyledger release publish`",
    "published": "run `skyledger release export` or `skyledger release serve`",
    "cancelled": "submit a campaign with a new name with `skyledger submit`",
    "superseded": "find its successor with `skyledger campaign list`",
}


def describe_next_step(status: Status) -> str:
    if status.state == "blocked" or status.has_critical_problem():
        return "apply the remedy of the first problem"
    if status.state == "complete" and not status.can_store_release():
        return (
            f"restore the stores and links of {status.observer} and one other site, "
            "and then run `skyledger release publish`"
        )
    if len(status.open_campaigns) > 1 and status.state in ("running", "paused", "complete"):
        return f"{_NEXT_STEPS[status.state].removesuffix('`')} --campaign {status.campaign}`"
    return _NEXT_STEPS[status.state]
