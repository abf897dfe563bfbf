"""Copies a committed release from the stores into one directory."""

import asyncio
import contextlib
import hashlib
from collections.abc import Sequence
from concurrent.futures import Executor, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import msgspec

from skyledger.client.operator import OperatorClient
from skyledger.formats.manifest import Manifest
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.release import AcceptedBlock
from skyledger.release import layout
from skyledger.release.accepted import (
    BATCH_BYTES,
    build_summary,
    get_release,
    hash_release,
    list_accepted_blocks,
    read_manifests,
)
from skyledger.release.exclusions import ExclusionEncoder
from skyledger.release.layout import PublishedOutput, ReleaseSummary
from skyledger.release.operations import Operations
from skyledger.release.sources import read_outputs
from skyledger.release.staging import StagingDirectory
from skyledger.release.verify import verify_release
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import run_pipelined
from skyledger.system.disk import Buffer
from skyledger.system.errors import InputError, SkyledgerError

_WRITER_THREAD_COUNT = 2


class _File(NamedTuple):
    path: str
    digest: bytes
    contents: Buffer


class _BatchLines(NamedTuple):
    checksums: bytes
    exclusions: bytes


async def export_release(
    client: OperatorClient, output_directory: Path, campaign: str | None = None
) -> ReleaseSummary:
    """Create `output_directory`, which must be absent, empty or an intact export of the same release."""
    records = await client.get_records(campaign)
    spec, release = records.spec, get_release(records)
    if hash_release(records, release.documents, release.version) != release.root_digest:
        raise SkyledgerError(f"the accepted manifests do not have root digest {release.root_digest.hex()}")

    await client.avoid_stale_peers()
    references = {layout.PLAN_PATH: spec.plan, **dict(sorted(release.documents.items()))}
    contents = await client.stores.read_files(list(references.values()), list(client.cluster.sites))
    plan = await asyncio.to_thread(decode_plan, contents[0])
    summary = build_summary(records, plan)
    encoded_summary = layout.encode_json(summary)
    files = [
        _File(path, file.digest, data)
        for (path, file), data in zip(references.items(), contents, strict=True)
    ]
    files.append(_File(layout.SUMMARY_PATH, hashlib.sha256(encoded_summary).digest(), encoded_summary))
    (operations,) = (file.contents for file in files if file.path == layout.OPERATIONS_PATH)
    encoder = ExclusionEncoder(msgspec.json.decode(operations, type=Operations))

    try:
        if await asyncio.to_thread(_is_exported, output_directory, summary.root_digest):
            return summary
        # The executor exits first, so no thread writes after the staging directory is removed.
        with (
            contextlib.closing(StagingDirectory(output_directory.resolve())) as staging,
            ThreadPoolExecutor(_WRITER_THREAD_COUNT) as executor,
        ):
            await _Exporter(client.stores, plan, encoder, staging, executor).export_files(
                files, list_accepted_blocks(records)
            )
            await asyncio.get_running_loop().run_in_executor(executor, staging.commit)
    except OSError as error:
        raise SkyledgerError(f"cannot export to {output_directory}: {error}") from error
    return summary


def _is_exported(output_directory: Path, root_digest: str) -> bool:
    if not output_directory.exists():
        return False
    if not output_directory.is_dir():
        raise InputError(f"output directory {output_directory} is not a directory")
    if not any(output_directory.iterdir()):
        return False
    problems = verify_release(output_directory, root_digest=root_digest).problems
    if problems:
        raise InputError(
            f"output directory {output_directory} is neither empty nor this release: {problems[0]}"
        )
    return True


@dataclass(frozen=True)
class _Exporter:
    stores: StoreClient
    plan: Plan
    exclusion_encoder: ExclusionEncoder
    staging: StagingDirectory
    executor: Executor

    async def export_files(self, documents: list[_File], blocks: list[AcceptedBlock]) -> None:
        exclusions_hash = hashlib.sha256()
        with (
            open(self.staging.path / layout.CHECKSUMS_PATH, "xb") as checksums,
            open(self.staging.path / layout.EXCLUSIONS_PATH, "xb") as exclusions,
        ):

            def append_lines(lines: _BatchLines) -> None:
                checksums.write(lines.checksums)
                exclusions.write(lines.exclusions)
                exclusions_hash.update(lines.exclusions)

            await self._write_files(documents)
            checksums.write(layout.encode_checksums((file.path, file.digest) for file in documents))
            batches = split_batches(
                blocks,
                BATCH_BYTES,
                lambda accepted: accepted.seal.manifest.size + accepted.seal.published_bytes,
            )
            await run_pipelined(map(self._export_blocks, batches), append_lines)
            checksums.write(layout.encode_checksums([(layout.EXCLUSIONS_PATH, exclusions_hash.digest())]))

    async def _export_blocks(self, blocks: list[AcceptedBlock]) -> _BatchLines:
        files, checksums, exclusions = [], [], []
        outputs_by_holders: dict[tuple[str, ...], list[PublishedOutput]] = {}
        for (block, seal, holders), contents in zip(
            blocks, await read_manifests(self.stores, blocks), strict=True
        ):
            is_patch_block = self.plan.graph.is_patch_block(block)
            path = layout.format_manifest_path(block, is_patch_block)
            files.append(_File(path, seal.manifest.digest, contents))
            checksums.append((path, seal.manifest.digest))
            if seal.excluded_job_count:
                exclusions.append(self.exclusion_encoder.encode_lines(Manifest(contents), is_patch_block))
            if is_patch_block:
                outputs = layout.list_published_outputs(Manifest(contents), self.plan.patch_order)
                outputs_by_holders.setdefault(holders, []).extend(outputs)
                checksums += [(output.path, output.digest) for output in outputs]
        await self._write_files(files)
        for holders, outputs in outputs_by_holders.items():
            for batch in split_batches(outputs, BATCH_BYTES, lambda output: output.size):
                await self._export_outputs(batch, holders)
        return _BatchLines(layout.encode_checksums(checksums), b"".join(exclusions))

    async def _export_outputs(self, outputs: list[PublishedOutput], holders: Sequence[str]) -> None:
        values = await read_outputs(self.stores, outputs, holders)
        await self._write_files(
            [_File(output.path, output.digest, value) for output, value in zip(outputs, values, strict=True)]
        )

    async def _write_files(self, files: list[_File]) -> None:
        def write_batch() -> None:
            for file in files:
                self.staging.write_file(file.path, file.contents)

        await asyncio.get_running_loop().run_in_executor(self.executor, write_batch)
