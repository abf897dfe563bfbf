"""The parts of an export that may run in another process."""

import asyncio
import hashlib
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import NamedTuple

from skyledger.client.operator import OperatorClient
from skyledger.formats.manifest import Manifest
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.release import AcceptedBlock
from skyledger.release import layout
from skyledger.release.accepted import BATCH_BYTES, read_manifests
from skyledger.release.archives import ArchivePart, read_archive_part, split_archives
from skyledger.release.collection.directory import DerivationResult, DerivationTask, run_derivation_task
from skyledger.release.collection.model import Collection
from skyledger.release.exclusions import ExclusionEncoder
from skyledger.release.layout import PublishedOutput
from skyledger.release.sources import read_outputs
from skyledger.release.staging import StagingDirectory
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import run_pipelined
from skyledger.system.disk import Buffer

# A `ClientOpener` must be picklable.
ClientOpener = Callable[[], AbstractAsyncContextManager[OperatorClient]]


class BatchLines(NamedTuple):
    checksums: bytes
    exclusions: dict[int, bytes]  # By block.


def get_block_bytes(accepted: AcceptedBlock) -> int:
    return accepted.seal.manifest.size + accepted.seal.published_bytes


@dataclass(frozen=True)
class Exporter:
    collection: Collection
    graph: BlockGraph
    exclusion_encoder: ExclusionEncoder
    staging: StagingDirectory
    open_client: ClientOpener | None
    stale_sites: list[str]

    async def connect_and_copy(self, blocks: list[AcceptedBlock]) -> list[BatchLines]:
        assert self.open_client is not None
        async with self.open_client() as client:
            client.stores.report_down_sites(self.stale_sites)
            return await self.copy_blocks(client.stores, blocks)

    async def copy_blocks(self, stores: StoreClient, blocks: list[AcceptedBlock]) -> list[BatchLines]:
        """Write the blocks' manifests and published outputs."""
        lines: list[BatchLines] = []
        batches = split_batches(blocks, BATCH_BYTES, get_block_bytes)
        await run_pipelined((self._copy_batch(stores, batch) for batch in batches), lines.append)
        return lines

    async def derive_files(self, task: DerivationTask) -> DerivationResult:
        return await run_derivation_task(self.staging.path, self.collection, self.write_derived_file, task)

    def write_derived_file(self, path: str, contents: bytes) -> bytes:
        self.staging.write_file(path, contents)
        return contents

    async def _copy_batch(self, stores: StoreClient, blocks: list[AcceptedBlock]) -> BatchLines:
        checksums: dict[str, bytes] = {}
        exclusions = {}
        outputs_by_holders: dict[tuple[str, ...], list[PublishedOutput]] = {}
        archive_parts: list[tuple[ArchivePart, tuple[str, ...]]] = []  # With the block's holders.
        archive_hashes: dict[str, hashlib._Hash] = {}

        def write_manifests(manifests: list[bytes]) -> None:
            for (block, seal, holders), contents in zip(blocks, manifests, strict=True):
                stage = self.graph.get_stage(block)
                path = layout.format_manifest_path(block, stage)
                self.staging.write_file(path, contents)
                checksums[path] = seal.manifest.digest
                if seal.excluded_job_count:
                    exclusions[block] = self.exclusion_encoder.encode_lines(Manifest(contents), stage)
                if self.collection.settings.has_published_outputs(stage):
                    manifest, settings = Manifest(contents), self.collection.settings
                    outputs = layout.list_published_outputs(manifest, stage, settings)
                    outputs_by_holders.setdefault(holders, []).extend(outputs)
                    checksums.update((item.locate_file(self.collection)[0], item.digest) for item in outputs)
                    archive_parts.extend(
                        (part, holders) for part in split_archives(manifest, stage, settings)
                    )

        def append_to_archive(path: str, contents: Buffer) -> None:
            self.staging.write_file(path, contents, append=True)
            archive_hashes.setdefault(path, hashlib.sha256()).update(contents)
            checksums[path] = archive_hashes[path].digest()

        def write_outputs(outputs: list[PublishedOutput], values: list[Buffer]) -> None:
            archives: dict[str, list[Buffer]] = {}
            for output, value in zip(outputs, values, strict=True):
                path, offset = output.locate_file(self.collection)
                if offset is None:
                    self.staging.write_file(path, value)
                else:
                    archives.setdefault(path, []).append(value)
            for path, leaves in archives.items():
                append_to_archive(path, b"".join(leaves))

        await asyncio.to_thread(write_manifests, await read_manifests(stores, blocks))
        for holders, outputs in outputs_by_holders.items():
            for batch in split_batches(outputs, BATCH_BYTES, lambda output: output.size):
                await asyncio.to_thread(write_outputs, batch, await read_outputs(stores, batch, holders))
        for part, holders in archive_parts:
            await asyncio.to_thread(
                append_to_archive, part.path, await read_archive_part(stores, part, holders)
            )
        return BatchLines(layout.encode_checksums(checksums.items()), exclusions)
