"""What `submit` must know about the software behind a successor's sources (R18)."""

import asyncio
import contextlib
from collections.abc import Iterable
from dataclasses import replace

from skyledger.client.operator import OperatorClient
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.net.rpc import RpcError
from skyledger.protocol.release import UseTotal
from skyledger.release.environments import scan_uses
from skyledger.software.own_changes import find_changed_own_file
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec


async def add_source_software(
    client: OperatorClient, ancestry: Ancestry, pipeline: PipelineSpec, *, is_dry_run: bool
) -> Ancestry:
    """Return `ancestry` with its `uses` and `changed_files`. They omit an unreachable source."""
    uses: dict[str, list[UseTotal]] = {}
    changed_files: dict[tuple[str, str, str], str] = {}
    for source in ancestry.sources:
        pipelines = _map_pipelines(source)
        is_synthetic = all(stage.is_synthetic for stage in pipeline.stages.values())
        if is_synthetic and all(item.has_records for item in pipelines.values()):
            continue
        # With the same version, the sites decide. With another, `submit` must know whether the code differs.
        others = {
            key: item
            for key, item in pipelines.items()
            if item.has_records and item.version != pipeline.version
        }
        if is_dry_run or others:
            with contextlib.suppress(RpcError):
                totals = await scan_uses(client.stores, source.records, await client.avoid_stale_peers())
                changed_files |= await _find_changed_files(client, source.name, totals, others, pipeline)
                uses[source.name] = totals
    return replace(ancestry, uses=uses, changed_files=changed_files)


def _map_pipelines(source: Ancestor) -> dict[tuple[str, str], PipelineSpec]:
    pairs = [(source.name, item) for item in source.records.list_pipelines()]
    pairs += [(origin.campaign, origin.pipeline) for origin in source.records.spec.list_origins()]
    return {(campaign, item.version): item for campaign, item in pairs}


async def _find_changed_files(
    client: OperatorClient,
    source: str,
    totals: Iterable[UseTotal],
    earlier_pipelines: dict[tuple[str, str], PipelineSpec],
    pipeline: PipelineSpec,
) -> dict[tuple[str, str, str], str]:
    changed_files = {}
    for use, _, _ in totals:
        key = use.reused_from or source, use.version, use.stage
        earlier = earlier_pipelines.get(key[:2])
        if (
            use.record
            and earlier
            and earlier.submitted_files != pipeline.submitted_files
            and key not in changed_files
        ):
            contents = await client.stores.read_file(use.record, list(client.cluster.sites))
            record = await asyncio.to_thread(Record.decode, contents)
            submissions = earlier.submitted_files, pipeline.submitted_files
            if name := find_changed_own_file(record, *submissions, client.get_record_key()):
                changed_files[key] = name
    return changed_files
