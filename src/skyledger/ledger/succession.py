"""The conditions for creating a campaign, which may be a successor (R17.1 to R17.3)."""

from skyledger.ledger.actions import find_invalid_jobs
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.exclusions import list_operator_exclusions
from skyledger.ledger.state import Ledger
from skyledger.protocol.control import ExcludeJobs, Resume
from skyledger.protocol.ledger import CreateCampaign


def find_creation_refusal(ledger: Ledger, command: CreateCampaign) -> str | None:
    latest, succession = ledger.latest_campaign, command.succession
    if latest is not None and not latest.is_closed:
        if succession.supersedes != latest.name:
            return (
                f"campaign {latest.name!r} is not yet published or cancelled; "
                "`skyledger submit --supersede` closes it and keeps its accepted results"
            )
        if command.resume_count not in (None, sum(record.action == Resume() for record in latest.actions)):
            return f"campaign {latest.name!r} was resumed after its done jobs were counted; submit again"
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


def _find_sources_refusal(ledger: Ledger, sources: list[str]) -> str | None:
    for name in sources:
        if refusal := find_source_refusal(name, ledger.campaigns.get(name)):
            return refusal if name == sources[0] else f"{refusal}; submit again"
    return None
