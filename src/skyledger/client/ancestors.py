"""Reads the campaigns that a new one reuses or supersedes."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from skyledger.client.carried_exclusions import DistantPredecessor
from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.config.campaign import CampaignConfig
from skyledger.ledger.exclusions import list_operator_exclusions
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.operator import CLOSED_STATES, CampaignListing, describe_ambiguity
from skyledger.protocol.records import CampaignSpec
from skyledger.specs.reuse import RerunRule
from skyledger.system.errors import InputError


async def read_ancestry(
    client: OperatorClient, config: CampaignConfig, *, supersedes: bool | str
) -> Ancestry:
    """Use this site's copy of the ledger. The ledger refuses a submission that is based on outdated facts.

    `supersedes` is a campaign's name, or True for the open one.
    """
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
    sources = {name: await read_ancestor(client, name) for name in names}
    superseded = None
    if supersedes and (name := _select_superseded(campaigns, config, supersedes)):
        superseded = sources.get(name) or await read_ancestor(client, name)
    rejections = await read_rejections(client, config, campaigns, sources)
    known = sources | ({superseded.name: superseded} if superseded else {})
    predecessors = (
        [] if config.keep_exclusions is False else [*names[:1], *([superseded.name] if superseded else [])]
    )
    return Ancestry(
        list(sources.values()),
        superseded,
        rejections,
        len(campaigns) if sources else 0,
        distant_predecessors=await _read_distant_predecessors(client, campaigns, predecessors, known),
    )


def _select_superseded(
    campaigns: Mapping[str, CampaignListing], config: CampaignConfig, supersedes: bool | str
) -> str | None:
    names = [name for name in campaigns if name != config.name]
    open_names = [name for name in names if campaigns[name].state not in CLOSED_STATES]
    if isinstance(supersedes, str):
        if supersedes not in names:
            raise InputError(
                f"--campaign: no other campaign is called {supersedes!r}; see `skyledger campaign list`"
            )
        return supersedes if supersedes in open_names else None
    if config.reuse_from in open_names:
        return config.reuse_from
    if len(open_names) > 1:
        raise InputError(f"--supersede: {describe_ambiguity(open_names)}")
    if open_names and open_names != names[-1:]:  # A script that replaces trials must not close the main one.
        raise InputError(
            f"--supersede would close {open_names[0]!r}, and not the later campaign {names[-1]!r}; "
            f"confirm with --campaign {open_names[0]}, or omit --supersede"
        )
    if open_names and config.reuse_from and not _find_open_relative(campaigns, config):
        raise InputError(
            f"--supersede would close {open_names[0]!r}, which is unrelated to reuse_from = "
            f"{config.reuse_from!r}; confirm with --campaign {open_names[0]}, or omit --supersede"
        )
    return next(iter(open_names), None)


async def find_open_relative(client: OperatorClient, config: CampaignConfig) -> str | None:
    """Return the campaign that `config` has to supersede, because both have an ancestor in common (R26)."""
    return _find_open_relative({item.name: item for item in await client.list_campaigns()}, config)


def _find_open_relative(campaigns: Mapping[str, CampaignListing], config: CampaignConfig) -> str | None:
    parent = campaigns.get(config.reuse_from or "")
    ancestors = {parent.name, *parent.sources} if parent else set()
    for name, item in campaigns.items():
        if item.state not in CLOSED_STATES and name != config.name and ancestors & {name, *item.sources}:
            return name
    return None


async def _read_distant_predecessors(
    client: OperatorClient,
    campaigns: Mapping[str, CampaignListing],
    predecessors: Sequence[str],
    known: Mapping[str, Ancestor],
) -> list[DistantPredecessor]:
    """A campaign stores no exclusion for a job that it lacks, so a restored row needs an earlier one's."""
    ancestors, distant_predecessors = dict(known), []
    # By campaign: the later ones through which its exclusions pass.
    paths: dict[str, tuple[str, ...]] = dict.fromkeys(predecessors, ())
    for name in filter(paths.__contains__, reversed(list(campaigns))):
        records = known[name].records if name in known else await client.get_records(name)
        if paths[name] and list_operator_exclusions(records.actions):
            for item in (name, *paths[name]):
                ancestors[item] = ancestors.get(item) or await read_ancestor(client, item)
            later_plans = [ancestors[item].expander for item in paths[name]]
            distant_predecessors.append(DistantPredecessor(*ancestors[name], later_plans))
        if not (keys := records.spec.succession_keys) or keys.keep_exclusions is not False:
            superseded = [item.name for item in campaigns.values() if item.superseded_by == name]
            for earlier in (*campaigns[name].sources[:1], *superseded):
                paths.setdefault(earlier, (*paths[name], name))
    return distant_predecessors


async def read_rejections(
    client: OperatorClient,
    config: CampaignConfig,
    campaigns: Mapping[str, CampaignListing],
    sources: Mapping[str, Ancestor],
) -> dict[str, tuple[RerunRule, ...]]:
    """R18.5: a campaign's rules apply to the results of related earlier campaigns, in any source."""
    for name in config.ignore_reruns_of:
        if name not in campaigns:
            raise InputError(f"ignore_reruns_of: campaign {name!r} does not exist")
    rejections: dict[str, tuple[RerunRule, ...]] = dict.fromkeys(sources, ())
    successors = {
        name: (sources[name].records if name in sources else await client.get_records(name)).spec
        for name, campaign in campaigns.items()
        if sources and campaign.sources
    }
    earlier_names: set[str] = set()
    for name in campaigns:  # Oldest first.
        if (
            (spec := successors.get(name))
            and spec.reuse
            and name not in (config.name, *config.ignore_reruns_of)
        ):
            own_rules = spec.reuse.list_own_rules()
            # `config` may lack a rule's second instance, or have it under another name.
            first_rules = [
                first for rule in own_rules if (first := rule.select_first_instance(spec.pipeline)) != rule
            ]
            rules = (*own_rules, *first_rules)
            for source, ancestor in sources.items():
                lineage = _list_lineage(ancestor.records.spec)
                if lineage.isdisjoint(_list_lineage(spec)):
                    continue
                if source in earlier_names:
                    rejections[source] += rules
                    continue
                may_ignore = any(
                    _may_ignore_rules(successors[item], name) for item in lineage - earlier_names - {name}
                )
                # Before cluster version 6, a campaign did not apply its own `first_rules`.
                unapplied, origins = (
                    rules if may_ignore else first_rules,
                    tuple(sorted(lineage & earlier_names)),
                )
                rejections[source] += tuple(replace(rule, campaigns=origins) for rule in unapplied)
        earlier_names.add(name)
    return rejections


def _may_ignore_rules(spec: CampaignSpec, campaign: str) -> bool:
    """Cluster version 3 did not store `ignore_reruns_of`."""
    return spec.succession_keys is None or campaign in spec.succession_keys.ignore_reruns_of


def _list_lineage(spec: CampaignSpec) -> set[str]:
    return {spec.name, *(origin.campaign for origin in (spec.reuse.origins if spec.reuse else ()))}


async def read_ancestor(client: OperatorClient, name: str) -> Ancestor:
    records = await client.get_records(name)
    return Ancestor(records, PlanExpander(await read_plan(client, records.spec)))
