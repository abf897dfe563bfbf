"""Builds a release's documents and root digest from the ledger's records, on a store (R10)."""

import asyncio
import contextlib
from collections import Counter
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Sequence
from typing import Any

from msgspec.structs import replace

from skyledger.ledger.results import count_results_by_version
from skyledger.net.rpc import RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.output_paths import MIN_ARCHIVED_JOBS, find_long_names, list_output_suffixes
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.files import describe_document
from skyledger.protocol.operator import CampaignRecords, PublishReply
from skyledger.protocol.records import Release
from skyledger.protocol.release import BuildRequest, FileQuery, describe_file_conflict, list_input_names
from skyledger.protocol.software import FindingKind
from skyledger.release import hats, layout
from skyledger.release.accepted import hash_release, list_accepted_blocks
from skyledger.release.accounting.tasks import account_for_rows
from skyledger.release.collection.model import (
    SETTINGS_PATH,
    CollectionSettings,
    encode_leaf_index,
    format_index_paths,
)
from skyledger.release.collection.schemas import choose_schema
from skyledger.release.environments import SoftwareReport, build_software_report, check_findings
from skyledger.release.external_inputs import find_stored_conflict
from skyledger.release.leaf_index import index_tables, merge_leaf_records
from skyledger.release.operations import build_operations
from skyledger.release.ownership import build_ownership
from skyledger.release.partitioned_index import TemporaryFileError
from skyledger.release.reasons import check_sealed_reasons
from skyledger.store.client import StoreClient
from skyledger.system.errors import ReleaseRefusedError

# An export archives the outputs of a detector or exposure stage that would be many files under this size.
MAX_ARCHIVED_BYTES_PER_JOB = 64 << 10


async def build_release(stores: StoreClient, request: BuildRequest) -> PublishReply:
    """Return the release, with its documents stored at this site unless the request is only a check."""
    records = request.records
    try:
        with _collect_refusals() as continue_after_refusal:
            with continue_after_refusal():
                _check_versions(records)
            encoded_plan = await _read_encoded_plan(stores, request)
            plan = await asyncio.to_thread(decode_plan, encoded_plan)
            # Each is a pass over the stores. Their refusals are reported in this order.
            async with _start_tasks(
                _check_external_inputs(stores, request, plan),
                build_software_report(stores, request),
                check_sealed_reasons(stores, request, encoded_plan),
                account_for_rows(stores, request, plan),
                build_catalog_documents(stores, request, plan, records.spec.name),
            ) as (inputs_task, software_task, reasons_task, accounts_task, catalog_task):
                with continue_after_refusal():
                    await inputs_task
                software, findings = await software_task
                with continue_after_refusal():
                    check_findings(findings, request)
                with continue_after_refusal():
                    await reasons_task
                with continue_after_refusal():
                    accounts, row_problems = await accounts_task
                mixtures = [finding.text for finding in findings if finding.kind == FindingKind.CONFLICT]
                contents = await catalog_task
        contents |= await asyncio.to_thread(
            encode_history_documents, records, software, mixtures, row_problems
        )
        contents[layout.ROW_ACCOUNTS_PATH] = layout.encode_json(accounts)
        release = await asyncio.to_thread(describe_release, records, contents)
        if not request.is_check_only:
            # The leader then checks the copies at two sites.
            await stores.put_files(
                [(release.documents[path], data) for path, data in contents.items()], min_copy_count=1
            )
    except ReleaseRefusedError as error:
        return PublishReply(error.reasons, error.is_permanent)
    except TemporaryFileError as error:
        return PublishReply([f"at a store of {stores.site}, {error}"])
    except RpcError as error:
        if error.is_overload:
            raise
        return PublishReply([f"the release's metadata files cannot be built: {error}"])
    return PublishReply(release=release, row_accounts=accounts)


@contextlib.asynccontextmanager
async def _start_tasks(*coroutines: Coroutine[None, None, Any]) -> AsyncIterator[list[asyncio.Task[Any]]]:
    """Unlike in a task group, a failure cancels nothing until the body has awaited it."""
    tasks = list(map(asyncio.create_task, coroutines))
    try:
        yield tasks
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


def describe_release(records: CampaignRecords, contents: dict[str, bytes]) -> Release:
    documents = {path: describe_document(records.spec.name, data) for path, data in contents.items()}
    return Release(hash_release(records, documents, layout.VERSION), documents, layout.VERSION)


@contextlib.contextmanager
def _collect_refusals() -> Iterator[Callable[[], contextlib.AbstractContextManager[None]]]:
    """Raise one refusal with the reasons of all steps. It replaces a later step's failure to read a file."""
    refusals: list[ReleaseRefusedError] = []

    @contextlib.contextmanager
    def continue_after_refusal() -> Iterator[None]:
        try:
            yield
        except ReleaseRefusedError as error:
            refusals.append(error)

    try:
        with continue_after_refusal():
            yield continue_after_refusal
    except (RpcError, TemporaryFileError):
        if not refusals:
            raise
    if refusals:
        reasons = [reason for refusal in refusals for reason in refusal.reasons]
        raise ReleaseRefusedError(reasons, is_permanent=any(refusal.is_permanent for refusal in refusals))


def _check_versions(records: CampaignRecords) -> None:
    """Before cluster version 4, a restored registry accepted the results of a version that it had lost."""
    known_versions = {None, *(pipeline.version for pipeline in records.list_pipelines())}
    for total in count_results_by_version(records):
        if total.reused_from is None and total.version not in known_versions:
            reason = (
                f"{total.job_count:,} {total.stage} job(s) ran pipeline version {total.version!r}, which the "
                "ledger does not have; remedy: run them again with `skyledger submit --supersede`"
            )
            raise ReleaseRefusedError([reason], is_permanent=True)


async def _check_external_inputs(stores: StoreClient, request: BuildRequest, plan: Plan) -> None:
    async def load_expander() -> PlanExpander:
        return PlanExpander(plan)

    records, pipelines = request.records, request.records.list_pipelines()
    if names := list_input_names(pipelines):
        query = FileQuery(
            list_accepted_blocks(records), names, request.stale_sites, records.spec.plan, pipelines
        )
        if cause := await find_stored_conflict(stores, query, load_expander):
            raise ReleaseRefusedError([str(describe_file_conflict(cause))], is_permanent=True)


def encode_history_documents(
    records: CampaignRecords,
    software: SoftwareReport,
    software_mixtures: Sequence[str] = (),
    row_problems: Sequence[str] = (),
) -> dict[str, bytes]:
    return {
        layout.OWNERSHIP_PATH: layout.encode_json(build_ownership(records)),
        layout.OPERATIONS_PATH: layout.encode_json(
            build_operations(records, software_mixtures, row_problems)
        ),
        layout.SOFTWARE_PATH: layout.encode_json(software),
    }


async def build_catalog_documents(
    stores: StoreClient, request: BuildRequest, plan: Plan, collection_name: str
) -> dict[str, bytes]:
    """Return the documents under index/. Everything that needs the rows derives from them later."""
    records = request.records
    pipeline, table_stages = records.spec.pipeline, records.spec.pipeline.list_table_stages()
    indexes = await index_tables(stores, records, request.stale_sites)
    flat_tables = tuple(name for name, stage in table_stages.items() if pipeline.is_flat_table(stage, name))
    origins = [origin.pipeline for origin in records.spec.reuse.origins] if records.spec.reuse else []
    has_unchecked_ids = not all(item.has_checked_tables for item in (*records.list_pipelines(), *origins))

    def encode_documents() -> dict[str, bytes]:
        documents, converted_tables = {}, []
        with _collect_refusals() as continue_after_refusal:
            for name, parts in indexes.items():
                with continue_after_refusal():
                    stage, is_flat = table_stages[name], name in flat_tables
                    stage_key = "patch" if pipeline.is_shorthand else f"stages.{stage.gathers or stage.name}"
                    samples = [sample for part in parts for sample in part.schemas]
                    schema, is_converted = choose_schema(
                        name,
                        samples,
                        stage_key,
                        is_flat=is_flat,
                        has_unchecked_ids=has_unchecked_ids,
                        has_unchecked_names=_has_unchecked_names(records, stage.name),
                    )
                    if not is_flat and (is_converted or any(part.has_earlier_encoding for part in parts)):
                        converted_tables.append(name)
                    schema_path, leaves_path = format_index_paths(name)
                    documents[schema_path] = hats.encode_schema(schema, is_flat=is_flat)
                    leaves = merge_leaf_records(part.leaves for part in parts)
                    documents[leaves_path] = encode_leaf_index(leaves)
        settings = CollectionSettings(
            name=collection_name,
            patch_order=plan.patch_order,
            margin_arcsec=plan.catalog_margin_arcsec,
            max_partition_bytes=int(plan.catalog_partition_mib * 2**20),
            tables=tuple(name for name in table_stages if name not in flat_tables),
            converted_tables=tuple(converted_tables),
            has_uniform_statistics=True,
            has_empty_margins=True,
            has_plain_encoding=True,
            flat_tables=flat_tables,
            has_flat_schemas=True,
            has_compact_leaves=True,
        )
        return documents | {SETTINGS_PATH: layout.encode_json(_arrange_outputs(settings, records, plan))}

    return await asyncio.to_thread(encode_documents)


def _has_unchecked_names(records: CampaignRecords, stage_name: str) -> bool:
    """Whether the stage has results of a pipeline version from before column names ignored letter case."""
    pipelines = [(records.spec.name, pipeline) for pipeline in records.list_pipelines()]
    pipelines += [(origin.campaign, origin.pipeline) for origin in records.spec.list_origins()]
    earlier_versions = {(name, item.version) for name, item in pipelines if item.code_digest_version < 6}
    for block, seal, _ in list_accepted_blocks(records):
        if earlier_versions and records.spec.graph.get_stage_name(block) == stage_name:
            versions = {(item.reused_from or records.spec.name, item.version) for item in seal.version_counts}
            if not versions or versions & earlier_versions:  # A version 1 seal has no `version_counts`.
                return True
    return False


def _arrange_outputs(
    settings: CollectionSettings, records: CampaignRecords, plan: Plan
) -> CollectionSettings:
    """Add the settings that locate the published outputs besides the tables."""
    pipeline, graph = records.spec.pipeline, records.spec.graph
    table_stages = {name: stage.name for name, stage in pipeline.list_table_stages().items()}
    suffixes = list_output_suffixes(pipeline)
    if pipeline.is_shorthand:
        return replace(settings, output_suffixes=next(iter(suffixes.values()), {}))
    job_counts, byte_counts = Counter[str](), Counter[str]()
    for block, seal, _ in list_accepted_blocks(records):
        if not (dimension := graph.get_dimension(block)).has_patch and dimension.key_columns:
            job_counts[graph.get_stage_name(block)] += graph.job_counts[block]
            byte_counts[graph.get_stage_name(block)] += seal.published_bytes
    long_names = find_long_names(pipeline, plan.exposures)  # No filesystem could hold such a stage's files.
    archived_stages = tuple(
        stage
        for stage in suffixes
        if stage in long_names
        or (
            job_counts[stage] >= MIN_ARCHIVED_JOBS
            and byte_counts[stage] < job_counts[stage] * MAX_ARCHIVED_BYTES_PER_JOB
        )
    )
    return replace(
        settings, table_stages=table_stages, stage_outputs=suffixes, archived_stages=archived_stages
    )


async def read_plan(stores: StoreClient, request: BuildRequest) -> Plan:
    return await asyncio.to_thread(decode_plan, await _read_encoded_plan(stores, request))


async def _read_encoded_plan(stores: StoreClient, request: BuildRequest) -> bytes:
    sites = sorted(stores.cluster.sites, key=request.stale_sites.__contains__)
    return await stores.read_file(request.records.spec.plan, sites)
