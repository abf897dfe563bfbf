"""Copies a committed release, or a candidate, from the stores into one directory."""

import asyncio
import contextlib
import hashlib
from itertools import accumulate, chain
from pathlib import Path

import msgspec

from skyledger.client.operator import OperatorClient
from skyledger.formats.software import format_record_path
from skyledger.plan.plan import decode_plan
from skyledger.protocol.files import FileRef
from skyledger.protocol.release import AcceptedBlock, CandidateSelection
from skyledger.release import layout
from skyledger.release.accepted import (
    build_summary,
    get_release,
    hash_release,
    list_accepted_blocks,
)
from skyledger.release.candidate import load_release_root
from skyledger.release.collection.directory import finish_derivation, list_derivation_tasks
from skyledger.release.collection.model import load_collection
from skyledger.release.copying import BatchLines, ClientOpener, Exporter, get_block_bytes
from skyledger.release.environments import decode_software_report
from skyledger.release.exclusions import ExclusionEncoder
from skyledger.release.layout import ReleaseSummary
from skyledger.release.operations import Operations
from skyledger.release.software_comparison import READ_BATCH_BYTES
from skyledger.release.staging import StagingDirectory
from skyledger.release.verify import verify_release
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.system.concurrency import gather_pair, gather_results
from skyledger.system.errors import InputError, SkyledgerError
from skyledger.system.mounts import is_mount_point
from skyledger.system.process import count_cores
from skyledger.system.process_pool import ProcessPool

MAX_PROCESS_COUNT = 24
MAX_COPYING_PROCESSES = 4  # The limit is per stage. Each process holds up to 200 MB.
MIN_BYTES_PER_SHARE = 256 << 20  # A process that copies must also connect to the stores.
MIN_COST_PER_PROCESS = 64 << 20  # In bytes. Less takes less time than starting a process.


async def export_release(
    client: OperatorClient,
    output_directory: Path,
    campaign: str | None = None,
    *,
    candidate: CandidateSelection | None = None,
    open_client: ClientOpener | None = None,
) -> ReleaseSummary:
    """Create `output_directory`, which must be absent, empty or an intact export of the same release.

    With `open_client`, several processes read from the stores.
    """
    records, documents, stale_sites = await load_release_root(client, campaign, candidate)
    spec, release = records.spec, get_release(records)
    if hash_release(records, release.documents, release.version) != release.root_digest:
        raise SkyledgerError(f"the accepted manifests do not have root digest {release.root_digest.hex()}")

    encoded_plan = await client.stores.read_file(spec.plan, list(client.cluster.sites))
    plan = await asyncio.to_thread(decode_plan, encoded_plan)
    summary = build_summary(records, plan).with_document_counts(documents)
    documents = {
        layout.PLAN_PATH: encoded_plan,
        **documents,
        layout.SUMMARY_PATH: layout.encode_json(summary),
    }
    operations = msgspec.json.decode(documents[layout.OPERATIONS_PATH], type=Operations)
    encoder = ExclusionEncoder(operations, plan.graph, summary.version, plan.camera)
    collection = await asyncio.to_thread(load_collection, documents, plan.patch_order)

    try:
        if await asyncio.to_thread(_is_exported, output_directory, summary.root_digest):
            return summary
        with contextlib.closing(StagingDirectory(output_directory.resolve())) as staging:
            staging.copy_permissions()
            exporter = Exporter(collection, plan.graph, encoder, staging, open_client, stale_sites)
            await _write_files(
                exporter,
                client.stores,
                documents,
                list_accepted_blocks(records),
                decode_software_report(documents).list_records(spec.name),
            )
            await asyncio.to_thread(staging.commit)
    except OSError as error:
        raise SkyledgerError(f"cannot export to {output_directory}: {error}") from error
    return summary


def _is_exported(output_directory: Path, root_digest: str) -> bool:
    if not output_directory.exists():
        return False
    if not output_directory.is_dir():
        raise InputError(f"output directory {output_directory} is not a directory")
    names = {path.name for path in output_directory.iterdir()}
    if names <= {"lost+found"} and is_mount_point(output_directory):
        raise InputError(
            f"output directory {output_directory} is a mount point, which an export cannot replace "
            f"atomically; pass a directory below it, such as {output_directory / 'release'}"
        )
    if not names:
        return False
    problems = verify_release(output_directory, root_digest=root_digest).problems
    if problems:
        raise InputError(
            f"output directory {output_directory} is neither empty nor this release: {problems[0]}"
        )
    return True


async def _write_files(
    exporter: Exporter,
    stores: StoreClient,
    documents: dict[str, bytes],
    blocks: list[AcceptedBlock],
    record_files: list[FileRef],
) -> None:
    """The stages are copied separately, so that the collection is derived while other manifests arrive."""
    collection = exporter.collection
    leaf_cost = sum(table.scan_cost for table in collection.tables.values())
    cost = sum(map(get_block_bytes, blocks)) + leaf_cost
    process_count = min(count_cores(), MAX_PROCESS_COUNT, cost // MIN_COST_PER_PROCESS)

    def is_table_block(accepted: AcceptedBlock) -> bool:
        stage = exporter.graph.get_stage(accepted.block)
        return stage.has_catalog or bool(collection.settings.list_stage_tables(stage))

    async def copy_stages(*, has_tables: bool) -> list[BatchLines]:
        stage = [accepted for accepted in blocks if is_table_block(accepted) == has_tables]
        stage_cost = max(sum(map(get_block_bytes, stage)), leaf_cost if has_tables else 0)
        share_count = min(process_count, MAX_COPYING_PROCESSES, stage_cost // MIN_BYTES_PER_SHARE)
        if share_count < 2 or not exporter.open_client:
            return await exporter.copy_blocks(stores, stage)
        calls = (
            pool.run_task(Exporter.connect_and_copy, share) for share in _divide_blocks(stage, share_count)
        )
        return list(chain(*await gather_results(calls)))

    async def write_collection() -> tuple[list[BatchLines], dict[str, bytes]]:
        lines = await copy_stages(has_tables=True)
        tasks = await asyncio.to_thread(list_derivation_tasks, collection, process_count or 1)
        results = await gather_results(pool.run_task(Exporter.derive_files, task) for task in tasks)
        return lines, await asyncio.to_thread(
            finish_derivation, collection, exporter.write_derived_file, results
        )

    with contextlib.closing(ProcessPool(exporter, process_count)) as pool:
        (catalog_lines, checksums), other_lines = await gather_pair(
            write_collection(), copy_stages(has_tables=False)
        )
    for batch in split_batches(record_files, READ_BATCH_BYTES, lambda file: file.size):
        for file, contents in zip(
            batch, await stores.read_files(batch, list(stores.cluster.sites)), strict=True
        ):
            checksums[path := format_record_path(file.digest.hex())] = file.digest
            await asyncio.to_thread(exporter.staging.write_file, path, contents)
    await asyncio.to_thread(
        _write_documents, exporter.staging, documents, catalog_lines + other_lines, checksums
    )


def _divide_blocks(blocks: list[AcceptedBlock], share_count: int) -> list[list[AcceptedBlock]]:
    """Return up to `share_count` runs of blocks, of similar size."""
    shares: dict[int, list[AcceptedBlock]] = {}
    offsets = [0, *accumulate(map(get_block_bytes, blocks))]
    for accepted, offset in zip(blocks, offsets, strict=False):
        shares.setdefault(offset * share_count // offsets[-1], []).append(accepted)
    return list(shares.values())


def _write_documents(
    staging: StagingDirectory,
    documents: dict[str, bytes],
    batches: list[BatchLines],
    derived_checksums: dict[str, bytes],
) -> None:
    def write_document(path: str, contents: bytes) -> bytes:
        staging.write_file(path, contents)
        return layout.encode_checksums([(path, hashlib.sha256(contents).digest())])

    exclusions = {block: lines for batch in batches for block, lines in batch.exclusions.items()}
    lines = [
        *(write_document(path, contents) for path, contents in documents.items()),
        *(batch.checksums for batch in batches),
        layout.encode_checksums(sorted(derived_checksums.items())),
        write_document(layout.EXCLUSIONS_PATH, b"".join(exclusions[block] for block in sorted(exclusions))),
    ]
    staging.write_file(layout.CHECKSUMS_PATH, b"".join(lines))
