"""The conditions under which the ledger accepts an operator's action."""

from collections.abc import Sequence

from pyroaring import BitMap

from skyledger.ledger.approval import find_approval_refusal
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.state import Ledger
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import control
from skyledger.protocol.codec import decode_jobs
from skyledger.protocol.control import AuditRecord, JobSet, SiteAction
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.policy import find_share_problem
from skyledger.specs.stages import Dimension

MAX_TEXT_LENGTH = 1000


def find_refusal(ledger: Ledger, campaign: Campaign, record: AuditRecord) -> str | None:
    """Return why `record` cannot be applied, or None if it can."""
    if refusal := find_overlong_text(record):
        return refusal
    action = record.action
    if isinstance(action, control.LedgerEvent):
        return f"{type(action).__name__} is not an operator's action"
    if isinstance(action, control.LocalAction):
        return None
    if isinstance(action, SiteAction):
        return _find_site_refusal(ledger, record.site, action)
    if isinstance(action, control.Prune):
        return _find_prune_refusal(ledger, campaign)
    return _find_campaign_refusal(campaign, record)


def find_overlong_text(record: AuditRecord | control.SitePause) -> str | None:
    for name, text in (("reason", record.reason), ("operator", record.operator)):
        if len(text) > MAX_TEXT_LENGTH:
            return f"{name} has {len(text)} characters; expected at most {MAX_TEXT_LENGTH}"
    return None


def _find_campaign_refusal(campaign: Campaign, record: AuditRecord) -> str | None:
    if campaign.is_closed:
        return f"campaign {campaign.name!r} is {campaign.closed_state}"
    match record.action:
        case control.ExcludeJobs() | control.RaiseExclusionLimit() if not record.reason.strip():
            return "reason is empty; an exclusion needs one"
        case control.ApproveStage(stage_name):
            return find_approval_refusal(campaign, stage_name)
        case control.ExcludeJobs(job_sets):
            return find_invalid_jobs(campaign.graph, job_sets) or _find_survey_job(campaign.graph, job_sets)
        case control.Prioritize(_, shards):
            return _find_invalid_shards(campaign.graph, shards)
        case control.RetryJobs(job_sets):
            return find_invalid_jobs(campaign.graph, job_sets)
        case control.RaiseExclusionLimit(fraction) if not campaign.max_excluded_fraction <= fraction <= 1:
            return f"max_excluded_fraction = {fraction:g}; expected {campaign.max_excluded_fraction:g} to 1"
        case control.SetReadable(sites=()):
            return "sites is empty; exclude the jobs whose raw images no site can read"
        case control.SetReadable(planned_sites) if planned_sites not in (campaign.graph.site_sets or [()]):
            return f"the plan has no raw images at exactly the sites {list(planned_sites)}"
        case control.SetShare(share):
            return find_share_problem(share)
        case control.UpdatePipeline(pipeline):
            return _find_pipeline_conflict(campaign, pipeline)
    return None


def _find_prune_refusal(ledger: Ledger, campaign: Campaign) -> str | None:
    if not campaign.is_closed:
        return (
            f"campaign {campaign.name!r} is neither published nor superseded; `skyledger cancel` deletes it"
        )
    for other in ledger.list_open_campaigns():
        if campaign.name in other.spec.list_sources():
            return f"campaign {campaign.name!r} is a source of {other.name!r}; publish or cancel that first"
    return None


def _find_site_refusal(ledger: Ledger, caller_site: str, action: SiteAction) -> str | None:
    """Any operator may fence a site, which may be unreachable. Only its own operator controls a drain."""
    site, modes = action.site, ledger.site_modes
    if caller_site == site:
        return None
    if isinstance(action, control.DrainSite):
        return f"only an operator of {site} may drain it; the caller is an operator of {caller_site}"
    if isinstance(action, control.ResumeSite) and site in modes.drained and site not in modes.fenced:
        return f"only an operator of {site} may end its drain; the caller is an operator of {caller_site}"
    return None


def find_invalid_jobs(graph: BlockGraph, job_sets: Sequence[JobSet]) -> str | None:
    try:
        for job_set in job_sets:
            decode_jobs(graph, job_set.block, job_set.jobs)
    except ValueError as error:
        return str(error)
    return None


def _find_invalid_shards(graph: BlockGraph, serialized: bytes) -> str | None:
    try:
        shards = BitMap.deserialize(serialized)
    except (ValueError, IndexError):
        return "shards is not a serialized bitmap"
    if shards and shards.max() >= graph.shard_count:
        return f"shards has {shards.max()}, but the plan has {graph.shard_count} shards"
    return None


def _find_survey_job(graph: BlockGraph, job_sets: Sequence[JobSet]) -> str | None:
    for stage in (graph.get_stage(job_set.block) for job_set in job_sets):
        if stage.dimension is Dimension.SURVEY:
            return f"the job of the survey stage {stage.name} cannot be excluded"
    return None


def _find_pipeline_conflict(campaign: Campaign, pipeline: PipelineSpec) -> str | None:
    if pipeline.stage_table != campaign.graph.stages:
        return f"the plan fixes the stages as {list(campaign.graph.stage_blocks)}"
    expected_names = _collect_output_names(campaign.spec.pipeline)
    for key, names in _collect_output_names(pipeline).items():
        if names != expected_names[key]:
            return f"pipeline.{key} = {list(names)}, but the plan fixes it as {list(expected_names[key])}"
    if any(known.version == pipeline.version and known != pipeline for known in campaign.pipelines):
        return f"pipeline.version = {pipeline.version!r} already names other code or settings"
    return None


def _collect_output_names(pipeline: PipelineSpec) -> dict[str, tuple[str, ...]]:
    return {
        f"{name}.{key}": getattr(stage, key)
        for name, stage in pipeline.stages.items()
        for key in ("inputs", "outputs", "publish", "tables")
    }
