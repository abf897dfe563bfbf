"""A campaign's accepted manifests, as the ledger names them and the stores hold them."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

from skyledger.protocol.files import FileRef, Seal
from skyledger.protocol.operator import CampaignRecords
from skyledger.release import layout
from skyledger.release.pipelining import run_pipelined
from skyledger.store.client import StoreClient

BATCH_BYTES = 16 << 20


class AcceptedBlock(NamedTuple):
    block: int
    seal: Seal
    holders: tuple[str, ...]


def list_accepted_blocks(records: CampaignRecords) -> list[AcceptedBlock]:
    return [
        AcceptedBlock(record.block, record.seal, record.holders)
        for record in records.blocks
        if record.seal is not None
    ]


def hash_release(records: CampaignRecords, documents: Mapping[str, FileRef]) -> bytes:
    """Return the root digest of the campaign's plan, its accepted manifests and `documents`."""
    files = {layout.PLAN_PATH: records.spec.plan, **documents}
    for block, seal, _ in list_accepted_blocks(records):
        files[layout.format_manifest_path(block, records.spec.graph.is_patch_block(block))] = seal.manifest
    return layout.compute_root_digest({path: file.digest for path, file in files.items()})


async def read_manifests(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> list[bytes]:
    """Return the manifest of each of `blocks`, read from the client's site or else from its holders."""
    groups: dict[tuple[str, ...], list[AcceptedBlock]] = {}
    for accepted in blocks:
        groups.setdefault(accepted.holders, []).append(accepted)

    async def read_group(group: list[AcceptedBlock]) -> dict[int, bytes]:
        contents = await stores.read_files([accepted.seal.manifest for accepted in group], group[0].holders)
        return {accepted.block: manifest for accepted, manifest in zip(group, contents, strict=True)}

    manifests: dict[int, bytes] = {}
    await run_pipelined(map(read_group, groups.values()), manifests.update)
    return [manifests[accepted.block] for accepted in blocks]
