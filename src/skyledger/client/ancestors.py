"""Reads the campaigns that a new one reuses or supersedes."""

from collections.abc import Mapping

from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.config.campaign import CampaignConfig
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.operator import CLOSED_STATES, CampaignListing
from skyledger.protocol.records import CampaignSpec
from skyledger.specs.reuse import RerunRule
from skyledger.system.errors import InputError


async def read_ancestry(client: OperatorClient, config: CampaignConfig, *, supersedes: bool) -> Ancestry:
    """Use this site's copy of the ledger. The ledger refuses a submission that is based on outdated facts."""
    for site in (site for rule in config.list_rerun_rules() for site in rule.sites):
        if site not in client.cluster.sites:
            raise InputError(f"rerun.site: {site!r} is not one of {', '.join(client.cluster.sites)}")
    campaigns = {item.name: item for item in await client.list_campaigns()}
    names = []
    if config.reuse_from is not None:
        if (parent := campaigns.get(config.reuse_from)) is None:
            raise InputError(
                f"reuse_from: campaign {config.reuse_from!r} does not exist; see `skyledger campaign list`"
            )
        if parent.reuse_refusal:
            raise InputError(parent.reuse_refusal)
        names = [name for name in (parent.name, *parent.sources) if not campaigns[name].reuse_refusal]
    sources = {name: await _read_ancestor(client, name) for name in names}
    superseded = None
    for name, campaign in campaigns.items():
        if supersedes and campaign.state not in CLOSED_STATES and name != config.name:
            superseded = sources.get(name) or await _read_ancestor(client, name)
    rejections = await _read_rejections(client, config, campaigns, sources)
    return Ancestry(list(sources.values()), superseded, rejections, len(campaigns) if sources else 0)


async def _read_rejections(
    client: OperatorClient,
    config: CampaignConfig,
    campaigns: Mapping[str, CampaignListing],
    sources: Mapping[str, Ancestor],
) -> dict[str, tuple[RerunRule, ...]]:
    """R18.5: a campaign's rules apply to each earlier source that shares an ancestor with it."""
    for name in config.ignore_reruns_of:
        if name not in campaigns:
            raise InputError(f"ignore_reruns_of: campaign {name!r} does not exist")
    rejections: dict[str, tuple[RerunRule, ...]] = {}
    for name, campaign in campaigns.items():  # Oldest first.
        if rejections and campaign.sources and name not in (config.name, *config.ignore_reruns_of):
            spec = (sources[name].records if name in sources else await client.get_records(name)).spec
            for source in rejections:
                if spec.reuse and _list_lineage(spec) & _list_lineage(sources[source].records.spec):
                    rejections[source] += spec.reuse.list_own_rules()
        if name in sources:
            rejections[name] = ()
    return rejections


def _list_lineage(spec: CampaignSpec) -> set[str]:
    return {spec.name, *(origin.campaign for origin in (spec.reuse.origins if spec.reuse else ()))}


async def _read_ancestor(client: OperatorClient, name: str) -> Ancestor:
    records = await client.get_records(name)
    return Ancestor(records, PlanExpander(await read_plan(client, records.spec)))
