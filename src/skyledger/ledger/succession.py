"""The conditions for creating a campaign, which may be a successor (R17.1 to R17.3)."""

from skyledger.ledger.actions import find_invalid_jobs
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.exclusions import list_operator_exclusions
from skyledger.ledger.state import Ledger
from skyledger.protocol.control import ExcludeJobs, Resume
from skyledger.protocol.ledger import CreateCampaign
from skyledger.specs.policy import find_share_problem

MAX_OPEN_CAMPAIGNS = 32  # Every poll, reply and site report has a part for each.


def find_superseded_campaign(ledger: Ledger, command: CreateCampaign) -> Campaign | None:
    campaign = ledger.campaigns.get(command.succession.supersedes or "")
    return campaign if campaign and not campaign.is_closed else None


def find_creation_refusal(ledger: Ledger, command: CreateCampaign) -> str | None:
    succession, superseded = command.succession, find_superseded_campaign(ledger, command)
    if refusal := find_share_problem(command.spec.share) or _find_conflict(ledger, command, superseded):
        return refusal
    if superseded:
        resume_count = sum(record.action == Resume() for record in superseded.actions)
        if command.resume_count not in (None, resume_count):
            return f"campaign {superseded.name!r} was resumed after its done jobs were counted; submit again"
    if command.campaign_count not in (0, len(ledger.campaigns)):
        return "another campaign was created during the submission, and may reject results; submit again"
    for name, action_count in succession.exclusion_counts.items():
        predecessor = ledger.campaigns.get(name)
        if predecessor is None or len(list_operator_exclusions(predecessor.actions)) != action_count:
            return f"the exclusions of campaign {name!r} changed during the submission; submit again"
    for record in succession.exclusions:
        if not isinstance(record.action, ExcludeJobs):
            return f"a carried action is a {type(record.action).__name__}; expected an exclusion"
        if refusal := find_invalid_jobs(command.spec.graph, record.action.jobs):
            return refusal
    return _find_sources_refusal(ledger, command.spec.list_sources())


def find_source_refusal(name: str, campaign: Campaign | None) -> str | None:
    """Return why no successor can reuse the results of `campaign`, or None if one can."""
    if campaign is None:
        cause = "does not exist"
    elif campaign.is_cancelled or campaign.is_pruned:
        cause = f"is {'cancelled' if campaign.is_cancelled else 'pruned'}, which deleted its results"
    elif not campaign.spec.policy.keep_intermediates:
        cause = "has policy.keep_intermediates = false, so its images are deleted"
    else:
        return None
    return f"reuse_from: campaign {name!r} {cause}"


def _find_conflict(ledger: Ledger, command: CreateCampaign, superseded: Campaign | None) -> str | None:
    """R26: sources are fixed at creation, and the `rerun` rules of relatives take effect in that order."""
    others = [campaign for campaign in ledger.list_open_campaigns() if campaign is not superseded]
    ancestors, remedy = command.spec.list_ancestors(), "closes it and keeps its accepted results"
    for other in others:
        if other.name in ancestors or not command.allows_open_campaigns:
            return (
                f"campaign {other.name!r} is not yet published or cancelled; "
                f"`skyledger submit --supersede` {remedy}"
            )
        if common_names := sorted(ancestors & other.spec.list_ancestors()):
            return (
                f"campaign {other.name!r} also descends from {common_names[0]!r}, and only one descendant "
                f"may be open; `skyledger submit --supersede --campaign {other.name}` {remedy}"
            )
    if others and command.succession.supersedes and not superseded:
        return f"campaign {command.succession.supersedes!r} was closed during the submission; submit again"
    if len(others) >= MAX_OPEN_CAMPAIGNS:
        return f"{len(others)} campaigns are open, which is the limit; publish or cancel one first"
    return None


def _find_sources_refusal(ledger: Ledger, sources: list[str]) -> str | None:
    for name in sources:
        if refusal := find_source_refusal(name, ledger.campaigns.get(name)):
            return refusal if name == sources[0] else f"{refusal}; submit again"
    return None
