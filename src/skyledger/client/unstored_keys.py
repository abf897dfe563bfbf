"""Compares the keys that builds up to 8131c54 did not store with their effects on a submitted campaign."""

import asyncio
import itertools
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from skyledger.client.ancestors import read_ancestor, read_rejections
from skyledger.client.carried_exclusions import carry_exclusions, collect_excluded_jobs
from skyledger.client.operator import OperatorClient
from skyledger.client.succession import Ancestor
from skyledger.config.campaign import CampaignConfig
from skyledger.protocol.control import Submitted
from skyledger.specs.reuse import RerunRule, ReuseSpec

FIRST_DIGEST_VERSION_WITH_REJECTIONS = 3  # 1ef9322 applied no other campaign's `[[rerun]]` rules.


async def list_contradicted_keys(
    client: OperatorClient, config: CampaignConfig, campaign: Ancestor
) -> list[str]:
    """Return the keys of `config` with which the submission of `campaign` would have had another effect."""
    spec, listings = campaign.records.spec, await client.list_campaigns()
    earlier = {item.name: item for item in itertools.takewhile(lambda item: item.name != spec.name, listings)}
    sources = {name: await read_ancestor(client, name) for name in spec.list_sources()}
    predecessors = dict(itertools.islice(sources.items(), 1))
    for name, listing in earlier.items():
        if listing.superseded_by == spec.name and name not in predecessors:
            predecessors[name] = sources.get(name) or await read_ancestor(client, name)
    keys = []
    if await asyncio.to_thread(_has_other_exclusions, config, campaign, list(predecessors.values())):
        keys.append("keep_exclusions")
    if spec.reuse and spec.pipeline.code_digest_version >= FIRST_DIGEST_VERSION_WITH_REJECTIONS:
        rejections = await read_rejections(client, config, earlier, sources)
        if _has_other_rules(spec.reuse, rejections):
            keys.append("ignore_reruns_of")
    return keys


def _has_other_exclusions(
    config: CampaignConfig, campaign: Ancestor, predecessors: Sequence[Ancestor]
) -> bool:
    """Only another value that explains the carried exclusions counts, because the matching has changed."""
    actions = campaign.records.actions
    carried_jobs = collect_excluded_jobs(
        itertools.takewhile(lambda record: record.action != Submitted(), actions)
    )
    matching_values: list[bool | str] = [] if carried_jobs else [False]
    for value in (True, "unchanged"):
        variant = replace(config, keep_exclusions=value)
        records = carry_exclusions(predecessors, campaign.expander, variant, resolves_renames=False)
        if collect_excluded_jobs(records) == carried_jobs:
            matching_values.append(value)
    expected_value = True if config.keep_exclusions is None else config.keep_exclusions
    return bool(matching_values) and expected_value not in matching_values


def _has_other_rules(reuse: ReuseSpec, rejections: Mapping[str, Sequence[RerunRule]]) -> bool:
    """8131c54 derived no rule with `campaigns`."""
    return any(
        set(source.rerun)
        != {*reuse.list_own_rules(), *(rule for rule in rejections[source.campaign] if not rule.campaigns)}
        for source in reuse.sources
    )
