"""Divides the accounting among the stores, and refuses a release that lacks rows which its jobs returned."""

import asyncio
import math
from collections import defaultdict
from collections.abc import Iterator
from itertools import chain, starmap
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skyledger.plan.healpix import compute_cell_radius_deg
from skyledger.plan.plan import Plan
from skyledger.protocol.release import (
    COMPARE_ROWS,
    BuildRequest,
    RowComparison,
    RowComparisonRequest,
)
from skyledger.protocol.row_accounts import RowAccount
from skyledger.release.accepted import list_accepted_blocks
from skyledger.release.accounting.model import MAX_POINTING_ERROR_DEG, Cause, CauseKind
from skyledger.release.accounting.totals import SealedTotals, TableResult, has_excluded_reader
from skyledger.release.accounting.verdict import TableVerdict
from skyledger.release.fanout import StoreTask, run_store_tasks, split_blocks
from skyledger.specs.pipeline import UNLOCATED_SUFFIX
from skyledger.specs.stages import Dimension, Stage
from skyledger.store.client import BUILD_TIMEOUT_S, StoreClient
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import ReleaseRefusedError

MIN_TASK_SHARDS = 16
MAX_TASK_SHARDS = 128
MIN_NEARBY_SHARDS = 64  # A task may read this many shards, and all that its jobs' images can reach.

_WAIVER_HINTS = {
    CauseKind.LOST: "publish without those rows, with --allow-lost-rows or policy.allow_distant_rows",
    CauseKind.UNCONFIRMED: "accept each patch's own rows with --allow-unconfirmed-rows",
    CauseKind.BORDER: "publish those objects twice or never, with --allow-border-conflicts",
}


class RowReport(NamedTuple):
    accounts: dict[str, RowAccount]  # Of each table with positions of its own.
    allowed_problems: list[str]  # The reasons to refuse the release that the operator has waived.


async def account_for_rows(stores: StoreClient, request: BuildRequest, plan: Plan) -> RowReport:
    """Raises `ReleaseRefusedError`."""
    records, stage_tables = request.records, defaultdict(list)
    pipeline = records.spec.pipeline
    for name, stage in pipeline.list_table_stages().items():
        if not pipeline.is_flat_table(stage, name):
            stage_tables[stage].append(name)
    totals = await asyncio.to_thread(SealedTotals, records)

    async def account_for_stage(stage: Stage, tables: list[str]) -> list[TableResult]:
        if stage.gathers and pipeline.get_stage(stage.gathers).dimension is Dimension.DETECTOR:
            has_cone, has_exclusions = (
                plan.cone is not None,
                await has_excluded_reader(stores, records, stage),
            )
            return [
                totals.account_for_gathered_rows(
                    stage, table, has_cone=has_cone, has_exclusions=has_exclusions
                )
                for table in tables
            ]
        replies: list[list[RowComparison]] = []
        await run_store_tasks(
            stores,
            COMPARE_ROWS,
            await asyncio.to_thread(lambda: list(_build_tasks(stores, request, plan, stage, tuple(tables)))),
            lambda _, reply: replies.append(reply),
            stale_sites=request.stale_sites,
            timeout_s=BUILD_TIMEOUT_S,
        )

        def judge_table(index: int, table: str) -> TableResult:
            verdict = TableVerdict(table, [reply[index] for reply in replies], plan)
            unlocated_count = totals.row_counts[stage.name, table + UNLOCATED_SUFFIX]
            account = replace(verdict.build_account(), unlocated_count=unlocated_count)
            if stage.gathers:
                account = totals.add_ungathered_rows(stage, table, account)
            is_relevant = verdict.has_positions or unlocated_count or account.dropped_count
            causes = verdict.list_causes(
                allows_rows_outside_survey=records.spec.policy.allow_rows_outside_survey
            )
            return TableResult(table, account if is_relevant else None, causes)

        return await asyncio.to_thread(lambda: list(starmap(judge_table, enumerate(tables))))

    results = list(chain(*await gather_results(starmap(account_for_stage, stage_tables.items()))))
    causes = [cause for result in results for cause in result.causes]
    _check_causes(causes, request)
    accounts = {result.table: result.account for result in results if result.account}
    return RowReport(accounts, [cause.text for cause in causes])


def _check_causes(causes: list[Cause], request: BuildRequest) -> None:
    waivers, reasons = request.waivers, []
    allows_lost_rows = waivers.allows_lost_rows or request.records.spec.policy.allow_distant_rows
    for kind, is_allowed in (
        (CauseKind.LOST, allows_lost_rows),
        (CauseKind.UNCONFIRMED, allows_lost_rows or waivers.allows_unconfirmed_rows),
        (CauseKind.BORDER, waivers.allows_border_conflicts),
    ):
        if not is_allowed and (texts := [cause.text for cause in causes if cause.kind is kind]):
            correction = "correct that and submit a successor with `skyledger submit --supersede`"
            reasons += [*texts, f"next step: {correction}, or {_WAIVER_HINTS[kind]}"]
    if reasons:
        raise ReleaseRefusedError(reasons, is_permanent=True)


def _build_tasks(
    stores: StoreClient, request: BuildRequest, plan: Plan, stage: Stage, tables: tuple[str, ...]
) -> Iterator[StoreTask[RowComparisonRequest]]:
    graph = plan.graph
    stage_blocks = graph.stage_blocks[stage.name]
    blocks = [item for item in list_accepted_blocks(request.records) if item.block in stage_blocks]
    centers = np.array(graph.shard_centers)
    radii = math.radians(compute_cell_radius_deg(0)) / 2.0**plan.shards.orders
    reach_deg = plan.camera.detector_diameter_deg + 2 * compute_cell_radius_deg(plan.patch_order)
    reach = math.radians(reach_deg + MAX_POINTING_ERROR_DEG)
    # Consecutive shards are compact on the sky, so those of one task share most of their neighbours.
    for batch in split_blocks(stores, blocks, MIN_TASK_SHARDS, MAX_TASK_SHARDS):
        shards = [item.block - stage_blocks.start for item in batch]
        separations = np.arccos((centers[shards] @ centers.T).clip(-1, 1))
        gaps = (separations - radii[shards, None] - radii).min(axis=0)
        nearby = np.union1d(np.flatnonzero(gaps <= reach), gaps.argsort(kind="stable")[:MIN_NEARBY_SHARDS])
        comparison = RowComparisonRequest(
            plan=request.records.spec.plan,
            patch_order=plan.patch_order,
            tables=tables,
            blocks=[blocks[shard] for shard in nearby],
            cells=list(map(plan.shards.get_cell, nearby)),
            compared_indexes=nearby.searchsorted(shards).tolist(),
        )
        yield StoreTask(comparison, batch[len(batch) // 2], sum(item.seal.manifest.size for item in batch))
