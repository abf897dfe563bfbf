"""Verifies a release where it is stored. Each shard is one task, which a store near its files runs."""

from collections.abc import Callable

import msgspec

from skyledger.client.operator import OperatorClient, UnknownCampaignError
from skyledger.client.plans import read_plan
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.release import (
    VERIFY_SHARD,
    AcceptedBlock,
    AuditRequest,
    AuditResult,
    CandidateSelection,
    FileQuery,
    list_input_names,
)
from skyledger.release.accepted import (
    build_summary,
    get_release,
    list_accepted_blocks,
    list_root_checksums,
)
from skyledger.release.candidate import load_release_root
from skyledger.release.external_inputs import find_stored_conflict
from skyledger.release.fanout import StoreTask, run_store_tasks
from skyledger.release.software_comparison import add_stored_uses
from skyledger.release.verification.comparison import VerificationError
from skyledger.release.verification.release import (
    ReleaseAuditor,
    VerificationReport,
    check_root_digest,
    parse_root_digest,
)
from skyledger.release.verification.software import compare_software
from skyledger.store.client import StoreClient
from skyledger.system.clock import get_time

# Keepalives detect a dead store, and a slow one gets a speculative copy, so this is only a bound.
AUDIT_TIMEOUT_S = 6 * 3600.0
# Costs in bytes of catalog that take as long to verify (journal/cluster-verification.md).
COST_PER_MANIFEST_BYTE = 2
COST_PER_SHARD = 8 << 20
TASKS_PER_STORE = 2  # One computes while the other waits for its reads.


class Progress(msgspec.Struct):
    shard_count: int = 0
    verified_shard_count: int = 0
    store_count: int = 0  # Stores that have returned a result.
    patch_input_count: int = 0
    catalog_row_count: int = 0
    read_bytes: int = 0
    elapsed_s: float = 0.0


async def verify_stored_release(
    client: OperatorClient,
    campaign: str | None = None,
    *,
    candidate: CandidateSelection | None = None,
    root_digest: str | None = None,
    report_progress: Callable[[Progress], object] = lambda _: None,
) -> tuple[VerificationReport, Progress]:
    """Raises `RpcError` if a file stays unreachable, since the release is then neither intact nor damaged."""
    started_at, root_digest, progress = get_time(), parse_root_digest(root_digest), Progress()
    try:
        records, documents, stale_sites = await load_release_root(client, campaign, candidate)
        spec, release, plan = records.spec, get_release(records), await read_plan(client, records.spec)
    except RpcError as error:
        if error.code != ErrorCode.NOT_FOUND or isinstance(error, UnknownCampaignError):
            raise
        return VerificationReport([str(error)], None), progress
    blocks = {accepted.block: accepted for accepted in list_accepted_blocks(records)}
    summary = build_summary(records, plan).with_document_counts(documents)
    checksums = list_root_checksums(records, release.documents)
    stores: set[str] = set()

    def add_result(store: str, result: AuditResult) -> None:
        auditor.add_result(result)
        stores.add(store)
        progress.verified_shard_count += 1
        progress.store_count = len(stores)
        progress.patch_input_count += result.patch_input_count
        progress.catalog_row_count += result.catalog_row_count
        progress.read_bytes += result.read_bytes
        progress.elapsed_s = get_time() - started_at
        report_progress(progress)

    async def load_expander() -> PlanExpander:
        return PlanExpander(plan)

    def build_task(shard: int) -> StoreTask[AuditRequest]:
        audit = auditor.describe_shard(shard)
        request = AuditRequest(audit, spec.plan, [blocks[block] for block in audit.blocks])
        counted_blocks = (blocks[block] for block, item in audit.blocks.items() if item.is_counted)
        largest_block = max(counted_blocks, key=lambda accepted: _estimate_cost([accepted]))
        return StoreTask(request, largest_block, _estimate_cost(request.blocks))

    progress.shard_count = sum(map(plan.graph.is_shard, blocks))
    try:
        check_root_digest(checksums, summary, root_digest)
        auditor = ReleaseAuditor(summary, plan, checksums, documents)
        progress.shard_count = len(auditor.shards)
        tasks = map(build_task, auditor.shards)
        await run_store_tasks(
            client.stores,
            VERIFY_SHARD,
            tasks,
            add_result,
            stale_sites=stale_sites,
            timeout_s=AUDIT_TIMEOUT_S,
            prepare_request=_sort_holders,
            attempts_per_store=TASKS_PER_STORE,
        )
        auditor.check_totals()
        with compare_software(auditor.operations) as comparison:
            await add_stored_uses(
                client.stores, comparison, auditor.check_software_uses(), list(client.cluster.sites)
            )
        pipelines = auditor.operations.pipelines
        query = FileQuery(
            list(blocks.values()), list_input_names(pipelines), stale_sites, spec.plan, pipelines
        )
        if conflict := await find_stored_conflict(client.stores, query, load_expander):
            raise VerificationError(conflict)
        report = VerificationReport([], summary)
    except VerificationError as error:
        report = VerificationReport(list(error.args), None)
    progress.elapsed_s = get_time() - started_at
    return report, progress


def _sort_holders(request: AuditRequest, stores: StoreClient) -> AuditRequest:
    """A store tries a block's holders in order, and a silent site costs it a timeout for each store there."""
    blocks = [block._replace(holders=tuple(stores.rank_sites(block.holders))) for block in request.blocks]
    return msgspec.structs.replace(request, blocks=blocks)


def _estimate_cost(blocks: list[AcceptedBlock]) -> int:
    return COST_PER_SHARD + sum(
        seal.published_bytes + COST_PER_MANIFEST_BYTE * seal.manifest.size for _, seal, _ in blocks
    )
