"""Accounts for a gathered table by the row counts of the seals (R24).

A patch reads each row that a detector or patch-band job returns, so the two stages' totals must agree.
"""

import asyncio
from collections import Counter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.row_accounts import RowAccount
from skyledger.release.accepted import BATCH_BYTES, list_accepted_blocks, read_manifests
from skyledger.release.accounting.model import Cause, CauseKind
from skyledger.specs.pipeline import UNLOCATED_SUFFIX
from skyledger.specs.stages import Stage
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches


class TableResult(NamedTuple):
    table: str
    account: RowAccount | None  # None if all of its rows follow the catalog's.
    causes: list[Cause]


class SealedTotals:
    def __init__(self, records: CampaignRecords) -> None:
        self.row_counts = Counter[tuple[str, str]]()  # By stage and table.
        stages = records.spec.pipeline.stages
        for block, seal, _ in list_accepted_blocks(records):
            stage = records.spec.graph.get_stage_name(block)
            for table, row_count in zip(stages[stage].tables, seal.table_row_counts, strict=False):
                self.row_counts[stage, table] += row_count

    def account_for_gathered_rows(
        self, stage: Stage, table: str, *, has_cone: bool, has_exclusions: bool
    ) -> TableResult:
        """`stage` gathers `table`. Without `has_cone`, every patch that an image overlaps has a job."""
        returned_count, row_count = (self.row_counts[name, table] for name in (stage.gathers, stage.name))
        dropped_count = returned_count - row_count
        fate = {
            (False, False): "lost_count",
            (False, True): "excluded_count",
            (True, False): "outside_survey_count",
            (True, True): "unchecked_count",
        }[has_cone, has_exclusions]
        account = RowAccount(
            row_count=row_count,
            unlocated_count=self.row_counts[stage.gathers, table + UNLOCATED_SUFFIX],
            dropped_count=dropped_count,
            **{fate: dropped_count},  # type: ignore[arg-type]
        )
        cause = (
            f"table {table!r} has {row_count:,} rows, but the jobs of stage {stage.gathers} returned "
            f"{returned_count:,} with a position; remedy: if those jobs were reused from a campaign with a "
            "wider sky.input_margin_arcsec, restore that margin"
        )
        is_refused = dropped_count < 0 or account.lost_count > 0
        return TableResult(table, account, [Cause(CauseKind.LOST, cause)] * is_refused)

    def add_ungathered_rows(self, stage: Stage, table: str, account: RowAccount) -> RowAccount:
        """`stage` gathers the bands of `table`. Only an excluded job of it omits their rows."""
        gathered_count = account.row_count + account.unlocated_count + account.dropped_count
        excluded_count = self.row_counts[stage.gathers, table] - gathered_count
        return replace(
            account,
            dropped_count=account.dropped_count + excluded_count,
            excluded_count=account.excluded_count + excluded_count,
        )


async def has_excluded_reader(stores: StoreClient, records: CampaignRecords, stage: Stage) -> bool:
    """Whether an excluded job of `stage` had an input. One without any has lost no row (R23.4)."""

    def has_inputs(contents: bytes) -> bool:
        reasons, counts = Manifest(contents).read_columns(["exclusion_reason", "input_count"]).columns
        return bool(convert_to_numpy(counts, np.int64)[~get_null_mask(reasons)].any())

    blocks = records.spec.graph.stage_blocks[stage.name]
    selected = (
        item
        for item in list_accepted_blocks(records)
        if item.block in blocks and item.seal.excluded_job_count
    )
    for batch in split_batches(selected, BATCH_BYTES, lambda item: item.seal.manifest.size):
        if await asyncio.to_thread(any, map(has_inputs, await read_manifests(stores, batch))):
            return True
    return False
