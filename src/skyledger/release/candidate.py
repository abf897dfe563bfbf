"""A candidate: some accepted shards of a campaign, in the layout of a release but under another format.

The caller's process derives it from the ledger's records. Nothing of it is stored or committed (P4).
"""

import asyncio
from typing import NamedTuple

from msgspec.structs import replace

from skyledger.client.operator import OperatorClient
from skyledger.plan.search import find_cone_shards
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.release import BuildRequest, CandidateSelection, SkyCone
from skyledger.release import layout
from skyledger.release.accepted import get_release
from skyledger.release.building import (
    build_catalog_documents,
    describe_release,
    encode_history_documents,
    read_plan,
)
from skyledger.release.environments import build_software_report
from skyledger.system.errors import SkyledgerError

NOTICE = "This is a candidate, not a release. It may be incomplete, and its results may be withdrawn."


class ReleaseRoot(NamedTuple):
    """What determines a release or a candidate, apart from the plan."""

    records: CampaignRecords  # With `release` set, and a seal for only its own blocks.
    documents: dict[str, bytes]  # By path in an export.
    stale_sites: list[str]


async def load_release_root(
    client: OperatorClient, campaign: str | None, candidate: CandidateSelection | None
) -> ReleaseRoot:
    """Build `candidate`, or without one, read the published release."""
    records = await client.get_records(await client.resolve_campaign(campaign))
    stale_sites = await client.avoid_stale_peers()
    if candidate is None:
        files = dict(sorted(get_release(records).documents.items()))
        contents = await client.stores.read_files(list(files.values()), list(client.cluster.sites))
        return ReleaseRoot(records, dict(zip(files, contents, strict=True)), stale_sites)
    extent = _select_shards(records, candidate.cone)
    blocks = set(extent.list_blocks(records.spec.graph))
    records = replace(
        records,
        blocks=[item if item.block in blocks else replace(item, seal=None) for item in records.blocks],
    )
    request = BuildRequest(records, stale_sites, is_check_only=True)
    software, _ = await build_software_report(client.stores, request)
    plan = await read_plan(client.stores, request)
    name = layout.format_candidate_name(records.spec.name)
    documents = await build_catalog_documents(client.stores, request, plan, name)
    documents |= await asyncio.to_thread(encode_history_documents, records, software)
    documents[layout.CANDIDATE_PATH] = layout.encode_json(extent)
    return ReleaseRoot(replace(records, release=describe_release(records, documents)), documents, stale_sites)


def _select_shards(records: CampaignRecords, cone: SkyCone | None) -> layout.CandidateExtent:
    graph = records.spec.graph
    selected = find_cone_shards(graph, cone.ra, cone.dec, cone.radius) if cone else range(graph.shard_count)
    shards = [
        shard
        for shard in selected
        if all(records.blocks[block].seal for block in layout.list_shard_blocks(graph, shard))
    ]
    if not selected:
        raise SkyledgerError(f"campaign {records.spec.name} has no shard in the cone")
    if not shards:
        raise SkyledgerError(
            f"campaign {records.spec.name} has {len(selected):,} shards{' in the cone' if cone else ''}, "
            "and none is accepted"
        )
    return layout.CandidateExtent(NOTICE, cone, len(selected) - len(shards), shards)
