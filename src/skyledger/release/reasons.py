"""Keeps out of a release the credentials that earlier builds sealed in exclusion reasons."""

import asyncio
from collections.abc import Sequence

from skyledger.config.credentials import find_message_credential
from skyledger.formats.manifest import Manifest
from skyledger.plan.plan import read_plan_version
from skyledger.protocol.release import FIND_CREDENTIALS, AcceptedBlock, BuildRequest
from skyledger.release.accepted import list_accepted_blocks, read_manifests
from skyledger.release.leaf_index import scan_manifests
from skyledger.store.client import StoreClient
from skyledger.system.errors import ReleaseRefusedError

FIRST_REDACTED_PLAN_VERSION = 4  # Each build that reads such a plan redacts reasons.
MAX_LISTED_BLOCKS = 20


async def check_sealed_reasons(stores: StoreClient, request: BuildRequest, encoded_plan: bytes) -> None:
    """Raises `ReleaseRefusedError`, because an accepted manifest cannot change."""
    if read_plan_version(encoded_plan) >= FIRST_REDACTED_PLAN_VERSION:
        return
    blocks = [block for block in list_accepted_blocks(request.records) if block.seal.excluded_job_count]
    replies = await scan_manifests(stores, FIND_CREDENTIALS, blocks, request.stale_sites)
    if credentials := sorted(item for reply in replies for item in reply.items()):
        reasons = [
            f"an exclusion reason in block {block} contains a credential ({description})"
            for block, description in credentials[:MAX_LISTED_BLOCKS]
        ]
        remedy = (
            f"next step: an earlier build sealed {len(credentials):,} such block(s); submit a successor with "
            "`skyledger submit --supersede`, which records their exclusions again without the credentials"
        )
        raise ReleaseRefusedError([*reasons, remedy], is_permanent=True)


async def find_sealed_credentials(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> dict[int, str]:
    """A store's part of `check_sealed_reasons`. Return the description of one credential, by block."""
    return {
        accepted.block: description
        for accepted, contents in zip(blocks, await read_manifests(stores, blocks), strict=True)
        if (description := await asyncio.to_thread(_find_manifest_credential, contents))
    }


def _find_manifest_credential(contents: bytes) -> str | None:
    reasons = Manifest(contents).read_columns(["exclusion_reason"])[0].drop_null().to_pylist()
    return next(filter(None, map(find_message_credential, dict.fromkeys(reasons))), None)
