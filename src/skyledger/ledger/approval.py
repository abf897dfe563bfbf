"""A stage with `needs_approval` is read, and the release published, only after an operator approves it."""

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.problems import Problem, ProblemKind


def find_approval_refusal(campaign: Campaign, stage_name: str) -> str | None:
    """An approval covers results that can no longer change, so it cannot be given in advance."""
    names = [stage.name for stage in campaign.graph.stages if stage.needs_approval]
    if stage_name not in names:
        return f"stage {stage_name!r} is not one of the stages with needs_approval, which are {names}"
    if job_count := _count_unaccepted_jobs(campaign, stage_name):
        return f"stage {stage_name!r} has {job_count:,} unaccepted job(s), so its results may still change"
    return None


def list_approval_problems(campaign: Campaign) -> list[Problem]:
    return [
        Problem(
            ProblemKind.APPROVAL,
            f"stage {name} is complete, and waits for an operator's approval",
            f"inspect its outputs with `skyledger jobs get --stage {name}`, "
            f"and then run `skyledger campaign approve --stage {name}`",
            is_blocking=True,
        )
        for name in campaign.unapproved_stages
        if not _count_unaccepted_jobs(campaign, name)
    ]


def _count_unaccepted_jobs(campaign: Campaign, stage_name: str) -> int:
    """The stage that gathers its tables is part of what there is to approve."""
    stages = (stage for stage in campaign.graph.stages if stage_name in (stage.name, stage.gathers))
    return sum(campaign.count_unaccepted_jobs(stage.name) for stage in stages)
