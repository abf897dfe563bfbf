"""Decides which of a table's unpublished rows are lost (journal/row-accounting.md).

A dropped row must be published by another patch, unless its owner is excluded, or one of these holds:

- The table is *measured*: its jobs disagree even where they read the same images. An owner that read the
  image under a row then decides whether the row exists.
- The table's positions do not come from the images, as in a list of targets, and the owner has no job.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_ORDER
from skyledger.formats.rows_header import POSITION_CAUSES, PositionFault
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.healpix import compute_centers
from skyledger.plan.plan import Plan
from skyledger.plan.sphere import ARCSECOND
from skyledger.protocol.release import RowComparison
from skyledger.protocol.row_accounts import RowAccount
from skyledger.release.accounting.model import (
    DROPPED_DTYPE,
    KEPT_DTYPE,
    MAX_POINTING_ERROR_DEG,
    MAX_STRAY_ROWS,
    Fate,
)

MIN_COPIES_PER_REMEASURED_ROW = 10  # A lost source of one visit may lie beside that of another visit.
MAX_LISTED_PATCHES = 5

_MATCHED = [Fate.COPIED, Fate.REMEASURED, Fate.DOUBTFUL_MATCH]
_UNCONFIRMED = [Fate.OMITTED, Fate.DECLINED, Fate.DOUBTFUL]
_OUTSIDE_SURVEY = [Fate.UNPLANNED, Fate.DISTANT]
_NEAR_UNREAD_IMAGE = [Fate.DOUBTFUL, Fate.DOUBTFUL_MATCH, Fate.UNREAD, Fate.UNPLANNED]


class TableVerdict:
    def __init__(self, table: str, parts: Sequence[RowComparison], plan: Plan) -> None:
        self._subject = "the catalog" if table == CATALOG_OUTPUT else f"table {table!r}"
        self._parts = parts
        self._plan = plan
        self._kept = np.frombuffer(b"".join(part.kept for part in parts), KEPT_DTYPE)
        jobs = np.frombuffer(b"".join(part.dropped for part in parts), DROPPED_DTYPE)
        self._jobs = jobs = jobs[jobs["patch"].argsort()]
        self._counts = counts = jobs["counts"].astype(np.int64)
        # A table that follows the catalog's rows has none, nor has one whose jobs all precede rows version 4.
        self.has_positions = table == CATALOG_OUTPUT or bool(len(jobs) or self._kept["position_digest"].any())

        is_list = self._find_list_jobs()
        is_anchored = is_list | (jobs["row_count"] > 0)
        is_anchored |= counts[:, [*_MATCHED, Fate.EXCLUDED, Fate.OMITTED]].any(axis=1)
        # Jobs with nothing to show that their positions are right, and enough rows to expect it.
        is_suspect = (jobs["position_fault"] > 0) | jobs["has_sample"] & (
            jobs["dropped_count"] > MAX_STRAY_ROWS
        )
        self._is_misplaced = ~is_anchored & is_suspect

        is_lost = np.zeros(counts.shape, np.bool_)
        is_lost[:, [Fate.UNREAD, Fate.EMPTY_OWNER]] = True
        is_lost[:, [Fate.DOUBTFUL, Fate.DOUBTFUL_MATCH]] = not self._is_measured()
        is_lost[:, [Fate.DISTANT, Fate.REMOTE]] = ~is_list[:, None]
        max_distance_deg = MAX_POINTING_ERROR_DEG + math.degrees(plan.camera.margin)
        is_off_image = self._get_distances(Fate.UNPLANNED) > max_distance_deg
        is_off_image |= is_list & counts[:, [Fate.DISTANT, Fate.REMOTE]].any(axis=1)
        is_lost[:, Fate.UNPLANNED] = not (is_anchored & is_off_image).any()
        is_lost[self._is_misplaced] = True
        self._lost_counts = counts * is_lost

    def build_account(self) -> RowAccount:
        totals = (self._counts - self._lost_counts).sum(axis=0)
        dropped_count = int(self._jobs["dropped_count"].sum())
        border_cells = [cell for part in self._parts for cell in part.border_cells]
        return RowAccount(
            row_count=int(self._kept["row_count"].sum()),
            dropped_count=dropped_count,
            matched_count=int(totals[_MATCHED].sum()),
            excluded_count=int(totals[Fate.EXCLUDED]),
            outside_survey_count=int(totals[_OUTSIDE_SURVEY].sum()),
            unconfirmed_count=int(totals[_UNCONFIRMED].sum()),
            lost_count=int(self._lost_counts.sum() - self._lost_counts[:, Fate.REMOTE].sum()),
            unchecked_count=dropped_count - int(self._counts.sum() - self._counts[:, Fate.REMOTE].sum()),
            duplicate_count=sum(part.duplicate_count for part in self._parts),
            omitted_count=sum(part.omitted_count for part in self._parts),
            border_example=_get_position(min(border_cells)) if border_cells else None,
            unchecked_patch_count=sum(part.unchecked_patch_count for part in self._parts),
        )

    def list_causes(self) -> Iterator[str]:
        """Yield each reason to refuse the release, with its remedy."""
        if self._is_misplaced.any():
            example = self._format_example(self._is_misplaced, list(Fate)[Fate.DECLINED :])
            yield (
                f"{self._subject} lacks every row of {self._format_jobs(self._is_misplaced)}, whose rows lie "
                f"outside their patch{example}; {self._guess_cause(self._is_misplaced)}"
            )
        if (is_selected := self._select_losses(_NEAR_UNREAD_IMAGE)).any():
            distance_deg = max(
                self._get_distances(fate)[is_selected & (self._lost_counts[:, fate] > 0)].max(initial=0)
                for fate in _NEAR_UNREAD_IMAGE
            )
            yield (
                f"{self._describe_losses(is_selected, _NEAR_UNREAD_IMAGE)}; the patches that contain them do "
                f"not read their images, whose footprints are up to {math.ceil(3600 * distance_deg):,} "
                "arcseconds away; remedy: correct the pointings, the camera or the WCS, or raise "
                f"sky.input_margin_arcsec (now {self._plan.camera.margin / ARCSECOND:.0f}) above their error"
            )
        if (is_selected := self._select_losses([Fate.EMPTY_OWNER])).any():
            yield (
                f"{self._describe_losses(is_selected, [Fate.EMPTY_OWNER])}; that patch read the same images, "
                "and has no row at all; remedy: find out why with `skyledger jobs run --patch`"
            )
        if (is_selected := self._select_losses([Fate.DISTANT, Fate.REMOTE])).any():
            yield (
                f"{self._describe_losses(is_selected, [Fate.DISTANT, Fate.REMOTE])}; they are beyond "
                f"the reach of the job's images; {self._guess_cause(is_selected)}"
            )

    def _guess_cause(self, is_selected: BoolArray) -> str:
        faults = self._jobs["position_fault"][is_selected]
        fault = PositionFault(
            np.bincount(faults[faults > PositionFault.DISTANT], minlength=1).argmax().item()
        )
        cause = POSITION_CAUSES.get(fault, "a WCS is missing or wrong, or ra and dec are not ICRS degrees")
        return f"probably {cause}; remedy: return only rows with a true position, in ICRS degrees"

    def _is_measured(self) -> bool:
        totals = self._counts.sum(axis=0)
        remeasured_count = totals[Fate.REMEASURED] + totals[Fate.DOUBTFUL_MATCH]
        return bool(
            self._jobs["has_contradiction"].any()
            or totals[Fate.COPIED] <= MIN_COPIES_PER_REMEASURED_ROW * remeasured_count
        )

    def _find_list_jobs(self) -> BoolArray:
        """Return whether each job returned the same positions as others, and some of those are published."""
        jobs, kept = self._jobs, self._kept
        digests = np.append(jobs["position_digest"], kept["position_digest"])
        distinct, groups = np.unique(digests, return_inverse=True)
        job_groups, kept_groups = groups[: len(jobs)], groups[len(jobs) :]
        published_counts = np.bincount(kept_groups, kept["row_count"], len(distinct))
        job_counts = np.bincount(np.append(job_groups[jobs["row_count"] == 0], kept_groups))
        is_shared = (job_counts > 1) | (np.count_nonzero(distinct) == 1)
        # A job before rows version 4 has no digest, and may have returned any list.
        totals = published_counts[job_groups] + published_counts[distinct == 0].sum()
        totals += self._counts[:, Fate.EXCLUDED]
        # A list in another unit also has rows in the survey by chance, so one that may be needs half.
        required = np.where(jobs["position_fault"] > PositionFault.DISTANT, jobs["dropped_count"] / 2, 1)
        result: BoolArray = (jobs["position_digest"] != 0) & is_shared[job_groups] & (totals >= required)
        return result

    def _get_distances(self, fate: Fate) -> FloatArray:
        return np.asarray(self._jobs["distances"][:, fate - Fate.DECLINED], np.float32)

    def _select_losses(self, fates: list[Fate]) -> BoolArray:
        result: BoolArray = self._lost_counts[:, fates].any(axis=1) & ~self._is_misplaced
        return result

    def _describe_losses(self, is_selected: BoolArray, fates: list[Fate]) -> str:
        example = self._format_example(is_selected, fates)
        return f"{self._subject} lacks rows that {self._format_jobs(is_selected)} returned{example}"

    def _format_jobs(self, is_selected: BoolArray) -> str:
        patches: IntArray = self._jobs["patch"][is_selected]
        listed = ", ".join(map(str, patches[:MAX_LISTED_PATCHES]))
        return f"{len(patches):,} job(s) (patch {listed}{', ...' * (len(patches) > MAX_LISTED_PATCHES)})"

    def _format_example(self, is_selected: BoolArray, fates: list[Fate]) -> str:
        jobs, columns = np.nonzero(self._lost_counts[:, fates] * is_selected[:, None])
        if not len(jobs):
            return ""
        cell = self._jobs["examples"].item(jobs[0], fates[columns[0]] - Fate.DECLINED)
        ra, dec = _get_position(cell)
        owner = cell >> 2 * (INDEX_ORDER - self._plan.patch_order)
        return f", such as the one at ra = {ra}, dec = {dec} in patch {owner}"


def _get_position(cell: int) -> tuple[float, float]:
    ra, dec = (round(float(value), 5) + 0.0 for value in compute_centers(cell, INDEX_ORDER))
    return ra % 360, dec
