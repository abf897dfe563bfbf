"""What a campaign's accepted blocks contain, and what they leave out."""

from collections import Counter
from dataclasses import dataclass

from skyledger.protocol.files import Seal
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.specs.stages import Stage

# A correct job drops the rows that its images have in adjacent patches, which may be all of its rows, but
# those patches keep them. These thresholds are far beyond that (journal/dropped-rows.md).
MIN_EMPTIED_PATCHES = 32
MAX_DROPPED_ROWS_PER_KEPT_ROW = 10_000


@dataclass(slots=True)
class ResultTotals:
    output_row_count: int = 0
    catalog_row_count: int = 0
    excluded_job_count: int = 0
    reused_job_count: int = 0
    known_dropped_row_count: int = 0
    emptied_patch_count: int = 0
    uncounted_block_count: int = 0  # Patch blocks with a job whose dropped rows are unknown.

    @property
    def dropped_row_count(self) -> int | None:
        return None if self.uncounted_block_count else self.known_dropped_row_count

    def add_seal(self, seal: Seal, stage: Stage, sign: int = 1) -> None:
        self.output_row_count += sign * seal.output_row_count
        self.catalog_row_count += sign * seal.catalog_row_count
        self.excluded_job_count += sign * seal.excluded_job_count
        self.reused_job_count += sign * seal.reused_job_count
        self.known_dropped_row_count += sign * seal.dropped_rows.row_count
        self.emptied_patch_count += sign * seal.dropped_rows.emptied_patch_count
        self.uncounted_block_count += sign * (stage.has_catalog and not seal.dropped_rows.is_complete)

    def find_catalog_problem(self, *, is_final: bool, allow_distant_rows: bool = False) -> Problem | None:
        """Detect wrong positions. The problem blocks the release if the final catalog has lost every row."""
        dropped_count, kept_count = self.known_dropped_row_count, self.catalog_row_count
        has_sample = is_final or self.emptied_patch_count >= MIN_EMPTIED_PATCHES
        if not has_sample or dropped_count <= MAX_DROPPED_ROWS_PER_KEPT_ROW * kept_count:
            return None
        is_blocking = is_final and not kept_count
        if allow_distant_rows and not is_blocking:
            return None
        return Problem(
            ProblemKind.DROPPED_ROWS,
            f"{dropped_count:,} of the {dropped_count + kept_count:,} catalog rows of the accepted patch "
            "jobs were dropped as outside their patch; ra and dec are probably in radians or hours, "
            "swapped, or not ICRS",
            "return ICRS degrees, then submit a successor with `skyledger submit --supersede`"
            + ("" if is_blocking else "; a list of targets that overlaps the survey needs no action"),
            is_blocking=is_blocking,
        )


@dataclass(frozen=True)
class VersionTotal:
    stage: str
    version: str | None  # None for the version 1 seals of a campaign with several pipeline versions.
    reused_from: str | None
    job_count: int


def count_results_by_version(records: CampaignRecords) -> list[VersionTotal]:
    """Count the accepted jobs, with those of the first stage first."""
    graph, pipelines = records.spec.graph, records.list_pipelines()
    counts: Counter[tuple[str, str | None, str | None]] = Counter()
    for record in reversed(records.blocks):
        stage = graph.get_stage_name(record.block)
        if record.seal and not record.seal.version_counts:
            version = pipelines[0].version if len(pipelines) == 1 else None
            counts[stage, version, None] += graph.job_counts[record.block]
        for item in record.seal.version_counts if record.seal else ():
            counts[stage, item.version, item.reused_from] += item.job_count
    return [VersionTotal(*key, job_count) for key, job_count in counts.items()]
