"""Accounts for a detector stage's table by the row counts of the seals (R24).

Its jobs have checked that a patch reads each row, so the two stages' totals must agree.
"""

from collections import Counter
from typing import NamedTuple

from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.row_accounts import RowAccount
from skyledger.release.accepted import list_accepted_blocks
from skyledger.specs.pipeline import UNLOCATED_SUFFIX
from skyledger.specs.stages import Stage


class TableResult(NamedTuple):
    table: str
    account: RowAccount | None  # None if all of its rows follow the catalog's.
    causes: list[str]  # Reasons to refuse the release.


class SealedTotals:
    def __init__(self, records: CampaignRecords) -> None:
        self.row_counts = Counter[tuple[str, str]]()  # By stage and table.
        self._excluded_job_counts = Counter[str]()
        stages = records.spec.pipeline.stages
        for block, seal, _ in list_accepted_blocks(records):
            stage = records.spec.graph.get_stage_name(block)
            self._excluded_job_counts[stage] += seal.excluded_job_count
            for table, row_count in zip(stages[stage].tables, seal.table_row_counts, strict=False):
                self.row_counts[stage, table] += row_count

    def account_for_gathered_rows(self, stage: Stage, table: str, has_cone: bool) -> TableResult:
        """`stage` gathers `table`. Without `has_cone`, every patch that an image overlaps has a job."""
        returned_count, row_count = (self.row_counts[name, table] for name in (stage.gathers, stage.name))
        dropped_count, has_exclusions = returned_count - row_count, self._excluded_job_counts[stage.name] > 0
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
        return TableResult(table, account, [cause] * (dropped_count < 0 or account.lost_count > 0))
