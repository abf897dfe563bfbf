"""Refuses a release for which one site ran a stage with different software (R18.1).

Digests have no order, so only an operator can tell an outdated worker from an equivalent one.
"""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.formats.columns import decode_strings, get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.formats.reused_rows import REUSED_FROM, factorize_versions
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.release import LIST_ENVIRONMENTS, AcceptedBlock, BuildRequest, EnvironmentUse
from skyledger.release.accepted import list_accepted_blocks, read_manifests
from skyledger.release.leaf_index import scan_manifests
from skyledger.specs.pipeline import (
    CHANGED_ENVIRONMENT,
    SOFTWARE_DIGEST_LENGTH,
    UNRECORDED_ENVIRONMENT,
    PipelineSpec,
)
from skyledger.store.client import StoreClient
from skyledger.system.errors import ReleaseRefusedError

FIRST_SOFTWARE_DIGEST_VERSION = 4  # A `code_digest_version`.
MAX_LISTED_DIGESTS = 8
_COLUMNS = ("environment_digest", "exclusion_reason", "pipeline_version", REUSED_FROM)
MIXTURE_REMEDY = (
    "next step: if the software is equivalent, repeat the command with --allow-mixed-software; otherwise "
    "stop or upgrade the outdated workers, whose logs have the digests, and run `skyledger submit "
    "--supersede` with a successor that has reuse_from"
)


async def check_software(stores: StoreClient, request: BuildRequest) -> list[str]:
    """Return the mixtures that `request` allows. Raises `ReleaseRefusedError` for any other."""
    records = request.records
    if not (versions := _map_comparable_versions(records)):
        return []
    replies = await scan_manifests(
        stores, LIST_ENVIRONMENTS, list_accepted_blocks(records), request.stale_sites
    )
    uses = {use for reply in replies for use in reply if (use.reused_from, use.version) in versions}
    # By site, stage and pipeline version: one environment digest for each software digest.
    groups: defaultdict[tuple[str, str, str], dict[str, str]] = defaultdict(dict)
    pipelines = records.list_pipelines()
    uses = {use for use in uses if not _is_accepted(use, pipelines)}
    for use in sorted(uses, key=lambda item: item.digest):
        group = groups[use.site, use.stage, versions[use.reused_from, use.version]]
        # Without software digits, "changed" and "unrecorded" each count as other software.
        label = use.digest if "-" in use.digest else use.digest[:12]
        group[use.digest[-SOFTWARE_DIGEST_LENGTH:]] = label
    reasons = [
        f"{site}'s {stage} results of pipeline version {version!r} {_describe_mixture(digests)}"
        for (site, stage, version), digests in sorted(groups.items())
        if len(digests) > 1 or CHANGED_ENVIRONMENT in digests
    ]
    if reasons and not request.allows_mixed_software:
        raise ReleaseRefusedError([*reasons, MIXTURE_REMEDY], is_permanent=True)
    return reasons


async def list_environments(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> list[EnvironmentUse]:
    """A store's part of `check_software`."""
    manifests = await read_manifests(stores, blocks)
    return await asyncio.to_thread(lambda: list(dict.fromkeys(_iterate_uses(manifests))))


def _is_accepted(use: EnvironmentUse, pipelines: Sequence[PipelineSpec]) -> bool:
    """Equal software digits do not suffice: that would hide an upgrade of the accepted digest's software."""
    prefixes = tuple(prefix for item in pipelines for prefix in item.stages[use.stage].reuse_environments)
    # "unrecorded" names no software, so it exempts a row with software digits only if that is reused.
    return use.digest.startswith(prefixes) and bool(use.reused_from or "-" not in use.digest)


def _describe_mixture(digests: Mapping[str, str]) -> str:
    if CHANGED_ENVIRONMENT in digests:
        return (
            "may come from different software, because one of its data files changed while jobs ran (the "
            "workers' logs name it; list a file that jobs write in unchecked_inputs)"
        )
    if UNRECORDED_ENVIRONMENT in digests:
        return "may come from different software, because a worker could not inspect its own"
    labels = ", ".join(list(digests.values())[:MAX_LISTED_DIGESTS])
    return f"come from {len(digests)} environments with different software, such as {labels}"


def _map_comparable_versions(records: CampaignRecords) -> dict[tuple[str | None, str], str]:
    """Return the campaign's pipeline version for each `reused_from` and `pipeline_version` of a row.

    An update may import other libraries, and a reused row does not say which update it matched.
    """
    pipelines, reuse = records.list_pipelines(), records.spec.reuse
    versions: dict[tuple[str | None, str], str] = {
        (None, item.version): item.version
        for item in pipelines
        if item.code_digest_version >= FIRST_SOFTWARE_DIGEST_VERSION
    }
    for origin in reuse.origins if reuse and len(pipelines) == 1 else ():
        if origin.pipeline.code_digest_version >= FIRST_SOFTWARE_DIGEST_VERSION:
            versions[origin.campaign, origin.pipeline.version] = pipelines[0].version
    return versions


def _iterate_uses(manifests: Iterable[bytes]) -> Iterator[EnvironmentUse]:
    for contents in manifests:
        manifest = Manifest(contents)
        if "environment_digest" not in (names := manifest.file.schema.names):
            continue
        file = pq.ParquetFile(pa.BufferReader(contents), read_dictionary=_COLUMNS, pre_buffer=False)
        table = file.read(_COLUMNS, use_threads=False)
        pairs, pair_codes = factorize_versions(table)
        digests, digest_codes = decode_strings(table["environment_digest"])
        digests.append(UNRECORDED_ENVIRONMENT)  # The code of a null.
        # A job that excludes itself has run. One that the leader excludes has not, and has no digest.
        has_run = get_null_mask(table["exclusion_reason"]) | ~get_null_mask(table["environment_digest"])
        stage = "image" if "detector" in names else "patch"
        for code in np.unique((pair_codes * len(digests) + digest_codes)[has_run]).tolist():
            pair_code, digest_code = divmod(code, len(digests))
            reused_from, version = pairs[pair_code]
            yield EnvironmentUse(manifest.header.site, stage, reused_from, version, digests[digest_code])
